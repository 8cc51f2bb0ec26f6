// The state of a dataset at one version, and the rules for changing it. No function performs I/O.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Applies `entry` to its predecessor's snapshot, or entry 0 to an empty one. Returns
// kFailedPrecondition, and leaves `snapshot` unspecified, if a change breaks one of these rules:
// - A partition has at most one open transaction, and none while it expires, or its options or
//   its input's URL change.
// - An output's path is never reused, except by the rebuild that supersedes it, and no output is
//   inside another.
// - A transaction supersedes adjacent live outputs, and retracts only their sources, each once.
// - A committed or renewed output has exactly the records of its claim's table and of the
//   superseded outputs, less the retracted ones.
// - An expired partition gets no output, and only retired outputs are vacuumed.
// - No output of a tagged version is released.
// The rules on the content of sources need their tables, so the writer of a claim applies those.
Status apply_entry(const proto::DatasetEntry& entry, proto::DatasetSnapshot& snapshot);

// Each returns null if there is none.
const proto::Partition* find_partition(const proto::DatasetSnapshot& snapshot,
                                       std::string_view name);
const proto::Transaction* find_transaction(const proto::DatasetSnapshot& snapshot,
                                           std::string_view transaction_id);
const proto::Transaction* find_open_transaction(const proto::DatasetSnapshot& snapshot,
                                                std::string_view partition_name);
const proto::DatasetOutput* find_live_output(const proto::Partition& partition,
                                             std::string_view path);
const proto::Retraction* find_retraction(const proto::Partition& partition,
                                         const proto::SourceId& source);
const proto::Tag* find_tag(const proto::DatasetSnapshot& snapshot, std::string_view name);
const proto::Tag* find_protecting_tag(const proto::DatasetSnapshot& snapshot,
                                      const proto::RetiredOutput& retired);

// Returns kInvalidArgument, with the operator's next step, if the partition has an open
// transaction.
Status check_no_open_transaction(const proto::DatasetSnapshot& snapshot,
                                 std::string_view partition_name);

// Whether `path` is, contains or is inside that of a live, retired or reserved output.
bool is_path_used(const proto::DatasetSnapshot& snapshot, std::string_view path);

// Returns the totals of the output that `claim` describes. Requires: `transaction` is open.
proto::RecordTotals compute_output_totals(const proto::DatasetSnapshot& snapshot,
                                          const proto::Transaction& transaction,
                                          const proto::Claim& claim);

// Returns the totals of the live outputs.
proto::RecordTotals sum_live_totals(const proto::Partition& partition);

inline bool is_same_totals(const proto::RecordTotals& left, const proto::RecordTotals& right) {
  return left.record_count() == right.record_count() && left.checksum() == right.checksum();
}

inline bool is_same_source(const proto::SourceId& left, const proto::SourceId& right) {
  return left.index() == right.index() && left.table_id() == right.table_id();
}

}  // namespace rangesort::dataset
