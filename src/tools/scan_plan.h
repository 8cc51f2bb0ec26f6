// Divides the files that `verify` reads into scan tasks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "output/manifest.h"
#include "tools/task_runner.h"

namespace rangesort::tools {

// Absent if the file cannot be read.
using OptionalFile = std::optional<proto::InputFile>;

// Returns one summary for each of `range_files`, and then one for each of `input_files`.
// `block_indexes` has one element for each range file of text, and `source_columns` for each of
// an output with a source column.
Result<std::vector<proto::ScanSummary>> scan_files(
    const output::Manifest& manifest, const std::vector<OptionalFile>& range_files,
    const std::vector<proto::BlockIndex>& block_indexes,
    std::span<const proto::SourceColumnFile> source_columns,
    const std::vector<OptionalFile>& input_files, const TaskRunner& run_tasks);

}  // namespace rangesort::tools
