#include "worker/cache_share.h"

#include <algorithm>
#include <string_view>

#include "base/resource_limits.h"
#include "base/sizes.h"

namespace rangesort::worker {

uint64_t estimate_cache_share_bytes(const std::filesystem::path& root_path) {
  const auto read_proc_bytes = [&](std::string_view name, std::string_view field) {
    return read_kernel_counter(root_path / "proc" / name, field) * kKiB;
  };
  const uint64_t own_bytes = std::max<uint64_t>(read_proc_bytes("self/status", "RssAnon:"), 1);
  const auto get_share = [&](uint64_t cache_bytes, uint64_t anonymous_bytes) -> uint64_t {
    return __uint128_t{cache_bytes} * own_bytes / std::max(anonymous_bytes, own_bytes);
  };
  uint64_t share_bytes = get_share(read_proc_bytes("meminfo", "MemAvailable:"),
                                   read_proc_bytes("meminfo", "AnonPages:"));
  for (const MemoryCgroup& cgroup : list_memory_cgroups(root_path)) {
    const uint64_t anonymous_bytes = std::min(cgroup.limit_bytes, cgroup.anonymous_bytes);
    share_bytes =
        std::min(share_bytes, get_share(cgroup.limit_bytes - anonymous_bytes, anonymous_bytes));
  }
  return share_bytes;
}

}  // namespace rangesort::worker
