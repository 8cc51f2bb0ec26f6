// The coordinator's steps in the commit protocol of a dataset; see docs/architecture.md. All calls
// block, and do nothing for a request without a dataset. An error has kReasonTransactionAborted if
// the job must not publish under its present transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/status.h"
#include "dataset/job_transaction.h"
#include "input/listing_context.h"
#include "output/manifest.h"
#include "proto/state.pb.h"

namespace rangesort::coordinator {

// Calls `list_input` with the dataset's filter, which is empty without a dataset. On a store, it
// reads the log meanwhile.
void run_with_dataset_filter(const proto::JobRequest& request,
                             absl::FunctionRef<void(const input::FileFilter&)> list_input);

// As in dataset::JobTransaction.
Result<dataset::ClaimResult> claim_sources(const proto::JobRecord& job);
Status renew_claim(const proto::JobRecord& job);
Status record_commit(const proto::JobRecord& job);

// Also succeeds if the dataset was deleted, moved or replaced, but not beneath an absent mount.
Status abort_transaction(const proto::JobRecord& job);

// For a released job: returns whether its dataset's log shows that no output needs a staged file,
// apart from that of `manifest`, which may be another job's.
Result<bool> has_only_uncommitted_files(const proto::JobRecord& job,
                                        const std::optional<output::Manifest>& manifest);

}  // namespace rangesort::coordinator
