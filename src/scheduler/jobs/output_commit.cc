#include "scheduler/jobs/output_commit.h"

#include <set>

#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {
namespace {

using Kind = OutputOperation::Kind;

// Compares the accepted files with the runs: counts, checksums and order. Returns the first
// difference. Requires: every range has an accepted file.
std::optional<std::string> verify_accepted_files(const proto::JobRecord& job) {
  uint64_t input_checksum = 0;
  for (const auto& [run_id, run] : job.runs()) input_checksum += run.checksum();
  uint64_t record_count = 0;
  uint64_t checksum = 0;
  const std::string* previous_key = nullptr;
  for (uint32_t index = 0; index < job.plan().range_count(); ++index) {
    const proto::RangeFile& file = job.accepted_files().at(index);
    if (file.last_key() < file.first_key() ||
        (previous_key != nullptr && file.first_key() < *previous_key)) {
      return fmt::format("range_index={} is out of order", index);
    }
    previous_key = &file.last_key();
    record_count += file.record_count();
    checksum += file.checksum();
  }
  const uint64_t input_count = job.input_bytes() / job.request().record_size();
  if (record_count == input_count && checksum == input_checksum) return std::nullopt;
  return fmt::format(
      "output has record_count={} checksum={:016x}, but input has record_count={} checksum={:016x}",
      record_count, checksum, input_count, input_checksum);
}

// A file that got another version before its map may hold the records of one that was moved or
// replaced after its map, as when logs rotate. A decided commit has passed this check.
std::optional<proto::JobError> find_mixed_input(const proto::JobRecord& job,
                                                const proto::JobRecord& update,
                                                const std::vector<std::string>& removed_urls) {
  if (!job.has_unverified_version() || job.commit_decided() ||
      (removed_urls.empty() && update.changed_files().empty())) {
    return std::nullopt;
  }
  const std::string& url = removed_urls.empty() ? update.changed_files(0) : removed_urls.front();
  proto::JobError error = proto::create_job_error(
      proto::ErrorCode::kInputChanged,
      fmt::format("input changed: path={} was removed or changed after it was read, and another "
                  "file before it was read, so the output could mix two states of the input",
                  url),
      url);
  error.set_retryable(false);
  return error;
}

void add_committed_urls(const proto::JobRecord& job, proto::JobRecord& update) {
  const std::set<uint64_t> known_hashes(job.committed_url_hashes().begin(),
                                        job.committed_url_hashes().end());
  for (uint32_t index = 0; index < job.plan().range_count(); ++index) {
    const uint64_t hash = proto::hash_committed_url(job.accepted_files().at(index).url());
    if (!known_hashes.contains(hash)) update.add_committed_url_hashes(hash);
  }
}

}  // namespace

OutputCommit::OutputCommit(JobContext& job, InputRecheck& recheck)
    : job_(job),
      recheck_(recheck),
      barrier_sequence_(job.job.state() == proto::RUNNING ? 0 : job.context.get_last_sequence()) {}

std::vector<uint32_t> OutputCommit::advance() {
  Context& context = job_.context;
  const proto::JobRecord& job = job_.job;
  if (!context.is_durable(barrier_sequence_)) return {};
  if (state_ == State::kPreparing) {
    const auto result = context.poll_output_operation(job, Kind::kPrepare);
    if (result && handle_result(*result)) state_ = State::kStaging;
  }
  if (state_ == State::kStaging && proto::get_phase(job) == proto::COMMIT &&
      !recheck_.is_active()) {
    state_ = State::kChecking;
  }
  if (state_ == State::kDeciding) state_ = State::kPublishing;
  if (state_ != State::kChecking && state_ != State::kPublishing) return {};

  const auto result =
      context.poll_output_operation(job, state_ == State::kChecking ? Kind::kCheck : Kind::kPublish,
                                    std::exchange(listing_expiry_time_, std::nullopt));
  if (!result) return {};
  if (state_ == State::kPublishing && is_only_publisher_ && !result->was_repeated &&
      result->manifest != OutputResult::Manifest::kPublished) {
    withdraw_commit(/*clears_committed_urls=*/is_only_decision_);
  }
  if (!handle_result(*result)) return {};
  if (!result->damaged_range_indexes.empty()) {
    revoke_ranges(result->damaged_range_indexes);
  } else if (state_ == State::kChecking) {
    handle_check(*result);
  }
  return result->damaged_range_indexes;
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
        proto::ErrorCode::kOutputExists,
        fmt::format("output={} holds data that this job did not write", url), url);
    // The job may have been published, and its manifest moved, before the other data arrived.
    if (job_.job.commit_decided()) withdraw_commit(/*clears_committed_urls=*/false);
  } else if (!result.status.ok()) {
    job_.error = proto::convert_to_job_error(proto::ErrorCode::kOutputUnwritable, result.status);
  }
  return state_ != State::kPublished && !job_.error;
}

