#pragma once

#include <semaphore>
#include <set>

#include "base/mutex.h"
#include "storage/object_storage.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

// Storage for s3://bucket/key URLs.
class S3Storage final : public ObjectStorage {
 public:
  explicit S3Storage(std::unique_ptr<S3Client> client);

  Result<std::vector<FileInfo>> list_files(const std::string& directory_url) override;
  Status list_keys(const KeyQuery& query, const std::function<bool(FileInfo)>& visit_key) override;
  Result<bool> has_hiding_versions(const std::string& url) override;
  Result<std::vector<std::string>> list_deleted_keys(const KeyQuery& query) override;
  Result<FileInfo> get_file_info(const std::string& url) override;
  Status check_not_hidden(const std::string& url) override;
  Status read_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                    const FillCallback& on_filled) override;
  Result<std::string> read_file(const std::string& url, uint64_t max_size_bytes) override;
  Result<std::vector<std::string>> read_files(const std::vector<std::string>& urls,
                                              uint64_t max_size_bytes) override;
  Result<std::unique_ptr<PendingFile>> create_pending_file(const std::string& url,
                                                           std::optional<uint64_t> size_bytes,
                                                           std::span<std::byte> buffer) override;
  Status create_if_absent(const std::string& url, std::string_view content) override;
  Status prepare_directory(const std::string& directory_url) override;
  Status probe_upload_checksums(const std::string& staging_url) override;
  Status delete_file(const std::string& url) override;
  Status delete_files(const std::vector<std::string>& urls) override;
  Result<std::optional<FileInfo>> create_permit(const std::string& staging_url,
                                                const std::string& publisher_id) override;
  Status stop_publishers(const std::string& staging_url) override;

 private:
  Status visit_keys(const KeyQuery& query, bool may_precede_lease,
                    const std::function<bool(FileInfo)>& visit_key);
  Status create_manifest(const std::string& url, const PublishRequest& request,
                         const std::function<Status()>& create_metadata) override;
  Result<std::vector<std::string>> list_permits(const std::string& staging_url);
  // Aborts the uploads that the staged file at `url` stands for, if it is an upload's marker.
  Status abort_marked_uploads(const std::string& url);
  Status delete_staged_files(const std::vector<std::string>& urls) override;
  // Fills `buffer` with one request.
  Status get_range(const FileInfo& file, uint64_t offset, std::span<std::byte> buffer);

  std::unique_ptr<S3Client> client_;
  std::counting_semaphore<> large_read_slots_;
  Mutex mutex_;
  // Each bucket, and whether it was probed for an output.
  std::set<std::pair<std::string, bool>> probed_buckets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::storage
