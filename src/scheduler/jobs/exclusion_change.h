// What a change of the outputs in --exclude-sorted, or a lost range, means for a job's commit.
#pragma once

#include "base/refusal_reason.h"
#include "proto/persistent_state.h"
#include "scheduler/effects.h"

namespace rangesort::scheduler {

inline Status find_exclusion_change(const OutputResult& check) {
  RS_RETURN_IF_ERROR(check.exclusion_error);
  if (!check.input_changes.ok() || check.input_changes->sorted_url.empty()) return {};
  const std::string& url = check.input_changes->sorted_url;
  return make_path_error(StatusCode::kAlreadyExists, url, "another output now holds input={}", url);
}

// An unreadable manifest may be unchanged, so it justifies neither a withdrawal nor a publication.
inline bool is_confirmed_change(const Status& change) {
  return get_attached_reason(change) == kReasonNoManifest || absl::IsFailedPrecondition(change) ||
         absl::IsAlreadyExists(change);
}

// Whether `change` withdraws the job's logged decision, which discards the job's work. A decision
// without ranges can repeat no record.
inline bool withdraws_decision(const proto::JobRecord& job, const Status& change) {
  const bool is_final = proto::is_published_in_place(job) &&
                        (!job.has_abortable_decision() || job.accepted_files().empty());
  return job.commit_decided() && !is_final && is_confirmed_change(change);
}

// Whether the job's next kPrepare withdraws its decision. On a store the decision stays: its
// manifest would list a missing file, and is then refused.
inline bool has_lost_decided_range(const proto::JobRecord& job) {
  return job.commit_decided() && job.phase() != proto::COMMIT && !proto::is_published_in_place(job);
}

}  // namespace rangesort::scheduler
