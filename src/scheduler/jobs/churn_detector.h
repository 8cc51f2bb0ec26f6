#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Finds a job that loses workers faster than it recomputes their runs. Its tasks keep making
// progress, but the job rarely does.
class ChurnDetector {
 public:
  explicit ChurnDetector(Instant now) : last_advance_time_(now) {}

  // `net_progress` falls when runs or attempts are lost. `range_count` ranges are accepted.
  void record_progress(Instant now, double net_progress, size_t range_count);
  void record_departure(Instant now);

  // Returns a blocked_reason, or an empty string.
  std::string describe_churn(Instant now) const;

 private:
  // Departures that are close in time. The totals are those at its start.
  struct Burst {
    Instant start_time;
    Duration advancing_duration;
    uint64_t departure_count;
  };

  double max_progress_ = 0;
  size_t range_count_ = 0;
  Instant last_advance_time_;  // When one of those last changed.
  Duration advancing_duration_{};
  uint64_t departure_count_ = 0;
  std::deque<Burst> bursts_;  // The first starts the window that is judged.
};

}  // namespace rangesort::scheduler
