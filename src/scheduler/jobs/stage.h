#pragma once

#include <cstdint>
#include <optional>

#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// The part of a job's execution that runs the tasks of one kind.
class Stage {
 public:
  Stage() = default;
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  virtual ~Stage() = default;

  // Returns null while the stage has no tasks.
  virtual TaskSet* find_tasks() = 0;
  virtual void handle_tick() { find_tasks()->handle_tick(); }
  // Returns the task for which an attempt from an earlier session is of use, if there is one.
  virtual std::optional<uint32_t> find_task(const proto::Attempt& /*identity*/) const {
    return std::nullopt;
  }
  // These two follow the TaskSet's handling of the attempt. `is_final` is its verdict that the task
  // cannot succeed on any present worker. Returns true if the job must fail with `failure`.
  virtual void handle_success(const Attempt& /*attempt*/, const proto::TaskResult& /*result*/) {}
  virtual bool handle_failure(const Attempt& /*attempt*/, const proto::TaskFailure& /*failure*/,
                              bool is_final) {
    return is_final;
  }
};

}  // namespace rangesort::scheduler
