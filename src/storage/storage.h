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
#include "base/runtime.h"
#include "base/status.h"
#include "storage/pending_file.h"

namespace rangesort::storage {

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
  uint32_t page_size = 0;  // 0: the store's default.
};

struct PublishRequest {
  struct DataFile {
    std::string staged_url;
    std::string published_path;  // From Storage::get_published_path.
    std::string version;         // From PendingFile::get_version.
  };
  struct MetadataFile {
    std::string published_path;
    std::string content;
  };
  // A file whose content is produced when it is written, so that only one is in memory at a time.
  struct GeneratedFile {
    std::string published_path;
    std::function<Result<std::string>()> generate_content;
  };
  std::string output_url;
  std::string staging_url;   // From Storage::get_staging_url.
  std::string publisher_id;  // Unique per coordinator epoch.
  std::vector<DataFile> data_files;
  // Written before the manifest. A path's content is the same for every publisher of a job.
  std::vector<MetadataFile> metadata_files;
  std::vector<GeneratedFile> generated_files;
  MetadataFile manifest;
  // Until this time, S3 relies on the caller's listing of the data files and makes none of its own.
  std::optional<SteadyTime> listing_expiry_time;
};

using UrlPredicate = std::function<bool(const std::string& url)>;

class Storage {
 public:
  virtual ~Storage() = default;

  // Returns all files below `directory_url`, recursively, in bytewise order of URL. An absent
  // directory gives an empty list. Follows symbolic links, except to an enclosing directory. A
  // broken link, an unreadable directory or a special file is an error, unless its name or that of
  // a directory between starts with `.` or `_`.
  virtual Result<std::vector<FileInfo>> list_files(const std::string& directory_url) = 0;

  // Calls `visit_key` for each key that `query` selects, in the store's order, until it returns
  // false. S3 transfers no other keys; other back ends filter list_files.
  virtual Status list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key);

  // Returns kNotFound if `url` is absent or is a directory.
  virtual Result<FileInfo> get_file_info(const std::string& url) = 0;

  // Fills `buffer` from `offset`. Returns kFailedPrecondition unless the file still has the size
  // and version in `file`, whatever its inode number.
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
  // exists, which may be the effect of this call's own retry; it is then durable too.
  virtual Status create_if_absent(const std::string& url, std::string_view content) = 0;

  // Durably creates a directory and its parents. Returns kInvalidArgument if a probe shows that
  // the storage lacks a feature: hard links in a POSIX staging directory; see probe_store for S3.
  virtual Status prepare_directory(const std::string& directory_url) = 0;

  // Succeeds if `url` is absent.
  virtual Status delete_file(const std::string& url) = 0;

  // Returns the directory in which the attempts of a job write: below a hidden sibling of
  // `output_url` on POSIX, OUTPUT/_data/JOB_ID on S3.
  virtual std::string get_staging_url(const std::string& output_url, const std::string& job_id) = 0;

  // Returns the path, relative to `output_url`, that a staged file has once published:
  // `preferred_name` on POSIX; on S3, where nothing moves, the path of `staged_url`.
  virtual std::string get_published_path(const std::string& output_url,
                                         const std::string& staged_url,
                                         const std::string& preferred_name) = 0;

  // Returns kAlreadyExists if `output_url` holds anything but staged files, and kInvalidArgument
  // if publish cannot create it (a regular file or a mount point). Call it before any work.
  virtual Status check_output_unused(const std::string& output_url) = 0;

  // Combines check_output_unused and list_files of `staging_url`. S3 needs one listing for both.
  virtual Result<std::vector<FileInfo>> list_staged_files(const std::string& output_url,
                                                          const std::string& staging_url);

  // Atomically and durably makes the output visible, and never replaces one. Returns
  // kAlreadyExists if an output is there, possibly from an earlier call with the same request;
  // kNotFound if a data file is absent; and kFailedPrecondition if one has another version.
  virtual Status publish(const PublishRequest& request) = 0;

  // Makes a visible output durable: its publisher may have crashed before doing so.
  virtual Status sync_output(const std::string& output_url) = 0;

  // Deletes unfinished writes and all files below `staging_url` but the retained ones, and on POSIX
  // the staging directories that this leaves empty.
  virtual Status delete_staging(const std::string& staging_url,
                                const UrlPredicate& is_retained) = 0;
};

// Returns the process-wide back end for `url`.
Result<Storage*> get_storage(std::string_view url);

}  // namespace rangesort::storage
