// Lists a partition's input, and reads files that need no job to be decided.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "input/input_listing.h"

namespace rangesort::sync {

// What one command has learned of files, by dataset::hash_read_conditions.
struct FileCache {
  absl::flat_hash_map<uint64_t, Result<proto::SourceFile>> contents;
  absl::flat_hash_set<uint64_t> mapped_hashes;  // Of the files that its jobs have read.
};

struct PartitionListing {
  // Its `files` and bad files are those whose content the log does not have.
  input::InputListing input;
  absl::flat_hash_set<std::string> changed_urls;  // Those of them with another version in the log.
  // Unless the partition has no output: by their URLs, the version and hash_read_conditions.
  absl::flat_hash_map<std::string, std::pair<std::string, uint64_t>> conditions;
  std::vector<proto::PendingFile> unchanged_pending_files;
  std::vector<uint64_t> known_source_hashes;  // See dataset::hash_source_id.
  std::vector<std::string> withdrawn_urls;
  uint64_t files_hash = 0;  // The sum of dataset::hash_file_version of all files, known or not.
};

// Opens no file that the log knows, as a source or as a pending file.
Result<PartitionListing> list_partition(const dataset::PartitionView& view,
                                        const proto::JobRequest& request, const FileCache& cache,
                                        const std::stop_token& stop_token,
                                        input::ChecksumSearchCache* search_cache = nullptr);

// Returns dataset::hash_url of each listed file, known or not.
absl::flat_hash_set<uint64_t> hash_listed_urls(const PartitionListing& listing);

// Returns the refusal of each file, and of the first directory, that is refused only for its name.
// Nothing else depends on such a file, so it need not hold back the others.
std::map<std::string, std::string> list_refused_names(const PartitionListing& listing,
                                                      const proto::JobRequest& request);

// Adds to the cache each of `files` that it lacks: its digest, or why it has none. Fails only for
// an outage or a stop request.
Status read_files(std::span<const proto::InputFile> files, const proto::JobRequest& request,
                  FileCache& cache, const std::stop_token& stop_token);

// Changes if a file that is no source yet arrives, changes or leaves. Valid in this process.
uint64_t hash_listing(const PartitionListing& listing);

}  // namespace rangesort::sync
