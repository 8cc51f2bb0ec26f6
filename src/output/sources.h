// The source files of an output: those whose records it holds, directly or through earlier outputs.
// See "Duplicates" in docs/input.md.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "output/manifest.h"
#include "output/relocation.h"
#include "proto/job.pb.h"

namespace rangesort::output {

struct OutputSources {
  std::string output_url;
  std::vector<proto::SourceFile> files;  // None is empty.
  // Earlier outputs whose sources cannot be found. Their range files stand in for them in `files`.
  std::vector<std::string> unknown_urls;
  std::vector<proto::Origin> origins;  // Of the output and of the earlier outputs in its input.
  std::vector<proto::SkippedCopy> skipped_copies;  // Likewise.
  std::set<std::string> earlier_urls;              // The outputs in its own input.
  std::set<std::string> earlier_job_ids;           // Their jobs. Empty up to release 1.2.
  std::vector<proto::Exclusion> exclusions;        // Its --exclude-sorted.
  std::vector<std::string> lasting_patterns;       // Its --exclude, without the transient patterns.
  Relocation relocation;  // For the URLs of outputs in `exclusions` and `skipped_copies`.
  bool has_earlier_output = false;
  // Indexes in `files` at which the sources of another job start. Release 1.0 did not compare them.
  std::vector<size_t> group_starts;
};

// For an output of release 1.0, which records only its own input, also reads the earlier outputs.
Result<OutputSources> read_sources(const std::string& output_url, const Manifest& manifest);

// Returns the last YYYY-MM-DD in `url`, or an empty string.
std::string find_last_date(const std::string& url);

// Whether `output_url` has a date that one of `input_urls` has too. See deploy/nightly.sh.
bool is_dated_night(const std::string& output_url, const auto& input_urls) {
  const std::string date = find_last_date(output_url);
  return !date.empty() && std::ranges::any_of(input_urls, [&](const std::string& url) {
    return url.find(date) != std::string::npos;
  });
}

// Whether these are outputs of two nights of one series: their dates differ, and their names
// differ only in digits.
bool are_different_nights(const std::string& url, const std::string& other_url);

// Returns the URL of the output that `url` would belong to, if it is named like a range file.
std::optional<std::string> get_range_output_url(std::string_view url);

// Adds a refusal for each source file that `outputs` hold more than once.
void find_repeated_sources(std::span<const OutputSources> outputs, uint32_t record_size,
                           RefusalList& refusals);

// Returns a line for standard error for each of `outputs` that has unknown sources.
std::vector<std::string> format_unknown_sources(std::span<const OutputSources> outputs);

}  // namespace rangesort::output
