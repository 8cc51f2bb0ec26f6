#include "worker/batch_planner.h"

#include <algorithm>

#include "base/s3_limits.h"
#include "fetch/batch.h"

namespace rangesort::worker {
namespace {

// Allows for ranges that compress less than the mean, since an overflow repeats a fetch. Any value
// above 1 ensures that a batch that has overflowed is not planned again.
constexpr double kStoredSizeMargin = 1.1;

struct BatchSize {
  size_t window_count = 0;
  uint64_t total_bytes = 0;
  uint64_t max_window_bytes = 0;

  BatchSize add_window(uint64_t size_bytes) const {
    return {window_count + 1, total_bytes + size_bytes, std::max(max_window_bytes, size_bytes)};
  }

  bool fits_memory(const BatchLimits& limits) const {
    if (total_bytes <= limits.memory_bytes) return true;
    const double stored_bytes =
        kStoredSizeMargin * limits.stored_fraction * static_cast<double>(total_bytes);
    const uint64_t other_bytes =
        max_window_bytes + window_count * limits.run_count * fetch::Batch::kBytesPerSlice;
    return window_count <= limits.max_window_count && other_bytes < limits.memory_bytes &&
           stored_bytes < static_cast<double>(limits.memory_bytes - other_bytes);
  }
};

std::vector<size_t> fill_batches(std::span<const uint64_t> window_sizes_bytes,
                                 const BatchLimits& limits, uint64_t max_batch_bytes) {
  std::vector<size_t> window_counts;
  BatchSize batch;
  for (const uint64_t size_bytes : window_sizes_bytes) {
    batch = batch.add_window(size_bytes);
    if (window_counts.empty() || batch.total_bytes > max_batch_bytes ||
        !batch.fits_memory(limits)) {
      batch = BatchSize().add_window(size_bytes);
      window_counts.push_back(0);
    }
    ++window_counts.back();
  }
  return window_counts;
}

}  // namespace

std::vector<size_t> plan_batches(std::span<const uint64_t> window_sizes_bytes,
                                 const BatchLimits& limits) {
  uint64_t low_bytes = 0;
  uint64_t high_bytes = kMaxSegmentBytes;
  const size_t batch_count = fill_batches(window_sizes_bytes, limits, high_bytes).size();
  while (low_bytes < high_bytes) {
    const uint64_t middle_bytes = (low_bytes + high_bytes) / 2;
    if (fill_batches(window_sizes_bytes, limits, middle_bytes).size() == batch_count) {
      high_bytes = middle_bytes;
    } else {
      low_bytes = middle_bytes + 1;
    }
  }
  return fill_batches(window_sizes_bytes, limits, high_bytes);
}

}  // namespace rangesort::worker
