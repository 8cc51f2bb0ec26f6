// A late or omitted file of an output is reported until another output holds it. Readers of several
// outputs and jobs that merge them share this rule.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "output/manifest.h"
#include "output/sources.h"

namespace rangesort::output {

// The URL, the stored size and the version of each file.
using FileVersions = absl::flat_hash_set<std::tuple<std::string_view, uint64_t, std::string_view>>;

// Returns the late and omitted files of `manifests`, and the final names of the uploads among them.
// Only sources with these URLs matter to remove_held_files.
std::set<std::string, std::less<>> list_missing_urls(std::span<const Manifest> manifests);

// Returns late_file_details without the copies, and an entry with only the URL for each one of
// late_files that has no details.
std::vector<LateFile> list_late_files(const Manifest& manifest);

// Removes from each of `manifests` the late and omitted files that another of the outputs holds, or
// that a job which merges them has in `read_files`. An equal URL alone proves nothing: a depot may
// use one name every day. `sources` has one element for each manifest.
void remove_held_files(std::span<const OutputSources> sources, const FileVersions& read_files,
                       std::span<Manifest> manifests);

}  // namespace rangesort::output
