#include "base/page_cache.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/file_io.h"
#include "base/tmpfs.h"

namespace rangesort {
namespace {

constexpr size_t kMinDirectReadBytes = kMiB;

// Fits in the L2 cache, and amortizes a system call.
constexpr size_t kCachedReadBytes = 256 * kKiB;

// NFS, for one, cannot tell.
enum class PageState { kCached, kUncached, kUnknown };

PageState get_page_state(int descriptor, uint64_t offset) {
  std::byte byte{};
  const iovec target = {&byte, 1};
  if (::preadv2(descriptor, &target, 1, offset, RWF_NOWAIT) >= 0) return PageState::kCached;
  if (errno == EAGAIN) return PageState::kUncached;
  return is_on_tmpfs(descriptor) ? PageState::kCached : PageState::kUnknown;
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

FileCache::FileCache(int descriptor, uint64_t size_bytes) : descriptor_(descriptor) {
  void* const address = ::mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return;
  mapping_ = {static_cast<std::byte*>(address), size_bytes};
  // Together, these make a fault read the huge page around it and nothing else.
  ::madvise(address, size_bytes, MADV_RANDOM);
  ::madvise(address, size_bytes, MADV_HUGEPAGE);
}

FileCache::~FileCache() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

std::optional<uint64_t> FileCache::find_uncached_page(FileRange range) const {
  static const uint64_t page_bytes = ::sysconf(_SC_PAGESIZE);
  const uint64_t end_offset = std::min<uint64_t>(range.end_offset, mapping_.size());
  if (range.begin_offset >= end_offset) return std::nullopt;
  std::array<unsigned char, 512> page_states;
  for (uint64_t offset = range.begin_offset / page_bytes * page_bytes; offset < end_offset;) {
    const uint64_t size_bytes = std::min(end_offset - offset, page_states.size() * page_bytes);
    if (::mincore(&mapping_[offset], size_bytes, page_states.data()) != 0) break;
    for (size_t index = 0; index * page_bytes < size_bytes; ++index, offset += page_bytes) {
      if ((page_states[index] & 1) == 0) return offset;
    }
  }
  return std::nullopt;
}

// Mapped pages would count as resident memory.
void FileCache::unmap_pages(FileRange range) const {
  const uint64_t begin_offset = range.begin_offset / kHugePageBytes * kHugePageBytes;
  const uint64_t end_offset = std::min<uint64_t>(
      divide_rounding_up(range.end_offset, kHugePageBytes) * kHugePageBytes, mapping_.size());
  ::madvise(&mapping_[begin_offset], end_offset - begin_offset, MADV_DONTNEED);
}

void FileCache::load_range(FileRange range) const {
  // The least that the kernel's default limit on one read-ahead allows.
  constexpr uint64_t kMinReadAheadBytes = 128 * kKiB;
  const bool has_huge_pages =
      range.begin_offset % kHugePageBytes == 0 && range.get_size_bytes() % kHugePageBytes == 0;
  has_marked_pages_ = has_huge_pages;
  while (const std::optional<uint64_t> offset = find_uncached_page(range)) {
    range.begin_offset = *offset + kMinReadAheadBytes;
    // POSIX_FADV_WILLNEED allocates small pages, of which a device takes less than 1 MiB at once.
    const bool is_faulted =
        has_huge_pages && ::madvise(&mapping_[*offset], 1, MADV_POPULATE_READ) == 0;
    ::posix_fadvise(descriptor_, *offset, range.end_offset - *offset, POSIX_FADV_WILLNEED);
    if (is_faulted) {
      unmap_pages({*offset, *offset + 1});
    } else if (std::byte byte{}; ::pread(descriptor_, &byte, 1, *offset) != 1) {
      return;
    }
  }
}

Status FileCache::read_range(std::span<std::byte> buffer, uint64_t offset,
                             std::string_view path) const {
  if (has_marked_pages_ && !buffer.empty() && offset + buffer.size() <= mapping_.size()) {
    const iovec target = {buffer.data(), buffer.size()};
    const iovec source = {&mapping_[offset], buffer.size()};
    const ssize_t size = ::process_vm_readv(::getpid(), &target, 1, &source, 1, 0);
    unmap_pages({offset, offset + buffer.size()});
    if (size == std::ssize(buffer)) return {};
  }
  return read_fully(descriptor_, buffer, offset, path);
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
