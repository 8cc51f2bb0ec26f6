#pragma once

#include <deque>

#include "model_client.h"
#include "model_worker.h"

namespace rangesort::simulation {

// Injects faults at random times. Each seed uses a random subset of the kinds, because a mix of
// all of them would rarely let a job reach the states in which one kind matters.
class FaultInjector {
 public:
  FaultInjector(World& world, const std::deque<ModelClient>& clients);

  // Injects a few extra faults within the next moments.
  void inject_burst();
  // Injects no more faults, and starts the processes that I8 requires.
  void stop_faults();

 private:
  struct Fault {
    const char* name;
    bool is_crash;
    void (FaultInjector::*inject)();
  };

  void inject_fault();
  void schedule_next_fault();
  int64_t draw_duration_ms();
  ModelWorker& draw_worker();
  ModelCoordinator& draw_coordinator();
  Node draw_node();
  void restart_later(ModelWorker& worker);

  void crash_worker();
  void crash_coordinator();
  void cut_worker_power();
  void pause_worker();
  void pause_coordinator();
  void slow_worker();
  void drain_worker();
  void reset_session();
  void cut_link();
  void isolate_node();
  void delete_run();
  void delete_staged_file();
  void cancel_job();
  void roll_back_state();

  World& world_;
  EventLoop& loop_;
  const std::deque<ModelClient>& clients_;
  std::vector<Fault> faults_;
  int64_t max_gap_ms_;
  std::map<Node, ModelWorker::Disk> disk_backups_;
  storage::MemoryStorage::Files state_backup_;
};

}  // namespace rangesort::simulation
