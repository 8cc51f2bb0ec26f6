#include "base/aligned_buffer.h"

#include <sys/mman.h>

#include <cerrno>
#include <cstdint>
#include <system_error>

#include "base/memory_layout.h"

namespace rangesort {

Result<AlignedBuffer> AlignedBuffer::allocate(size_t size_bytes) {
  if (size_bytes == 0) return AlignedBuffer();
  const size_t mapped_bytes = round_up(size_bytes, kPageBytes);
  void* mapping = mmap(nullptr, mapped_bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) {
    return make_error(StatusCode::kResourceExhausted, "mmap failed: size_bytes={}: {}", size_bytes,
                      std::generic_category().message(errno));
  }
  // Unmapping the padding aligns the start and keeps huge pages inside the buffer.
  const size_t head_bytes = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  std::byte* start = static_cast<std::byte*>(mapping) + head_bytes;
  if (head_bytes > 0) munmap(mapping, head_bytes);
  munmap(start + mapped_bytes, kHugePageBytes - head_bytes);
  madvise(start, mapped_bytes, MADV_HUGEPAGE);
  return AlignedBuffer({start, size_bytes});
}

AlignedBuffer::~AlignedBuffer() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace rangesort
