#pragma once

#include <cstddef>
#include <span>

#include "base/status.h"
#include "dataset/task_runner.h"
#include "rpc/worker.pb.h"

namespace rangesort {

// Reads the task's extents and appends one summary for each to `result.scans`. `buffer` is
// page-aligned, at least 512 KiB, and the only data buffer used.
Status execute_scan_task(const proto::ScanTask& task, std::span<std::byte> buffer,
                         proto::TaskResult& result, const ProgressCallback& on_progress = {});

}  // namespace rangesort
