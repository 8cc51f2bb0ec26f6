// The memory in which records pass from their reader to their consumer.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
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

  Result<RecordChunk> copy_records(std::string_view records) {
    RS_ASSIGN_OR_RETURN(const auto buffer, acquire_buffer(records.size()));
    std::ranges::copy(std::as_bytes(std::span(records)), buffer->data());
    return RecordChunk{buffer, buffer->get_span().first(records.size())};
  }

 private:
  std::vector<std::shared_ptr<AlignedBuffer>> buffers_;
};

}  // namespace rangesort::output
