// Files whose only storage is memory. Measurements: journal/memory-traffic.md.
#pragma once

#include <cstdint>
#include <thread>

#include "base/sizes.h"

namespace rangesort {

// Each allocation waits for every CPU once, so it should cover this much. The range counts as
// resident memory meanwhile.
inline constexpr uint64_t kHugePageBatchBytes = 12 * kMiB;

bool is_on_tmpfs(int descriptor);

// Extends a new file on tmpfs by huge pages, ahead of its sequential writer and in the background.
// With pages of 4 KiB, the writers, readers and deleters of all files contend for one kernel lock.
// A batch keeps small pages before Linux 6.1, if huge pages are denied or exhausted, or while two
// other batches of this process are being allocated. The writer truncates the file afterwards.
class HugePageAllocator {
 public:
  // `descriptor` is readable and outlives the allocator. The file grows to at most `limit_bytes`.
  HugePageAllocator(int descriptor, uint64_t limit_bytes);

  // Call before writing the file up to `end_offset`.
  void prepare_write(uint64_t end_offset);

 private:
  void start_next_batch();

  const int descriptor_;
  const uint64_t limit_bytes_;
  uint64_t batch_offset_ = 0;  // Of the batch that thread_ allocates, or that starts next.
  std::jthread thread_;
};

}  // namespace rangesort
