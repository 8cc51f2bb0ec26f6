#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "scheduler/jobs/job_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Decides whether an input file with another version and the same size has the same content. Digest
// tasks read the new version of each extent that a recorded run holds, and the file is pinned again
// only if all digests are equal. So the recorded runs always hold the content of the pinned
// versions, and a coordinator that takes over needs no state of this class. See
// journal/input-identity.md.
class InputRecheck {
 public:
  explicit InputRecheck(JobContext& job);

  // Returns null before the first comparison.
  TaskSet* find_tasks() { return tasks_ ? &*tasks_ : nullptr; }
  // Whether a comparison is unfinished. A map that starts now could fail again on the same file.
  bool is_active() const { return !queued_versions_.empty() || !compared_versions_.empty(); }
  // Whether the job was resumed with other content, which it should sort in place of its runs.
  bool needs_new_plan() const { return needs_new_plan_; }

  // Queues a comparison of `current` with the pinned file, unless they have one version. Returns
  // false if the file has changed: it has another size, or that comparison has failed.
  bool try_add_file(const proto::InputFile& current);
  // Takes the final failure of a task. Returns true if it only met other versions of its files, and
  // may be repeated. Otherwise the job must fail with `error`, to which this adds what the
  // comparison found.
  bool try_recover_task(const Attempt& attempt, const proto::TaskFailure& failure,
                        proto::JobError& error);

  void handle_digests(const proto::TaskResult& result);
  // Takes the final failure of a digest task. Returns false if the job must fail with its cause.
  bool try_recover_digest(uint32_t run_id, const proto::TaskFailure& failure);
  // Starts and finishes comparisons.
  void advance();

 private:
  using VersionsByFile = std::map<uint32_t, std::string>;

  // The extents of a split that are being compared, at their new versions.
  struct Comparison {
    partition::InputIndex::Extents extents;
    std::vector<int> extent_indexes;  // In the split.
    std::vector<uint32_t> file_indexes;
  };

  TaskSet::Policy create_policy();
  std::optional<uint32_t> find_file_index(std::string_view url);
  Comparison get_comparison(uint32_t run_id);
  bool try_add_tasks(TaskSet& tasks);
  void finish_comparisons();
  proto::JobError create_content_error(uint32_t file_index) const;

  JobContext& job_;
  std::optional<TaskSet> tasks_;
  const proto::PinnedInputs inputs_;
  // The hash of each URL and its file index, sorted. Built at first use.
  std::vector<std::pair<size_t, uint32_t>> url_hashes_;
  // Files are compared in rounds, so that one task covers all small files of its split.
  VersionsByFile queued_versions_;
  VersionsByFile compared_versions_;
  std::set<uint32_t> compared_run_ids_;
  VersionsByFile rejected_versions_;    // Different or unreadable.
  std::set<uint32_t> different_files_;  // Those of them that have another digest.
  absl::flat_hash_map<uint32_t, uint32_t> version_counts_;  // By file.
  Instant last_pin_time_;
  bool needs_new_plan_ = false;
};

}  // namespace rangesort::scheduler
