// Every leader starts in the state preparing. The transitions are:
// - preparing -> staging: staging directory exists
// - staging -> preparing: a reduce fails
// - staging -> verifying: every range accepted
// - verifying -> checking: every range read, or one damaged
// - checking -> preparing: damaged ranges revoked
// - checking -> comparing
// - comparing -> deciding: commit record appended
// - deciding -> publishing: record durable
// - publishing -> publishing: outcome unknown
// - publishing -> checking: check older than 2 s
// - publishing -> preparing: damaged ranges revoked
// - publishing -> published: manifest and dataset commit durable
// - preparing -> published: own manifest found
// - checking -> failed: other data, wrong totals, or an aborted transaction
// - publishing -> failed: rejected
#include "scheduler/jobs/output_commit.h"

#include <algorithm>
#include <set>

#include "partition/external_runs.h"
#include "partition/mapped_input.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "proto/record_sizes.h"
#include "scheduler/jobs/duplicate_proof.h"

namespace rangesort::scheduler {
namespace {

using Kind = OutputOperation::Kind;

// Returns that of the input's records that are not retracted.
uint64_t compute_live_checksum(const proto::JobRecord& job) {
  uint64_t checksum = 0;
  partition::visit_mapped_files(job, [&](uint32_t, const proto::InputFile& file) {
    checksum += file.digest().checksum() - file.sources().retracted_checksum();
  });
  return checksum;
}

// Compares the accepted files with the runs: counts, sizes, checksums and order. Returns the first
// difference. Requires: every range has an accepted file.
std::optional<std::string> verify_accepted_files(const proto::JobRecord& job,
                                                 const std::optional<output::DuplicateRule>& rule) {
  if (rule) {
    if (auto difference = verify_dropped_records(job, *rule)) return difference;
  }
  uint64_t input_count = 0;
  uint64_t input_checksum = 0;
  uint64_t record_bytes = 0;
  for (const auto& [split_id, split] : job.mapped_splits()) {
    for (const proto::RunSummary& run : split.runs()) {
      input_count += run.record_count();
      input_checksum += run.checksum();
      record_bytes += run.size_bytes();
    }
  }
  for (const partition::ExternalRun& run : partition::list_external_runs(job)) {
    input_count += run.record_count;
    input_checksum += run.checksum;
    record_bytes += run.unit_count;
  }
  const uint64_t retracted_count =
      job.has_record_counts() ? partition::count_retracted_records(proto::PinnedInputs(job)) : 0;
  const uint64_t live_checksum = retracted_count > 0 ? compute_live_checksum(job) : input_checksum;
  if (live_checksum != input_checksum) {
    return fmt::format(
        "runs have checksum={:016x}, but input without retracted_count={} has "
        "checksum={:016x}",
        input_checksum, retracted_count, live_checksum);
  }
  // Text may have headers, blank lines and rejected records, and lack its last terminator.
  const uint64_t input_bytes =
      job.request().has_text_format()
          ? record_bytes
          : job.input_bytes() - retracted_count * job.request().record_size();
  uint64_t record_count = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
  const std::string* previous_key = nullptr;
  for (uint32_t index = 0; index < job.accepted_files().size(); ++index) {
    const proto::RangeFile& file = job.accepted_files().at(index);
    if (file.record_count() == 0) continue;
    if (file.last_key() < file.first_key() ||
        (previous_key != nullptr && file.first_key() < *previous_key)) {
      return fmt::format("range_index={} is out of order", index);
    }
    previous_key = &file.last_key();
    if (rule) {
      record_count += file.duplicate_audit().input_count();
      size_bytes += file.duplicate_audit().input_bytes();
      checksum += file.duplicate_audit().input_checksum();
      continue;
    }
    record_count += file.record_count();
    size_bytes += proto::get_record_bytes(file, job.request().record_size()) -
                  job.request().text_format().header().size();
    checksum += file.checksum();
  }
  // The size of retracted text is unknown.
  const bool has_input_size =
      size_bytes == input_bytes || (job.request().has_text_format() && retracted_count > 0);
  if (record_count == input_count && has_input_size && checksum == input_checksum)
    return std::nullopt;
  return fmt::format(
      "output has record_count={} checksum={:016x} size_bytes={}, but input has record_count={} "
      "checksum={:016x} size_bytes={}",
      record_count, checksum, size_bytes, input_count, input_checksum, input_bytes);
}

void add_committed_urls(const proto::JobRecord& job, proto::CommitDecision& decision) {
  const std::set<uint64_t> known_hashes(job.committed_url_hashes().begin(),
                                        job.committed_url_hashes().end());
  const auto add_url = [&](const std::string& url) {
    const uint64_t hash = proto::hash_committed_url(url);
    if (!known_hashes.contains(hash)) decision.add_added_url_hashes(hash);
  };
  for (uint32_t index = 0; index < job.accepted_files().size(); ++index) {
    const proto::RangeFile& file = job.accepted_files().at(index);
    if (file.record_count() == 0) continue;
    add_url(file.url());
    if (file.has_block_checksums_url()) add_url(file.block_checksums_url());
    if (!file.sources().url().empty()) add_url(file.sources().url());
  }
}

}  // namespace

OutputCommit::OutputCommit(ExecutionContext& job)
    : job_(job),
      barrier_sequence_(job.job.state() == proto::RUNNING ? 0 : job.context.get_last_sequence()) {
  // A successor completes a decided commit without workers, as its predecessor would have.
  const proto::JobRecord& record = job.job;
  if (record.state() != proto::RUNNING || !record.commit_decided()) return;
  const std::set<uint64_t> decided_hashes(record.committed_url_hashes().begin(),
                                          record.committed_url_hashes().end());
  for (const auto& [index, file] : record.accepted_files()) {
    if (decided_hashes.empty() || file.record_count() == 0 ||
        decided_hashes.contains(proto::hash_committed_url(file.url()))) {
      verified_urls_.insert(file.url());
    }
  }
}

Stage* OutputCommit::find_stage() {
  if (verification_) return &*verification_;
  return comparison_ ? &*comparison_ : nullptr;
}

std::vector<uint32_t> OutputCommit::advance() {
  Context& context = job_.context;
  const proto::JobRecord& job = job_.job;
  if (!context.is_durable(barrier_sequence_)) return {};
  if (state_ == State::kStaging && context.has_discarded_files(job.job_id())) {
    state_ = State::kPreparing;
  }
  if (state_ == State::kPreparing) {
    verification_.reset();
    const auto result = context.poll_output_operation(job, Kind::kPrepare);
    if (result && handle_result(*result)) {
      state_ = State::kStaging;
      has_probed_checksums_ = result->has_probed_checksums;
    }
    if (state_ == State::kStaging && proto::has_lost_decided_range(job)) {
      withdraw_commit(/*clears_committed_urls=*/false);
    }
  }
  // The command that resumes an interrupted `sort` may bring other input.
  const bool awaits_command =
      job.request().stops_with_client() && !job.commit_decided() && !context.has_client();
  if (state_ == State::kStaging && job.phase() == proto::COMMIT && !awaits_command) {
    if (!verification_) create_verification();
    verification_->require_all_files();
    state_ = State::kVerifying;
  }
  if (state_ == State::kVerifying) advance_verification();
  if (comparison_) {
    comparison_->find_tasks()->assign_tasks();
    if (comparison_->is_finished()) decide_commit(*comparison_);
    return {};
  }
  if (state_ == State::kDeciding) state_ = State::kPublishing;
  if (state_ == State::kPublishing) repeat_outdated_check();
  if (state_ != State::kChecking && state_ != State::kPublishing) return {};

  const auto result =
      context.poll_output_operation(job, state_ == State::kChecking ? Kind::kCheck : Kind::kPublish,
                                    std::exchange(listing_expiry_time_, std::nullopt), permit_);
  if (state_ == State::kPublishing && context.has_output_operation(job.job_id())) {
    has_started_publication_ = true;
    max_check_age_ = kPolicy.max_check_age;
  }
  if (!result) return {};
  if (state_ == State::kPublishing && is_only_publisher_ && !result->was_repeated &&
      result->manifest != OutputResult::Manifest::kPublished &&
      result->foreign_job_id != job.job_id()) {
    withdraw_commit(/*clears_committed_urls=*/is_only_decision_);
  }
  if (!handle_result(*result)) return {};
  for (const uint32_t index : result->damaged_range_indexes) {
    damage_[index] = fmt::format("accepted file path={} is absent or has another size or version",
                                 job.accepted_files().at(index).url());
  }
  if (!damage_.empty()) return revoke_damaged_ranges();
  if (needs_verification_) {
    state_ = State::kStaging;  // The staging directory has returned.
    return advance();
  }
  if (state_ == State::kChecking) handle_check(*result);
  return {};
}

void OutputCommit::create_verification() {
  verification_.emplace(
      job_, verified_urls_, damage_,
      RangeVerification::Options{
          .may_miss_staging = missed_staging_count_ < kPolicy.max_revocations_per_range,
          .trusts_uploads = job_.job.request().trusts_upload_checksums() && has_probed_checksums_});
}

// Every read that counts follows the start of the last reduce, so one that starts again discards
// the earlier ones.
void OutputCommit::verify_early(std::optional<std::vector<bool>> has_reduce_by_host) {
  if (state_ != State::kStaging || job_.job.phase() != proto::REDUCE) return;
  if (!has_reduce_by_host) return verification_.reset();
  const auto is_on_idle_host = [&](const Worker& worker) {
    return !(*has_reduce_by_host)[worker.host_index] && is_usable_worker(job_.cluster, worker);
  };
  if (!verification_) {
    if (job_.job.accepted_files().empty() ||
        std::ranges::none_of(job_.cluster.workers.get_workers(), is_on_idle_host)) {
      return;
    }
    create_verification();
  }
  verification_->read_early(*std::move(has_reduce_by_host));
}

// The check follows, so that its listings are recent at the decision. It also follows the first
// damage at once: it finds all absent files together, or the manifest that explains them.
void OutputCommit::advance_verification() {
  TaskSet& tasks = *verification_->find_tasks();
  needs_verification_ = verification_->has_missed_staging();
  if (needs_verification_) {
    ++missed_staging_count_;
  } else if (damage_.empty() && tasks.get_required_count() > 0) {
    return tasks.assign_tasks();
  }
  verification_.reset();
  may_gain_files_ = job_.cluster.has_reduce_attempts(job_.job.job_id());
  state_ = State::kChecking;
}

// The input may have changed while the commit waited for a comparison, the
// log or the output. The next wait may be twice as long, so that a slow cluster publishes too.
void OutputCommit::repeat_outdated_check() {
  const Duration age = job_.context.get_now() - check_time_;
  if (age <= max_check_age_ || job_.context.has_output_operation(job_.job.job_id())) return;
  max_check_age_ = 2 * age;
  if (is_only_publisher_ && !has_started_publication_) {
    withdraw_commit(/*clears_committed_urls=*/is_only_decision_);
  }
  state_ = State::kChecking;
}

void OutputCommit::handle_reduce_failure() {
  if (state_ == State::kStaging) state_ = State::kPreparing;
}

bool OutputCommit::handle_result(const OutputResult& result) {
  if (result.manifest == OutputResult::Manifest::kPublished && result.status.ok()) {
    if (state_ == State::kPublishing && unaccepted_urls_ && !may_gain_files_) {
      job_.context.set_unaccepted_urls(job_.job.job_id(), *std::move(unaccepted_urls_));
    }
    state_ = State::kPublished;
    published_job_ = result.published_job;
  } else if (result.manifest == OutputResult::Manifest::kForeign) {
    const std::string& url = job_.job.request().output_url();
    job_.error = proto::create_job_error(
        proto::ErrorCode::kOutputExists,
        result.foreign_job_id == job_.job.job_id()
            ? fmt::format("output={} holds the manifest of another commit of this job, which lists "
                          "other or absent files: delete the manifest, or on POSIX the output",
                          url)
            : fmt::format("output={} holds data that this job did not write", url),
        url);
    // Other files keep the decision: a user will just remove them. The job may have been published,
    // and its manifest moved, before the other one arrived.
    if (job_.job.commit_decided() && !result.foreign_job_id.empty()) {
      withdraw_commit(/*clears_committed_urls=*/false);
    }
  } else if (result.retained_files.url_hashes_size() > 0) {
    proto::LogRecord record;
    *record.mutable_retained_files() = result.retained_files;
    job_.context.update_job(job_.job, std::move(record));
  } else if (!result.status.ok()) {
    job_.error = proto::convert_output_error(result.status);
    if (job_.job.commit_decided() && result.manifest == OutputResult::Manifest::kAbsent &&
        proto::has_code(*job_.error, proto::ErrorCode::kTransactionAborted)) {
      withdraw_commit(/*clears_committed_urls=*/false);
    }
  }
  return state_ != State::kPublished && !job_.error;
}

void OutputCommit::handle_check(const OutputResult& check) {
  // A job that was migrated in its commit has passed this check, and has no plan and no runs.
  if (std::optional<std::string> difference =
          job_.job.has_plan() ? verify_accepted_files(job_.job, job_.duplicate_rule)
                              : std::nullopt) {
    job_.error = proto::create_job_error(proto::ErrorCode::kVerificationFailed,
                                         *std::move(difference), job_.job.request().output_url());
    return job_.error->set_retryable(false);
  }
  // The seal has confirmed the input, so this listing only informs the user.
  late_files_.Clear();
  if (check.input_changes.ok()) {
    const std::vector<std::string>& urls = check.input_changes->late_urls;
    late_files_.mutable_late_files()->Add(urls.begin(), urls.end());
    const std::vector<proto::LateFile>& files = check.input_changes->late_files;
    late_files_.mutable_late_file_details()->Add(files.begin(), files.end());
  } else {
    *late_files_.mutable_late_files() = job_.job.late_files();
    late_files_.set_input_warning("late files are unknown until the job is submitted again: " +
                                  get_message(check.input_changes.status()));
  }
  listing_expiry_time_ = check.listing_expiry_time;
  permit_ = check.permit;
  unaccepted_urls_ = check.unaccepted_urls;
  check_time_ = job_.context.get_now();
  comparison_.emplace(job_, check.input_changes.value_or(input::InputChanges()).modified_files);
  state_ = State::kComparing;
  advance();
}

void OutputCommit::decide_commit(const VersionComparison& comparison) {
  const proto::JobRecord& job = job_.job;
  is_only_publisher_ = !job.commit_decided();
  has_started_publication_ = false;
  is_only_decision_ = job.committed_url_hashes().empty();
  proto::LogRecord late_record;
  proto::LogRecord record;
  *late_record.mutable_late_files() = std::move(late_files_);
  comparison.fill_results(*late_record.mutable_late_files(), *record.mutable_commit_decision());
  comparison_.reset();
  if (proto::is_published_in_place(job)) {
    add_committed_urls(job, *record.mutable_commit_decision());
  }
  job_.context.update_job(job, std::move(late_record));
  barrier_sequence_ = job_.context.update_job(job, std::move(record));
  state_ = State::kDeciding;
}

// Lets the job be cancelled, be replaced or expire. Requires: no publication can still succeed,
// because this leader has made the only one, or the last operation has stopped all publishers.
void OutputCommit::withdraw_commit(bool clears_committed_urls) {
  proto::LogRecord record;
  record.mutable_commit_withdrawal()->set_clears_committed_urls(clears_committed_urls);
  job_.context.update_job(job_.job, std::move(record));
}

std::vector<uint32_t> OutputCommit::revoke_damaged_ranges() {
  std::vector<uint32_t> range_indexes;
  proto::LogRecord record;
  for (const auto& [index, cause] : std::exchange(damage_, {})) {
    range_indexes.push_back(index);
    const std::string url = job_.job.accepted_files().at(index).url();
    const std::string message = fmt::format("range_index={}: {}", index, cause);
    job_.context.record_event(job_.job, "range_revoked", message);
    record.mutable_revocation()->add_range_indexes(index);
    if (++revocation_counts_[index] > kPolicy.max_revocations_per_range) {
      job_.error = proto::create_job_error(
          proto::ErrorCode::kOutputLost,
          message + "; workers and coordinator must see the same storage", url);
    }
  }
  barrier_sequence_ = job_.context.update_job(job_.job, std::move(record));
  state_ = State::kPreparing;  // The staging directory may be gone too.
  return range_indexes;
}

}  // namespace rangesort::scheduler
