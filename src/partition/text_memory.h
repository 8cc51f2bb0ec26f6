// How a map of text divides its memory. The planner and the worker both use these functions.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/memory_layout.h"
#include "sort/record_format.h"

namespace rangesort::partition {

// A run of text ends when its rows and their sort take this many bytes for each of
// Split.run_record_count. So it has about that much input if records have 100 bytes.
inline constexpr uint64_t kSortBytesPerTextByte = 2;

// Returns the buffer for reads of a map that has `memory_bytes` beside any decompression.
constexpr uint64_t get_text_buffer_bytes(uint64_t memory_bytes) {
  return std::clamp(memory_bytes / 16 / kPageBytes * kPageBytes, 128 * kKiB, 16 * kMiB);
}

// Returns the largest Split.run_record_count at which such a map sorts each run at once.
constexpr uint64_t get_text_chunk_bytes(uint64_t memory_bytes) {
  const uint64_t sorter_bytes = memory_bytes - get_text_buffer_bytes(memory_bytes);
  const uint64_t load_bytes =
      std::min<uint64_t>(sorter_bytes - get_staging_bytes(sorter_bytes), UINT32_MAX);
  return (load_bytes - kPageBytes) / kSortBytesPerTextByte;
}

// A sample treats text as if it had records of this size, and keys that are cut or padded with
// zeros to the next.
inline constexpr uint32_t kSampledTextRecordSize = 128;
inline constexpr uint32_t kSampledTextKeySize = 64;

inline sort::RecordLayout get_sampled_layout(const sort::RecordFormat& format) {
  if (!format.has_rows()) return format.get_layout();
  return sort::RecordLayout::parse(fmt::format("0:{}", kSampledTextKeySize), kSampledTextRecordSize)
      .value();
}

}  // namespace rangesort::partition
