#pragma once

#include <cstddef>
#include <cstdint>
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

  // Returns a source index or offset for each record of the last read, or none if all are 0.
  virtual std::span<const uint32_t> get_sources() const { return {}; }
};

// Also tells each record's origin: in a sort of one array its index there, and in a merge the index
// of its slice or input. Empty slices are not counted.
class TracingSource : public RecordSource {
 public:
  Result<size_t> read_records(std::span<std::byte> output) final {
    return trace_records(output, nullptr);
  }

  // `origins` is null, or has an element for each record that `output` can hold.
  virtual Result<size_t> trace_records(std::span<std::byte> output, uint32_t* origins) = 0;
};

}  // namespace rangesort::sort
