#pragma once

#include "storage/object_storage.h"
#include "world.h"

namespace rangesort::simulation {

// One coordinator's view of the world's storage. Calls take simulated time, so they need a fiber.
// A failed call may have been applied, and a failed create may still be applied later.
class ModelStorage final : public storage::ObjectStorage {
 public:
  ModelStorage(World& world, Node node) : world_(world), node_(node) {}

  Result<std::vector<storage::FileInfo>> list_files(const std::string& directory_url) override;
  Result<storage::FileInfo> get_file_info(const std::string& url) override;
  Status read_range(const storage::FileInfo& file, uint64_t offset,
                    std::span<std::byte> buffer) override;
  Result<std::string> read_file(const std::string& url, uint64_t max_size_bytes) override;
  Result<std::unique_ptr<storage::PendingFile>> create_pending_file(
      const std::string& url, uint64_t size_bytes, std::span<std::byte> buffer) override {
    return world_.storage.create_pending_file(url, size_bytes, buffer);
  }
  Status create_if_absent(const std::string& url, std::string_view content) override;
  Status prepare_directory(const std::string& directory_url) override;
  Status delete_file(const std::string& url) override;

 private:
  Status delete_staged_files(const std::vector<std::string>& urls) override;
  // Models the transfer of a request or of its response.
  Status transfer_message();
  template <typename Operation>
  auto call_storage(const Operation& operation) -> decltype(operation());

  World& world_;
  Node node_;
};

}  // namespace rangesort::simulation
