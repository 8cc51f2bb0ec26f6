// Writes zstd frames of sorted fixed-width records, in about 40% of libzstd's time.
// Measurements: journal/record-frames.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "compression/block_writer.h"
#include "compression/record_fields.h"

namespace rangesort::compression {

// Requires has_avx2(). Not thread-safe.
class RecordFrameEncoder {
 public:
  // Requires: `record_size` is from 1 to RecordMatcher::kMaxRecordSize.
  RecordFrameEncoder(uint32_t record_size, RecordFields fields);

  // Returns the size of the frame in `output`, or 0 if these records need another encoder.
  // `content` starts with a record, and has from 1 to kMaxFrameContentBytes. `workspace` is as for
  // RecordMatcher; its content need not be preserved between calls.
  size_t encode_frame(std::span<const std::byte> content, std::span<std::byte> output,
                      std::span<std::byte> workspace);

 private:
  uint32_t record_size_;
  RecordFields fields_;
  BlockWriter block_writer_;
  uint64_t frame_count_ = 0;
};

}  // namespace rangesort::compression
