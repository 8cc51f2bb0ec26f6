#pragma once

#include <map>

#include "storage/object_storage.h"

namespace rangesort::simulation {

struct World;

inline constexpr const char* kInjectedDenial = "injected denial of a listing";

// The coordinators' view of the world's storage. Calls take simulated time, so they need a fiber.
// A failed call may have been applied, and a failed create may still be applied later. As on S3,
// a manifest is an upload, which its publisher creates before it checks its permit.
class ModelStorage final : public storage::ObjectStorage {
 public:
  enum class ListingFault { kSlow, kUnavailable, kDenied };

  explicit ModelStorage(World& world) : world_(world) {}

  // Makes writes to the state directory fail with kResourceExhausted.
  void fill_state_volume(int64_t duration_ms);
  // Affects only listings of the input.
  void impair_listings(ListingFault fault, int64_t duration_ms);

  Result<std::vector<storage::FileInfo>> list_files(const std::string& directory_url) override;
  Status list_keys(const storage::KeyQuery& query,
                   const std::function<bool(storage::FileInfo)>& visit_key) override;
  Result<storage::FileInfo> get_file_info(const std::string& url) override;
  Status read_range(const storage::FileInfo& file, uint64_t offset, std::span<std::byte> buffer,
                    const FillCallback& on_filled) override;
  Result<std::string> read_file(const std::string& url, uint64_t max_size_bytes) override;
  Result<std::unique_ptr<storage::PendingFile>> create_pending_file(
      const std::string& url, std::optional<uint64_t> size_bytes,
      std::span<std::byte> buffer) override;
  Status create_if_absent(const std::string& url, std::string_view content) override;
  Status prepare_directory(const std::string& directory_url) override;
  Status probe_upload_checksums(const std::string& staging_url) override;
  Status delete_file(const std::string& url) override;
  Result<std::optional<storage::FileInfo>> create_permit(const std::string& staging_url,
                                                         const std::string& publisher_id) override;
  Status stop_publishers(const std::string& staging_url) override;

 private:
  Status create_manifest(const std::string& url, const storage::PublishRequest& request,
                         const std::function<Status()>& create_metadata) override;
  // Returns kUnavailable if the upload was aborted.
  Status complete_upload(uint64_t upload_id, const std::string& content);
  Status delete_staged_files(const std::vector<std::string>& urls) override;
  Status apply_listing_fault();
  // Models the transfer of a request or of its response.
  Status transfer_message();
  template <typename Operation>
  auto call_storage(const Operation& operation) -> decltype(operation());

  World& world_;
  std::map<uint64_t, std::string> upload_urls_;  // Of the unfinished uploads, by id.
  uint64_t last_upload_id_ = 0;
  int64_t state_volume_full_until_ms_ = 0;
  ListingFault listing_fault_ = ListingFault::kSlow;
  int64_t listing_fault_end_ms_ = 0;
};

}  // namespace rangesort::simulation
