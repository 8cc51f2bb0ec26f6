#pragma once

#include <map>

#include "scheduler/cluster/fault_timer.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Decides when runs count as lost because their holder's reads of scratch fail with transient
// errors. Those count as a stall: a shared network disk gives them to all workers at once. A worker
// whose probe succeeds is not affected by such a fault, and can store a rerun.
class ReadTimeoutMonitor {
 public:
  ReadTimeoutMonitor(const Context& context, const WorkerTable& workers)
      : context_(context), workers_(workers), timer_(context) {}

  // Returns whether the errors of this holder have lasted too long.
  bool record_timeout(WorkerIndex index) {
    const Instant now = context_.get_now();
    Period& period = periods_.try_emplace(index, Period{now, now}).first->second;
    if (now - period.end_time > kPolicy.progress_timeout) period.start_time = now;
    period.end_time = now;
    size_t affected_count = 0;
    for (const Worker& worker : workers_.get_workers()) {
      if (worker.is_connected() && worker.heartbeat.is_scratch_probe_late()) ++affected_count;
    }
    // A sole worker would rerun its maps on the same disk.
    const size_t worker_count = workers_.get_connected_count();
    timer_.set_widespread(affected_count == worker_count ||
                          is_majority(affected_count, worker_count));
    return timer_.get_elapsed_time(period.start_time) > kPolicy.progress_timeout;
  }

 private:
  struct Period {
    Instant start_time;
    Instant end_time;
  };

  const Context& context_;
  const WorkerTable& workers_;
  FaultTimer timer_;
  std::map<WorkerIndex, Period> periods_;
};

}  // namespace rangesort::scheduler
