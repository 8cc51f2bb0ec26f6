// All live outputs of a partition have the format of its recorded request. No I/O.
#pragma once

#include "dataset/snapshot.h"
#include "output/output_format.h"
#include "proto/record_sizes.h"

namespace rangesort::dataset {

// A partition without them constrains the format of no other.
inline bool has_live_records(const proto::Partition& partition) {
  return sum_live_totals(partition).record_count() > 0;
}

// Whether a read can merge outputs of both requests. A format that no file has decided yet, and so
// does not parse or has no columns, fits any other.
inline bool can_merge_formats(const proto::JobRequest& left, const proto::JobRequest& right) {
  const auto left_format = output::OutputFormat::parse(proto::make_record_format(left));
  const auto right_format = output::OutputFormat::parse(proto::make_record_format(right));
  return !left_format.ok() || !right_format.ok() || left_format->can_merge_with(*right_format) ||
         right_format->can_merge_with(*left_format);
}

}  // namespace rangesort::dataset
