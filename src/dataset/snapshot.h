// The state of a dataset at one version, and the rules for changing it. No function performs I/O.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "dataset/record_totals.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Applies `entry` to its predecessor's snapshot, or entry 0 to an empty one. Returns
// kFailedPrecondition, and leaves `snapshot` unspecified, if a change breaks one of these rules:
// - A partition has at most one open transaction, and none while it expires, or its options or
//   its input's URL change. Besides that, it has at most one open compaction.
// - An output's path is never reused, except by the rebuild that supersedes it, and no output is
//   inside another.
// - A transaction supersedes adjacent live outputs. It retracts their sources, and those in the
//   source column of any live output that no other transaction supersedes. Each is claimed once.
// - A committed or renewed output has exactly the live records of its claim's table and of the
//   superseded outputs, less the retracted ones, and the claim's source indexes for them.
// - An expired partition gets no output. Only retired outputs that no compaction reads are
// vacuumed.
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
const proto::Transaction* find_open_compaction(const proto::DatasetSnapshot& snapshot,
                                               std::string_view partition_name);
// Returns the open transaction or compaction that this job has claimed.
const proto::Transaction* find_job_transaction(const proto::DatasetSnapshot& snapshot,
                                               std::string_view job_id);
// Returns the partition that has committed this table.
const proto::Partition* find_table_owner(const proto::DatasetSnapshot& snapshot,
                                         std::string_view table_id);
const proto::DatasetOutput* find_live_output(const proto::Partition& partition,
                                             std::string_view path);
const proto::Retraction* find_retraction(const proto::Partition& partition,
                                         const proto::SourceId& source);
const proto::Tag* find_tag(const proto::DatasetSnapshot& snapshot, std::string_view name);
// Whether the output was live in `version`.
bool is_in_version(const proto::RetiredOutput& retired, uint64_t version);

const proto::Tag* find_protecting_tag(const proto::DatasetSnapshot& snapshot,
                                      const proto::RetiredOutput& retired);

// Returns kInvalidArgument, with the operator's next step, if the partition has an open
// transaction.
Status check_no_open_transaction(const proto::DatasetSnapshot& snapshot,
                                 std::string_view partition_name);

// Whether `path` is, contains or is inside that of a live, retired or reserved output.
bool is_path_used(const proto::DatasetSnapshot& snapshot, std::string_view path);

// Returns an `options` change that changes nothing, for the caller to add members to.
proto::DatasetChange make_options_change(const proto::Partition& partition);

// Whether an open compaction reads the output at `path`.
bool is_being_compacted(const proto::DatasetSnapshot& snapshot, std::string_view path);

// Whether a transaction of `partition_name` may retract `source` without superseding its output.
bool can_retract_by_index(const proto::DatasetSnapshot& snapshot, std::string_view partition_name,
                          const proto::SourceId& source);

// Returns the only claim that an open compaction can have for this job.
proto::Claim make_compaction_claim(const proto::Transaction& compaction, const std::string& job_id);

// Returns the totals of the output that `claim` describes. Requires: `transaction` is open.
proto::RecordTotals compute_output_totals(const proto::DatasetSnapshot& snapshot,
                                          const proto::Transaction& transaction,
                                          const proto::Claim& claim);

// Returns the totals of the live outputs, less their retracted sources.
proto::RecordTotals sum_live_totals(const proto::Partition& partition);

inline bool is_same_source(const proto::SourceId& left, const proto::SourceId& right) {
  return left.index() == right.index() && left.table_id() == right.table_id();
}

}  // namespace rangesort::dataset
