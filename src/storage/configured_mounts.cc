#include "storage/configured_mounts.h"

#include <mntent.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

constexpr char kConfigurationPath[] = "/etc/fstab";
constexpr char kScratchMarkerName[] = "worker_id";  // See worker/scratch_identity.h.
// Every access of a path asks for the entries.
constexpr std::chrono::seconds kMaxAge{1};

using Paths = std::vector<std::string>;

Paths read_mount_points() {
  Paths paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> file(::setmntent(kConfigurationPath, "re"),
                                                   ::endmntent);
  mntent entry{};
  std::array<char, 4096> line{};
  while (file && ::getmntent_r(file.get(), &entry, line.data(), line.size()) != nullptr) {
    std::string path = (std::filesystem::path(entry.mnt_dir) / "").lexically_normal();
    if (path.size() < 2 || !path.starts_with('/') || ::hasmntopt(&entry, "noauto")) continue;
    path.pop_back();
    paths.push_back(std::move(path));
  }
  return paths;
}

std::shared_ptr<const Paths> get_mount_points() {
  struct Cache {
    Mutex mutex;
    std::shared_ptr<const Paths> paths ABSL_GUARDED_BY(mutex);
    std::chrono::steady_clock::time_point read_time ABSL_GUARDED_BY(mutex);
  };
  static auto* const cache = new Cache();
  const auto now = std::chrono::steady_clock::now();
  const MutexLock lock(&cache->mutex);
  if (!cache->paths || now - cache->read_time > kMaxAge) {
    cache->paths = std::make_shared<const Paths>(read_mount_points());
    cache->read_time = now;
  }
  return cache->paths;
}

// A script may have created directories beneath the mount point. Files show that it is in use as a
// plain directory, as is /mnt of a cloud image without the optional disk.
bool has_files(const std::string& path) {
  std::error_code error;
  std::filesystem::recursive_directory_iterator entry(
      path, std::filesystem::directory_options::skip_permission_denied, error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    if (!entry->is_directory(error)) return true;
    // A worker's scratch needs no durable disk, and so proves nothing.
    std::error_code ignored;
    if (std::filesystem::exists(entry->path() / kScratchMarkerName, ignored)) {
      entry.disable_recursion_pending();
    }
  }
  return false;
}

}  // namespace

Status check_configured_mounts(const std::string& path, const MountTable& table) {
  const std::shared_ptr<const Paths> mount_points = get_mount_points();
  for (const std::string& mount_point : *mount_points) {
    if ((path != mount_point && !is_below_url(path, mount_point)) ||
        table.find_mount_point(path).size() >= mount_point.size() || has_files(mount_point)) {
      continue;
    }
    return make_path_error(StatusCode::kUnavailable, path,
                           "path={}: mount_point={} of {} is not mounted; mount it, or if it is "
                           "meant as a plain directory, remove that entry",
                           path, mount_point, kConfigurationPath);
  }
  return {};
}

}  // namespace rangesort::storage
