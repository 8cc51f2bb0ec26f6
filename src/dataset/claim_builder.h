// Applies the conflict rules on content to the files that a job has read.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/known_files.h"
#include "proto/state.pb.h"

namespace rangesort::dataset {

struct ClaimDraft {
  proto::Claim claim;  // Without its table, for which its column has the transaction's id.
  proto::SourceTable table;
  std::vector<std::string> dropped_urls;  // Of the pinned files that the output must not hold.
  bool has_new_records = false;
};

// Whether a planned retraction is the result of classifying a file, which a claim does again.
inline bool is_correction(const proto::Retraction& retraction) {
  return retraction.kind() == proto::Retraction::REPLACED && !retraction.is_abandoned();
}

inline bool is_revision(const proto::Transaction& transaction) {
  return !transaction.superseded_paths().empty() || !transaction.planned_retractions().empty();
}

// New content comes last among equal keys, so only a partition's last output can take it.
bool accepts_new_content(const proto::Partition& partition, const proto::Transaction& transaction);

// Returns the claim that is valid directly after the view's snapshot: its new sources are neither
// committed nor claimed elsewhere, and its aliases' sources are committed, and retracted by no
// other claim. Returns kFailedPrecondition if a rebuild would lose or reorder a source. Requires:
// `transaction` is open, and each of the job's pinned files has its digest.
Result<ClaimDraft> build_claim(const PartitionView& view, const proto::Transaction& transaction,
                               const proto::JobRecord& job);

}  // namespace rangesort::dataset
