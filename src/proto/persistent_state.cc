#include "proto/persistent_state.h"

#include <absl/strings/ascii.h>
#include <xxhash.h>

#include <algorithm>

namespace rangesort::proto {
namespace {

constexpr int kMaxRetainedJobs = 1000;

// Keeps only what status, events and cleanup need.
void compact_released_job(JobRecord& job) {
  job.mutable_maps()->set_completed(job.maps().completed() + job.runs_size());
  job.mutable_reduces()->set_completed(job.reduces().completed() + job.accepted_files_size());
  job.clear_unpacked_inputs();
  job.clear_packed_inputs();
  job.clear_repinned_versions();
  job.clear_resubmitted_versions();
  job.mutable_provenance()->clear_inherited_sources();
  job.mutable_provenance()->clear_unknown_source_urls();
  job.mutable_provenance()->clear_skipped_files();
  job.mutable_provenance()->clear_origins();
  job.clear_measurements();
  job.clear_entry_points();
  job.clear_ranges();
  job.clear_runs();
  job.clear_accepted_files();
  if (job.has_plan()) job.mutable_plan()->clear_split_ends();
  if (job.has_partitioning()) {
    job.mutable_partitioning()->clear_cuts();
    job.mutable_partitioning()->clear_boundary_cut_indexes();
  }
  job = JobRecord(job);  // Cleared fields keep their memory; a copy does not.
}

void discard_plan(JobRecord& job) {
  if (job.has_partitioning()) job.add_discarded_plan_hashes(job.partitioning().plan_hash());
  job.clear_plan();
  job.clear_measurements();
  job.clear_partitioning();
  job.clear_ranges();
  job.clear_runs();
  job.clear_accepted_files();
  job.clear_shuffle_bytes();
  job.clear_has_unverified_version();
}

void apply_job_update(const LogRecord& record, PersistentState& state) {
  const JobRecord& update = record.job();
  auto& jobs = *state.mutable_jobs();
  auto* job = const_cast<JobRecord*>(find_job(state, update.job_id()));
  if (job == nullptr) {
    const auto oldest = std::ranges::find_if(jobs, &proto::JobRecord::cleaned_up);
    if (jobs.size() >= kMaxRetainedJobs && oldest != jobs.end()) jobs.erase(oldest);
    job = jobs.Add();
  }
  if (update.has_error()) job->clear_error();
  if (record.replaces_late_files()) {
    job->clear_late_files();
    job->clear_changed_files();
  }
  if (record.clears_committed_urls()) job->clear_committed_url_hashes();
  if (record.discards_plan()) discard_plan(*job);
  if (record.replaces_split_ends()) job->mutable_plan()->clear_split_ends();
  if (record.replaces_inputs()) {
    job->clear_packed_inputs();
    job->clear_repinned_versions();
    job->clear_measurements();
  }
  for (const auto& [file_index, version] : record.pinned_versions()) {
    job->mutable_resubmitted_versions()->erase(file_index);
    (*job->mutable_repinned_versions())[file_index] = version;
  }
  job->MergeFrom(update);
  for (const uint32_t index : record.revoked_range_indexes()) {
    job->mutable_accepted_files()->erase(index);
  }
  if (update.released()) compact_released_job(*job);
}

void update_known_workers(const LogRecord& record, PersistentState& state) {
  auto& workers = *state.mutable_known_workers();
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

void apply_log_record(const LogRecord& record, PersistentState& state) {
  if (record.has_job()) apply_job_update(record, state);
  if (!record.joined_worker_id().empty()) state.add_worker_ids(record.joined_worker_id());
  update_known_workers(record, state);
  for (const auto& [worker_id, incarnation] : record.drained_incarnations()) {
    (*state.mutable_drained_incarnations())[worker_id] = incarnation;
  }
  if (!record.departed_worker_id().empty()) {
    auto& ids = *state.mutable_worker_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), record.departed_worker_id()), ids.end());
  }
}

const JobRecord* find_job(const PersistentState& state, std::string_view job_id) {
  const auto match = std::find_if(state.jobs().rbegin(), state.jobs().rend(),
                                  [&](const auto& job) { return job.job_id() == job_id; });
  return match == state.jobs().rend() ? nullptr : &*match;
}

bool is_published_in_place(const JobRecord& job) {
  return job.staging_url().starts_with(job.request().output_url() + '/');
}

uint64_t hash_committed_url(std::string_view url) { return XXH3_64bits(url.data(), url.size()); }

std::string get_phase_name(Phase phase) { return absl::AsciiStrToLower(Phase_Name(phase)); }

Phase get_phase(const JobRecord& job) {
  if (job.released()) return DONE;
  if (!job.has_plan()) return PLAN;
  if (!job.has_partitioning()) return SAMPLE;
  const auto range_count = static_cast<int>(job.plan().range_count());
  if (job.ranges_size() < range_count) return MAP;
  return job.accepted_files_size() < range_count ? REDUCE : COMMIT;
}

}  // namespace rangesort::proto
