// A record has the cluster id, a line feed and a serialized MountPointList.
#include "coordinator/state_directory.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/random_id.h"
#include "base/s3_url.h"
#include "base/text_file.h"
#include "state_log/state_marker.h"
#include "storage/expected_mounts.h"
#include "storage/mount_points.h"
#include "storage/posix_files.h"
#include "storage/url.h"

namespace rangesort::coordinator {
namespace {

struct StateRecord {
  std::string cluster_id;  // Empty if the record is absent or malformed.
  proto::MountPointList mounts;
};

StateRecord parse_record(const std::string& text) {
  const size_t id_size = text.find('\n');
  StateRecord record{text.substr(0, id_size)};
  if (!state_log::is_cluster_id(record.cluster_id)) return {};
  if (!record.mounts.ParseFromString(text.substr(id_size + 1))) record.mounts.Clear();
  return record;
}

std::string select_file_path(const CoordinatorOptions& options) {
  if (options.has_temporary_state || std::getenv("HOME") == nullptr) return "";
  const std::string key = (std::filesystem::path(options.state_url) / "").lexically_normal();
  return expand_home_directory(
      fmt::format("~/.local/state/rangesort/cluster-{:016x}", XXH3_64bits(key.data(), key.size())));
}

Status replace_file(const std::string& path, std::string_view content) {
  const std::string directory_path = storage::get_parent_url(path);
  std::error_code error;
  std::filesystem::create_directories(directory_path, error);
  if (error) return make_errno_error(error.value(), "mkdir", directory_path);
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, generate_random_id());
  const absl::Cleanup delete_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  RS_RETURN_IF_ERROR(storage::write_new_file(temporary_path, content));
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error(errno, "rename", path);
  }
  return sync_directory(directory_path);
}

}  // namespace

StateDirectory::StateDirectory(storage::Storage& storage, std::string resolved_url,
                               const CoordinatorOptions& options)
    : storage_(storage),
      resolved_url_(std::move(resolved_url)),
      unresolved_url_(options.state_url),
      cluster_id_option_(options.cluster_id),
      forgotten_mount_points_(options.forgotten_mount_points),
      file_path_(select_file_path(options)) {
  std::ifstream file(file_path_, std::ios::binary);
  std::ostringstream content;
  content << file.rdbuf();
  record_ = content.str();
}

std::string StateDirectory::get_record() const {
  const MutexLock lock(&mutex_);
  return record_;
}

bool StateDirectory::try_expect_record(const std::string& record) {
  const auto [cluster_id, mounts] = parse_record(record);
  if (state_log::is_cluster_id(cluster_id_option_) || mounts.mount_points().empty() ||
      cluster_id == parse_record(get_record()).cluster_id) {
    return false;
  }
  storage::replace_expected_mounts(mounts, forgotten_mount_points_);
  const MutexLock lock(&mutex_);
  worker_cluster_ids_.insert(cluster_id);
  return true;
}

Result<std::string> StateDirectory::open_directory(state_log::Access access) {
  RS_RETURN_IF_ERROR(check_expected_id());
  if (access == state_log::Access::kWrite) {
    RS_RETURN_IF_ERROR(storage_.prepare_directory(resolved_url_));
  } else if (is_s3_url(resolved_url_)) {
    // A store is probed once, which a takeover then need not wait for. The takeover reports errors.
    storage_.prepare_directory(resolved_url_).IgnoreError();
  }
  RS_ASSIGN_OR_RETURN(std::string cluster_id,
                      access == state_log::Access::kWrite
                          ? state_log::ensure_state_marker(storage_, resolved_url_)
                          : state_log::read_state_marker(storage_, resolved_url_));
  if (const Status status = save_file(cluster_id); !status.ok()) {
    log_warning("a restart cannot tell an absent state from a new one; pass --cluster-id {}: {}",
                cluster_id, get_message(status));
  }
  return cluster_id;
}

Status StateDirectory::check_expected_id() const {
  if (state_log::is_cluster_id(cluster_id_option_)) {
    return state_log::check_state_marker(storage_, resolved_url_, cluster_id_option_);
  }
  const auto [saved_id, saved_mounts] = parse_record(get_record());
  const Status mount_status = storage::check_mount_points(saved_mounts.mount_points());
  if (saved_id.empty() || (mount_status.ok() && cluster_id_option_ != kSavedClusterId)) return {};
  Status status = state_log::check_state_marker(storage_, resolved_url_, saved_id);
  if (!absl::IsUnavailable(status)) return status;
  const std::string found_id = state_log::read_state_marker(storage_, resolved_url_).value_or("");
  if (const MutexLock lock(&mutex_); worker_cluster_ids_.contains(found_id)) return {};
  return make_path_error(StatusCode::kUnavailable, resolved_url_,
                         "{}{}{}; restore the state, or to use this one, delete {} and restart",
                         get_message(status), mount_status.ok() ? "" : ", and ",
                         get_message(mount_status), file_path_);
}

Status StateDirectory::save_file(const std::string& cluster_id) {
  RS_ASSIGN_OR_RETURN(const std::vector<proto::MountPoint> mount_points,
                      storage::list_mount_points(unresolved_url_));
  // After an unmount since the marker was read, the list would lack the state's mount.
  if (!is_s3_url(resolved_url_)) {
    RS_RETURN_IF_ERROR(state_log::check_state_marker(storage_, resolved_url_, cluster_id));
  }
  proto::MountPointList mounts;
  mounts.mutable_mount_points()->Assign(mount_points.begin(), mount_points.end());
  const std::string content = cluster_id + "\n" + mounts.SerializeAsString();
  if (const MutexLock lock(&mutex_); std::exchange(record_, content) == content) return {};
  const bool is_needed = !mount_points.empty() || cluster_id_option_ == kSavedClusterId ||
                         ::access(file_path_.c_str(), F_OK) == 0;
  if (file_path_.empty() || !is_needed) return {};
  return replace_file(file_path_, content);
}

}  // namespace rangesort::coordinator
