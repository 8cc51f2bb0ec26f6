#include "storage/listing_cache.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <string_view>

#include "base/file_io.h"
#include "base/logging.h"
#include "base/sleep.h"
#include "storage/io_error_classifier.h"
#include "storage/mount_table.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kSshfsType = "fuse.sshfs";
// A daemon without a subtype, such as bindfs.
constexpr std::string_view kPlainFuseType = "fuse";
// These show other directories of this host, with whatever cache those have.
constexpr auto kOverlayTypes = std::to_array<std::string_view>(
    {"fuse.bindfs", "fuse.encfs", "fuse.fuse-overlayfs", "fuse.gocryptfs", "fuse.mergerfs",
     "fuse.unionfs", "fuse.unionfs-fuse"});
// Their files never change, or their caches last for about a second by default.
constexpr auto kCoherentFuseTypes = std::to_array<std::string_view>(
    {"fuse.ceph-fuse", "fuse.glusterfs", "fuse.juicefs", "fuse.squashfuse"});
// Desktops and containers have these, and nobody stacks storage on them.
constexpr auto kServiceTypes = std::to_array<std::string_view>(
    {"fuse.gvfsd-fuse", "fuse.lxcfs", "fuse.portal", "fuse.snapfuse", "fuse.vmware-vmblock"});
// The default dcache_timeout of sshfs is 20 s, and an entry is still valid in the second after it.
constexpr std::chrono::seconds kDefaultCacheAge{21};
constexpr std::chrono::milliseconds kProbeInterval{50};
// Three periods of the default dcache_timeout. Another reader of the directory may take an expiry.
constexpr std::chrono::seconds kMaxProbeDuration{65};
constexpr size_t kMaxProbeCount = 64;  // Each holds a descriptor.

struct DirectoryProbe {
  std::string path;
  std::string mount_point;
  FileDescriptor directory;
  Clock::time_point deadline;  // For the lock, and then for the expiry.
  bool has_started = false;
};

// The mount table omits the cache's options, but only a listing from the server has the types of
// its entries. That listing fills the cache. Returns nothing for a listing without even ".".
Result<std::optional<bool>> is_listed_by_server(const std::string& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
  errno = directory == nullptr ? errno : 0;
  const dirent* entry = directory == nullptr ? nullptr : ::readdir(directory.get());
  RS_RETURN_IF_ERROR(classify_io_status(
      {"probe", path}, errno == 0 ? Status() : make_errno_error(errno, "readdir", path)));
  if (entry == nullptr) return std::nullopt;
  return entry->d_type != DT_UNKNOWN;
}

bool may_cache_listings(const std::string& mount_point) {
  // The first listing fills the cache.
  for (int probe_count = 0; probe_count < 2; ++probe_count) {
    if (is_listed_by_server(mount_point).value_or(false) != true) return true;
  }
  return false;
}

Status make_cache_error(const std::string& mount_point, std::string_view cause,
                        std::string_view remedy) {
  return make_path_error(StatusCode::kInvalidArgument, mount_point,
                         "mount_point={}: {}, so its listings may lack new files; {}, or if its "
                         "listings are current, pass --include {}",
                         mount_point, cause, remedy, mount_point);
}

// Returns the directory that an overlay shows, if the mount table names it.
std::optional<std::string> find_source_directory(const Mount& mount) {
  std::error_code error;
  if (!mount.source.starts_with('/') || !std::filesystem::is_directory(mount.source, error)) {
    return std::nullopt;
  }
  return normalize_url(mount.source).value_or(mount.source);
}

bool is_overlay(const Mount& mount) {
  return std::ranges::count(kOverlayTypes, mount.type) > 0 ||
         (mount.type == kPlainFuseType && find_source_directory(mount));
}

