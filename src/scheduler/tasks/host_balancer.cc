#include "scheduler/tasks/host_balancer.h"

#include <algorithm>
#include <numeric>

namespace rangesort::scheduler {
namespace {

// With more attempts, one event hardly changes a share, so the shares last until the next tick.
constexpr size_t kMaxVisitedAttemptCount = 2000;

}  // namespace

void HostBalancer::record_success(const Attempt& attempt) {
  hosts_.resize(cluster_.workers.get_host_count());
  Host& host = hosts_[cluster_.workers.get_worker(attempt.worker_index).host_index];
  ++host.completed_work;
  host.remaining_work = std::max(host.remaining_work - (1 - attempt.progress.fraction), 0.0);
}

void HostBalancer::update_shares(const AttemptTable::Group& attempts, size_t queued_count) {
  if (attempts.size() > kMaxVisitedAttemptCount && has_recent_shares_ &&
      hosts_.size() == cluster_.workers.get_host_count()) {
    return;
  }
  has_recent_shares_ = true;
  hosts_.resize(cluster_.workers.get_host_count());
  const auto is_usable = [&](const Worker& worker) {
    return worker.is_connected() && !worker.draining &&
           cluster_.health.get_health(worker.index).state == HealthState::kHealthy;
  };
  std::vector<double> speeds(hosts_.size());
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (is_usable(worker)) speeds[worker.host_index] += worker.hello.thread_count();
  }
  // A host's speed is the work that it has done. Its threads count as up to one task more, so they
  // decide until there is a measurement.
  double max_thread_count = 1;
  for (const double count : speeds) max_thread_count = std::max(max_thread_count, count);
  for (size_t index = 0; index < hosts_.size(); ++index) {
    if (speeds[index] > 0) {
      speeds[index] = speeds[index] / max_thread_count + hosts_[index].completed_work;
    }
    hosts_[index].remaining_work = 0;
  }
  auto total_work = static_cast<double>(queued_count);
  for (const auto& [task_index, task_attempts] : attempts) {
    for (const Attempt* attempt : task_attempts) {
      const Worker& worker = cluster_.workers.get_worker(attempt->worker_index);
      if (attempt->is_stalled || !is_usable(worker)) continue;
      speeds[worker.host_index] += attempt->progress.fraction;
      hosts_[worker.host_index].remaining_work += 1 - attempt->progress.fraction;
      total_work += 1 - attempt->progress.fraction;
    }
  }
  const double total_speed = std::reduce(speeds.begin(), speeds.end());
  for (size_t index = 0; index < hosts_.size(); ++index) {
    // Whether a host without a healthy worker gets tasks is left to the workers' ratings.
    hosts_[index].share = speeds[index] > 0 ? total_work * speeds[index] / total_speed : total_work;
  }
}

bool HostBalancer::has_room(const Worker& worker) const {
  const Host& host = hosts_[worker.host_index];
  return host.remaining_work == 0 || host.remaining_work + 0.5 <= host.share;
}

}  // namespace rangesort::scheduler
