// Reads the records of one range file. Each stored form of a range implements this interface.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"

namespace rangesort::output {

// Record indexes; `end` is exclusive.
struct RecordInterval {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_count() const { return end - begin; }
};

// A block is the smallest part of the file that can be read and checked. Thread-safe.
class RangeReader {
 public:
  virtual ~RangeReader() = default;

  virtual const std::string& get_url() const = 0;

  // Returns the block that holds the record.
  virtual RecordInterval find_block(uint64_t record_index) const = 0;

  // Fills `records` with `blocks`, one or more whole blocks. Returns kDataLoss if one is corrupt.
  virtual Status read_blocks(RecordInterval blocks, std::span<std::byte> records) const = 0;
};

}  // namespace rangesort::output
