// The scheduler thread of a coordinator: follows the state log, owns a Leader while the log says
// so, and routes the frames of sessions to it. Opens no socket, so the simulator runs it too.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/background_threads.h"
#include "coordinator/event_queue.h"
#include "coordinator/leader.h"
#include "monitoring/cluster_snapshot.h"
#include "rpc/message_server.h"
#include "state_log/log_driver.h"

namespace rangesort::coordinator {

// Sees all that the scheduler is told about the log and all that it decides, to check invariants.
class LoopObserver {
 public:
  virtual ~LoopObserver() = default;
  virtual void observe_log_progress(const state_log::LogProgress& progress) = 0;
  virtual void observe_effects(const scheduler::Scheduler& scheduler,
                               const std::vector<scheduler::Effect>& effects) = 0;
};

struct LoopOptions {
  bool standby = false;
  scheduler::SchedulerOptions scheduler;  // Each election sets the epoch.
  int64_t start_unix_ms = 0;              // The time of construction.
  LoopObserver* observer = nullptr;       // Optional.
  MountHooks mounts;
};

class CoordinatorLoop {
 public:
  CoordinatorLoop(state_log::StateLog log, const LoopOptions& options);

  // Returns the callbacks for the server that run_until_stopped is given.
  rpc::MessageServer::Callbacks make_callbacks();

  // Returns OK after request_stop, or the log's fatal error. Call wait_for_threads next.
  Status run_until_stopped(rpc::MessageServer& server);
  // Returns whether all storage calls ended within `timeout`, which destruction requires.
  bool wait_for_threads(std::chrono::milliseconds timeout);

  // These are thread-safe.
  void request_stop();
  // Returns nothing if the scheduler thread does not answer in time.
  std::optional<monitoring::ClusterSnapshot> request_snapshot(
      const monitoring::SnapshotQuery& query);

 private:
  monitoring::ClusterSnapshot make_snapshot(const monitoring::SnapshotQuery& query);
  Status run_iteration();
  Status follow_log();
  int64_t get_scheduler_time_ms(SteadyTime time) const;
  void open_session(scheduler::SessionId session_id, net::PeerRole role);
  void handle_frame(scheduler::SessionId session_id, const std::string& payload);
  bool handle_worker_frame(scheduler::SessionId session_id, const std::string& payload);
  bool handle_client_frame(scheduler::SessionId session_id, const std::string& payload);
  void remove_session(scheduler::SessionId session_id);

  LoopOptions options_;
  const SteadyTime start_time_ = get_steady_time();
  SteadyTime iteration_time_ = start_time_;
  SteadyTime next_tick_time_ = start_time_;
  SteadyTime next_interim_reply_time_ = start_time_;
  bool is_stop_requested_ = false;
  Status log_error_;
  Status standby_error_;  // Only for monitoring: it delays no client's job.

  EventQueue events_;
  BackgroundThreads threads_;
  state_log::LogDriver log_;
  rpc::MessageServer* server_ = nullptr;
  // Worker sessions exist only while leader_ does.
  std::map<scheduler::SessionId, net::PeerRole> sessions_;
  std::shared_ptr<Leader> leader_;
};

}  // namespace rangesort::coordinator
