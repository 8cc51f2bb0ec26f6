#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/status.h"
#include "output/duplicate_filter.h"
#include "output/output_format.h"
#include "proto/worker.pb.h"
#include "sort/row.h"

namespace rangesort::tools {

// Counts the duplicates in one extent of a range file, which should have none.
class DuplicateScanner {
 public:
  // `summary` must outlive the scanner. Requires: `task` has deduplication.
  static Result<std::unique_ptr<DuplicateScanner>> create(const proto::ScanTask& task,
                                                          proto::ScanSummary& summary);

  DuplicateScanner(output::DuplicateRule rule, output::OutputFormat format,
                   proto::ScanSummary& summary)
      : format_(std::move(format)),
        filter_(std::move(rule), output::create_temporary_spill_file),
        summary_(summary) {}

  Status add_row(const sort::RowContent& row);
  Status add_records(std::span<const std::byte> records);

 private:
  const output::OutputFormat format_;
  output::DuplicateFilter filter_;
  proto::ScanSummary& summary_;
};

}  // namespace rangesort::tools
