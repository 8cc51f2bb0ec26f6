// All that the coordinator knows of datasets. See "Datasets" in docs/architecture.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "dataset/log.h"
#include "proto/state.pb.h"

namespace rangesort::dataset {

// Whether a new `file` is a range of a sorted output, whose sources the dataset would not
// recognize. The listing of a late job cannot tell, since its own request has DUPLICATES_KEEP.
inline bool is_refused_range(const proto::JobRequest& options, const proto::InputFile& file) {
  return !file.sorted_output_url().empty() &&
         options.input_options().duplicate_files() != proto::DUPLICATES_KEEP;
}

struct ClaimResult {
  // Pinned files that the job must not sort. If there are any, nothing may be published yet: the
  // job drops them, and claims again.
  std::vector<std::string> dropped_urls;
  // Nothing was left to publish, and the transaction is committed without an output.
  bool is_committed = false;
};

// The transaction of a job with JobRequest.dataset. All calls block, and are safe to repeat.
// Errors: kUnavailable if the outcome is unknown, so retry; kAborted if the transaction has ended
// without this job's output, which must then not be published.
class JobTransaction {
 public:
  // `log` is that of the request's dataset. The calls that append read its later entries first.
  JobTransaction(proto::JobRequest request, Log log)
      : request_(std::move(request)), log_(std::move(log)) {}

  const Log& get_log() const { return log_; }

  // Removes the listed files that the job need not read, and puts the others in input order. Opens
  // no input file. Also for a preparation, which has no transaction.
  Status select_files(std::vector<proto::InputFile>& files);

  // Before the seal. Requires: each of the job's packed_inputs has its digest.
  Result<ClaimResult> claim_sources(const proto::JobRecord& job);

  // After each new permit, and before the decision that uses it.
  Status renew_claim(const proto::JobRecord& job);

  // After the job's manifest is confirmed, and before its success is reported.
  Status record_commit(const proto::JobRecord& job);

  // For a job that will never run again. Commits instead if its output is published.
  Status abort(const proto::JobRecord& job);

 private:
  proto::JobRequest request_;
  Log log_;
};

}  // namespace rangesort::dataset
