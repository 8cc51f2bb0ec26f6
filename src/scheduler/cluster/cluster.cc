#include "scheduler/cluster/cluster.h"

#include <algorithm>

namespace rangesort::scheduler {

bool Cluster::has_reduce_attempts(const std::string& job_id) const {
  return std::ranges::any_of(workers.get_workers(), [&](const Worker& worker) {
    return is_responsive(worker.index) &&
           std::ranges::any_of(attempts.get_attempts_on(worker.index), [&](const Attempt* attempt) {
             return attempt->identity.kind() == proto::REDUCE_TASK &&
                    attempt->identity.job_id() == job_id;
           });
  });
}

}  // namespace rangesort::scheduler
