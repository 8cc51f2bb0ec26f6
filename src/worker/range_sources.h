// Applies InputFile.sources to the records that a map reads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "input/input_reader.h"
#include "output/source_column.h"

namespace rangesort::worker {

// For the rows of one whole file. Not thread-safe.
class RowSourceReader {
 public:
  // `sources` must outlive the reader.
  explicit RowSourceReader(const proto::RangeSources& sources);

  // Returns the next row's source index in the job's output, or nothing if it is retracted. Fails
  // as output::read_source_indexes does.
  Result<std::optional<uint32_t>> read_source();

 private:
  const uint32_t first_index_;
  const output::SourceFilter filter_;
  output::SourceColumnCursor cursor_;
};

// Removes the retracted records from memory loads of fixed-width records. Not thread-safe.
class RetractionFilter {
 public:
  struct Omission {
    uint64_t record_count = 0;
    uint64_t checksum = 0;
  };

  // `extents` must outlive the filter.
  RetractionFilter(const storage::ExtentList& extents, uint32_t record_size);

  bool has_retractions() const { return has_retractions_; }

  // Takes the blocks of a load in order. It changes no records, since a repeated request may write
  // the load again.
  void add_block(const input::RecordBlock& block);

  // Moves the live records of those blocks to the start of `load`, which holds them, and starts the
  // next load. Fails as output::read_source_indexes does.
  Result<Omission> omit_records(std::span<std::byte> load);

 private:
  // Consecutive records of one extent.
  struct Part {
    int extent_index;
    uint64_t first_record_index;  // In the file.
    uint64_t record_count;
  };

  const storage::ExtentList& extents_;
  const uint32_t record_size_;
  const bool has_retractions_;
  std::vector<Part> parts_;
};

}  // namespace rangesort::worker
