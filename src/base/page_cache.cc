#include "base/page_cache.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/file_io.h"
#include "base/sizes.h"

namespace rangesort {
namespace {

constexpr size_t kMinDirectReadBytes = kMiB;

// Returns false on file systems without RWF_NOWAIT, such as tmpfs and NFS.
bool is_page_uncached(int descriptor, uint64_t offset) {
  std::byte byte{};
  const iovec target = {&byte, 1};
  return ::preadv2(descriptor, &target, 1, offset, RWF_NOWAIT) < 0 && errno == EAGAIN;
}

// Fills the start of `buffer`, which may be unaligned, from the aligned `offset`. Returns the
// number of bytes read, which is 0 after an error.
size_t read_directly(int descriptor, std::span<std::byte> buffer, uint64_t offset) {
  const int flags = ::fcntl(descriptor, F_GETFL);
  if (::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) return 0;
  const std::span<std::byte> aligned =
      buffer.subspan(-reinterpret_cast<uintptr_t>(buffer.data()) % kDirectIoAlignmentBytes);
  const ssize_t count = ::pread(descriptor, aligned.data(),
                                aligned.size() - aligned.size() % kDirectIoAlignmentBytes, offset);
  ::fcntl(descriptor, F_SETFL, flags);
  if (count <= 0) return 0;
  if (aligned.data() != buffer.data()) std::memmove(buffer.data(), aligned.data(), count);
  return count;
}

}  // namespace

void disable_read_ahead(int descriptor) { ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM); }

void prefetch_file_range(int descriptor, uint64_t offset, uint64_t size_bytes) {
  ::posix_fadvise(descriptor, offset, size_bytes, POSIX_FADV_WILLNEED);
}

Status read_without_caching(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                            std::string_view path) {
  size_t filled_bytes = 0;
  if (buffer.size() >= kMinDirectReadBytes &&
      is_page_uncached(descriptor, offset + buffer.size() / 2)) {
    disable_read_ahead(descriptor);
    filled_bytes = -offset % kDirectIoAlignmentBytes;
    RS_RETURN_IF_ERROR(read_fully(descriptor, buffer.first(filled_bytes), offset, path));
    filled_bytes += read_directly(descriptor, buffer.subspan(filled_bytes), offset + filled_bytes);
  }
  return read_fully(descriptor, buffer.subspan(filled_bytes), offset + filled_bytes, path);
}

}  // namespace rangesort
