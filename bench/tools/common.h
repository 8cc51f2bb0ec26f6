// Helpers of the benchmark tools, which share no code with rangesort.
#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <string>
#include <thread>
#include <vector>

// Prints `subject` with errno and exits, unless `succeeded`.
inline void check_call(bool succeeded, const std::string& subject) {
  if (succeeded) return;
  std::perror(subject.c_str());
  std::_Exit(2);
}

inline size_t get_core_count() {
  cpu_set_t cores;
  check_call(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity");
  return CPU_COUNT(&cores);
}

inline void run_in_parallel(size_t task_count, size_t thread_count,
                            const std::function<void(size_t)>& run_task) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < task_count; index = next_index++) run_task(index);
    });
  }
}

struct Extent {
  std::string path;
  uint64_t offset_bytes;
  uint64_t size_bytes;
};

// Divides the data files below `directory`, in path order, into extents of at most `max_bytes`.
inline std::vector<Extent> list_extents(const std::string& directory, uint64_t max_bytes) {
  std::vector<std::string> paths;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (entry.is_regular_file() && name[0] != '.' && name[0] != '_') paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  std::vector<Extent> extents;
  for (const std::string& path : paths) {
    const uint64_t size_bytes = std::filesystem::file_size(path);
    for (uint64_t offset_bytes = 0; offset_bytes < size_bytes; offset_bytes += max_bytes) {
      extents.push_back({path, offset_bytes, std::min(max_bytes, size_bytes - offset_bytes)});
    }
  }
  return extents;
}
