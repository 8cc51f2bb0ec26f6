// Files whose only storage is memory. Measurements: journal/memory-traffic.md.
#pragma once

#include <cstdint>

#include "base/sizes.h"

namespace rangesort {

// Each call of allocate_huge_pages waits for every CPU once, so it should cover this much. The
// range counts as resident memory during the call.
inline constexpr uint64_t kHugePageBatchBytes = 12 * kMiB;

bool is_on_tmpfs(int descriptor);

// Extends a file on tmpfs by the whole huge pages in the `size_bytes` from `offset`, which is a
// multiple of kHugePageBatchBytes. With pages of 4 KiB, the writers, readers and deleters of all
// files contend for one kernel lock. This is a hint: it does nothing before Linux 6.1, if huge
// pages are denied or exhausted, or while two other threads are in a call.
// Requires: `descriptor` is readable, and size_bytes <= kHugePageBatchBytes.
void allocate_huge_pages(int descriptor, uint64_t offset, uint64_t size_bytes);

}  // namespace rangesort
