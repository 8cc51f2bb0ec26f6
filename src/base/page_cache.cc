#include "base/page_cache.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/file_io.h"

namespace rangesort {
namespace {

constexpr size_t kMinDirectReadBytes = kMiB;

// Fits in the L2 cache, and amortizes a system call.
constexpr size_t kCachedReadBytes = 256 * kKiB;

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

bool is_on_tmpfs(int descriptor) {
  struct statfs file_system {};
  return ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

PageState get_page_state(int descriptor, uint64_t offset) {
  std::byte byte{};
  const iovec target = {&byte, 1};
  if (::preadv2(descriptor, &target, 1, offset, RWF_NOWAIT) >= 0) return PageState::kCached;
  if (errno == EAGAIN) return PageState::kUncached;
  return is_on_tmpfs(descriptor) ? PageState::kCached : PageState::kUnknown;
}

Status read_without_caching(int descriptor, std::span<std::byte> buffer, uint64_t offset,
                            std::string_view path, const FillCallback& on_filled) {
  size_t filled_bytes = 0;
  const PageState state = buffer.size() < kMinDirectReadBytes
                              ? PageState::kUnknown
                              : get_page_state(descriptor, offset + buffer.size() / 2);
  while (state == PageState::kCached && on_filled &&
         buffer.size() - filled_bytes > kCachedReadBytes) {
    RS_RETURN_IF_ERROR(read_fully(descriptor, buffer.subspan(filled_bytes, kCachedReadBytes),
                                  offset + filled_bytes, path));
    filled_bytes += kCachedReadBytes;
    on_filled(filled_bytes);
  }
  if (state == PageState::kUncached) {
    disable_read_ahead(descriptor);
    filled_bytes = -offset % kDirectIoAlignmentBytes;
    RS_RETURN_IF_ERROR(read_fully(descriptor, buffer.first(filled_bytes), offset, path));
    filled_bytes += read_directly(descriptor, buffer.subspan(filled_bytes), offset + filled_bytes);
  }
  return read_fully(descriptor, buffer.subspan(filled_bytes), offset + filled_bytes, path);
}

}  // namespace rangesort
