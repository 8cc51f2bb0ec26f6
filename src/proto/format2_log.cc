#include "proto/format2_log.h"

#include "proto/persistent_state.h"

namespace rangesort::proto {

void apply_format2_record(const LogRecord& record, PersistentState& state) {
  const JobRecord& update = record.format2_update();
  // The job has left the history.
  if (!update.has_request() && find_job(state, update.job_id()) == nullptr) return;
  JobRecord& job = find_or_add_job(state, update.job_id());
  if (update.has_error()) job.clear_error();
  if (record.format2_replaces_late_files()) {
    job.clear_late_files();
    job.clear_changed_files();
  }
  if (record.format2_clears_committed_urls()) job.clear_committed_url_hashes();
  if (record.format2_discards_plan()) {
    job.clear_plan();
    job.clear_ranges();
    job.clear_format2_runs();
    job.clear_accepted_files();
  }
  if (record.format2_replaces_split_ends()) job.mutable_plan()->clear_format2_split_ends();
  if (record.format2_replaces_inputs()) {
    job.clear_packed_inputs();
    job.clear_format2_repinned_versions();
  }
  for (const auto& [file_index, version] : record.format2_pinned_versions()) {
    (*job.mutable_format2_repinned_versions())[file_index] = version;
  }
  job.MergeFrom(update);
  for (const uint32_t index : record.format2_revoked_range_indexes()) {
    job.mutable_accepted_files()->erase(index);
  }
  if (!update.released()) return;
  job.mutable_maps()->set_completed(job.maps().completed() + job.format2_runs_size());
  job.clear_format2_runs();
  job.clear_format2_inputs();
  release_job(job);
}

}  // namespace rangesort::proto
