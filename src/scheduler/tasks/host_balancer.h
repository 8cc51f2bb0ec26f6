#pragma once

#include <cstddef>
#include <vector>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Divides the last of a set of equal tasks among the hosts in proportion to their speed, so that
// all finish together. Otherwise a host whose slots become free just before the queue is empty
// takes a whole wave of tasks, while the others become idle. See journal/idle-time.md.
class HostBalancer {
 public:
  explicit HostBalancer(const Cluster& cluster) : cluster_(cluster) {}

  void record_success(const Attempt& attempt);
  // Computes each host's share of the running and the queued work.
  void update_shares(const AttemptTable::Group& attempts, size_t queued_count);
  void handle_tick() { has_recent_shares_ = false; }
  // Whether the worker's host is idle, or its share has room for most of another task. This and
  // record_start require update_shares after the worker has joined.
  bool has_room(const Worker& worker) const;
  void record_start(const Worker& worker) { ++hosts_[worker.host_index].remaining_work; }

 private:
  // The unit of work is one task.
  struct Host {
    double completed_work = 0;
    double remaining_work = 0;
    double share = 0;
  };

  const Cluster& cluster_;
  std::vector<Host> hosts_;
  bool has_recent_shares_ = false;
};

}  // namespace rangesort::scheduler
