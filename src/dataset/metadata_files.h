// The files below ROOT/_dataset.
#pragma once

#include <deque>
#include <functional>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::dataset {

// The limit of protobuf's encoding.
inline constexpr uint64_t kMaxMetadataBytes = 2 * kGiB - 1;

// What write_checked_file appends.
inline constexpr size_t kFileChecksumBytes = 16;

// Returns ROOT/_dataset/RELATIVE_PATH.
std::string get_metadata_url(std::string_view root_url, std::string_view relative_path);

// Returns kNotFound only if the storage itself says so: a gateway's own reply is kUnavailable.
Result<std::string> read_metadata_file(const std::string& url);

// Durably creates a file whose name determines its content. Succeeds if it exists. Appends a
// checksum of the file's name and `content`.
Status write_checked_file(const std::string& url, std::string content);

// Returns the `content` of write_checked_file, or kDataLoss if the checksum differs.
Result<std::string> read_checked_file(const std::string& url);

// Runs `steps` concurrently on a store. A file system runs them in order, until one fails.
Status run_metadata_steps(const std::string& root_url,
                          std::initializer_list<std::function<Status()>> steps);

// As read_checked_file, but on a store it requests the files that will follow together with the
// first one that it lacks, so that a search of many partitions takes few round trips.
class MetadataReader {
 public:
  // Call in the order of the reads. The estimates bound the memory of the files that are ahead.
  void expect_file(std::string url, uint64_t estimated_bytes);

  Result<std::string> read_file(const std::string& url);

 private:
  std::deque<std::pair<std::string, uint64_t>> expected_files_;
  std::map<std::string, Result<std::string>> contents_by_url_;
};

}  // namespace rangesort::dataset
