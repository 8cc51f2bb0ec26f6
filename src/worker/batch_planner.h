// Divides the windows of a range into batches. Measurements: journal/batches-and-sweep.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace rangesort::worker {

struct BatchLimits {
  uint64_t memory_bytes = 0;  // For the decoded records of a window, and for stored blocks.
  uint32_t run_count = 0;
  size_t max_window_count = 1;  // Of a batch of stored blocks.
  double stored_fraction = 1;   // The expected size of blocks, divided by that of their records.
};

// Returns the number of windows in each batch: the fewest batches that are expected to fit, with
// the largest as small as possible. A single window always counts as fitting.
std::vector<size_t> plan_batches(std::span<const uint64_t> window_sizes_bytes,
                                 const BatchLimits& limits);

}  // namespace rangesort::worker
