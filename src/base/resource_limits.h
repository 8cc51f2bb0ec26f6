// The CPUs and the memory that this process may use, also inside a container. No function waits
// for a disk. `root_path` is the parent of `proc` and `sys`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace rangesort {

// Returns the number after `field` on the first line of a file in /proc or /sys that starts with
// `field`, or 0 if there is none.
uint64_t read_kernel_counter(const std::filesystem::path& path, std::string_view field);

struct MemoryCgroup {
  uint64_t limit_bytes = 0;
  uint64_t anonymous_bytes = 0;  // Used by all of its processes.
};

// Returns the enclosing cgroups, of version 1 or 2, whose limit is below the machine's memory.
std::vector<MemoryCgroup> list_memory_cgroups(const std::filesystem::path& root_path = "/");

// Returns the lowest limit in list_memory_cgroups.
std::optional<uint64_t> find_cgroup_memory_limit(const std::filesystem::path& root_path = "/");

// Returns the lowest CPU quota of the enclosing cgroups, rounded up to whole CPUs.
std::optional<uint64_t> find_cgroup_cpu_limit(const std::filesystem::path& root_path = "/");

// Returns the cgroup limit, or else the machine's memory.
uint64_t get_usable_memory_bytes();

// Returns the number of CPUs in the affinity mask, or the cgroup limit if that is lower.
uint64_t get_usable_cpu_count();

}  // namespace rangesort
