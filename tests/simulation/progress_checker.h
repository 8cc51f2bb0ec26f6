#pragma once

#include <string>

#include "scheduler/scheduler.h"

namespace rangesort::simulation {

struct World;

// Fails a run in which one leader's running job neither progresses nor has a blocked_reason. It
// takes the progress from the modelled tasks, not from the scheduler, and draws no random number.
class ProgressChecker {
 public:
  explicit ProgressChecker(World& world) : world_(world) {}

  // Call in each iteration of the leader's loop.
  void check_running_job(const scheduler::Scheduler& scheduler);

 private:
  World& world_;
  int64_t sample_ms_ = 0;
  int64_t wait_start_ms_ = 0;
  std::string job_id_;
  proto::Phase phase_ = proto::PLAN;
};

}  // namespace rangesort::simulation
