#include "scheduler/jobs/output_commit.h"

#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {

using Kind = OutputOperation::Kind;

OutputCommit::OutputCommit(JobContext& job)
    : job_(job),
      barrier_sequence_(job.job.state() == proto::RUNNING ? 0 : job.context.get_last_sequence()) {}

std::vector<uint32_t> OutputCommit::advance() {
  Context& context = job_.context;
  const proto::JobRecord& job = job_.job;
  if (!context.is_durable(barrier_sequence_)) return {};
  if (state_ == State::kPreparing) {
    const auto result = context.poll_output_operation(job, Kind::kPrepare);
    if (result && handle_result(*result)) state_ = State::kStaging;
  }
  if (state_ == State::kStaging && proto::get_phase(job) == proto::COMMIT) {
    state_ = State::kChecking;
  }
  if (state_ == State::kDeciding) state_ = State::kPublishing;
  if (state_ != State::kChecking && state_ != State::kPublishing) return {};

  const auto result = context.poll_output_operation(
      job, state_ == State::kChecking ? Kind::kCheck : Kind::kPublish);
  if (!result) return {};
  if (state_ == State::kPublishing && is_only_publisher_ && !result->was_repeated &&
      result->manifest == OutputResult::Manifest::kAbsent) {
    withdraw_commit();
  }
  if (!handle_result(*result)) return {};
  if (!result->missing_range_indexes.empty()) {
    revoke_ranges(result->missing_range_indexes);
  } else if (state_ == State::kChecking) {
    decide_commit(*result);
  }
  return result->missing_range_indexes;
}

void OutputCommit::handle_reduce_failure() {
  if (state_ == State::kStaging) state_ = State::kPreparing;
}

bool OutputCommit::handle_result(const OutputResult& result) {
  if (result.manifest == OutputResult::Manifest::kPublished && result.status.ok()) {
    state_ = State::kPublished;
  } else if (result.manifest == OutputResult::Manifest::kForeign) {
    const std::string& url = job_.job.request().output_url();
    job_.error = proto::create_job_error(
        "output_exists", fmt::format("output={} holds data that this job did not write", url), url);
    withdraw_commit();
  } else if (!result.status.ok()) {
    job_.error = proto::convert_to_job_error("output_unwritable", result.status);
  }
  return state_ != State::kPublished && !job_.error;
}

void OutputCommit::decide_commit(const OutputResult& check) {
  if ((job_.error = proto::find_commit_error(job_.job))) return;
  is_only_publisher_ = !job_.job.commit_decided();
  proto::LogRecord record;
  record.set_replaces_late_files(true);
  record.mutable_job()->set_job_id(job_.job.job_id());
  record.mutable_job()->set_commit_decided(true);
  record.mutable_job()->set_input_warning(check.input_warning);
  record.mutable_job()->mutable_late_files()->Add(check.late_files.begin(), check.late_files.end());
  barrier_sequence_ = job_.context.append_record(std::move(record));
  state_ = State::kDeciding;
}

// Lets the job be cancelled, be replaced or expire. Requires: no publication can still succeed.
void OutputCommit::withdraw_commit() {
  proto::JobRecord update;
  update.set_commit_decided(false);
  job_.context.update_job(job_.job, std::move(update));
}

void OutputCommit::revoke_ranges(const std::vector<uint32_t>& range_indexes) {
  proto::LogRecord record;
  record.mutable_job()->set_job_id(job_.job.job_id());
  for (const uint32_t index : range_indexes) {
    const std::string url = job_.job.accepted_files().at(index).url();
    const std::string message = fmt::format(
        "range_index={}: accepted file path={} is absent or has the wrong size", index, url);
    job_.context.record_event(job_.job, "range_revoked", message);
    record.add_revoked_range_indexes(index);
    if (++revocation_counts_[index] > job_.context.get_policy().max_revocations_per_range) {
      job_.error = proto::create_job_error(
          "output_lost", message + "; workers and coordinator must see the same storage", url);
    }
  }
  job_.context.append_record(std::move(record));
  state_ = State::kPreparing;  // The staging directory may be gone too.
}

}  // namespace rangesort::scheduler
