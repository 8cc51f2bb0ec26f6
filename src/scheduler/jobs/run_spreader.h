#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "scheduler/jobs/run_catalog.h"

namespace rangesort::scheduler {

// Moves runs to the hosts that have joined since the job's first maps, if reducers would otherwise
// wait much longer for the links of the few old ones. See journal/run-storage.md.
class RunSpreader {
 public:
  // The arguments must outlive this object.
  RunSpreader(ExecutionContext& job, const RunTable& runs, const RunCatalog& catalog)
      : job_(job), runs_(runs), catalog_(catalog) {}

  // Call at each tick. Returns the runs for which must_move has become true.
  std::vector<RunName> select_runs();
  bool must_move(RunName name) const;
  // Whether runs are being moved away from the worker's host.
  bool is_source(const Worker& worker) const {
    return !sources_.empty() && old_host_indexes_.contains(worker.host_index);
  }

 private:
  struct Sample {
    Instant time;
    uint64_t served_bytes = 0;  // By the old hosts.
  };
  struct Capacity {
    double old_thread_count = 0;
    double new_thread_count = 0;
    uint64_t served_bytes = 0;
    double map_bytes_per_ms = 0;   // Of one thread of an old host. 0 if it is unknown.
    int64_t fetching_surplus = 0;  // Of the reduces that wait for holders, over the others.
  };

  void find_old_hosts();
  std::set<uint32_t> find_loaded_hosts() const;
  Capacity measure_capacity() const;
  bool is_divisible(const RunCatalog::Entry& entry) const;
  std::vector<RunName> select_excess_runs(const Capacity& capacity, double served_bytes_per_ms);

  ExecutionContext& job_;
  const RunTable& runs_;
  const RunCatalog& catalog_;
  std::optional<Instant> first_map_time_;
  Instant next_check_time_;
  std::set<uint32_t> old_host_indexes_;
  std::set<uint32_t> loaded_host_indexes_;  // Valid until next_count_time_.
  Instant next_count_time_;
  std::optional<Sample> sample_;            // Of the previous check, if reducers were waiting.
  std::map<RunName, WorkerIndex> sources_;  // Of the runs that have yet to move.
};

}  // namespace rangesort::scheduler
