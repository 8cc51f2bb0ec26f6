// The files below ROOT/_dataset.
#pragma once

#include <string>
#include <string_view>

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

}  // namespace rangesort::dataset
