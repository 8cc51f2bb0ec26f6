#include "worker/cache_share.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <string>
#include <string_view>

#include "base/sizes.h"
#include "worker/process_info.h"

namespace rangesort::worker {
namespace {

using Path = std::filesystem::path;

struct CgroupVersion {
  std::string_view controller;  // Precedes the cgroup's path in /proc/self/cgroup.
  std::string_view mount_path;
  std::string_view limit_file;
  std::string_view anonymous_field;  // In memory.stat.
};

constexpr std::array<CgroupVersion, 2> kCgroupVersions = {{
    {":memory:", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss "},
    {"0::", "sys/fs/cgroup", "memory.max", "anon "},
}};

Path find_cgroup(const Path& root_path, std::string_view controller) {
  std::ifstream file(root_path / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const size_t position = line.find(controller);
    if (position != std::string::npos) return line.substr(position + controller.size());
  }
  return "/";
}

}  // namespace

uint64_t estimate_cache_share_bytes(const Path& root_path) {
  const auto read_proc_bytes = [&](std::string_view name, std::string_view field) {
    return read_kernel_counter(root_path / "proc" / name, field) * kKiB;
  };
  const uint64_t own_bytes = std::max<uint64_t>(read_proc_bytes("self/status", "RssAnon:"), 1);
  const auto get_share = [&](uint64_t cache_bytes, uint64_t anonymous_bytes) -> uint64_t {
    return __uint128_t{cache_bytes} * own_bytes / std::max(anonymous_bytes, own_bytes);
  };
  const uint64_t machine_bytes = read_proc_bytes("meminfo", "MemTotal:");
  uint64_t share_bytes = get_share(read_proc_bytes("meminfo", "MemAvailable:"),
                                   read_proc_bytes("meminfo", "AnonPages:"));
  for (const CgroupVersion& version : kCgroupVersions) {
    Path directory = root_path / version.mount_path;
    for (const Path& component : find_cgroup(root_path, version.controller)) {
      directory /= component.relative_path();
      const uint64_t limit_bytes = read_kernel_counter(directory / version.limit_file, "");
      if (limit_bytes == 0 || limit_bytes >= machine_bytes) continue;
      const uint64_t anonymous_bytes = std::min(
          limit_bytes, read_kernel_counter(directory / "memory.stat", version.anonymous_field));
      share_bytes =
          std::min(share_bytes, get_share(limit_bytes - anonymous_bytes, anonymous_bytes));
    }
  }
  return share_bytes;
}

}  // namespace rangesort::worker
