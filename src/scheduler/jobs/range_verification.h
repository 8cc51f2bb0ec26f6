#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// The cause of each damage, by range index.
using RangeDamage = std::map<uint32_t, std::string>;

// Has workers read the accepted files that are not in `verified_urls`, and adds each to that set or
// to `damage`. A file is damaged only if its task has failed for good, so that one worker's errors
// discard no range. See journal/read-back.md.
class RangeVerification final : public Stage {
 public:
  struct Options {
    bool may_miss_staging = false;  // An absent staging directory is no damage.
    bool trusts_uploads = false;    // A file with a stored checksum is not read.
  };

  // Reads nothing yet. The arguments outlive this object.
  RangeVerification(ExecutionContext& job, std::set<std::string>& verified_urls,
                    RangeDamage& damage, Options options);

  // Reads the files that are accepted so far, on the hosts without a reduce. Such a read has no
  // effect before require_all_files, and none at all if it fails.
  void read_early(std::vector<bool> has_reduce_by_host);
  // Requires: every range has an accepted file.
  void require_all_files();

  TaskSet* find_tasks() override { return &tasks_; }
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                      bool is_final) override;
  // Whether a task has failed for good because the staging directory was absent.
  bool has_missed_staging() const { return has_missed_staging_; }
  // Since require_all_files.
  Duration get_duration() const {
    return start_time_ ? job_.context.get_now() - *start_time_ : Duration();
  }

 private:
  TaskSet::Policy create_policy();
  void mark_host_busy(const Attempt& attempt);
  bool needs_read(const proto::RangeFile& file) const;

  ExecutionContext& job_;
  std::set<std::string>& verified_urls_;
  RangeDamage& damage_;
  const Options options_;
  std::optional<Instant> start_time_;
  bool has_missed_staging_ = false;
  // Of the early reads.
  std::vector<bool> is_busy_by_host_;
  std::set<uint32_t> early_indexes_;
  std::vector<std::string> early_urls_;    // Of the successful ones.
  std::optional<Instant> early_end_time_;  // When none was left for the first time.
  TaskSet tasks_;
};

}  // namespace rangesort::scheduler
