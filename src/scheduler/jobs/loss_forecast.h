#pragma once

#include <map>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Extrapolates the losses of workers during one execution to the rest of its job.
class LossForecast {
 public:
  // A worker that returns or recovers has kept its runs, and no longer counts.
  void record_worker(Instant now, WorkerIndex index, bool is_lost);

  // Whether the job is expected to lose so many runs that it costs less to upload all.
  bool expects_heavy_loss(const proto::JobRecord& job, const Cluster& cluster) const;

  // Whether several workers are lost, and not just suspect or draining.
  bool has_confirmed_losses(const Cluster& cluster) const;

 private:
  std::map<WorkerIndex, Instant> loss_times_;
};

}  // namespace rangesort::scheduler
