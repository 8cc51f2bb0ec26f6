// The memory in which records pass from their reader to their consumer.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/status.h"

namespace rangesort::output {

// Whole records, which stay valid while a copy of `buffer` exists. Other threads may read them,
// but only the thread that got the chunk may copy or destroy it.
struct RecordChunk {
  std::shared_ptr<const AlignedBuffer> buffer;
  std::span<const std::byte> records;
};

// Reuses a buffer once no chunk refers to it. Not thread-safe.
class ChunkBuffers {
 public:
  Result<std::shared_ptr<AlignedBuffer>> acquire_buffer(size_t size_bytes) {
    const auto unused = std::ranges::find(buffers_, 1, &std::shared_ptr<AlignedBuffer>::use_count);
    const std::shared_ptr<AlignedBuffer>& buffer =
        unused != buffers_.end() ? *unused
                                 : buffers_.emplace_back(std::make_shared<AlignedBuffer>());
    if (buffer->size() < size_bytes) {
      RS_ASSIGN_OR_RETURN(*buffer, AlignedBuffer::allocate(size_bytes));
    }
    return buffer;
  }

 private:
  std::vector<std::shared_ptr<AlignedBuffer>> buffers_;
};

}  // namespace rangesort::output
