#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/memory_layout.h"
#include "scheduler/context.h"

namespace rangesort::scheduler {

// Stands for one worker id throughout an epoch.
using WorkerIndex = uint32_t;

struct Worker {
  WorkerIndex index = 0;
  uint32_t index_on_host = 0;
  proto::Hello hello;  // Without its lists.
  proto::Heartbeat heartbeat;
  MemoryLayout layout;
  std::set<uint64_t> plan_hashes;  // Plans of which it may hold runs.

  SessionId session_id = 0;  // 0 once lost.
  int64_t last_message_ms = 0;
  int64_t responsive_since_ms = 0;
  bool suspect = false;  // Connected, but its heartbeats are late.
  bool draining = false;

  std::set<std::string> attempt_ids;
  uint32_t used_slot_count = 0;
  uint32_t reduce_count = 0;

  const std::string& get_id() const { return hello.worker_id(); }
  bool is_connected() const { return session_id != 0; }
  bool is_responsive() const { return is_connected() && !suspect; }
};

// An attempt occupies its slot until its result arrives or its session ends, even if aborted.
struct RunningAttempt {
  proto::Attempt identity;
  WorkerIndex worker_index = 0;
  int64_t start_ms = 0;
  int64_t last_progress_ms = 0;
  double progress = 0;
  bool aborted = false;
};

// The workers, their liveness and the attempts that they run.
class WorkerTable {
 public:
  explicit WorkerTable(Context& context);

  const std::deque<Worker>& get_workers() const { return workers_; }
  Worker& get_worker(WorkerIndex index) { return workers_[index]; }
  Worker* find_by_session(SessionId session_id);
  Worker* find_by_id(const std::string& worker_id);
  size_t get_connected_count() const { return sessions_.size(); }
  int64_t get_last_join_ms() const { return last_join_ms_; }
  // Connected workers with a slot that no attempt occupies.
  const std::set<WorkerIndex>& get_workers_with_free_slot() const { return free_workers_; }

  // Returns, in a large cluster, the workers of each host beyond the usable ones that occupy all of
  // its CPUs. See journal/holder-count.md.
  std::set<WorkerIndex> find_surplus_workers(
      const std::function<bool(const Worker&)>& is_usable) const;
  static constexpr size_t kMinLargeClusterSize = 64;

  // Sends Welcome. Requires: the worker has no session.
  Worker& connect_worker(SessionId session_id, const proto::Hello& hello);
  // Requires: its attempts have been removed. If `is_reconnecting`, the worker is awaited.
  void disconnect_worker(Worker& worker, bool is_reconnecting);
  void store_heartbeat(Worker& worker, const proto::Heartbeat& heartbeat);

  // A silent worker becomes suspect, and later is lost.
  int64_t get_suspicion_timeout_ms() const;
  static constexpr int64_t kLossTimeoutMs = 20'000;
  // True if most workers of a large cluster are late at once. The likely cause is an overloaded
  // coordinator, and duplicating their work would add to the load.
  bool is_majority_silent() const;
  void restart_timeouts();
  void send_pings();

  // True at the start of an epoch, while workers of the previous one may still report their work.
  bool is_awaiting_workers() const {
    return !awaited_ids_.empty() || !context_.is_durable(overdue_sequence_) ||
           context_.get_time() < min_await_ms_;
  }
  // Stops waiting once none has arrived for a while; returns the ids of those that did not.
  std::set<std::string> take_overdue_worker_ids();

  std::string get_next_attempt_id() const;
  // Gives `task` the next attempt id and sends it.
  const RunningAttempt& start_attempt(Worker& worker, proto::Task task);
  // Registers an attempt that the worker already runs.
  const RunningAttempt& add_attempt(Worker& worker, const proto::Attempt& identity);
  void abort_attempt(const std::string& attempt_id);
  // Returns nothing unless `worker` runs that attempt.
  std::optional<RunningAttempt> remove_attempt(Worker& worker, const std::string& attempt_id);
  const RunningAttempt& get_attempt(const std::string& attempt_id) const {
    return attempts_.at(attempt_id);
  }
  bool has_attempt(const std::string& attempt_id) const { return attempts_.contains(attempt_id); }
  bool has_reduce_attempts(const std::string& job_id) const;

 private:
  void update_free_workers(const Worker& worker);

  Context& context_;
  std::deque<Worker> workers_;
  std::map<std::string, WorkerIndex> indexes_;
  std::map<SessionId, WorkerIndex> sessions_;
  std::map<std::string, uint32_t> host_worker_counts_;
  std::set<WorkerIndex> free_workers_;
  std::map<std::string, RunningAttempt> attempts_;
  std::set<std::string> awaited_ids_;
  uint64_t attempt_count_ = 0;
  int64_t last_join_ms_;
  int64_t await_deadline_ms_;
  int64_t min_await_ms_ = 0;
  // Overdue workers may have joined a successor. If so, this record of their loss is fenced.
  uint64_t overdue_sequence_ = 0;
  int64_t last_ping_ms_ = 0;
};

}  // namespace rangesort::scheduler
