// Compares the sources of the outputs that one read merges, in bounded memory.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/input_list.h"
#include "output/output_reader.h"
#include "output/sources.h"

namespace rangesort::output {

// Two batches have about as many sources as one job.
inline constexpr uint64_t kMaxSourceBatchBytes = kMaxInputListBytes / 2;

// Takes the pinned URL of a dataset's output, and returns the live sources in that version's
// tables.
using LoggedSourceReader =
    std::function<Result<std::vector<proto::SourceFile>>(const std::string&)>;

// A merge of pinned outputs refers to their dataset's tables. Replaces those references in
// `sources`, except the ones to tables that are gone. `pinned_url` is the merge's own if a log has
// selected it.
Status resolve_logged_sources(const std::string& pinned_url,
                              const LoggedSourceReader& read_logged_sources,
                              OutputSources& sources);

// Is called concurrently, with the result of read_sources.
using SourceResolver = std::function<Status(OutputSources&)>;

// Returns the warnings, without the late files that another of `outputs` holds. Returns
// kInvalidArgument if they hold a source twice against `duplicate_files`. Keeps two batches of
// outputs in memory. A batch has one output, or input lists of at most `max_batch_bytes`.
Result<std::vector<std::string>> check_merged_outputs(
    std::span<const OutputReader::Output> outputs, proto::DuplicatePolicy duplicate_files,
    uint64_t max_batch_bytes = kMaxSourceBatchBytes, const SourceResolver& resolve_sources = {});

}  // namespace rangesort::output
