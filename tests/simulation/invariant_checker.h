// Checks invariants I1 to I8 (docs/architecture.md) against what reaches storage and clients.
#pragma once

#include <map>
#include <set>
#include <string>

#include "dataset_checker.h"
#include "input_checker.h"
#include "proto/client.pb.h"
#include "state_log/state_log.h"
#include "storage/memory_storage.h"

namespace rangesort::simulation {

inline constexpr const char* kStateUrl = "/state";

class InvariantChecker {
 public:
  // Observes every write to `storage`. `dataset_checker` is null unless all jobs write a dataset.
  InvariantChecker(storage::MemoryStorage& storage, const ModelInput& input,
                   InputChecker& input_checker, DatasetChecker* dataset_checker);

  // Whether check_condition has failed, which ends the run.
  bool has_violation() const { return !violation_.empty(); }
  // Returns the first violation of check_condition and of check_limit, or an empty string.
  std::string get_violation() const;
  void check_condition(bool condition, std::string_view violation, std::string_view subject = {});
  // For a limit on work or time. The run continues, so that its output is checked too.
  void check_limit(bool condition, std::string_view violation, std::string_view subject = {});

  // Checks a record that a scheduler emits when its state is `state`.
  void check_record(const proto::LogRecord& record, const proto::PersistentState& state);
  void check_assignment(const proto::Task& task, const proto::PersistentState& state);
  void check_deletion(const proto::RunDeletion& deletion);
  // Checks that the log holds `sequence` records of the epoch, in segments that it wrote first.
  void check_durable_sequence(const std::string& epoch_id, uint64_t sequence);
  void check_reported_status(const proto::JobStatus& status);
  // Returns a file in an output that no manifest lists, or an empty string.
  std::string find_unlisted_file() const;

  // Returns null unless the log holds the job.
  const proto::JobRecord* find_logged_job(const std::string& job_id);
  // The log no longer holds all that was confirmed, so I4 cannot be checked against it.
  void handle_state_rollback();
  bool has_state_rollback() const { return has_state_rollback_; }
  // Whether the job has failed on a manifest whose commit a rollback has removed from the log: of a
  // job that the log has lost, or of its own with other files than its logged decision. No
  // coordinator can tell these from another cluster's and from a stale publisher's.
  bool has_failed_on_unlogged_manifest(const proto::JobStatus& status);
  // For a marker, or a file that no coordinator can learn of: its writer died before reporting it.
  void exempt_file(const std::string& url) { exempt_urls_.insert(url); }

 private:
  void check_manifest(const std::string& output_url, const std::string& content);
  void handle_write(const std::string& url);

  storage::MemoryStorage& storage_;
  const ModelInput& input_;
  InputChecker& input_checker_;
  DatasetChecker* const dataset_checker_;
  state_log::StateLog observer_;
  std::string violation_;
  std::string limit_violation_;
  std::map<std::string, std::string> published_versions_;  // By URL.
  std::set<std::string> published_job_ids_;
  std::set<std::string> lost_publisher_ids_;  // Jobs that the log lacked when they were published.
  std::set<std::string> cancelled_job_ids_;   // Since the last rollback.
  std::set<std::string> exempt_urls_;
  std::set<uint64_t> segment_numbers_;
  std::map<std::string, uint64_t> record_counts_;  // By epoch id.
  std::set<uint64_t> logged_split_ids_;
  std::set<std::pair<std::string, uint64_t>> logged_seals_;  // Job ids and seal hashes.
  bool has_state_rollback_ = false;
};

}  // namespace rangesort::simulation
