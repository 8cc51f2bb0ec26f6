#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/duplicate_filter.h"
#include "output/range_writer.h"
#include "sort/record_source.h"
#include "worker/duplicate_auditor.h"
#include "worker/range_checker.h"
#include "worker/scratch_space.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Drops the duplicates between a reducer's merge and its file. A group may span any number of
// windows, but no two ranges. Errors of scratch and of the output have a failure cause.
class RangeDeduplicator {
 public:
  // `checker` gets the records that remain. It, `scratch` and `context` must outlive this object.
  RangeDeduplicator(const output::DuplicateRule& rule, const sort::RecordFormat& format,
                    RangeChecker& checker, ScratchSpace& scratch, TaskContext& context);

  // Takes the range's next `size_bytes` of fixed-width records, which are all of `source`.
  Status write_records(sort::RecordSource& source, uint64_t size_bytes, bool is_last,
                       output::RangeWriter& writer);

  // Call it before each read from a source of rows. It invalidates the rows of earlier results.
  void copy_pending_row() { filter_.copy_pending_item(); }
  // Takes the range's next rows, as RangeChecker::add_rows does. Returns the start of `rows`, which
  // it has overwritten with the next ones that remain.
  Result<std::span<sort::Row>> filter_rows(std::span<sort::Row> rows,
                                           std::optional<std::string_view> previous_key);
  // Likewise after the range's last row. `rows` is only space for one.
  Result<std::span<sort::Row>> finish_rows(std::span<sort::Row> rows);
  // Bounds by how much the results exceed the rows that are taken from now on.
  size_t get_pending_bytes() const { return filter_.get_pending_bytes(); }

  const proto::DuplicateAudit& get_audit() const { return auditor_.get_audit(); }

 private:
  using Bytes = output::DuplicateFilter::Bytes;

  Result<Bytes> add_record(std::string_view key, Bytes record, Bytes item);
  Result<size_t> filter_records(Bytes records, std::span<std::byte> space);
  Result<std::span<sort::Row>> check_kept_rows(std::span<sort::Row> rows);

  const sort::RecordFormat format_;
  RangeChecker& checker_;
  TaskContext& context_;
  RangeChecker input_checker_;  // Checks the order of the dropped records too.
  DuplicateAuditor auditor_;
  output::DuplicateFilter filter_;
  // Only at fixed width.
  std::vector<std::byte> input_buffer_;
  std::vector<std::byte> output_buffer_;
};

}  // namespace rangesort::worker
