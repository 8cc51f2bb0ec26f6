// Errors that all back ends report in the same words.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/file_version.h"
#include "base/status.h"
#include "storage/storage.h"

namespace rangesort::storage {

// Returns "url=URL: MESSAGE" with `url` attached.
template <typename... Args>
Status make_storage_error(StatusCode code, std::string_view url, fmt::format_string<Args...> format,
                          Args&&... args) {
  return make_path_error(code, url, "url={}: {}", url,
                         fmt::format(format, std::forward<Args>(args)...));
}

// For an idempotent deletion.
inline Status ignore_not_found(const Status& status) {
  return absl::IsNotFound(status) ? Status() : status;
}

// For an idempotent creation.
inline Status ignore_already_exists(const Status& status) {
  return absl::IsAlreadyExists(status) ? Status() : status;
}

inline Status check_pinned_version(const FileInfo& pinned, const FileInfo& current) {
  if (pinned.size_bytes == current.size_bytes &&
      is_same_version_across_hosts(pinned.version, current.version)) {
    return {};
  }
  return make_storage_error(
      StatusCode::kFailedPrecondition, pinned.url,
      "file changed: size_bytes={} version={}, expected size_bytes={} version={}",
      current.size_bytes, current.version, pinned.size_bytes, pinned.version);
}

inline Status check_read_bounds(const FileInfo& file, uint64_t offset, uint64_t length) {
  if (offset <= file.size_bytes && length <= file.size_bytes - offset) return {};
  return make_storage_error(StatusCode::kOutOfRange, file.url,
                            "offset={} length={} exceeds size_bytes={}", offset, length,
                            file.size_bytes);
}

inline Status check_size_limit(std::string_view url, uint64_t size_bytes, uint64_t max_size_bytes) {
  if (size_bytes <= max_size_bytes) return {};
  return make_storage_error(StatusCode::kDataLoss, url, "size_bytes={} exceeds max_size_bytes={}",
                            size_bytes, max_size_bytes);
}

inline Status check_written_size(std::string_view url, uint64_t written_bytes,
                                 std::optional<uint64_t> size_bytes) {
  if (!size_bytes || written_bytes == *size_bytes) return {};
  return make_storage_error(StatusCode::kDataLoss, url, "written_bytes={}, expected size_bytes={}",
                            written_bytes, *size_bytes);
}

}  // namespace rangesort::storage
