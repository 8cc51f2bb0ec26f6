#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "partition/external_runs.h"
#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// Runs a reduce for each range without an accepted file. Requires: the job's ranges are durable.
class ReduceStage final : public Stage {
 public:
  explicit ReduceStage(ExecutionContext& job);

  TaskSet& get_tasks() { return tasks_; }
  TaskSet* find_tasks() override { return &tasks_; }
  std::optional<uint32_t> find_task(const proto::Attempt& identity) const override;
  uint64_t get_range_bytes(uint32_t range_index) const;
  void handle_range_accepted(uint32_t range_index);
  // Call when the range's accepted file has been revoked.
  void rerun_range(uint32_t range_index);
  // Returns whether each host runs a reduce, or nothing while some range has no attempt that has
  // reported progress.
  std::optional<std::vector<bool>> find_last_reducing_hosts() const;
  // Takes its ranges from a worker that has become isolated.
  void handle_worker_changed(WorkerIndex index);

 private:
  TaskSet::Policy create_policy();
  void add_external_input(proto::ReduceTask& task) const;

  ExecutionContext& job_;
  TaskSet tasks_;
  std::optional<partition::ExternalFileIndex> external_files_;
  uint64_t mapped_unit_count_ = 0;  // Only with external_files_.
  uint64_t run_bytes_ = 0;          // An estimate, before compression.
  std::set<uint32_t> started_ranges_;
  std::set<uint32_t> revoked_ranges_;
  std::set<WorkerIndex> isolated_workers_;
  std::set<WorkerIndex> partitioned_workers_;
};

}  // namespace rangesort::scheduler
