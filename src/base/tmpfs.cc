#include "base/tmpfs.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>

namespace rangesort {
namespace {

constexpr uint64_t kCollapsedPageBytes = 2 * kMiB;
// Their mappings stay within the 32 MiB by which a worker may exceed --memory.
constexpr int kMaxConcurrentCallCount = 2;
// Writing this much takes longer than an allocation. More would be wasted at the end of a run.
constexpr uint64_t kLookaheadBytes = 8 * kMiB;

// The file's range must be mapped at an address that is aligned like its offset.
void collapse_pages(int descriptor, uint64_t offset, uint64_t size_bytes) {
  const uint64_t reserved_bytes = size_bytes + kCollapsedPageBytes;
  void* const reserved =
      ::mmap(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return;
  std::byte* const aligned = static_cast<std::byte*>(reserved) +
                             -reinterpret_cast<uintptr_t>(reserved) % kCollapsedPageBytes;
  if (::mmap(aligned, size_bytes, PROT_READ, MAP_SHARED | MAP_FIXED, descriptor, offset) ==
      aligned) {
    ::madvise(aligned, size_bytes, MADV_COLLAPSE);
  }
  ::munmap(reserved, reserved_bytes);
}

void allocate_huge_pages(int descriptor, uint64_t offset, uint64_t size_bytes) {
  static std::atomic<int> call_count = 0;
  const absl::Cleanup end_call = [] { --call_count; };
  size_bytes -= size_bytes % kCollapsedPageBytes;
  if (++call_count > kMaxConcurrentCallCount) return;
  // The kernel collapses only a range that lies within the file and has a page.
  for (uint64_t end = kCollapsedPageBytes; end <= size_bytes; end += kCollapsedPageBytes) {
    if (::fallocate(descriptor, 0, offset + end - 1, 1) != 0) return;
  }
  collapse_pages(descriptor, offset, size_bytes);
}

}  // namespace

bool is_on_tmpfs(int descriptor) {
  struct statfs file_system {};
  return ::fstatfs(descriptor, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

HugePageAllocator::HugePageAllocator(int descriptor, uint64_t limit_bytes)
    : descriptor_(descriptor), limit_bytes_(limit_bytes) {
  start_next_batch();
}

void HugePageAllocator::prepare_write(uint64_t end_offset) {
  if (thread_.joinable() && end_offset > batch_offset_) {
    thread_.join();
    batch_offset_ += kHugePageBatchBytes;
  }
  if (!thread_.joinable() && end_offset + kLookaheadBytes > batch_offset_) start_next_batch();
}

void HugePageAllocator::start_next_batch() {
  if (batch_offset_ + kCollapsedPageBytes > limit_bytes_) return;
  thread_ = std::jthread(allocate_huge_pages, descriptor_, batch_offset_,
                         std::min(kHugePageBatchBytes, limit_bytes_ - batch_offset_));
}

}  // namespace rangesort
