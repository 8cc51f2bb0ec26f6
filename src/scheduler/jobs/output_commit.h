#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/range_verification.h"
#include "scheduler/jobs/version_comparison.h"

namespace rangesort::scheduler {

// Takes a job's output from an empty staging directory to a published manifest. Errors go to
// ExecutionContext::error. output_commit.cc lists the transitions between the states.
class OutputCommit {
 public:
  enum class State {
    // The staging directory is being created. An earlier coordinator may turn out to have
    // published the output, so no task starts.
    kPreparing,
    kStaging,     // The job is not sealed, or some range has no accepted file.
    kVerifying,   // The accepted files are being read.
    kChecking,    // The staged files and the input are being listed.
    kComparing,   // Input files with another version are being read.
    kDeciding,    // The commit record is not durable yet.
    kPublishing,  // The output may become visible at any time.
    kPublished,
  };

  explicit OutputCommit(ExecutionContext& job);

  State get_state() const { return state_; }
  // In kPublished, the manifest's description of a job whose log lacks the commit.
  const std::optional<proto::JobRecord>& get_published_job() const { return published_job_; }
  // Returns null unless the commit runs tasks.
  Stage* find_stage();
  bool has_long_verification() const {
    return verification_ && verification_->get_duration() > kPolicy.progress_timeout;
  }
  // Includes the fractions of the ranges that are being read.
  double count_verified_ranges() {
    const auto range_count = static_cast<double>(job_.job.accepted_files().size());
    if (state_ != State::kVerifying) return state_ > State::kVerifying ? range_count : 0;
    const TaskSet& tasks = *verification_->find_tasks();
    return range_count - static_cast<double>(tasks.get_required_count()) + tasks.sum_progress();
  }
  // Makes every transition that is possible now. Returns the ranges whose files it revoked.
  std::vector<uint32_t> advance();
  // Reads accepted files beside the last reduces. Takes ReduceStage::find_last_reducing_hosts.
  void verify_early(std::optional<std::vector<bool>> has_reduce_by_host);
  // A reduce fails if its staging directory was deleted.
  void handle_reduce_failure();

 private:
  // Returns true if the operation succeeded and the job has more to do.
  bool handle_result(const OutputResult& result);
  void create_verification();
  void advance_verification();
  void repeat_outdated_check();
  void handle_check(const OutputResult& check);
  void decide_commit(const VersionComparison& comparison);
  void withdraw_commit(bool clears_committed_urls);
  std::vector<uint32_t> revoke_damaged_ranges();

  ExecutionContext& job_;
  State state_ = State::kPreparing;
  uint64_t barrier_sequence_;  // The next operation waits for this record.
  // False if the job already had a commit record, on which an earlier leader may still act.
  bool is_only_publisher_ = false;
  // False if files of an earlier commit record may have been published.
  bool is_only_decision_ = false;
  bool has_started_publication_ = false;  // Since the last decision.
  Instant check_time_;
  Duration max_check_age_ = kPolicy.max_check_age;
  std::optional<proto::JobRecord> published_job_;
  proto::LateFiles late_files_;  // Of the last check.
  bool has_probed_checksums_ = false;
  std::set<std::string> verified_urls_;
  RangeDamage damage_;  // Of the ranges to revoke after the next check.
  // The last verification has ended at an absent staging directory, so the check cannot commit.
  bool needs_verification_ = false;
  // Limits those repetitions, for workers that do not see the coordinator's storage.
  uint32_t missed_staging_count_ = 0;
  std::optional<RangeVerification> verification_;
  std::optional<VersionComparison> comparison_;
  std::optional<SteadyTime> listing_expiry_time_;            // Of the last check.
  std::optional<storage::FileInfo> permit_;                  // Of the last check.
  std::optional<std::vector<std::string>> unaccepted_urls_;  // Likewise.
  bool may_gain_files_ = false;  // A reduce was still running when the checks began.
  std::map<uint32_t, size_t> revocation_counts_;  // By range.
};

}  // namespace rangesort::scheduler
