#include "base/resource_limits.h"

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort {
namespace {

using Path = std::filesystem::path;

// The controller list of version 2 in /proc/self/cgroup, and its directory in /sys/fs/cgroup.
constexpr std::string_view kUnifiedHierarchy;

struct MemoryFiles {
  std::string_view controller;
  std::string_view limit_file;
  std::string_view anonymous_field;  // In memory.stat.
};

constexpr std::array<MemoryFiles, 3> kMemoryFiles = {{
    {"memory", "memory.limit_in_bytes", "total_rss "},
    {kUnifiedHierarchy, "memory.max", "anon "},
    // Above this limit, the kernel throttles the processes instead of killing one.
    {kUnifiedHierarchy, "memory.high", "anon "},
}};

Path find_own_cgroup(const Path& root_path, std::string_view controller) {
  std::ifstream file(root_path / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // Each line is ID:CONTROLLER[,CONTROLLER]...:PATH.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (std::ranges::count(controllers, controller) > 0) return fields[2];
  }
  return "/";
}

// Returns the directories from the mount point down to this process's cgroup. In a container the
// mount point may be that cgroup, and the others then do not exist.
std::vector<Path> list_cgroup_directories(const Path& root_path, std::string_view controller) {
  std::vector<Path> directories = {root_path / "sys/fs/cgroup" / controller};
  for (const Path& component : find_own_cgroup(root_path, controller).relative_path()) {
    directories.push_back(directories.back() / component);
  }
  return directories;
}

}  // namespace

uint64_t read_kernel_counter(const Path& path, std::string_view field) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(field)) return std::strtoull(line.c_str() + field.size(), nullptr, 10);
  }
  return 0;
}

std::vector<MemoryCgroup> list_memory_cgroups(const Path& root_path) {
  const uint64_t machine_bytes =
      read_kernel_counter(root_path / "proc/meminfo", "MemTotal:") * kKiB;
  std::vector<MemoryCgroup> cgroups;
  for (const MemoryFiles& files : kMemoryFiles) {
    for (const Path& directory : list_cgroup_directories(root_path, files.controller)) {
      // Without a limit, version 2 has "max", which is read as 0, and version 1 about 2^63.
      const uint64_t limit_bytes = read_kernel_counter(directory / files.limit_file, "");
      if (limit_bytes == 0 || limit_bytes >= machine_bytes) continue;
      cgroups.push_back(
          {limit_bytes, read_kernel_counter(directory / "memory.stat", files.anonymous_field)});
    }
  }
  return cgroups;
}

std::optional<uint64_t> find_cgroup_memory_limit(const Path& root_path) {
  const std::vector<MemoryCgroup> cgroups = list_memory_cgroups(root_path);
  if (cgroups.empty()) return std::nullopt;
  return std::ranges::min(cgroups, {}, &MemoryCgroup::limit_bytes).limit_bytes;
}

std::optional<uint64_t> find_cgroup_cpu_limit(const Path& root_path) {
  std::vector<uint64_t> cpu_counts;
  // Without a limit, the quota is -1 in version 1, and "max", which is read as 0, in version 2.
  const auto add_quota = [&](std::istream& quota_file, std::istream& period_file) {
    int64_t quota_us = 0;
    int64_t period_us = 0;
    quota_file >> quota_us;
    period_file >> period_us;
    if (quota_us > 0 && period_us > 0) {
      cpu_counts.push_back(divide_rounding_up(quota_us, period_us));
    }
  };
  for (const Path& directory : list_cgroup_directories(root_path, "cpu")) {
    std::ifstream quota_file(directory / "cpu.cfs_quota_us");
    std::ifstream period_file(directory / "cpu.cfs_period_us");
    add_quota(quota_file, period_file);
  }
  for (const Path& directory : list_cgroup_directories(root_path, kUnifiedHierarchy)) {
    std::ifstream file(directory / "cpu.max");
    add_quota(file, file);
  }
  if (cpu_counts.empty()) return std::nullopt;
  return std::ranges::min(cpu_counts);
}

uint64_t get_usable_memory_bytes() {
  return find_cgroup_memory_limit().value_or(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
}

uint64_t get_usable_cpu_count() {
  std::array<cpu_set_t, 8> cpus{};  // The kernel's limit is 8 * CPU_SETSIZE.
  RS_CHECK(::sched_getaffinity(0, sizeof(cpus), cpus.data()) == 0);
  const uint64_t affinity_count = CPU_COUNT_S(sizeof(cpus), cpus.data());
  return std::min(affinity_count, find_cgroup_cpu_limit().value_or(affinity_count));
}

}  // namespace rangesort
