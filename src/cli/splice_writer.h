// Passes pages to a pipe by reference, which doubles its throughput. See journal/command-times.md.
#pragma once

#include <cstddef>
#include <string_view>

#include "base/aligned_buffer.h"
#include "base/status.h"

namespace rangesort::cli {

// Writes to standard output as console::write_output does, which it also falls back to.
// Requires: the pipe's reader copies the bytes, and does not pass them on with splice or tee. A
// page is overwritten once it has left the pipe. Not thread-safe.
class SpliceWriter {
 public:
  Status write_output(std::string_view data);

 private:
  // Returns the size of the prefix of `data` that is now in the pipe.
  size_t splice_prefix(std::string_view data);

  AlignedBuffer ring_;
  size_t ring_offset_ = 0;
};

}  // namespace rangesort::cli
