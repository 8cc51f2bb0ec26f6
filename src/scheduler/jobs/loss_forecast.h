#pragma once

#include <map>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Extrapolates the losses of workers during one execution to the rest of its job.
class LossForecast {
 public:
  // A worker that returns or recovers has kept its runs, and no longer counts.
  void record_worker(Instant now, const proto::JobRecord& job, WorkerIndex index, bool is_lost);

  struct Outlook {
    bool has_high_rate = false;  // It takes half of all workers, with those that are lost already.
    bool favors_uploads =
        false;  // It takes half of the others, so it costs less to upload all runs.
  };
  Outlook compute_outlook(const proto::JobRecord& job, const Cluster& cluster) const;

  // Whether several workers are lost, and not just suspect or draining.
  bool has_confirmed_losses(const Cluster& cluster) const;

 private:
  struct Loss {
    Instant time;
    double progress = 0;  // Of the job.
  };

  std::map<WorkerIndex, Loss> losses_;
};

}  // namespace rangesort::scheduler
