#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scheduler/cluster/link_monitor.h"
#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// In order of severity. A worker has the most severe state that applies.
enum class HealthState {
  kHealthy,
  kSlow,          // It serves or computes far slower than the others do now.
  kIsolated,      // It cannot reach holders that others reach.
  kUnreachable,   // It sends heartbeats, but reducers cannot reach it.
  kStalled,       // It answers reducers, but delivers nothing while other holders do.
  kSuspect,       // Its heartbeats are late.
  kDisconnected,  // It has no session.
};

// Whether a job can count on a worker's runs or attempts. Replacing those at risk is optional work.
enum class Availability { kAvailable, kAtRisk, kLost };

struct Health {
  HealthState state = HealthState::kDisconnected;
  Availability runs = Availability::kLost;
  Availability attempts = Availability::kLost;
  // These are also set when `state` is more severe.
  bool is_isolated = false;
  bool is_partitioned = false;  // Isolated from most holders, so none of its reduces can finish.

  bool operator==(const Health&) const = default;
  bool is_responsive() const { return state < HealthState::kSuspect; }
};

// How one kind of task has fared on a worker.
struct TaskHistory {
  bool has_succeeded = false;
  uint32_t consecutive_failure_count = 0;
  uint32_t non_outage_failure_count = 0;  // Those of them that are not STORAGE_UNAVAILABLE.
  Instant retry_time;
  Instant avoided_until;
  std::string last_error;
};

// The one place that judges workers, for all jobs and task kinds. Every state is relative: no
// timeout runs while most workers are affected alike.
class WorkerHealth {
 public:
  struct Change {
    WorkerIndex index;
    Health previous;
  };

  WorkerHealth(const Context& context, WorkerTable& workers)
      : context_(context),
        workers_(workers),
        serving_(context),
        links_(context, serving_),
        silence_timer_(context) {}

  const Health& get_health(WorkerIndex index) const { return records_[index].health; }
  Duration get_silence(WorkerIndex index) const;
  bool is_heartbeat_late(WorkerIndex index) const { return is_late(get_silence(index)); }
  // Returns why the worker is avoided or gets no tasks, or an empty string.
  std::string describe_problem(WorkerIndex index) const;
  // Whether a worker of the host has a fault of its disk or its network, which the others may
  // share.
  bool is_host_degraded(uint32_t host_index) const {
    return degraded_host_indexes_.contains(host_index);
  }
  const LinkMonitor& get_links() const { return links_; }
  ServingMonitor& get_serving() { return serving_; }

  void handle_connected(const Worker& worker);
  void handle_disconnected(const Worker& worker);
  // Returns a change if the worker was suspect.
  std::optional<Change> handle_message(const Worker& worker, const proto::WorkerMessage& message);
  // Call after a pause of the coordinator, which counts against no worker.
  void restart_timeouts();
  std::vector<Change> update_states(const std::function<bool(WorkerIndex)>& holds_runs);

  // Call at each tick while workers keep being lost. A short silence then counts as a loss, unless
  // a suspect worker has returned within gap_lifetime.
  void expect_losses() { loss_expectation_time_ = context_.get_now(); }

  // The worker has delayed a task, and would delay its next one too.
  void mark_slow(WorkerIndex index, Duration duration);
  const TaskHistory& get_history(WorkerIndex index, proto::TaskKind kind) const {
    return records_[index].histories[kind];
  }
  void record_success(WorkerIndex index, proto::TaskKind kind, Instant start_time);
  void record_failure(WorkerIndex index, proto::TaskKind kind, const proto::TaskFailure& failure);
  // Failures depend on a job's input and output, so a new or resumed job starts without them.
  void clear_histories(proto::TaskKind kind);

 private:
  struct Record {
    // Call when a message has arrived.
    void clear_risk();

    Health health;
    Instant last_message_time;
    Instant last_late_time;    // The end of its last gap above late_heartbeat_factor intervals.
    Instant responsive_since;  // The end of its last gap above the suspicion timeout.
    // While it is suspect: its last message before that. A single message does not end a silence.
    std::optional<Instant> silence_start_time;
    Availability availability_by_silence = Availability::kAvailable;
    Instant slow_until;
    std::string incarnation;
    std::array<TaskHistory, proto::TaskKind_ARRAYSIZE> histories;
  };

  bool is_silence_a_loss() const;
  Duration get_suspicion_timeout() const;
  bool is_late(Duration gap) const;
  void update_silence();
  void update_degraded_hosts();
  Health compute_health(WorkerIndex index) const;
  std::optional<Change> update_state(WorkerIndex index);

  const Context& context_;
  WorkerTable& workers_;
  ServingMonitor serving_;
  LinkMonitor links_;
  FaultTimer silence_timer_;
  std::vector<Record> records_;
  std::set<uint32_t> degraded_host_indexes_;
  Duration longest_gap_{};  // Between two messages of one worker.
  Instant longest_gap_time_;
  Instant loss_expectation_time_;
  Instant last_return_time_;  // Of a suspect worker.
  bool is_lateness_widespread_ = false;
};

}  // namespace rangesort::scheduler
