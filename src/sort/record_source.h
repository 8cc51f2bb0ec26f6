#pragma once

#include <cstddef>
#include <span>

#include "base/status.h"

namespace rangesort::sort {

// A sequence of records. Not thread-safe.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Copies the next records to `output` and returns their count, which is less than `output` can
  // hold only at the end of the sequence. Must not be called again after an error.
  virtual Result<size_t> read_records(std::span<std::byte> output) = 0;
};

}  // namespace rangesort::sort
