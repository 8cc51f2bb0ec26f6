#pragma once

#include <memory>
#include <set>

#include "scheduler/jobs/execution_context.h"

namespace rangesort::scheduler {

// Sends the job's context to the workers. The cuts for 1,000 workers would occupy the coordinator's
// link for a second, while the first maps wait for them. So those that run no map get them
// gradually.
class CutDistribution {
 public:
  // With `has_new_cuts`, no worker can have the job's cuts yet.
  CutDistribution(ExecutionContext& job, bool has_new_cuts);

  void handle_worker_joined(const Worker& worker);
  // Call after the connected workers have joined, and again once the job has its cuts.
  void start_distribution();
  void handle_map_start(WorkerIndex index);
  // Call on each tick.
  void send_pending_cuts();

 private:
  void send_cuts(WorkerIndex index);

  ExecutionContext& job_;
  std::shared_ptr<const proto::CoordinatorMessage> join_message_;
  std::shared_ptr<const proto::CoordinatorMessage> cuts_message_;
  std::set<WorkerIndex> pending_indexes_;  // Of the workers that lack the cuts.
};

}  // namespace rangesort::scheduler
