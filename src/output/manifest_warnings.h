// What the manifest of a standalone output says that it lacks. A dataset's log replaces these
// lists. get_manifest_warnings is declared in manifest.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>
#include <tuple>
#include <vector>

#include "output/manifest.h"

namespace rangesort::output {

// The URL, the stored size and the version of a file. A URL alone identifies no content: a depot
// may use one name every day.
using FileVersion = std::tuple<std::string, uint64_t, std::string>;
using FileVersions = absl::flat_hash_set<FileVersion>;

FileVersion get_file_version(const proto::SourceFile& file);
// A merge that lacks a late output lists it as a late file with this version.
inline FileVersion get_output_version(const std::string& url, const Manifest& manifest) {
  return {url, 0, manifest.job_id};
}

// Returns late_file_details without the copies, and an entry with only the URL for each one of
// late_files that has no details.
std::vector<LateFile> list_late_files(const Manifest& manifest);

// Removes the late files that were listed in exactly one of the versions `held_files`.
void remove_held_late_files(const FileVersions& held_files, Manifest& manifest);

// Returns an empty string if the output's job has rejected no record.
std::string describe_rejected_records(const Manifest& manifest);

// Removes the late, changed, omitted and removed files, and the input warning.
void clear_file_lists(Manifest& manifest);

}  // namespace rangesort::output
