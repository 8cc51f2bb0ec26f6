#pragma once

#include <deque>
#include <optional>

#include "scheduler/failure_policy.h"

namespace rangesort::scheduler {

// Derives the current speed and the time that work takes from samples of a job's progress, a
// fraction from 0 to 1. See journal/status-estimates.md.
class ProgressEstimator {
 public:
  // Call at each tick.
  void add_sample(Instant time, double progress);

  // Returns the progress per second during the last few seconds, so 0 during a stall.
  double get_recent_speed() const;
  // Returns how long `fraction` of the job takes while it is not stalled, once that is known.
  std::optional<Duration> estimate_duration(double fraction) const;

 private:
  struct Sample {
    Instant time;
    double progress = 0;
  };

  std::deque<Sample> recent_samples_;
  std::deque<Sample> steps_;  // The samples at which the progress had increased.
};

}  // namespace rangesort::scheduler
