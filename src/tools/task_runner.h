// Execution of generate and scan tasks, on this machine or elsewhere.
#pragma once

#include <functional>
#include <vector>

#include "base/status.h"
#include "proto/worker.pb.h"

namespace rangesort::tools {

// Runs all tasks and returns their results in task order, or the first failure.
using TaskRunner =
    std::function<Result<std::vector<proto::TaskResult>>(const std::vector<proto::Task>& tasks)>;

// Called between the steps of a task with the completed fraction, from 0 to 1. An error stops the
// task and becomes its result. May be empty.
using ProgressCallback = std::function<Status(double fraction)>;

// Returns a runner that executes generate and scan tasks on threads of this process.
// `on_progress` gets the fraction of completed tasks, from one thread at a time.
TaskRunner make_local_task_runner(ProgressCallback on_progress = {});

}  // namespace rangesort::tools
