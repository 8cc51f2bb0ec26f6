#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Stands for one worker id throughout an epoch.
using WorkerIndex = uint32_t;

// Runs of a stopped job that keep a worker from ending its drain.
struct FailedRelocation {
  Instant time;
  std::string cause;
};

// Whether the deletions of a session have ended; see try_await_deletions.
struct RunDeletions {
  bool needs_request = false;  // One was decided after the last request.
  uint32_t open_request_count = 0;
  Instant request_time;                // Of the last.
  std::optional<Instant> answer_time;  // Likewise.
};

struct Worker {
  WorkerIndex index = 0;
  uint32_t host_index = 0;
  uint32_t index_on_host = 0;
  proto::Hello hello;  // Without its lists.
  proto::Heartbeat heartbeat;
  std::set<uint64_t> run_set_ids;  // Those of which it may hold runs.
  SessionId session_id = 0;        // 0 once lost.
  Instant join_time;               // Of its last session.
  uint64_t join_sequence = 0;      // Of the log record that makes a successor wait for it.
  std::optional<Instant> slow_verdict_time;  // The last that the log has for its incarnation.
  // Over its successful maps, each of which has twice the weight of the one before.
  double recent_map_bytes = 0;
  double recent_map_ms = 0;
  // The last job that was planned again because this worker's scratch was full or failing.
  std::string scratch_failure_job_id;
  RunDeletions deletions;
  bool draining = false;
  std::set<std::string> relocated_job_ids;  // The stopped jobs that no longer delay its drain.
  std::map<std::string, FailedRelocation> failed_relocations;  // By job id.
  bool discards_runs = false;  // Its drain gives up the runs that cannot be moved now.
  bool was_told_to_exit = false;
  std::optional<proto::DrainResult> drain_result;

  const std::string& get_id() const { return hello.worker_id(); }
  bool is_connected() const { return session_id != 0; }
  // Returns 0 until a map has succeeded.
  double get_map_bytes_per_ms() const { return recent_map_bytes / std::max(recent_map_ms, 1.0); }
  // Whether it has confirmed the deletion of its runs.
  std::string format_identity() const {
    return "worker_id=" + get_id() + (hello.name().empty() ? "" : " name=" + hello.name());
  }
  bool is_drained() const { return drain_result && drain_result->error().empty(); }
};

// The members of the cluster and their sessions.
class WorkerTable {
 public:
  explicit WorkerTable(Context& context);

  const std::deque<Worker>& get_workers() const { return workers_; }
  Worker& get_worker(WorkerIndex index) { return workers_[index]; }
  const Worker& get_worker(WorkerIndex index) const { return workers_[index]; }
  Worker* find_by_session(SessionId session_id);
  Worker* find_by_id(const std::string& worker_id);
  size_t get_connected_count() const { return sessions_.size(); }
  // Includes hosts whose workers have left.
  size_t get_host_count() const { return hosts_.size(); }
  // Whether the worker advertises a loopback address although other hosts have workers.
  bool has_unroutable_address(const Worker& worker) const;

  Instant get_last_join_time() const { return last_join_time_; }
  // Whether no worker has joined for as long as the last several joins took together.
  bool has_join_burst_ended() const;
  Instant get_last_new_worker_time() const { return last_new_worker_time_; }
  // Whether a worker has left within shortage_timeout, and has not returned. Ignores those of this
  // epoch for which `is_ignored` is true.
  bool has_recent_departure(const std::function<bool(const Worker&)>& is_ignored) const;

  // Sends Welcome. Requires: the worker has no session.
  Worker& connect_worker(SessionId session_id, const proto::Hello& hello);
  // If `is_reconnecting`, the worker is awaited.
  void disconnect_worker(Worker& worker, bool is_reconnecting);
  void send_pings();
  // Call while the holder is slow. It logs that twice in each exclusion_duration.
  void log_slow_verdict(Worker& worker);
  // Whether the log has a verdict within exclusion_duration, which may be a predecessor's.
  bool has_slow_verdict(const Worker& worker) const;
  // Until then, a successor would not wait for the worker, and would repeat its work.
  bool is_join_durable(const Worker& worker) const {
    return context_.is_durable(worker.join_sequence);
  }

  // True at the start of an epoch, while workers of the previous one may still report their work.
  bool is_awaiting_workers() const {
    return !awaited_ids_.empty() || !context_.is_durable(overdue_sequence_) ||
           context_.get_now() < min_await_time_;
  }
  bool is_awaited(const std::string& worker_id) const { return awaited_ids_.contains(worker_id); }
  // Returns the expired deadline of an awaited worker. Its loss is logged only once another worker
  // has connected.
  std::optional<Instant> get_overdue_time(const std::string& worker_id) const {
    if (!is_awaited(worker_id) || context_.get_now() < await_deadline_) return std::nullopt;
    return await_deadline_;
  }
  // Call after a pause of the coordinator, during which no worker could arrive.
  void handle_pause(Duration duration);
  Duration get_total_pause_duration() const { return total_pause_duration_; }
  // Stops waiting once none has arrived for a while; returns the ids of those that did not.
  std::set<std::string> take_overdue_worker_ids();

 private:
  struct Host {
    uint32_t index = 0;
    uint32_t worker_count = 0;
    uint32_t connected_count = 0;
  };

  bool are_few_absent() const;
  void extend_arrival_timeout();
  // Returns the record's sequence number.
  uint64_t log_departure(const std::string& worker_id, bool is_lost);

  Context& context_;
  std::deque<Worker> workers_;
  std::map<std::string, WorkerIndex> indexes_;
  std::map<SessionId, WorkerIndex> sessions_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> awaited_ids_;
  std::map<std::string, Instant> departure_times_;  // By worker id.
  Instant start_time_;
  std::deque<Instant> recent_join_times_;
  Instant last_join_time_;
  Instant last_new_worker_time_;
  Instant last_ping_time_;
  Instant await_deadline_;
  Instant min_await_time_;
  bool has_paused_ = false;  // A worker that a pause has disconnected gets work_loss_timeout.
  Duration total_pause_duration_{};
  // A worker that did not arrive may have joined a successor. The append that logs its departure
  // then fails, so unless few are absent, no task is assigned until that record is durable.
  uint64_t overdue_sequence_ = 0;
};

}  // namespace rangesort::scheduler
