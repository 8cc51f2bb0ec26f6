// Durable storage: a POSIX directory tree or an S3-compatible store. A URL is an absolute path or
// s3://bucket/key. All calls block and are thread-safe. Errors carry the URL (attach_path).
// Transient errors are retried with backoff and then returned as kUnavailable; for a write, that
// means that the outcome is unknown.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_io.h"
#include "base/status.h"
#include "storage/pending_file.h"

namespace rangesort::storage {

// The directory, in a dataset's root, of its log and source tables.
inline constexpr std::string_view kDatasetDirectoryName = "_dataset";

struct FileInfo {
  std::string url;
  uint64_t size_bytes = 0;
  std::string version;  // See base/file_version.h.
  uint32_t link_count = 1;
  bool is_archived = false;  // In an S3 storage class that can be read only after a restore.
};

// Selects the keys of an object store that start with `url_prefix`, which may end within a name.
struct KeyQuery {
  std::string url_prefix;
  // If false, the keys with a slash after the prefix are reported once, up to and with that slash.
  bool is_recursive = true;
  uint32_t page_size = 0;       // 0: the store's default.
  bool is_optional = false;     // The caller can do without it, so an HTML page is no outage.
  std::string start_after_url;  // If not empty, S3 omits the keys up to this one, or may ignore it.
};

class Storage {
 public:
  virtual ~Storage() = default;

  // Returns all files below `directory_url`, recursively, in bytewise order of URL. An absent
  // directory gives an empty list. Follows symbolic links, except to an enclosing directory. A
  // broken link, an unreadable directory or a special file is an error, unless its name or that of
  // a directory between starts with `.` or `_`, or is lost+found.
  virtual Result<std::vector<FileInfo>> list_files(const std::string& directory_url) = 0;

  // Calls `visit_key` for each key that `query` selects, in the store's order, until it returns
  // false. S3 transfers no other keys; other back ends filter list_files.
  virtual Status list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key);

  // Returns kNotFound if `url` is absent or is a directory.
  virtual Result<FileInfo> get_file_info(const std::string& url) = 0;

  // Returns kUnavailable if the storage lists `url` but reports it as absent, as a distributed
  // MinIO does while too few of an object's drives are online. Costs a listing there. Call it
  // before taking the absence of a file that may have been confirmed for a fact.
  virtual Status check_not_hidden(const std::string& /*url*/) { return {}; }

  // Fills `buffer` from `offset`. Returns kFailedPrecondition unless the file still has the size
  // and version in `file`, whatever its inode number. An empty version matches any.
  // Only a back end that loses nothing by small reads calls `on_filled`.
  virtual Status read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                            const FillCallback& on_filled = {}) = 0;

  // Returns a whole file, or kDataLoss if it exceeds `max_size_bytes`.
  virtual Result<std::string> read_file(const std::string& url, uint64_t max_size_bytes) = 0;

  // Returns read_file of each URL, or one of the errors. S3 sends the requests concurrently.
  virtual Result<std::vector<std::string>> read_files(const std::vector<std::string>& urls,
                                                      uint64_t max_size_bytes);

  // Starts a file, of exactly `size_bytes` if that is known, in an existing directory. `url` must
  // be private to the caller. `buffer` is page-aligned, at least 512 KiB, and outlives the result;
  // it is the only data buffer used.
  virtual Result<std::unique_ptr<PendingFile>> create_pending_file(
      const std::string& url, std::optional<uint64_t> size_bytes, std::span<std::byte> buffer) = 0;

  // Atomically and durably creates `url` in an existing directory. Returns kAlreadyExists if it
  // exists, which may be the effect of this call's own retry; it is then durable too. On POSIX only
  // its owner can open it, unless it is staged for an output or is part of a dataset's log.
  virtual Status create_if_absent(const std::string& url, std::string_view content) = 0;

  // Durably creates a directory and its parents. Returns kInvalidArgument if a probe shows that
  // the storage lacks a feature: hard links in a POSIX staging directory; see probe_store for S3.
  virtual Status prepare_directory(const std::string& directory_url) = 0;

  // Succeeds if `url` is absent.
  virtual Status delete_file(const std::string& url) = 0;

  // Like delete_file for each URL. S3 deletes many with one request, so they must share a bucket.
  virtual Status delete_files(const std::vector<std::string>& urls);
};

// Returns the process-wide back end for `url`.
Result<Storage*> get_storage(std::string_view url);

}  // namespace rangesort::storage