void OutputCommit::handle_check(const OutputResult& check) {
  if (std::optional<std::string> difference = verify_accepted_files(job_.job)) {
    job_.error = proto::create_job_error(proto::ErrorCode::kVerificationFailed,
                                         *std::move(difference), job_.job.request().output_url());
    return job_.error->set_retryable(false);
  }
  proto::LogRecord record;
  proto::JobRecord& update = *record.mutable_job();
  if (check.input_changes.ok()) {
    record.set_replaces_late_files(true);
    update.set_input_warning("");
    for (const std::string& url : check.input_changes->late_urls) update.add_late_files(url);
    for (const proto::InputFile& file : check.input_changes->modified_files) {
      if (!recheck_.try_add_file(file)) update.add_changed_files(file.url());
    }
    job_.error = find_mixed_input(job_.job, update, check.input_changes->removed_urls);
    if (job_.error) return;
  } else {
    update.set_input_warning("late files are unknown until the job is submitted again: " +
                             get_message(check.input_changes.status()));
  }
  if (recheck_.is_active()) {
    state_ = State::kStaging;
  } else {
    listing_expiry_time_ = check.listing_expiry_time;
    decide_commit(std::move(record));
  }
}

void OutputCommit::decide_commit(proto::LogRecord record) {
  const proto::JobRecord& job = job_.job;
  is_only_publisher_ = !job.commit_decided();
  is_only_decision_ = job.committed_url_hashes().empty();
  record.mutable_job()->set_job_id(job.job_id());
  record.mutable_job()->set_commit_decided(true);
  if (proto::is_published_in_place(job)) add_committed_urls(job, *record.mutable_job());
  barrier_sequence_ = job_.context.append_record(std::move(record));
  state_ = State::kDeciding;
}

// Lets the job be cancelled, be replaced or expire. Requires: no publication can still succeed.
void OutputCommit::withdraw_commit(bool clears_committed_urls) {
  proto::LogRecord record;
  record.set_clears_committed_urls(clears_committed_urls);
  record.mutable_job()->set_job_id(job_.job.job_id());
  record.mutable_job()->set_commit_decided(false);
  job_.context.append_record(std::move(record));
}

void OutputCommit::revoke_ranges(const std::vector<uint32_t>& range_indexes) {
  proto::LogRecord record;
  record.mutable_job()->set_job_id(job_.job.job_id());
  for (const uint32_t index : range_indexes) {
    const std::string url = job_.job.accepted_files().at(index).url();
    const std::string message = fmt::format(
        "range_index={}: accepted file path={} is absent or has another size or version", index,
        url);
    job_.context.record_event(job_.job, "range_revoked", message);
    record.add_revoked_range_indexes(index);
    if (++revocation_counts_[index] > job_.context.get_policy().max_revocations_per_range) {
      job_.error = proto::create_job_error(
          proto::ErrorCode::kOutputLost,
          message + "; workers and coordinator must see the same storage", url);
    }
  }
  job_.context.append_record(std::move(record));
  state_ = State::kPreparing;  // The staging directory may be gone too.
}

}  // namespace rangesort::scheduler