bool has_unknown_cache(const Mount& mount) {
  return (mount.type == kPlainFuseType || mount.type.starts_with("fuse.")) &&
         mount.type != kSshfsType && std::ranges::count(kCoherentFuseTypes, mount.type) == 0 &&
         !is_overlay(mount);
}

// Returns a caching mount that may be beneath the overlay at `mount_point`: on the way from its
// source, or if that is unknown, anywhere on this host.
std::optional<std::string> find_cache_beneath(const MountTable& table, std::string mount_point) {
  const auto has_cache = [](const std::string& path, const Mount& mount) {
    return mount.type == kSshfsType ? may_cache_listings(path) : has_unknown_cache(mount);
  };
  for (std::set<std::string> visited_paths; visited_paths.insert(mount_point).second;) {
    const std::optional<std::string> source = find_source_directory(table.mounts.at(mount_point));
    if (!source) break;
    mount_point = table.find_mount_point(*source);
    const auto mount = table.mounts.find(mount_point);
    if (mount == table.mounts.end()) return std::nullopt;
    if (is_overlay(mount->second)) continue;
    return has_cache(mount_point, mount->second) ? std::optional(mount_point) : std::nullopt;
  }
  // Probing an unrelated sshfs could hang.
  for (const auto& [path, mount] : table.mounts) {
    if (std::ranges::count(kServiceTypes, mount.type) == 0 &&
        (mount.type == kSshfsType || has_unknown_cache(mount))) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace

Status ListingCacheGuard::wait_for_urls(const proto::JobRequest& request) const {
  expire_mount_table();
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
  for (const auto& [mount_point, mount] : table->mounts) {
    const auto is_on_mount = [&path = mount_point](std::string_view url) {
      return is_below_url(url, path);
    };
    if (mount.type == kSshfsType && std::ranges::any_of(request.input_urls(), is_on_mount)) {
      RS_RETURN_IF_ERROR(wait_for_default_timeout(mount_point).status());
    }
  }
  return {};
}

void ListingCacheGuard::refresh_attributes(const std::string& path) const {
  {
    const MutexLock lock(&mutex_);
    const auto is_cached = [&](const auto& entry) {
      return entry.second && is_below_url(path, entry.first);
    };
    if (std::ranges::none_of(has_cache_, is_cached)) return;
  }
  // sshfs asks its server for the attributes of each file that it opens. The caller's own read
  // reports an error.
  open_file(path, O_RDONLY | O_NONBLOCK).status().IgnoreError();
}

Status ListingCacheGuard::check_directory(const std::string& path) const {
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<const MountTable> table, read_mount_table());
  RS_ASSIGN_OR_RETURN(const std::string real_path, normalize_url(path));
  const std::string mount_point = table->find_mount_point(real_path);
  const auto mount = table->mounts.find(mount_point);
  if (mount == table->mounts.end()) return {};
  const std::string& type = mount->second.type;
  if (type == kSshfsType) {
    RS_ASSIGN_OR_RETURN(const bool has_cache, wait_for_default_timeout(mount_point));
    if (!has_cache) return {};
    RS_ASSIGN_OR_RETURN(const bool is_current, probe_directory(real_path));
    if (is_current) return {};
    if (!is_first_listing_) return wait_for_server_listings({{real_path, mount_point}});
    const MutexLock lock(&mutex_);
    stale_directories_[real_path] = mount_point;
    return {};
  }
  if (is_accepted_(mount_point)) return {};
  if (is_overlay(mount->second)) {
    const std::optional<std::string> cache_path = find_cache_beneath(*table, mount_point);
    if (!cache_path) return {};
    return make_cache_error(mount_point,
                            fmt::format("this overlay may show the caching mount at {} of type={}",
                                        *cache_path, table->mounts.at(*cache_path).type),
                            "read the input without the overlay");
  }
  if (!has_unknown_cache(mount->second)) return {};
  return make_cache_error(mount_point, fmt::format("type={} may cache for any time", type),
                          "use the s3:// URL of a bucket, or name each file with --input-list");
}

Result<bool> ListingCacheGuard::wait_for_default_timeout(const std::string& mount_point) const {
  if (is_accepted_(mount_point)) return false;
  {
    const MutexLock lock(&mutex_);
    const auto [entry, is_new] = has_cache_.try_emplace(mount_point);
    if (is_new) entry->second = may_cache_listings(mount_point);
    if (!entry->second) return false;
    if (is_new) {
      log_info("waiting {} s for the cache of sshfs at path={}; dir_cache=no avoids this",
               kDefaultCacheAge.count(), mount_point);
    }
  }
  RS_RETURN_IF_ERROR(sleep_until(start_time_ + kDefaultCacheAge));
  return true;
}

Result<bool> ListingCacheGuard::wait_for_stale_directories() const {
  std::map<std::string, std::string> pending;
  {
    const MutexLock lock(&mutex_);
    pending.swap(stale_directories_);
  }
  if (pending.empty()) return false;
  is_first_listing_ = false;
  RS_RETURN_IF_ERROR(wait_for_server_listings(std::move(pending)));
  return true;
}

// Only one reader sees each expiry, so processes take turns by a lock, which is local to this host.
// Its holder may be paused, or be another program, so the wait for it has a limit.
Status ListingCacheGuard::wait_for_server_listings(
    std::map<std::string, std::string> pending) const {
  std::list<DirectoryProbe> probes;
  while (!pending.empty() || !probes.empty()) {
    RS_RETURN_IF_ERROR(sleep_until(Clock::now() + kProbeInterval));
    while (!pending.empty() && probes.size() < kMaxProbeCount) {
      const auto entry = pending.extract(pending.begin());
      // The probe or the next listing reports an error.
      Result<FileDescriptor> directory = open_file(entry.key(), O_RDONLY | O_DIRECTORY);
      probes.push_back({entry.key(), entry.mapped(),
                        std::move(directory).value_or(FileDescriptor()),
                        Clock::now() + kMaxProbeDuration});
    }
    for (auto probe = probes.begin(); probe != probes.end();) {
      if (!probe->has_started && (::flock(probe->directory.get(), LOCK_EX | LOCK_NB) == 0 ||
                                  errno != EWOULDBLOCK || Clock::now() >= probe->deadline)) {
        probe->has_started = true;
        probe->deadline = Clock::now() + kMaxProbeDuration;
      }
      RS_ASSIGN_OR_RETURN(const bool is_current,
                          probe->has_started ? probe_directory(probe->path) : Result<bool>(false));
      if (!is_current && probe->has_started && Clock::now() >= probe->deadline) {
        return make_cache_error(probe->mount_point,
                                fmt::format("the cache of sshfs did not expire in {} s for path={}",
                                            kMaxProbeDuration.count(), probe->path),
                                "mount it with dir_cache=no");
      }
      probe = is_current ? probes.erase(probe) : std::next(probe);
    }
  }
  return {};
}

// Returns whether the cache's listing of `path` is newer than this object.
Result<bool> ListingCacheGuard::probe_directory(const std::string& path) const {
  {
    const MutexLock lock(&mutex_);
    if (current_directories_.contains(path)) return true;
  }
  const Result<std::optional<bool>> is_fresh = is_listed_by_server(path);
  if (absl::IsUnavailable(is_fresh.status())) return is_fresh.status();
  // The caller's own read reports any other error. For an empty listing, the default timeout is all
  // that is known.
  if (is_fresh.ok() && *is_fresh == false) return false;
  const MutexLock lock(&mutex_);
  current_directories_.insert(path);
  return true;
}

Status ListingCacheGuard::sleep_until(Clock::time_point time) const {
  const Clock::time_point now = Clock::now();
  if (time <= now || sleep_unless_stopped(time - now, stop_token_)) return {};
  return absl::CancelledError("the client has left");
}

}  // namespace rangesort::storage
