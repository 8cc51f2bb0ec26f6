// Tells WasteChecker what work is lost. It observes the models, never the scheduler's opinion.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "event_loop.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

class ModelWorker;
struct World;

class LossMonitor {
 public:
  explicit LossMonitor(World& world);

  // Call if the jobs have run storage.
  void record_run_storage() { has_run_storage_ = true; }

  // What coordinators do.
  void handle_assignment(Node node, const proto::Attempt& attempt, bool is_session_open);
  // Call before a repeated attempt is counted.
  void handle_repeated_assignment();
  void handle_record(const proto::LogRecord& record);
  void handle_election();

  // What happens to workers.
  void handle_task_received(Node node, const proto::Attempt& attempt);
  // Its process or its session has ended.
  void handle_worker_lost(Node node);
  // For `duration_ms`, some peer cannot fetch from it, or it cannot fetch from some peer.
  void handle_unreachable_holder(Node node, int64_t duration_ms);
  void handle_isolated_reducer(Node node, int64_t duration_ms);
  // Each run of a slow holder counts as lost, once.
  void record_relocatable_runs(Node node);
  // A job that finds the runs of a forgotten one has lost those whose holders have lost them.
  void record_inherited_losses(uint64_t run_set_id);
  // A failed job loses its runs when another job needs their scratch.
  void record_evicted_runs(uint64_t run_set_id);
  // Each run may move once, if several workers have joined since the submission.
  void record_spread_runs(const proto::JobRecord& job);

  // Whether it is draining, or has been unreachable or stalled for the timeout.
  bool has_lost_runs(Node node) const { return workers_[node].has_lost_runs; }
  bool is_drained(const ModelWorker& worker) const;
  // Whether each large worker was absent, draining, or stalled for 5 minutes when the job failed.
  bool has_failed_without_large_worker(const std::string& job_id) const {
    return job_ids_without_large_worker_.contains(job_id);
  }

 private:
  struct Outage {
    void extend_outage(int64_t now_ms, int64_t duration_ms);
    bool has_lasted(int64_t now_ms, int64_t duration_ms) const;

    int64_t start_ms = 0;
    int64_t end_ms = 0;
  };
  struct Progress {
    double fraction = 0;  // The highest so far.
    int64_t time_ms = 0;
    bool is_lost = false;
  };
  struct WorkerHistory {
    std::map<std::string, proto::Attempt> undelivered_attempts;
    Outage inbound_outage;
    Outage outbound_outage;
    Outage stall;
    std::deque<double> disk_work_times_ms;  // Recent samples of the disk's work clock.
    int64_t disk_stall_ms = 0;              // Without a break.
    // How long its disk has stalled a rebalancing query, while most disks had no late probe.
    int64_t query_stall_ms = 0;
    bool is_slow = false;
    std::set<uint64_t> absent_epochs;                  // Of the leaders that do not hear from it.
    std::map<std::string, Progress> attempt_progress;  // By attempt id.
    uint64_t served_bytes = 0;
    bool is_cut_off_by_holders = false;
    bool has_lost_attempts = false;
    bool has_lost_runs = false;
  };

  void handle_timer();
  void update_worker(Node node);
  bool is_present(const ModelWorker& worker) const;
  void sample_disks();
  void find_slow_holders();
  void check_large_workers();
  void find_unreachable_holders();
  void update_absence(Node node);
  void find_isolated_reducers();
  void find_stalled_attempts();
  void record_attempt_losses(Node node, bool includes_maps = true);
  void record_run_losses(Node node, std::optional<uint64_t> only_run_set_id = std::nullopt);

  World& world_;
  bool has_run_storage_ = false;
  size_t worker_loss_count_ = 0;
  std::set<std::string> drained_incarnations_;
  int64_t large_worker_absence_ms_ = 0;  // When last no large worker was usable.
  std::set<std::string> job_ids_without_large_worker_;
  std::vector<WorkerHistory> workers_;
};

}  // namespace rangesort::simulation
