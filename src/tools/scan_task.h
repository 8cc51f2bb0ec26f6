#pragma once

#include <cstddef>
#include <span>

#include "base/status.h"
#include "input/input_reader.h"
#include "proto/worker.pb.h"
#include "sort/checksum.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

// Reads the task's extents with `reader`, which is new, and appends one summary for each to
// `result.scans`. `buffer` is page-aligned and at least 512 KiB. Without a key, a summary has only
// a record count and a checksum.
Status execute_scan_task(const proto::ScanTask& task, input::InputReader& reader,
                         std::span<std::byte> buffer, proto::TaskResult& result,
                         const ProgressCallback& on_progress = {});

sort::CrcSum get_crc_sum(const proto::ScanSummary& summary);
void set_crc_sum(sort::CrcSum sum, proto::ScanSummary& summary);

}  // namespace rangesort::tools
