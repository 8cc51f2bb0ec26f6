// Compares the records of a range with its source column.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/status.h"
#include "output/source_column.h"
#include "proto/worker.pb.h"
#include "sort/checksum.h"

namespace rangesort::tools {

// Fills the `sources` of one extent's summary, or its `corruption` if the column is damaged.
class SourceScanner {
 public:
  // The extent has the range's records from `first_record_index`, and none from `end_record_index`.
  // `task` has a column for it. `task` and `summary` must outlive the scanner.
  SourceScanner(const proto::ScanTask& task, int extent_index, uint64_t first_record_index,
                uint64_t end_record_index, proto::ScanSummary& summary)
      : task_(task),
        summary_(summary),
        cursor_(task.source_columns(extent_index), first_record_index, end_record_index) {}

  // Takes the next record, whose XXH3-64 is `hash`.
  Status add_record(std::span<const std::byte> record, uint64_t hash);
  // Takes the next records of fixed width.
  Status add_records(std::span<const std::byte> records);

 private:
  const proto::ScanTask& task_;
  proto::ScanSummary& summary_;
  output::SourceColumnCursor cursor_;
  std::span<const uint32_t> indexes_;  // Of the next records.
};

sort::CrcSum get_retracted_crc_sum(const proto::SourceSummary& summary);

void add_source_summary(const proto::SourceSummary& part, proto::SourceSummary& total);

}  // namespace rangesort::tools
