// Finds the files that one input URL names. See docs/input.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <string>
#include <vector>

#include "base/refusal_list.h"
#include "base/status.h"
#include "input/directory_reader.h"
#include "output/manifest.h"
#include "proto/job.pb.h"
#include "storage/storage.h"

namespace rangesort::input {

struct ListedOutput {
  std::string url;
  output::Manifest manifest;
  bool is_whole = true;            // False if the input has only some of its range files.
  bool is_in_dataset = false;      // A log has selected it, and supplied its manifest's file lists.
  bool is_version_pinned = false;  // The input URL names the version of that log.
  // The log shows that no other selected output has its sources.
  bool has_distinct_sources = false;
  std::string pinned_url;  // Only if it is in a dataset: with the version that was selected.
  // Takes such a URL, of any output, and returns the live sources in that version's tables. Set by
  // an ExpansionResolver.
  std::function<Result<std::vector<proto::SourceFile>>(const std::string&)> read_logged_sources;
};

// An S3 prefix that the walk has searched.
struct ListedPrefix {
  std::string directory_url;
  std::string pattern;  // Selects among its names. If empty, all keys below it were listed.
};

// A directory of which a named file or a glob selects only some entries.
struct SearchedDirectory {
  std::string url;
  std::string name_prefix;  // Of the selected names, up to their first dot.
};

struct UrlExpansion {
  std::vector<proto::InputFile> files;      // In input order.
  std::vector<ListedOutput> outputs;        // The directories read through their manifests.
  std::vector<std::string> directory_urls;  // Those whose entries are all input.
  std::vector<storage::FileInfo> possible_prefixes;  // Objects that are empty or have no extension.
  std::vector<ListedPrefix> listed_prefixes;
  std::vector<SearchedDirectory> searched_directories;
  std::vector<std::string> literal_urls;  // Existing names that a glob's component has spelled.
  std::vector<storage::FileInfo> checksum_files;
  std::vector<proto::SkippedFile> skipped_files;
  absl::flat_hash_map<std::string, Status> bad_files;  // By URL, the faults of some of `files`.
  // Names that may stand for records which `files` lacks, such as broken links.
  RefusalList omissions;
  std::vector<std::string> unfinished_output_urls;  // Each is one of the omissions.
  bool is_resolved = false;  // A dataset's log has replaced the result of the walk.

  void add_skipped_file(const std::string& url, proto::SkippedFile::Reason reason);
};

// Returns `entry`, a file, as an element of UrlExpansion::files.
proto::InputFile make_listed_file(const proto::InputOptions& options, Entry entry);

// One walk serves names, directories and globs, so all three skip and refuse the same entries. A
// URL that matches nothing is no error. A URL with a final slash names no file. GLOB/. gives
// only directory_urls, and reads none of them. Errors mean that the listing is incomplete.
Result<UrlExpansion> expand_url(const std::string& url, const proto::JobRequest& request,
                                ListingBudget& budget);

}  // namespace rangesort::input
