#pragma once

#include "faults.h"

namespace rangesort::simulation {

// Injects faults at random times. Each seed uses a random subset of the kinds, because a mix of
// all of them would rarely let a job reach the states in which one kind matters.
class FaultInjector {
 public:
  // Capacity faults are disks that hang permanently, files that only large workers can decode, and
  // drains of those workers. They come on top of a mix of the other faults, in runs of their own.
  FaultInjector(World& world, bool has_capacity_faults);

  // Whether the only faults are loads that affect all workers alike.
  bool has_only_overloads() const { return mode_ == Group::kOverload; }
  // Injects a few extra faults within the next moments.
  void inject_burst();
  // Injects no more faults, and starts the processes that I8 requires.
  void stop_faults();

 private:
  // A seed injects only crashes, only overloads, or any faults.
  enum class Group { kCrash, kOverload, kAny };
  struct Fault {
    const char* name;
    Group group;
    void (FaultInjector::*inject)();
  };

  void add_capacity_faults();
  void inject_fault();
  void schedule_next_fault();
  void back_up_disks();
  int64_t draw_duration_ms();
  double draw_slowdown();
  ModelWorker& draw_worker();
  // Returns one worker, or all of one host.
  std::vector<ModelWorker*> draw_workers();
  ModelCoordinator& draw_coordinator();
  Node draw_node();
  void restart_later(ModelWorker& worker, int64_t delay_ms);
  void request_drain(ModelWorker& worker);
  void replace_drained_worker();

  void replace_input(bool keeps_content);

  void crash_workers();
  void crash_coordinator();
  void stall_disks();
  void slow_disks();
  void slow_links();
  void slow_store();
  void saturate_processors();
  void cut_power();
  void pause_workers();
  void pause_coordinator();
  void slow_workers();
  void slow_host_link();
  void stall_worker_disks();
  void fill_scratch();
  void fill_state_volume();
  void hang_disk();
  void drain_worker();
  void drain_large_worker();
  void reset_session();
  void cut_one_link();
  void partition_network();
  void block_fetches();
  void delete_run();
  void delete_staged_file();
  void overwrite_staged_file();
  void resend_input();
  void correct_input();
  void cancel_job();
  void roll_back_state();

  World& world_;
  EventLoop& loop_;
  const bool has_capacity_faults_;
  const Group mode_;
  const int64_t max_gap_ms_;
  uint32_t replacement_count_ = 0;
  std::vector<Fault> faults_;
  std::map<Node, Disk> disk_backups_;
  storage::MemoryStorage::Files state_backup_;
};

}  // namespace rangesort::simulation
