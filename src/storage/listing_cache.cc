#include "storage/listing_cache.h"

#include <dirent.h>
#include <mntent.h>

#include <algorithm>
#include <array>
#include <climits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/logging.h"
#include "base/sleep.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

// The default dcache_timeout of sshfs is 20 s, and an entry is still valid in the second after it.
constexpr std::chrono::seconds kMaxCacheAge{21};

std::vector<std::string> list_sshfs_mount_points() {
  std::vector<std::string> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"),
                                                    ::endmntent);
  mntent entry{};
  std::array<char, size_t{4} * PATH_MAX> line{};
  while (table != nullptr && ::getmntent_r(table.get(), &entry, line.data(), line.size())) {
    if (std::string_view(entry.mnt_type) == "fuse.sshfs") paths.emplace_back(entry.mnt_dir);
  }
  return paths;
}

// The mount table omits dir_cache, but only a listing from the server has the types of its entries.
bool is_listing_cached(const std::string& path) {
  const auto has_entry_types = [&] {
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
    const dirent* entry = directory == nullptr ? nullptr : ::readdir(directory.get());
    return entry != nullptr && entry->d_type != DT_UNKNOWN;
  };
  // The first listing fills the cache.
  if (!has_entry_types()) return true;
  return !has_entry_types();
}

}  // namespace

void wait_for_listing_caches(const proto::JobRequest& request, const std::stop_token& stop_token) {
  for (const std::string& mount_point : list_sshfs_mount_points()) {
    const auto may_reach_mount = [&](std::string_view url) {
      return is_below_url(url, mount_point) ||
             mount_point.starts_with(url.substr(0, url.find_first_of("*?[")));
    };
    if ((std::ranges::any_of(request.input_urls(), may_reach_mount) ||
         std::ranges::any_of(request.input_options().excluded_output_urls(), may_reach_mount)) &&
        is_listing_cached(mount_point)) {
      log_info("waiting {} s for the cache of sshfs at path={}; dir_cache=no avoids this",
               kMaxCacheAge.count(), mount_point);
      sleep_unless_stopped(kMaxCacheAge, stop_token);
      return;
    }
  }
}

}  // namespace rangesort::storage
