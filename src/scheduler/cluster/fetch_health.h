#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "scheduler/cluster/worker_table.h"

namespace rangesort::scheduler {

// Decides from reducers' reports whether a holder or the reporting worker is at fault.
//
// A report counts once it is repeated. A worker that cannot reach most holders is *isolated*, and
// its reports are ignored. Any other reported holder is *degraded*. Both states expire.
class FetchHealth {
 public:
  FetchHealth(Context& context, WorkerTable& workers) : context_(context), workers_(workers) {}

  void add_report(const Worker& reporter, const proto::FetchProblem& problem);
  // Counts as a confirmed report that `holder` is slow.
  void mark_slow(const Worker& holder);
  // Drops the reports by and about a worker whose session has ended.
  void forget_worker(WorkerIndex index);

  // Reevaluates the reports and returns the workers whose state changed.
  std::set<WorkerIndex> update_states();

  bool is_degraded(WorkerIndex index) const { return degraded_.contains(index); }
  bool is_isolated(WorkerIndex index) const { return isolated_.contains(index); }

 private:
  struct Reports {
    int64_t first_ms = 0;
    int64_t last_ms = 0;
    bool confirmed = false;
    std::map<WorkerIndex, int64_t> reporter_times_ms;  // Only in slow_.
  };

  const Worker* find_reportable_holder(const std::string& worker_id);
  // Returns the time since the first report.
  int64_t record_report(Reports& reports) const;

  Context& context_;
  WorkerTable& workers_;
  std::map<std::pair<WorkerIndex, WorkerIndex>, Reports> unreachable_;  // By (reporter, holder).
  std::map<WorkerIndex, Reports> slow_;
  std::set<WorkerIndex> degraded_;
  std::set<WorkerIndex> isolated_;
};

}  // namespace rangesort::scheduler
