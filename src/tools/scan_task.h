#pragma once

#include <cstddef>
#include <span>

#include "base/status.h"
#include "input/read_options.h"
#include "proto/worker.pb.h"
#include "sort/checksum.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

// Sets `result.scans` to one summary for each of the task's extents. `buffer` is page-aligned and
// at least 512 KiB. Without a key, a summary has only a record count and a checksum.
Status execute_scan_task(const proto::ScanTask& task, std::span<std::byte> buffer,
                         const input::DecompressionMemory& memory, proto::TaskResult& result,
                         const ProgressCallback& on_progress = {});

sort::CrcSum get_crc_sum(const proto::ScanSummary& summary);
void set_crc_sum(sort::CrcSum sum, proto::ScanSummary& summary);

}  // namespace rangesort::tools
