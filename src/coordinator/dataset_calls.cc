#include "coordinator/dataset_calls.h"

#include "base/background_threads.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/refusal_reason.h"
#include "base/s3_url.h"
#include "dataset/log_cache.h"
#include "dataset/range_samples.h"
#include "dataset/released_job.h"
#include "dataset/snapshot.h"
#include "input/uncovered_directories.h"

namespace rangesort::coordinator {
namespace {

using dataset::JobTransaction;

// Unless `needs_head`, the log may lack the newest entries.
Result<JobTransaction> open_transaction(const proto::JobRequest& request, bool needs_head) {
  const proto::DatasetBinding& binding = request.dataset();
  std::optional<dataset::Log> log = dataset::get_log_cache().find_log(binding.transaction_id());
  // A copy of the dataset has the same transaction.
  if (!log || log->get_root_url() != binding.root_url()) {
    RS_ASSIGN_OR_RETURN(log, dataset::Log::open(binding.root_url(), binding.dataset_id()));
  } else if (needs_head) {
    RS_RETURN_IF_ERROR(log->refresh());
  }
  return JobTransaction(request, *std::move(log));
}

// After an error the next step reads the whole log, which may have been restored meanwhile.
Status run_step(const proto::JobRequest& request, Result<JobTransaction>& transaction,
                absl::FunctionRef<Status(JobTransaction&)> step) {
  const Status status = transaction.ok() ? step(*transaction) : transaction.status();
  if (const proto::DatasetBinding& binding = request.dataset(); !binding.transaction_id().empty()) {
    const bool is_open =
        status.ok() && dataset::find_transaction(transaction->get_log().get_snapshot(),
                                                 binding.transaction_id()) != nullptr;
    dataset::get_log_cache().replace_log(
        binding.transaction_id(), is_open ? std::optional(transaction->get_log()) : std::nullopt);
  }
  return absl::IsAborted(status) ? attach_reason(status, kReasonTransactionAborted) : status;
}

Status use_transaction(const proto::JobRequest& request, bool needs_head,
                       absl::FunctionRef<Status(JobTransaction&)> step) {
  if (!request.has_dataset()) return {};
  Result<JobTransaction> transaction = open_transaction(request, needs_head);
  return run_step(request, transaction, step);
}

}  // namespace

void run_with_dataset_filter(const proto::JobRequest& request,
                             absl::FunctionRef<void(const input::FileFilter&)> list_input) {
  if (!request.has_dataset()) return list_input({});
  const bool opens_early = is_s3_url(request.dataset().root_url());
  const AsyncValue<Result<JobTransaction>> opened;
  std::optional<Result<JobTransaction>> transaction;
  const input::FileFilter filter_files = [&](std::vector<proto::InputFile>& files) {
    if (!opens_early) transaction = open_transaction(request, /*needs_head=*/true);
    while (!transaction) transaction = opened.take_value(std::chrono::hours(1));
    return run_step(request, *transaction,
                    [&](JobTransaction& open) { return open.select_files(files); });
  };
  if (!opens_early) return list_input(filter_files);
  run_concurrently({[&] {
                      opened.set_value(open_transaction(request, /*needs_head=*/true));
                      return Status();
                    },
                    [&] {
                      list_input(filter_files);
                      return Status();
                    }})
      .IgnoreError();
}

Result<dataset::ClaimResult> claim_sources(const proto::JobRecord& job) {
  dataset::ClaimResult result;
  RS_RETURN_IF_ERROR(use_transaction(job.request(), /*needs_head=*/false,
                                     [&](JobTransaction& transaction) -> Status {
                                       RS_ASSIGN_OR_RETURN(result, transaction.claim_sources(job));
                                       return {};
                                     }));
  return result;
}

Status renew_claim(const proto::JobRecord& job) {
  return use_transaction(job.request(), /*needs_head=*/false,
                         [&](JobTransaction& transaction) { return transaction.renew_claim(job); });
}

Status abort_transaction(const proto::JobRecord& job) {
  if (job.request().dataset().transaction_id().empty()) return {};
  RS_ASSIGN_OR_RETURN(const bool is_absent, dataset::is_dataset_absent(job.request().dataset()));
  if (is_absent) return input::check_uncovered_file(job.staging_url(), job.output_parent_version());
  return use_transaction(job.request(), /*needs_head=*/true,
                         [&](JobTransaction& transaction) { return transaction.abort(job); });
}

Result<bool> has_only_uncommitted_files(const proto::JobRecord& job,
                                        const std::optional<output::Manifest>& manifest) {
  if (job.request().dataset().transaction_id().empty()) return false;
  std::optional<int64_t> commit_unix_ms;
  if (manifest && manifest->job_id == job.job_id()) commit_unix_ms = manifest->commit_unix_ms;
  RS_ASSIGN_OR_RETURN(const bool has_other, dataset::may_have_other_output(job, commit_unix_ms));
  return !has_other;
}

Status record_commit(const proto::JobRecord& job) {
  if (!job.request().has_dataset()) return {};
  const auto append_commit = [&] {
    return use_transaction(job.request(), /*needs_head=*/false, [&](JobTransaction& transaction) {
      return transaction.record_commit(job);
    });
  };
  // Without the samples, the next claim reads the ranges.
  const auto write_samples = [&] {
    const Status status = dataset::write_range_samples(job);
    if (!status.ok()) log_warning("range samples not written error={}", get_message(status));
    return Status();
  };
  return dataset::run_metadata_steps(job.request().dataset().root_url(),
                                     {append_commit, write_samples});
}

}  // namespace rangesort::coordinator
