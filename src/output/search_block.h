// The keys of the records that start in one block of a range file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/output_format.h"
#include "output/range_reader.h"

namespace rangesort::output {

struct BlockLocation {
  RecordInterval records;  // That start in the block.
  RecordInterval units;    // From the first of them to the block's end.
};

// Returns the block in which a record of a file with `record_count` records starts. For text, that
// is as the block index states: SearchBlock::read_records fails if it is wrong.
Result<BlockLocation> locate_block(const OutputFormat& format, const RangeReader& reader,
                                   uint64_t record_count, uint64_t record_index);

// Indexes count the block's records.
class SearchBlock {
 public:
  // Returns kDataLoss if the block or its entry is corrupt. `format` must outlive the block.
  Status read_records(const OutputFormat& format, const RangeReader& reader,
                      const BlockLocation& location);

  uint64_t get_record_count() const { return record_count_; }
  uint64_t get_memory_bytes() const { return bytes_.size() + rows_.size() * sizeof(RowLocation); }

  // Returns the normalized key.
  std::string get_key(size_t index) const;

  // Returns the offset of a record in its file. Requires: the format is text.
  uint64_t get_offset_bytes(size_t index) const { return start_offset_ + rows_[index].offset; }

 private:
  struct RowLocation {
    uint32_t offset;      // From start_offset_.
    uint32_t key_offset;  // In bytes_.
  };

  const OutputFormat* format_ = nullptr;
  uint64_t record_count_ = 0;
  std::string bytes_;  // The records of fixed width, or the keys of text.
  uint64_t start_offset_ = 0;
  std::vector<RowLocation> rows_;
};

}  // namespace rangesort::output
