#include "model_storage.h"

#include <cstring>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "storage/url.h"
#include "world.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kMaxLateWriteMs = 5000;

bool holds_records(const std::string& url) { return url.ends_with(".dat"); }

void set_nominal_size(storage::FileInfo& file) {
  if (holds_records(file.url)) file.size_bytes = file.size_bytes * kRecordSize / sizeof(Record);
}

// Its size is prime, so that records at different offsets differ.
std::vector<std::byte> generate_payload() {
  std::vector<std::byte> payload(1'000'003);
  std::ranges::generate(
      payload, [random = std::mt19937()]() mutable { return static_cast<std::byte>(random()); });
  return payload;
}

}  // namespace

void ModelStorage::fill_state_volume(int64_t duration_ms) {
  state_volume_full_until_ms_ = world_.loop.get_time() + duration_ms;
}

void ModelStorage::impair_listings(ListingFault fault, int64_t duration_ms) {
  listing_fault_ = fault;
  listing_fault_end_ms_ = world_.loop.get_time() + duration_ms;
}

Status ModelStorage::apply_listing_fault() {
  const int64_t remaining_ms = listing_fault_end_ms_ - world_.loop.get_time();
  if (remaining_ms <= 0) return {};
  if (listing_fault_ == ListingFault::kDenied) return absl::PermissionDeniedError(kInjectedDenial);
  if (listing_fault_ == ListingFault::kUnavailable)
    return absl::UnavailableError("injected storage error");
  world_.record_event("slow_listing");
  world_.loop.sleep_for(remaining_ms);
  return {};
}

Status ModelStorage::transfer_message() {
  EventLoop& loop = world_.loop;
  const int64_t error_percent = world_.fault_rates.storage_error_percent;
  const auto max_latency_ms = static_cast<int64_t>(8 * world_.store.get_slowdown());
  loop.sleep_for(loop.draw_integer(0, loop.draw_percent(error_percent) ? 500 : max_latency_ms));
  if (world_.network.is_connected(loop.get_current_process()->node, kStorageNode) &&
      !loop.draw_percent(error_percent)) {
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
  if (directory_url.starts_with(kInputUrl)) {
    world_.record_event("input_listed");
    RS_RETURN_IF_ERROR(apply_listing_fault());
  }
  std::ranges::for_each(files, set_nominal_size);
  return files;
}

Status ModelStorage::list_keys(const storage::KeyQuery& query,
                               const std::function<bool(storage::FileInfo)>& visit_key) {
  const std::string& prefix = query.url_prefix;
  RS_ASSIGN_OR_RETURN(std::vector<storage::FileInfo> files,
                      list_files(prefix.substr(0, prefix.rfind('/'))));
  std::string previous_url;
  for (storage::FileInfo& file : files) {
    if (!file.url.starts_with(prefix)) continue;
    const size_t slash = file.url.find('/', prefix.size());
    if (!query.is_recursive && slash != std::string::npos) file = {file.url.substr(0, slash + 1)};
    if (std::exchange(previous_url, file.url) != file.url && !visit_key(file)) break;
  }
  return {};
}

Result<storage::FileInfo> ModelStorage::get_file_info(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::FileInfo file,
                      call_storage([&] { return world_.storage.get_file_info(url); }));
  set_nominal_size(file);
  return file;
}

Status ModelStorage::read_range(const storage::FileInfo& file, uint64_t offset,
                                std::span<std::byte> buffer, const FillCallback& /*on_filled*/) {
  if (!holds_records(file.url)) {
    return call_storage([&] { return world_.storage.read_range(file, offset, buffer, {}); });
  }
  // Payloads are not modelled, so the coordinator sees pseudorandom binary data.
  static const std::vector<std::byte> payload = generate_payload();
  while (!buffer.empty()) {
    const auto source = std::span(payload).subspan(offset % payload.size());
    const size_t size_bytes = std::min(source.size(), buffer.size());
    std::memcpy(buffer.data(), source.data(), size_bytes);
    buffer = buffer.subspan(size_bytes);
    offset += size_bytes;
  }
  return get_file_info(file.url).status();
}

Result<std::string> ModelStorage::read_file(const std::string& url, uint64_t max_size_bytes) {
  return call_storage([&] { return world_.storage.read_file(url, max_size_bytes); });
}

