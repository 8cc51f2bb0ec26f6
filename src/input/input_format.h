// The ways in which the records of an input file are stored.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "base/status.h"
#include "storage/extents.h"

namespace rangesort::input {

// Gets the size of each piece that was read or skipped, on one thread at a time. Its error ends the
// read.
using ReadCallback = std::function<Status(uint64_t size_bytes)>;

// Reads those extents of a list that have one format.
class InputFormat {
 public:
  virtual ~InputFormat() = default;

  // Fills `buffer` with the concatenated extents, starting `offset_bytes` into the concatenation.
  // `on_filled` may be called with the size of the filled prefix, on the calling thread.
  // Requires: these extents have the format, and none of its bytes before them is unread.
  virtual Status read_bytes(uint64_t offset_bytes, std::span<std::byte> buffer,
                            const ReadCallback& on_read, const FillCallback& on_filled) = 0;
};

// The arguments must outlive the results.
std::unique_ptr<InputFormat> make_raw_format(const storage::ExtentList& extents);

// Decompresses from the entry point before each extent, and confirms each entry point and file end
// that it reaches. So the extents of a file together confirm its size, or one returns a misstated
// error. `memory` is from proto::get_decompression_bytes(task_bytes), or empty for the heap.
std::unique_ptr<InputFormat> make_compressed_format(const storage::ExtentList& extents,
                                                    std::span<std::byte> memory,
                                                    uint64_t task_bytes);

// Returns the bytes that are decompressed only to reach `extent`.
uint64_t get_skipped_bytes(const proto::Extent& extent);

}  // namespace rangesort::input
