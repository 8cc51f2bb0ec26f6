#pragma once

#include <optional>
#include <string>
#include <vector>

#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Runs the tasks of one BatchRequest. Destroying it aborts them.
class ClientTaskGroup {
 public:
  ClientTaskGroup(Context& context, Cluster& cluster, std::string batch_id,
                  proto::BatchRequest request);

  TaskSet& get_tasks() { return tasks_; }
  // `result` is null if the session ended.
  void handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result);
  // Returns a fraction from 0 to 1.
  double compute_progress() const;
  // Returns the reply once every task has a result or one has failed on every worker.
  std::optional<proto::BatchReply> take_reply();

 private:
  TaskSet::Policy create_policy();
  void store_result(uint32_t index, const Worker& worker, const proto::TaskResult& result);

  Cluster& cluster_;
  std::string batch_id_;
  proto::BatchRequest request_;
  std::vector<WorkerIndex> targets_;  // With on_every_worker: the worker of each task.
  TaskSet tasks_;
  proto::BatchReply reply_;
  bool has_failed_ = false;
};

}  // namespace rangesort::scheduler
