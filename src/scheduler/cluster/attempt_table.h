#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Identifies the attempts that one task set waits for. 0: nothing waits.
using GroupId = uint64_t;

struct Attempt {
  struct ProgressSample {
    Instant time;
    double fraction = 0;
  };

  proto::Attempt identity;
  WorkerIndex worker_index = 0;
  GroupId group_id = 0;
  TaskMemory memory;  // Zero stands for an equal share; see proto::Task.
  uint64_t spare_bytes =
      0;  // Of the arena, which no other task gets so that this one can borrow it.
  Instant start_time;
  Instant abort_time;       // Not set for a stalled attempt, whose timeout has already passed.
  ProgressSample progress;  // The last increase.
  // One to two progress windows old, and less than one.
  ProgressSample older_progress;
  ProgressSample newer_progress;
  // What it had reached before this session, which its first report shows if it was adopted.
  std::optional<double> initial_fraction;
  double relative_size = 1;  // The multiple of the median duration that its task should take.
  bool is_optional = false;
  bool is_stalled = false;  // Its task no longer counts on it, although it may still finish first.
  bool has_shared_delay = false;  // It was late together with most others; see StragglerDetector.
  bool awaits_budget_for_abort = false;  // Its worker is isolated.
  int timeline_index = -1;
  uint64_t repeated_bytes = 0;  // The task's size, if it has run before.

  bool is_aborted() const { return group_id == 0; }
};

// The one owner of all attempts, with indexes by worker and by task. An attempt occupies its
// worker until its result arrives or its session ends, even if it is aborted.
class AttemptTable {
 public:
  using AttemptList = std::vector<Attempt*>;      // Oldest first.
  using Group = std::map<uint32_t, AttemptList>;  // By task index; no list is empty.

  AttemptTable(Context& context, const WorkerTable& workers)
      : context_(context), workers_(workers) {}

  GroupId create_group();
  // Aborts the group's attempts.
  void delete_group(GroupId group_id);
  // Empties the group. Call add_to_group or abort_attempt for each attempt that it returns.
  AttemptList take_attempts(GroupId group_id);
  // The reference stays valid until delete_group.
  const Group& get_group(GroupId group_id) const { return groups_.at(group_id); }
  const AttemptList& get_attempts_on(WorkerIndex worker_index) const;
  size_t get_attempt_count() const { return attempts_.size(); }
  bool has_attempt(const std::string& attempt_id) const { return attempts_.contains(attempt_id); }
  // Whether the attempt is aborted or stalled, and has neither ended nor progressed within
  // progress_timeout. It may keep its slot indefinitely, as in a system call on a hung disk.
  bool is_hung(const Attempt& attempt) const;
  // Likewise, within `timeout` if that is longer.
  bool is_hung_for(const Attempt& attempt, Duration timeout) const;

  // Returns the worker of each attempt that was removed since the last clear_released_workers.
  const std::vector<WorkerIndex>& get_released_workers() const { return released_workers_; }
  uint64_t get_clear_count() const { return clear_count_; }
  void clear_released_workers() {
    released_workers_.clear();
    ++clear_count_;
  }

  std::string create_attempt_id();
  // Sends `task`. Requires: it has an id from create_attempt_id.
  Attempt& start_attempt(GroupId group_id, const Worker& worker, proto::Task task);
  // Registers an attempt that the worker already runs. Then call add_to_group or abort_attempt.
  Attempt& add_attempt(const Worker& worker, const proto::Attempt& identity);
  void add_to_group(GroupId group_id, Attempt& attempt);
  void abort_attempt(Attempt& attempt);
  // Returns nothing unless `worker` runs that attempt.
  std::optional<Attempt> remove_attempt(const Worker& worker, const std::string& attempt_id);

  void store_progress(const Worker& worker, const proto::Heartbeat& heartbeat);

  // Aborts the process unless the indexes agree with the attempts and with the sessions.
  void check_invariants() const;

 private:
  void remove_from_group(const Attempt& attempt);

  Context& context_;
  const WorkerTable& workers_;
  std::map<std::string, Attempt> attempts_;
  std::vector<AttemptList> attempts_by_worker_;
  std::map<GroupId, Group> groups_;
  std::vector<WorkerIndex> released_workers_;
  uint64_t clear_count_ = 0;
  uint64_t attempt_count_ = 0;
  GroupId last_group_id_ = 0;
};

}  // namespace rangesort::scheduler
