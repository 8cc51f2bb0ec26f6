// The I/O floor of an external sort: copies input to scratch, then scratch to durable output.
// Usage: copy_twice INPUT_DIRECTORY SCRATCH_DIRECTORY OUTPUT_DIRECTORY buffered|direct

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <span>

#include "common.h"

namespace {

constexpr uint64_t kAlignmentBytes = 4096;
constexpr uint64_t kBufferBytes = 1 << 20;
constexpr uint64_t kFileBytes = 64 * kBufferBytes;

uint64_t align_up(uint64_t size_bytes) {
  return (size_bytes + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes;
}

// Appends `extent` to `target`, padded to the alignment that direct I/O needs.
void append_extent(const Extent& extent, int target, int open_flags, bool is_durable) {
  alignas(kAlignmentBytes) thread_local std::array<char, kBufferBytes> buffer;
  const int source = open(extent.path.c_str(), O_RDONLY | open_flags);
  check_call(source >= 0, extent.path);
  for (uint64_t copied_bytes = 0; copied_bytes < extent.size_bytes; copied_bytes += kBufferBytes) {
    const uint64_t size_bytes = std::min(kBufferBytes, extent.size_bytes - copied_bytes);
    const auto padded_bytes = static_cast<ssize_t>(align_up(size_bytes));
    check_call(pread(source, buffer.data(), padded_bytes,
                     static_cast<off_t>(extent.offset_bytes + copied_bytes)) >=
                   static_cast<ssize_t>(size_bytes),
               extent.path);
    check_call(write(target, buffer.data(), padded_bytes) == padded_bytes, "write");
    if (is_durable) {
      check_call(sync_file_range(target, 0, 0, SYNC_FILE_RANGE_WRITE) == 0, "sync_file_range");
    }
  }
  close(source);
}

// Small files share a target file, as they share a run in a sort.
void copy_directory(const std::string& source, const std::string& target, int open_flags,
                    bool is_durable) {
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
    const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | open_flags, 0644);
    check_call(file >= 0, path);
    for (const Extent& extent : groups[index]) append_extent(extent, file, open_flags, is_durable);
    if (is_durable) check_call(fdatasync(file) == 0, path);
    close(file);
  });
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const int open_flags = arguments.at(3) == "direct" ? O_DIRECT : 0;
  copy_directory(arguments[0], arguments[1], open_flags, /*is_durable=*/false);
  copy_directory(arguments[1], arguments[2], open_flags, /*is_durable=*/true);
}
