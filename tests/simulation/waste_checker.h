// Checks that re-executed work is at most the work that was lost plus the budget for optional work.
// What was lost comes from the state of the models, never from the scheduler's opinion.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>

#include "event_loop.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

struct World;

class WasteChecker {
 public:
  struct Totals {
    uint64_t map_count = 0;
    uint64_t map_attempt_count = 0;
    uint64_t map_rerun_count = 0;  // Attempts that started after another had stored the run.
    // Of these, those of holders whose reads had waited while most disks were idle.
    uint64_t excused_rerun_count = 0;
    uint64_t reduce_count = 0;
    uint64_t reduce_attempt_count = 0;
    uint64_t reexecuted_bytes = 0;
    uint64_t optional_bytes = 0;  // Re-executed without a loss of the same task.
  };

  explicit WasteChecker(World& world);

  // Over all jobs.
  Totals compute_totals() const;

  // What coordinators decide. `state` is that of the deciding one.
  void handle_assignment(Node node, const proto::Task& task, const proto::PersistentState& state,
                         bool is_session_open);
  void handle_record(const proto::LogRecord& record);
  void handle_election();

  // What happens to workers.
  void handle_task_received(Node node, const proto::Attempt& attempt);
  void handle_result(const proto::TaskResult& result);
  void handle_run_lost(uint64_t plan_hash, uint32_t run_id);
  // Its process or its session has ended.
  void handle_worker_lost(Node node);
  // For `duration_ms`, some peer cannot fetch from it, or it cannot fetch from some peer.
  void handle_unreachable_holder(Node node, int64_t duration_ms);
  void handle_isolated_reducer(Node node, int64_t duration_ms);

 private:
  struct TaskHistory {
    uint64_t size_bytes = 0;
    uint64_t attempt_count = 0;
    uint64_t rerun_count = 0;
    uint64_t loss_count = 0;  // Of attempts, stored runs and accepted files.

    uint64_t get_optional_bytes() const;
  };
  struct JobHistory {
    uint64_t input_bytes = 0;
    uint64_t largest_task_bytes = 0;
    std::map<std::pair<proto::TaskKind, uint32_t>, TaskHistory> tasks;
  };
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
    Outage lone_wait;                  // Its reads wait, and most other disks have none.
    int64_t lone_wait_end_ms = 0;      // Of the last long one.
    std::set<uint64_t> absent_epochs;  // Of the leaders that do not hear from it.
    std::map<std::string, Progress> attempt_progress;  // By attempt id.
    bool has_lost_attempts = false;
    bool has_lost_runs = false;
  };

  void handle_timer();
  void update_worker(Node node);
  void find_lone_waiting_holders();
  bool has_lone_waiting_holder(const proto::Attempt& attempt) const;
  void find_unreachable_holders();
  void update_absence(Node node);
  void find_isolated_reducers();
  void find_stalled_attempts();
  void record_loss(const proto::Attempt& attempt);
  void record_attempt_losses(Node node);
  void record_run_losses(Node node);
  void check_failure(const proto::JobError& error);
  void check_budget(const JobHistory& job, const proto::Attempt& attempt);

  World& world_;
  uint64_t excused_rerun_count_ = 0;
  std::map<std::string, JobHistory> jobs_;          // By job id.
  std::map<uint64_t, std::string> plan_job_ids_;    // By plan hash.
  std::map<std::string, proto::Attempt> attempts_;  // By attempt id.
  std::set<std::string> optional_attempt_ids_;
  std::set<std::string> drained_incarnations_;
  std::vector<WorkerHistory> workers_;
};

}  // namespace rangesort::simulation
