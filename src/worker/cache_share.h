#pragma once

#include <cstdint>
#include <filesystem>

namespace rangesort::worker {

// Returns how much page cache this process can expect to keep. The memory that the machine or any
// enclosing cgroup leaves for the cache is divided among its processes by their anonymous memory.
// `root_path` is the parent of `proc` and `sys`.
uint64_t estimate_cache_share_bytes(const std::filesystem::path& root_path = "/");

}  // namespace rangesort::worker