Result<std::unique_ptr<storage::PendingFile>> ModelStorage::create_pending_file(
    const std::string& url, std::optional<uint64_t> size_bytes, std::span<std::byte> buffer) {
  return world_.storage.create_pending_file(url, size_bytes, buffer);
}

Status ModelStorage::create_if_absent(const std::string& url, std::string_view content) {
  if (url.starts_with(kStateUrl) && world_.loop.get_time() < state_volume_full_until_ms_) {
    RS_RETURN_IF_ERROR(transfer_message());
    return absl::ResourceExhaustedError("injected full state volume");
  }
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
  world_.record_event("unknown_write", url);
  return response;
}

Result<std::optional<storage::FileInfo>> ModelStorage::create_permit(
    const std::string& staging_url, const std::string& publisher_id) {
  const std::string url =
      storage::join_url(staging_url, std::string(storage::kPermitPrefix) + publisher_id);
  return call_storage([&] {
    world_.storage.put_file(url, "");
    return world_.storage.get_file_info(url);
  });
}

Status ModelStorage::stop_publishers(const std::string& staging_url) {
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files, list_files(staging_url));
  for (const storage::FileInfo& file : files) {
    if (!storage::get_base_name(file.url).starts_with(storage::kPermitPrefix)) continue;
    RS_RETURN_IF_ERROR(delete_file(file.url));
  }
  const std::string output_url = storage::get_parent_url(storage::get_parent_url(staging_url));
  return call_storage([&] {
    std::erase_if(upload_urls_, [&](const auto& upload) {
      return storage::get_parent_url(upload.second) == output_url;
    });
    return Status();
  });
}

Status ModelStorage::create_manifest(const std::string& url, const storage::PublishRequest& request,
                                     const std::function<Status()>& create_metadata) {
  const uint64_t upload_id = ++last_upload_id_;
  const auto create_upload = [&]() -> Status {
    RS_RETURN_IF_ERROR(call_storage([&] {
      upload_urls_[upload_id] = url;
      return Status();
    }));
    RS_ASSIGN_OR_RETURN(const storage::FileInfo permit, get_file_info(request.permit.value().url));
    return permit.version == request.permit->version ? Status()
                                                     : absl::NotFoundError("another permit");
  };
  RS_RETURN_IF_ERROR(run_concurrently({create_metadata, create_upload}));
  RS_RETURN_IF_ERROR(inject_fault("publish.manifest", url));
  if (!request.data_files.empty()) {
    RS_RETURN_IF_ERROR(get_file_info(request.data_files.front().staged_url).status());
  }
  // The completion may even outlast a restore of the state.
  const bool is_late = world_.loop.draw_percent(world_.fault_rates.late_manifest_percent);
  if (is_late || !transfer_message().ok()) {
    if (is_late || world_.loop.draw_percent(50)) {
      world_.record_event("manifest_delayed", url);
      world_.loop.schedule_action(world_.loop.draw_integer(0, kMaxLateWriteMs),
                                  [this, upload_id, url, content = request.manifest.content] {
                                    if (complete_upload(upload_id, content).ok())
                                      world_.record_event("late_write", url);
                                  });
    }
    return absl::UnavailableError("injected storage error");
  }
  Status result = complete_upload(upload_id, request.manifest.content);
  Status response = transfer_message();
  if (response.ok()) return result;
  world_.record_event("unknown_commit", url);
  return response;
}

Status ModelStorage::complete_upload(uint64_t upload_id, const std::string& content) {
  const auto upload = upload_urls_.extract(upload_id);
  if (!upload.empty()) return world_.storage.create_if_absent(upload.mapped(), content);
  world_.record_event("publisher_stopped");
  return absl::UnavailableError("the upload was aborted");
}

Status ModelStorage::prepare_directory(const std::string& directory_url) {
  return call_storage([&] { return world_.storage.prepare_directory(directory_url); });
}

Status ModelStorage::probe_upload_checksums(const std::string& /*staging_url*/) {
  return call_storage([] { return Status(); });
}

Status ModelStorage::delete_file(const std::string& url) {
  return call_storage([&] { return world_.storage.delete_file(url); });
}

Status ModelStorage::delete_staged_files(const std::vector<std::string>& urls) {
  for (const std::string& url : urls) RS_RETURN_IF_ERROR(delete_file(url));
  return {};
}

}  // namespace rangesort::simulation
