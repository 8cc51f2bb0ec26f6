#include "model_storage.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kMaxLateWriteMs = 5000;

// A range file stores only the indexes of its records.
void set_nominal_size(storage::FileInfo& file) {
  if (file.url.ends_with(".dat"))
    file.size_bytes = file.size_bytes / sizeof(uint32_t) * kRecordSize;
}

}  // namespace

Status ModelStorage::transfer_message() {
  EventLoop& loop = world_.loop;
  const int64_t error_percent = world_.fault_rates.storage_error_percent;
  if (!loop.sleep_for(loop.draw_integer(0, loop.draw_percent(error_percent) ? 500 : 8))) {
    return absl::CancelledError("the process has died");
  }
  if (world_.network.is_connected(node_, kStorageNode) && !loop.draw_percent(error_percent)) {
    return {};
  }
  return absl::UnavailableError("injected storage error");
}

template <typename Operation>
auto ModelStorage::call_storage(const Operation& operation) -> decltype(operation()) {
  RS_RETURN_IF_ERROR(transfer_message());
  auto result = operation();
  RS_RETURN_IF_ERROR(transfer_message());
  return result;
}

Result<std::vector<storage::FileInfo>> ModelStorage::list_files(const std::string& directory_url) {
  RS_ASSIGN_OR_RETURN(std::vector<storage::FileInfo> files,
                      call_storage([&] { return world_.storage.list_files(directory_url); }));
  std::ranges::for_each(files, set_nominal_size);
  return files;
}

Result<storage::FileInfo> ModelStorage::get_file_info(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::FileInfo file,
                      call_storage([&] { return world_.storage.get_file_info(url); }));
  set_nominal_size(file);
  return file;
}

Status ModelStorage::read_range(const storage::FileInfo& file, uint64_t offset,
                                std::span<std::byte> buffer) {
  return call_storage([&] { return world_.storage.read_range(file, offset, buffer); });
}

Result<std::string> ModelStorage::read_file(const std::string& url, uint64_t max_size_bytes) {
  return call_storage([&] { return world_.storage.read_file(url, max_size_bytes); });
}

Status ModelStorage::create_if_absent(const std::string& url, std::string_view content) {
  if (!world_.loop.sleep_for(0)) return absl::CancelledError("the process has died");
  if (Status status = transfer_message(); !status.ok()) {
    if (world_.loop.draw_percent(50)) return status;
    world_.loop.schedule_action(world_.loop.draw_integer(0, kMaxLateWriteMs),
                                [&world = world_, url, content = std::string(content),
                                 restore_count = world_.state_restore_count] {
                                  if (restore_count != world.state_restore_count) return;
                                  if (world.storage.create_if_absent(url, content).ok())
                                    world.record_event("late_write", url);
                                });
    return status;
  }
  Status result = world_.storage.create_if_absent(url, content);
  Status response = transfer_message();
  if (response.ok()) return result;
  world_.record_event(url.ends_with("_manifest.json") ? "unknown_commit" : "unknown_write", url);
  return response;
}

Status ModelStorage::prepare_directory(const std::string& directory_url) {
  return call_storage([&] { return world_.storage.prepare_directory(directory_url); });
}

Status ModelStorage::delete_file(const std::string& url) {
  return call_storage([&] { return world_.storage.delete_file(url); });
}

Status ModelStorage::delete_staged_files(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) RS_RETURN_IF_ERROR(delete_file(url));
  return {};
}

}  // namespace rangesort::simulation
