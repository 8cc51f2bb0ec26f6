// The scan tasks of text formats.
#pragma once

#include <cstddef>
#include <span>

#include "base/status.h"
#include "input/read_options.h"
#include "proto/worker.pb.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

// As execute_scan_task. With block indexes, it checks the blocks, the entries, the header and the
// order of range files, including that of the record after each extent. Otherwise it reads input
// files as a map does. Its keys are truncated as in a manifest.
Status scan_text(const proto::ScanTask& task, std::span<std::byte> buffer,
                 const input::DecompressionMemory& memory, proto::TaskResult& result,
                 const ProgressCallback& on_progress);

}  // namespace rangesort::tools
