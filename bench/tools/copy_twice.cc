// The I/O floor of an external sort: copies input to scratch, then scratch to durable output.
// Usage: copy_twice INPUT_DIRECTORY SCRATCH_DIRECTORY OUTPUT_DIRECTORY buffered|direct|mixed
// `mixed` keeps only scratch in the page cache. Prints the seconds of each copy.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <memory>

#include "common.h"

namespace {

constexpr uint64_t kAlignmentBytes = 4096;
constexpr uint64_t kBufferBytes = 2 << 20;
constexpr uint64_t kFileBytes = 32 * kBufferBytes;

uint64_t align_up(uint64_t size_bytes) {
  return (size_bytes + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes;
}

// One huge page, so that a direct transfer is one request.
auto allocate_buffer() {
  std::unique_ptr<void, decltype(&std::free)> buffer(std::aligned_alloc(kBufferBytes, kBufferBytes),
                                                     std::free);
  madvise(buffer.get(), kBufferBytes, MADV_HUGEPAGE);
  return buffer;
}

// Appends `extent` to `target`, padded to the alignment that direct I/O needs.
void append_extent(const Extent& extent, int target, int open_flags, bool is_durable) {
  thread_local const auto buffer = allocate_buffer();
  const int source = open(extent.path.c_str(), O_RDONLY | open_flags);
  check_call(source >= 0, extent.path);
  for (uint64_t copied_bytes = 0; copied_bytes < extent.size_bytes; copied_bytes += kBufferBytes) {
    const uint64_t size_bytes = std::min(kBufferBytes, extent.size_bytes - copied_bytes);
    const auto padded_bytes = static_cast<ssize_t>(align_up(size_bytes));
    check_call(pread(source, buffer.get(), padded_bytes,
                     static_cast<off_t>(extent.offset_bytes + copied_bytes)) >=
                   static_cast<ssize_t>(size_bytes),
               extent.path);
    check_call(write(target, buffer.get(), padded_bytes) == padded_bytes, "write");
    if (is_durable) {
      check_call(sync_file_range(target, 0, 0, SYNC_FILE_RANGE_WRITE) == 0, "sync_file_range");
    }
  }
  close(source);
}

// Small files share a target file, as they share a run in a sort.
void copy_directory(const std::string& source, const std::string& target, int source_flags,
                    int target_flags, bool is_durable) {
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::vector<Extent>> groups;
  uint64_t group_bytes = kFileBytes;
  for (const Extent& extent : list_extents(source, kFileBytes)) {
    group_bytes += align_up(extent.size_bytes);
    if (group_bytes > kFileBytes) {
      groups.emplace_back();
      group_bytes = align_up(extent.size_bytes);
    }
    groups.back().push_back(extent);
  }
  run_in_parallel(groups.size(), std::max<size_t>(get_core_count(), 16), [&](size_t index) {
    const std::string path = target + "/part-" + std::to_string(index);
    const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | target_flags, 0644);
    check_call(file >= 0, path);
    if (target_flags == O_DIRECT) {
      uint64_t size_bytes = 0;
      for (const Extent& extent : groups[index]) size_bytes += align_up(extent.size_bytes);
      check_call(fallocate(file, 0, 0, static_cast<off_t>(size_bytes)) == 0, path);
    }
    for (const Extent& extent : groups[index]) {
      append_extent(extent, file, source_flags, is_durable);
    }
    if (is_durable) check_call(fdatasync(file) == 0, path);
    close(file);
  });
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  std::printf("%f\n", duration.count());
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const int storage_flags = arguments.at(3) == "buffered" ? 0 : O_DIRECT;
  const int scratch_flags = arguments[3] == "direct" ? O_DIRECT : 0;
  copy_directory(arguments[0], arguments[1], storage_flags, scratch_flags, /*is_durable=*/false);
  copy_directory(arguments[1], arguments[2], scratch_flags, storage_flags, /*is_durable=*/true);
}
