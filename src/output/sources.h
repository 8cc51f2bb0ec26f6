// The source files of an output: those whose records it holds, directly or through earlier outputs.
// See "Duplicates" in docs/input.md.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "output/manifest.h"
#include "proto/job.pb.h"

namespace rangesort::output {

struct OutputSources {
  std::string output_url;
  std::vector<proto::SourceFile> files;  // None is empty or retracted.
  // Earlier outputs whose sources cannot be found. Their range files stand in for them in `files`.
  std::vector<std::string> unknown_urls;
  // Indexes in `files` at which the sources of another job start. Release 1.0 did not compare them.
  std::vector<size_t> group_starts;
};

// For an output of release 1.0, which records only its own input, also reads the earlier outputs.
Result<OutputSources> read_sources(const std::string& output_url, const Manifest& manifest);

// Returns the URL of the output that `url` would belong to, if it is named like a range file.
std::optional<std::string> get_range_output_url(std::string_view url);

// Adds a refusal for each source file that `outputs` hold more than once. `allows_overlap` takes
// the URL of a source file.
void find_repeated_sources(std::span<const OutputSources> outputs, RefusalList& refusals,
                           const std::function<bool(std::string_view)>& allows_overlap = {});

// Adds a refusal for each of `outputs` that still refers to a dataset's tables. Its records may be
// in any other input, such as that dataset under another URL.
void refuse_unresolved_sources(std::span<const OutputSources> outputs, RefusalList& refusals);

// Returns a line for standard error for each of `outputs` that has unknown sources.
std::vector<std::string> format_unknown_sources(std::span<const OutputSources> outputs);

}  // namespace rangesort::output
