#pragma once

#include <cstdint>
#include <string>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Finds a job that loses workers faster than it recomputes their runs. Its tasks keep making
// progress, but the job does not.
class ChurnDetector {
 public:
  explicit ChurnDetector(Instant now) : progress_time_(now) {}

  // `progress` falls when work is lost. `logged_progress` counts only results that outlast workers.
  void record_progress(Instant now, double progress, double logged_progress);
  void record_departure(Instant now);

  // Returns a blocked_reason, or an empty string.
  std::string describe_churn(Instant now) const;

 private:
  double max_progress_ = 0;
  double logged_progress_ = 0;
  Instant progress_time_;  // When one of those last changed. The counts start then.
  uint64_t departure_count_ = 0;
  uint64_t burst_count_ = 0;
  Instant burst_start_time_;
};

}  // namespace rangesort::scheduler
