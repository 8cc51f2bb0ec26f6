// The staging and the atomic publication of a job's output. Only the coordinator needs them.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "storage/storage.h"
#include "storage/storage_errors.h"

namespace rangesort::storage {

inline constexpr std::string_view kManifestName = "_manifest.json";
// With a publisher's id, the name of its permit in a staging directory.
inline constexpr std::string_view kPermitPrefix = ".permit-";

struct PublishRequest {
  struct DataFile {
    std::string staged_url;
    std::string published_path;  // From OutputStorage::get_published_path.
    std::string version;         // From PendingFile::get_version.
  };
  struct MetadataFile {
    std::string published_path;
    std::string content;
  };
  std::string output_url;
  std::string staging_url;         // From OutputStorage::get_staging_url.
  std::string publisher_id;        // Unique per coordinator epoch.
  std::optional<FileInfo> permit;  // From OutputStorage::create_permit.
  std::vector<DataFile> data_files;
  // Written before the manifest. A path's content is the same for every publisher of a job.
  std::vector<MetadataFile> metadata_files;
  MetadataFile manifest;
  // Until this time, S3 relies on the caller's listing of the data files and makes none of its own.
  std::optional<SteadyTime> listing_expiry_time;
};

using UrlPredicate = std::function<bool(const std::string& url)>;

class OutputStorage : public Storage {
 public:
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

  // Returns kInvalidArgument unless the storage refuses uploads to `staging_url` that have a wrong
  // checksum.
  virtual Status probe_upload_checksums(const std::string& staging_url) {
    return make_storage_error(StatusCode::kInvalidArgument, staging_url,
                              "the storage has no upload checksums");
  }

  // Combines check_output_unused and list_files of `staging_url`. S3 needs one listing for both,
  // which is faster if it knows the `expected_urls` of most staged files.
  virtual Result<std::vector<FileInfo>> list_staged_files(
      const std::string& output_url, const std::string& staging_url,
      std::span<const std::string_view> /*expected_urls*/) {
    RS_RETURN_IF_ERROR(check_output_unused(output_url));
    return list_files(staging_url);
  }

  // Atomically and durably makes the output visible, and never replaces one. Returns
  // kAlreadyExists if an output is there, possibly from an earlier call with the same request;
  // kNotFound if a data file or the permit is absent; and kFailedPrecondition if a data file has
  // another version.
  virtual Status publish(const PublishRequest& request) = 0;

  // Creates the file without which a publish by `publisher_id` is refused. A leader does so before
  // it logs a decision, so every successor finds the permits of all logged decisions.
  virtual Result<std::optional<FileInfo>> create_permit(const std::string& staging_url,
                                                        const std::string& publisher_id) = 0;

  // Once this has succeeded, no publish with an earlier permit of `staging_url` takes effect. It
  // deletes the permits, and then discards the unfinished publications. A publisher starts one, and
  // then checks its permit. No staged file is deleted.
  virtual Status stop_publishers(const std::string& staging_url) = 0;

  // Makes a visible output durable: its publisher may have crashed before doing so.
  virtual Status sync_output(const std::string& output_url) = 0;

  // Deletes unfinished writes and all files below `staging_url` but the retained ones, and on POSIX
  // the staging directories that this leaves empty. There `staging_url` itself is the unfinished
  // marker, so it stays if kUnfinishedMarkerName below it is retained.
  virtual Status delete_staging(const std::string& staging_url,
                                const UrlPredicate& is_retained) = 0;

  // As delete_staging, but it may consider only `known_urls`.
  virtual Status delete_known_staging(const std::string& staging_url,
                                      const std::vector<std::string>& /*known_urls*/,
                                      const UrlPredicate& is_retained) {
    return delete_staging(staging_url, is_retained);
  }
};

// As get_storage.
Result<OutputStorage*> get_output_storage(std::string_view url);

// Returns whether a staged file is the one that was written with `version`. An earlier attempt to
// publish it has updated its change time, and left a second link that a replacement lacks.
inline bool has_staged_version(const FileInfo& current, std::string_view version) {
  return is_same_version_across_hosts(
      current.link_count > 1 ? get_version_time_or_etag(version) : version, current.version);
}

inline Status check_staged_version(const PublishRequest::DataFile& file, const FileInfo& current) {
  if (has_staged_version(current, file.version)) return {};
  return make_storage_error(StatusCode::kFailedPrecondition, file.staged_url,
                            "staged file changed: version={}, expected version={}", current.version,
                            file.version);
}

}  // namespace rangesort::storage
