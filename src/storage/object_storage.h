#pragma once

#include "storage/output_storage.h"

namespace rangesort::storage {

// An empty object in a staging directory, which has no other key before its job's first range.
// It shows globs and input listings that the output is unfinished. Cleanup deletes it.
inline constexpr std::string_view kUnfinishedMarkerName = ".unfinished";
// Starts the name of a marker in a staging directory that stands for an upload of the manifest.
inline constexpr std::string_view kManifestMarkerPrefix = ".manifest-";

// Publishing for stores without rename: attempts write below OUTPUT/_data/JOB_ID, where the files
// stay, and the commit is one create_if_absent of the manifest.
class ObjectStorage : public OutputStorage {
 public:
  std::string get_staging_url(const std::string& output_url, const std::string& job_id) override;
  std::string get_published_path(const std::string& output_url, const std::string& staged_url,
                                 const std::string& preferred_name) override;
  Status check_output_unused(const std::string& output_url) override;
  Result<std::vector<FileInfo>> list_staged_files(
      const std::string& output_url, const std::string& staging_url,
      std::span<const std::string_view> expected_urls) override;
  Status publish(const PublishRequest& request) override;
  Status sync_output(const std::string& output_url) override;
  Status delete_staging(const std::string& staging_url, const UrlPredicate& is_retained) override;
  Status delete_known_staging(const std::string& staging_url,
                              const std::vector<std::string>& known_urls,
                              const UrlPredicate& is_retained) override;

  // Returns whether the bucket of `url` is known to be a versioned one of MinIO, which lists no key
  // below the name of a deleted object.
  virtual Result<bool> has_hiding_versions(const std::string& /*url*/) { return false; }

  // Returns the selected keys whose current version is a delete marker, or none if the credentials
  // may not list versions.
  virtual Result<std::vector<std::string>> list_deleted_keys(const KeyQuery& /*query*/) {
    return std::vector<std::string>();
  }

 protected:
  static bool is_staging_url(const std::string& url);

  // The last step of publish. The manifest appears only once `create_metadata` has succeeded.
  virtual Status create_manifest(const std::string& url, const PublishRequest& request,
                                 const std::function<Status()>& create_metadata);

  // Deletes staged files, and the unfinished writes that they stand for.
  virtual Status delete_staged_files(const std::vector<std::string>& urls) = 0;

 private:
  static Status start_deletion(const std::string& staging_url);
  Status check_publishable(const PublishRequest& request);
};

}  // namespace rangesort::storage
