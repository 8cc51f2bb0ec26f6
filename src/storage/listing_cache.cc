#include "storage/listing_cache.h"

#include <dirent.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <memory>
#include <optional>
#include <string_view>

#include "base/logging.h"
#include "base/mutex.h"
#include "base/sleep.h"
#include "storage/io_error_classifier.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kSshfsType = "fuse.sshfs";
// Local overlays, and network file systems whose caches last for about a second by default.
constexpr std::array<std::string_view, 11> kCoherentFuseTypes = {
    "fuse.bindfs",     "fuse.ceph-fuse", "fuse.encfs",       "fuse.fuse-overlayfs",
    "fuse.glusterfs",  "fuse.gocryptfs", "fuse.juicefs",     "fuse.mergerfs",
    "fuse.squashfuse", "fuse.unionfs",   "fuse.unionfs-fuse"};
constexpr std::chrono::milliseconds kProbeInterval{250};
// Three periods of the default dcache_timeout. Another reader of the mount point may take one.
constexpr std::chrono::seconds kMaxMeasurementDuration{65};
// sshfs counts whole seconds, so the lifetimes of two entries differ by up to this.
constexpr std::chrono::seconds kCacheResolution{1};

// The mount table omits the cache's options, but only a listing from the server has the types of
// its entries. That listing fills the cache.
Result<bool> is_listed_by_server(const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
  errno = directory == nullptr ? errno : 0;
  const dirent* entry = directory == nullptr ? nullptr : ::readdir(directory.get());
  RS_RETURN_IF_ERROR(classify_io_status(
      {"probe", path}, errno == 0 ? Status() : make_errno_error(errno, "readdir", path)));
  return entry != nullptr && entry->d_type != DT_UNKNOWN;
}

// Two listings of a mount point from the server are at least the cache's timeout apart. Concurrent
// measurements share them, since each would otherwise refill the cache for the other.
class CacheTimeouts {
 public:
  // Lists the mount point unless its timeout is known. Returns an upper bound once there is one.
  Result<std::optional<Clock::duration>> probe_timeout(
      const std::string& mount_point, const std::shared_ptr<const MountTable>& table) {
    {
      const MutexLock lock(&mutex_);
      // It may have been mounted again, with other options.
      if (std::exchange(table_, table) != table) measurements_.clear();
      if (const auto timeout = measurements_[mount_point].timeout) return timeout;
    }
    const Clock::time_point start_time = Clock::now();
    RS_ASSIGN_OR_RETURN(const bool is_fresh, is_listed_by_server(mount_point));
    if (!is_fresh) return std::nullopt;
    RS_ASSIGN_OR_RETURN(const bool is_uncached, is_listed_by_server(mount_point));
    const MutexLock lock(&mutex_);
    Measurement& measurement = measurements_[mount_point];
    if (is_uncached) measurement.timeout = Clock::now() - start_time;
    const auto previous_time = std::exchange(measurement.fill_time, start_time);
    // The time since an abandoned measurement would be a useless bound.
    if (!measurement.timeout && previous_time &&
        start_time - *previous_time < kMaxMeasurementDuration) {
      measurement.timeout = Clock::now() - *previous_time + kCacheResolution;
    }
    return measurement.timeout;
  }

 private:
  struct Measurement {
    std::optional<Clock::time_point> fill_time;
    std::optional<Clock::duration> timeout;
  };

  Mutex mutex_;
  std::shared_ptr<const MountTable> table_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Measurement> measurements_ ABSL_GUARDED_BY(mutex_);  // By mount point.
};

Status make_cache_error(const std::string& mount_point, std::string_view cause,
                        std::string_view remedy) {
  return make_path_error(StatusCode::kInvalidArgument, mount_point,
                         "mount_point={}: {}, so its listings may lack new files; {}, or if its "
                         "listings are current, pass --include {}",
                         mount_point, cause, remedy, mount_point);
}

}  // namespace

Status ListingCacheGuard::wait_for_urls(const proto::JobRequest& request) const {
  expire_mount_table();
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
  for (const auto& [mount_point, mount] : table->mounts) {
    const auto is_on_mount = [&path = mount_point](std::string_view url) {
      return is_below_url(url, path);
    };
    if (mount.type == kSshfsType &&
        (std::ranges::any_of(request.input_urls(), is_on_mount) ||
         std::ranges::any_of(request.input_options().excluded_output_urls(), is_on_mount))) {
      RS_RETURN_IF_ERROR(wait_for_sshfs(mount_point, table));
    }
  }
  return {};
}

Status ListingCacheGuard::wait_for_directory(const std::string& path) const {
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
  RS_ASSIGN_OR_RETURN(const std::string real_path, normalize_url(path));
  const std::string mount_point = table->find_mount_point(real_path);
  const auto mount = table->mounts.find(mount_point);
  if (mount == table->mounts.end()) return {};
  const std::string& type = mount->second.type;
  if (type == kSshfsType) return wait_for_sshfs(mount_point, table);
  if (!type.starts_with("fuse.") || std::ranges::count(kCoherentFuseTypes, type) > 0 ||
      is_accepted_(mount_point)) {
    return {};
  }
  return make_cache_error(mount_point, fmt::format("type={} may cache for any time", type),
                          "use the s3:// URL of a bucket, or name each file with --input-list");
}

Status ListingCacheGuard::wait_for_sshfs(const std::string& mount_point,
                                         const std::shared_ptr<const MountTable>& table) const {
  static auto* const timeouts = new CacheTimeouts();
  if (is_accepted_(mount_point)) return {};
  const Clock::time_point deadline = Clock::now() + kMaxMeasurementDuration;
  for (int probe_count = 0;; ++probe_count) {
    RS_ASSIGN_OR_RETURN(const auto timeout, timeouts->probe_timeout(mount_point, table));
    if (timeout && Clock::now() >= start_time_ + *timeout) return {};
    if (!timeout && Clock::now() > deadline) {
      return make_cache_error(mount_point,
                              fmt::format("the cache of sshfs did not expire twice in {} s",
                                          kMaxMeasurementDuration.count()),
                              "mount it with dir_cache=no");
    }
    if (probe_count == 1) {
      log_info("waiting for the cache of sshfs at path={}; dir_cache=no avoids this", mount_point);
    }
    const Clock::duration delay = timeout ? start_time_ + *timeout - Clock::now() : kProbeInterval;
    if (!sleep_unless_stopped(std::min<Clock::duration>(delay, kProbeInterval), stop_token_)) {
      return absl::CancelledError("the client has left");
    }
  }
}

}  // namespace rangesort::storage
