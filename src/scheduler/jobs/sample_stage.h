#pragma once

#include <optional>

#include "partition/key_sample.h"
#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// Samples the input, checks that its runs can fit in scratch, and logs the cuts. They are only
// hints, so the stage does without the keys of tasks that fail or lag. Requires: the job has a
// plan.
class SampleStage final : public Stage {
 public:
  explicit SampleStage(ExecutionContext& job);

  TaskSet* find_tasks() override { return &tasks_; }
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                      bool is_final) override;

  void advance();
  // Whether maps may start to read and sort, which they do before they need the cuts.
  bool allows_maps() const { return allows_maps_; }
  // Such a map may wait for the cuts in a slot that a sample task needs.
  void handle_map_adopted();

 private:
  TaskSet::Policy create_policy();
  void finish_task(uint32_t index);
  bool is_awaiting_tasks() const;
  // Returns false, and reports the shortage, if the runs cannot fit.
  bool check_scratch_space();

  ExecutionContext& job_;
  partition::KeySample sample_;
  TaskSet tasks_;
  ShortageTimer scratch_timer_;
  bool allows_maps_ = false;
  std::optional<Instant> start_time_;  // When all tasks had first been assigned.
  std::optional<Instant> half_time_;   // When half of them had ended.
  double stored_fraction_sum_ = 0;
  uint32_t stored_fraction_count_ = 0;
};

}  // namespace rangesort::scheduler
