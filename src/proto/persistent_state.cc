#include "proto/persistent_state.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>

#include "base/status.h"
#include "proto/format2_log.h"
#include "proto/job_history.h"
#include "proto/output_file.h"
#include "proto/pinned_inputs.h"
#include "proto/submission_history.h"

namespace rangesort::proto {
namespace {

uint64_t sum_stored_bytes(const MappedSplit& split) {
  uint64_t sum = 0;
  for (const RunSummary& run : split.runs()) sum += run.stored_bytes();
  return sum;
}

void clear_ranges(JobRecord& job) {
  job.clear_seal_hash();
  job.clear_ranges();
  job.clear_accepted_files();
  job.clear_stored_output_bytes();
}

void set_plan(const Plan& plan, JobRecord& job) {
  *job.mutable_plan() = plan;
  job.mutable_reduces()->set_total(plan.range_count());
  clear_ranges(job);
}

void set_input_size(const InputSize& size, JobRecord& job) {
  job.set_input_bytes(size.input_bytes());
  job.set_is_size_estimated(size.is_estimated());
}

void set_input(const InputSet& input, JobRecord& job) {
  *job.mutable_packed_inputs() = input.packed_inputs();
  // The input list of a job that release 1.0 accepted must not claim to know its provenance.
  if (job.has_provenance() || input.provenance().ByteSizeLong() > 0) {
    *job.mutable_provenance() = input.provenance();
  }
  job.set_stored_input_bytes(input.stored_bytes());
  job.clear_record_counts();
  if (input.has_record_counts()) *job.mutable_record_counts() = input.record_counts();
  set_input_size(input.size(), job);
}

void update_sealed_phase(JobRecord& job) {
  job.set_phase(job.accepted_files_size() < job.ranges_size() ? REDUCE : COMMIT);
}

void apply_state_change(const StateChange& change, JobRecord& job) {
  job.set_state(change.state());
  if (change.has_error()) *job.mutable_error() = change.error();
  job.set_end_unix_ms(change.end_unix_ms());
  if (change.has_stopped_ms()) job.set_stopped_ms(change.stopped_ms());
  if (change.state() == SUCCEEDED || change.state() == CANCELLED) release_job(job);
}

void retire_run_storage(JobRecord& job) {
  const std::string& url = job.request().run_storage_url();
  if (!url.empty() && std::ranges::count(job.former_run_storage_urls(), url) == 0) {
    job.add_former_run_storage_urls(url);
  }
}

void apply_request_change(const RequestChange& change, JobRecord& job) {
  if (job.request().run_storage_url() != change.request().run_storage_url())
    retire_run_storage(job);
  *job.mutable_request() = change.request();
  job.set_request_tag(change.request_tag());
  job.set_deadline_unix_ms(change.deadline_unix_ms());
  if (!change.discards_plan()) return;
  job.clear_plan();
  clear_ranges(job);
  job.set_phase(PLAN);
}

void apply_input_change(const InputChange& change, JobRecord& job) {
  set_input(change.input(), job);
  job.set_input_change_count(change.input_change_count());
  *job.mutable_splits() = change.splits();
  job.mutable_maps()->set_total(job.splits_size());
  absl::flat_hash_set<uint64_t> split_ids;
  for (const Split& split : job.splits()) split_ids.insert(split.id());
  auto& results = *job.mutable_mapped_splits();
  job.set_shuffle_bytes(0);
  for (auto entry = results.begin(); entry != results.end();) {
    if (split_ids.contains(entry->first)) {
      job.set_shuffle_bytes(job.shuffle_bytes() + sum_stored_bytes((entry++)->second));
    } else {
      entry = results.erase(entry);
    }
  }
  job.clear_late_files();
  job.clear_late_file_details();
  job.clear_changed_files();
  job.clear_input_warning();
  job.set_phase(PLAN);
}

void apply_plan_change(const PlanChange& change, JobRecord& job) {
  if (is_sealed(job)) {
    *job.mutable_plan() = change.plan();
    return;
  }
  auto& splits = *job.mutable_splits();
  splits.MergeFrom(change.added_splits());
  std::sort(splits.pointer_begin(), splits.pointer_end(),
            [](const Split* left, const Split* right) {
              return std::pair(left->first_file_index(), left->offset_bytes()) <
                     std::pair(right->first_file_index(), right->offset_bytes());
            });
  job.mutable_maps()->set_total(splits.size());
  if (change.has_plan()) {
    set_plan(change.plan(), job);
    job.clear_partitioning();
  }
  job.set_phase(job.has_partitioning() ? MAP : SAMPLE);
}

void apply_mapped_split(const MappedSplit& split, JobRecord& job) {
  MappedSplit& stored = (*job.mutable_mapped_splits())[split.split_id()];
  job.set_shuffle_bytes(job.shuffle_bytes() - sum_stored_bytes(stored) + sum_stored_bytes(split));
  MappedSplit unpacked;
  *unpacked.mutable_contents() = split.contents();
  stored.set_split_id(split.split_id());
  stored.set_version_hash(split.version_hash());
  stored.set_stage_start_unix_ms(split.stage_start_unix_ms());
  stored.set_needs_second_read(split.needs_second_read());
  stored.set_text_bytes(split.text_bytes());
  stored.set_rejected_count(split.rejected_count());
  *stored.mutable_runs() = split.runs();
  stored.set_packed_contents(unpacked.SerializeAsString());
}

void apply_run_object_change(const RunObjectChange& change, JobRecord& job) {
  job.mutable_run_objects()->erase(change.run_name());
  if (change.has_object()) (*job.mutable_run_objects())[change.run_name()] = change.object();
}

void apply_seal(const Seal& seal, JobRecord& job) {
  set_input(seal.input(), job);
  if (seal.seal_hash() != job.seal_hash()) {
    set_plan(seal.plan(), job);
    job.set_seal_hash(seal.seal_hash());
    *job.mutable_ranges() = seal.ranges();
  }
  update_sealed_phase(job);
}

void apply_accepted_range(const AcceptedRange& range, JobRecord& job) {
  const uint64_t previous_sum = sum_stored_output_bytes(job);
  RangeFile& file = (*job.mutable_accepted_files())[range.range_index()];
  job.set_stored_output_bytes(previous_sum - get_range_file_bytes(job.request(), file) +
                              get_range_file_bytes(job.request(), range.file()));
  file = range.file();
  if (is_sealed(job)) update_sealed_phase(job);
}

void apply_revocation(const RangeRevocation& revocation, JobRecord& job) {
  if (job.commit_decided()) job.set_publication_index(job.publication_index() + 1);
  job.clear_stored_output_bytes();
  for (const uint32_t index : revocation.range_indexes()) {
    job.mutable_accepted_files()->erase(index);
  }
  // A job that was migrated in its commit has no plan.
  job.set_phase(job.has_plan() ? REDUCE : PLAN);
}

void apply_commit_decision(const CommitDecision& decision, JobRecord& job) {
  job.set_commit_decided(true);
  job.mutable_committed_url_hashes()->MergeFrom(decision.added_url_hashes());
  if (!decision.equal_versions().empty()) set_pinned_versions(job, decision.equal_versions());
}

void apply_counters(const JobCounters& counters, JobRecord& job) {
  for (const auto& [source, target] : {std::pair(&counters.maps(), job.mutable_maps()),
                                       std::pair(&counters.reduces(), job.mutable_reduces())}) {
    target->set_attempts(source->attempts());
    target->set_reruns(source->reruns());
  }
  job.set_lost_worker_count(counters.lost_worker_count());
  job.set_reexecuted_bytes(counters.reexecuted_bytes());
  job.set_estimated_total_ms(counters.estimated_total_ms());
  *job.mutable_phase_ms() = counters.phase_ms();
  *job.mutable_task_seconds() = counters.task_seconds();
}

void apply_job_change(const LogRecord& record, JobRecord& job) {
  switch (record.change_case()) {
    case LogRecord::kCreation:
      job = record.creation();
      return;
    case LogRecord::kStateChange:
      return apply_state_change(record.state_change(), job);
    case LogRecord::kRequestChange:
      return apply_request_change(record.request_change(), job);
    case LogRecord::kInputChange:
      return apply_input_change(record.input_change(), job);
    case LogRecord::kPlanChange:
      return apply_plan_change(record.plan_change(), job);
    case LogRecord::kPartitioning:
      *job.mutable_partitioning() = record.partitioning();
      return job.set_phase(MAP);
    case LogRecord::kMappedSplit:
      return apply_mapped_split(record.mapped_split(), job);
    case LogRecord::kRunObjectChange:
      return apply_run_object_change(record.run_object_change(), job);
    case LogRecord::kInputSize:
      return set_input_size(record.input_size(), job);
    case LogRecord::kPhase:
      return job.set_phase(record.phase());
    case LogRecord::kSeal:
      return apply_seal(record.seal(), job);
    case LogRecord::kAcceptedRange:
      return apply_accepted_range(record.accepted_range(), job);
    case LogRecord::kRejectedAttemptId:
      return job.add_rejected_attempt_ids(record.rejected_attempt_id());
    case LogRecord::kRevocation:
      return apply_revocation(record.revocation(), job);
    case LogRecord::kLateFiles:
      *job.mutable_late_files() = record.late_files().late_files();
      *job.mutable_late_file_details() = record.late_files().late_file_details();
      *job.mutable_changed_files() = record.late_files().changed_files();
      return job.set_input_warning(record.late_files().input_warning());
    case LogRecord::kCommitDecision:
      return apply_commit_decision(record.commit_decision(), job);
    case LogRecord::kCommitWithdrawal:
      if (record.commit_withdrawal().clears_committed_urls()) {
        job.clear_committed_url_hashes();
      } else if (is_published_in_place(job)) {
        job.set_retains_metadata(true);
      }
      job.set_publication_index(job.publication_index() + 1);
      return job.set_commit_decided(false);
    case LogRecord::kRetainedFiles:
      job.set_publication_index(record.retained_files().publication_index());
      return job.mutable_committed_url_hashes()->MergeFrom(record.retained_files().url_hashes());
    case LogRecord::kRelease:
      return release_job(job);
    case LogRecord::kCleanedUp:
      return job.set_cleaned_up(record.cleaned_up());
    case LogRecord::kEvent:
      *job.add_events() = record.event();
      return;
    case LogRecord::kCounters:
      return apply_counters(record.counters(), job);
    case LogRecord::kOptionalBytes:
      return job.set_optional_bytes(record.optional_bytes());
    default:
      return;
  }
}

void update_known_workers(const LogRecord& record, PersistentState& state) {
  auto& workers = *state.mutable_known_workers();
  for (const auto& [worker_id, address] : record.changed_worker_addresses()) {
    workers[worker_id].set_address(address);
  }
  if (!record.joined_worker_id().empty()) {
    workers[record.joined_worker_id()].set_address(record.joined_worker_address());
    workers[record.joined_worker_id()].clear_loss_unix_ms();
  } else if (record.worker_loss_unix_ms() != 0) {
    workers[record.departed_worker_id()].set_loss_unix_ms(record.worker_loss_unix_ms());
    for (auto entry = workers.begin(); entry != workers.end();) {
      const int64_t loss_ms = entry->second.loss_unix_ms();
      const std::chrono::milliseconds age(record.worker_loss_unix_ms() - loss_ms);
      entry = loss_ms != 0 && age > kLostWorkerRetention ? workers.erase(entry) : std::next(entry);
    }
  } else if (!record.departed_worker_id().empty()) {
    workers.erase(record.departed_worker_id());
  }
}

}  // namespace

JobRecord& find_or_add_job(PersistentState& state, std::string_view job_id) {
  if (const JobRecord* job = find_job(state, job_id)) return const_cast<JobRecord&>(*job);
  JobRecord& job = *state.add_jobs();
  job.set_job_id(std::string(job_id));
  trim_job_history(state);
  return job;
}

// Keeps only what status, events and cleanup need.
void release_job(JobRecord& job) {
  job.set_released(true);
  job.set_cleaned_up(false);
  job.mutable_maps()->set_completed(job.maps().completed() + job.mapped_splits_size());
  job.mutable_reduces()->set_completed(job.reduces().completed() + job.accepted_files_size());
  const uint64_t stored_output_bytes = sum_stored_output_bytes(job);
  job.set_dropped_record_count(count_dropped_records(job));
  job.clear_packed_inputs();
  Provenance& provenance = *job.mutable_provenance();
  provenance.clear_inherited_sources();
  provenance.clear_unknown_source_urls();
  provenance.clear_skipped_files();
  provenance.clear_skipped_copies();
  provenance.clear_dropped_sources();
  job.clear_late_file_details();
  job.clear_splits();
  job.clear_mapped_splits();
  if (!job.run_objects().empty()) retire_run_storage(job);
  job.clear_run_objects();
  job.clear_partitioning();
  clear_ranges(job);
  job.set_stored_output_bytes(stored_output_bytes);
  if (job.has_phase()) job.set_phase(DONE);
  job = JobRecord(job);  // Cleared fields keep their memory; a copy does not.
}

void apply_log_record(const LogRecord& record, PersistentState& state) {
  if (record.has_format2_update()) apply_format2_record(record, state);
  // The writer of the record may have kept a job that has left this history.
  if (!record.job_id().empty() && (record.has_creation() || find_job(state, record.job_id()))) {
    apply_job_change(record, find_or_add_job(state, record.job_id()));
  }
  if (record.has_joined_worker_id()) state.add_worker_ids(record.joined_worker_id());
  update_known_workers(record, state);
  update_submission_history(record, state);
  if (record.has_mounts()) *state.mutable_mounts() = record.mounts();
  for (const auto& [worker_id, incarnation] : record.drained_incarnations()) {
    (*state.mutable_drained_incarnations())[worker_id] = incarnation;
  }
  for (const auto& [worker_id, incarnation] : record.discarding_incarnations()) {
    (*state.mutable_discarding_incarnations())[worker_id] = incarnation;
  }
  for (const auto& [worker_id, verdict] : record.slow_verdicts()) {
    (*state.mutable_slow_verdicts())[worker_id] = verdict;
  }
  if (record.has_departed_worker_id()) {
    auto& ids = *state.mutable_worker_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), record.departed_worker_id()), ids.end());
  }
}

