// The size of an object that an upload buffer supports, for the planner and the S3 back end.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/sizes.h"

namespace rangesort {

inline constexpr uint64_t kMinPartBytes = 5 * kMiB;
inline constexpr uint64_t kMaxPartCount = 10'000;
inline constexpr uint64_t kMinUploadSpanBytes = 64 * kKiB;  // Of FileSegment::produce_bytes.
// A part is the buffered bytes and one segment, and has at most 5 GiB.
inline constexpr uint64_t kMaxSegmentBytes = 4 * kGiB;

// Returns the number of bytes of an upload buffer that hold parts.
constexpr uint64_t get_upload_capacity(uint64_t buffer_bytes) {
  constexpr uint64_t kMaxBufferBytes = 512 * kMiB;  // Keeps an object below 5 TiB.
  return std::clamp(buffer_bytes, kMinUploadSpanBytes, kMaxBufferBytes) - kMinUploadSpanBytes;
}

constexpr uint64_t get_max_upload_size(uint64_t buffer_bytes) {
  const uint64_t capacity_bytes = get_upload_capacity(buffer_bytes);
  return capacity_bytes < kMinPartBytes ? capacity_bytes : capacity_bytes * kMaxPartCount;
}

// The least buffer that supports an object of more than one part.
inline constexpr uint64_t kMinMultipartBufferBytes = kMinPartBytes + kMinUploadSpanBytes;

// Returns the most that a range's source column takes of the buffer that they share.
constexpr uint64_t get_source_buffer_bytes(uint64_t buffer_bytes) {
  return std::min(buffer_bytes / 2 / kMinUploadSpanBytes * kMinUploadSpanBytes,
                  kMinMultipartBufferBytes);
}

}  // namespace rangesort
