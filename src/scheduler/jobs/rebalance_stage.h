#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "partition/rebalancer.h"
#include "scheduler/jobs/map_stage.h"

namespace rangesort::scheduler {

// Runs a Rebalancer's rounds on the holders, and logs the ranges. In each round, a task queries the
// runs of one holder, and every run is answered exactly once. Requires: every run is recorded.
class RebalanceStage {
 public:
  RebalanceStage(JobContext& job, MapStage& maps);

  // Returns null between rounds.
  TaskSet* find_tasks() { return tasks_ ? &*tasks_ : nullptr; }
  // Returns a fraction that never decreases. The number of rounds is not known in advance.
  double get_progress() const;

  void advance();
  void handle_tick();
  void handle_result(const proto::TaskResult& result);
  // Call if a query cannot succeed on its holder, whose runs are then recomputed.
  void handle_final_failure(uint32_t task_index, const proto::TaskFailure& failure);

 private:
  struct RunGroup {
    WorkerIndex holder = 0;
    std::vector<uint32_t> run_ids;
  };

  void start_round();
  void create_groups();
  void dissolve_group(uint32_t task_index);
  void report_late_holder(const Attempt& attempt);
  void log_ranges();

  JobContext& job_;
  MapStage& maps_;
  const partition::Rebalancer::Parameters parameters_;
  partition::Rebalancer rebalancer_;
  uint32_t finished_round_count_ = 0;

  // Of the current round.
  std::optional<TaskSet> tasks_;
  std::map<uint32_t, RunGroup> groups_;  // Unanswered. The task index is the first run id.
  std::set<uint32_t> ungrouped_run_ids_;
  uint32_t answered_run_count_ = 0;
};

}  // namespace rangesort::scheduler
