// Reads the records of a task's extents in order, whatever the formats of their files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/status.h"
#include "input/input_format.h"

namespace rangesort::input {

class InputReader {
 public:
  // Removes from the end of `memory`, which is all that the task has, what decompression needs:
  // nothing for raw files, and at most half. Without `memory`, uses the heap. The arguments must
  // outlive this object.
  InputReader(const storage::ExtentList& extents, std::span<std::byte>& memory);
  explicit InputReader(const storage::ExtentList& extents);

  // The sum of what the callbacks of all reads get.
  uint64_t get_work_bytes() const { return work_bytes_; }

  // Fills `buffer` with the next bytes. Errors are those of ContentStream::read_content.
  // Requires: the extents have that many.
  Status read_next(std::span<std::byte> buffer, const ReadCallback& on_read = {},
                   const FillCallback& on_filled = {});

 private:
  void create_formats(std::span<std::byte>& memory);

  const storage::ExtentList& extents_;
  std::unique_ptr<InputFormat> raw_format_;
  std::unique_ptr<InputFormat> compressed_format_;
  uint64_t work_bytes_ = 0;
  uint64_t offset_bytes_ = 0;  // In the concatenation.
  // The current sequence of extents with one format.
  InputFormat* format_ = nullptr;
  uint64_t sequence_end_bytes_ = 0;
  int next_extent_index_ = 0;
};

}  // namespace rangesort::input
