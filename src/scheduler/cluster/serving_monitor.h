#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "scheduler/cluster/fault_timer.h"
#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// The part of WorkerHealth that compares holders by the serving totals in their heartbeats.
class ServingMonitor {
 public:
  // How a slow holder has served since it fell behind.
  struct Slowness {
    double bytes_per_second = 0;
    Duration duration{};
  };

  explicit ServingMonitor(const Context& context) : context_(context), stall_timer_(context) {}

  void add_heartbeat(WorkerIndex index, const proto::Heartbeat& heartbeat);
  void remove_worker(WorkerIndex index) { holders_.erase(index); }
  // `worker_indexes` are the workers that send heartbeats, and `holder_indexes` those with runs.
  void update_health_states(const std::vector<WorkerIndex>& worker_indexes,
                            const std::vector<WorkerIndex>& holder_indexes);
  // The holder has delivered nothing since `start_time`. It becomes stalled, or else slow.
  void report_delay(WorkerIndex index, Instant start_time, bool is_stall);
  // Call at each tick while the holder serves runs from run storage. It has the speed of the store,
  // so it is compared only with other such holders.
  void record_store_reads(WorkerIndex index) {
    if (holders_.contains(index)) holders_.at(index).store_read_time = context_.get_now();
  }
  // Some holder has read its disk.
  void record_delivery() { unconfirmed_stall_time_.reset(); }

  // Returns nothing unless the holder is slow now.
  std::optional<Slowness> get_slowness(WorkerIndex index) const;
  // Whether it has been slow within exclusion_duration.
  bool is_late(WorkerIndex index) const {
    return context_.get_now() < get_holder(index).late_until;
  }
  // Whether it was far slower than the others at the last update, however briefly.
  bool is_behind(WorkerIndex index) const {
    const Holder& holder = get_holder(index);
    return holder.is_behind && holder.last_comparison_time == last_update_time_;
  }
  bool is_stalled(WorkerIndex index) const {
    return context_.get_now() < get_holder(index).stalled_until;
  }
  // Whether its served bytes have grown within serving_window.
  bool is_delivering(WorkerIndex index) const;
  // Whether reducers now wait for a holder that has not been replaced.
  bool is_delaying_reducers() const { return is_delaying_reducers_; }
  // Whether its scratch disk has not answered its probe for progress_timeout.
  bool is_probe_hung(WorkerIndex index) const;
  // Whether it is stalled, and its disk has not answered the probe for hang_timeout.
  bool is_disk_unresponsive(WorkerIndex index) const;

 private:
  struct Sample {
    Instant time;
    uint64_t served_bytes;
    Duration busy_time;
    int64_t fetching_surplus;  // Its reduces that waited for holders, less those that did not.
  };
  struct Holder {
    std::deque<Sample> samples;  // The oldest is at least one window old, once there is one.
    bool is_saturated = false;
    bool is_behind = false;
    bool is_probe_late = false;
    Instant probe_late_since;
    double rate = 0;             // Bytes per second of busy time, in the last window that had any.
    Instant last_delivery_time;  // Or the last time at which it had no request to serve.
    Instant last_serving_time;   // Of the last heartbeat with more served bytes.
    Instant last_normal_rate_time;  // When it was last not far slower than the others.
    Instant last_comparison_time;
    Instant store_read_time;
    uint64_t last_normal_rate_bytes = 0;  // Served until then.
    double used_bytes = 0;                // Of its scratch.
    // Of the runs that it stored while serving, what a disk of the median rate has yet to write.
    double writeback_bytes = 0;
    Slowness slowness;
    Instant slow_until;
    Instant late_until;
    Instant stalled_until;
  };

  const Holder& get_holder(WorkerIndex index) const;
  bool has_recent_heartbeat(const Holder& holder) const;
  bool reads_store(const Holder& holder) const;
  bool is_probe_overdue(const Holder& holder) const;
  bool is_slowness_confirmed(const Holder& holder, Duration duration) const;
  bool is_slower_than_most(const Holder& holder,
                           const std::vector<WorkerIndex>& holder_indexes) const;
  void mark_slow(Holder& holder, Slowness slowness);
  bool try_attribute_stall(Instant start_time);

  const Context& context_;
  std::map<WorkerIndex, Holder> holders_;
  FaultTimer stall_timer_;
  Instant last_update_time_;
  // Of the first attributed stall since any holder last delivered.
  std::optional<Instant> unconfirmed_stall_time_;
  bool is_delaying_reducers_ = false;
  bool has_several_workers_ = false;  // Slowness is relative.
};

}  // namespace rangesort::scheduler