const JobRecord* find_job(const PersistentState& state, std::string_view job_id) {
  const auto match = std::find_if(state.jobs().rbegin(), state.jobs().rend(),
                                  [&](const auto& job) { return job.job_id() == job_id; });
  return match == state.jobs().rend() ? nullptr : &*match;
}

MappedSplit unpack_contents(const MappedSplit& split) {
  MappedSplit unpacked;
  RS_CHECK(unpacked.ParseFromString(split.packed_contents()));
  unpacked.mutable_contents()->MergeFrom(split.contents());
  return unpacked;
}

uint64_t sum_stored_output_bytes(const JobRecord& job) {
  uint64_t sum = job.stored_output_bytes();
  if (sum > 0) return sum;
  for (const auto& [range_index, file] : job.accepted_files()) {
    sum += get_range_file_bytes(job.request(), file);
  }
  return sum;
}

uint64_t count_dropped_records(const JobRecord& job) {
  uint64_t count = job.dropped_record_count();
  for (const auto& [range_index, file] : job.accepted_files()) {
    if (file.has_duplicate_audit()) {
      count += file.duplicate_audit().input_count() - file.record_count();
    }
  }
  return count;
}

std::optional<JobRecord> omit_empty_ranges(const JobRecord& job) {
  const auto is_empty = [](const auto& entry) { return entry.second.record_count() == 0; };
  if (std::none_of(job.accepted_files().begin(), job.accepted_files().end(), is_empty))
    return std::nullopt;
  JobRecord result = job;
  result.clear_accepted_files();
  uint32_t next_index = 0;
  for (int index = 0; index < job.ranges_size(); ++index) {
    const auto file = job.accepted_files().find(index);
    if (file == job.accepted_files().end()) {
      ++next_index;
    } else if (!is_empty(*file)) {
      (*result.mutable_accepted_files())[next_index++] = file->second;
    }
  }
  return result;
}

InputOptions get_framing(const JobRequest& request) {
  InputOptions framing;
  framing.set_record_terminator(request.input_options().record_terminator());
  framing.set_header_bytes(request.input_options().header_bytes());
  framing.set_trailer_bytes(request.input_options().trailer_bytes());
  framing.set_header_prefix(request.input_options().header_prefix());
  return framing;
}

bool is_published_in_place(const JobRecord& job) {
  return job.staging_url().starts_with(job.request().output_url() + '/');
}

std::string get_phase_name(Phase phase) { return absl::AsciiStrToLower(Phase_Name(phase)); }

uint64_t hash_committed_url(std::string_view url) { return XXH3_64bits(url.data(), url.size()); }

}  // namespace rangesort::proto
