#include "scheduler/jobs/plan_stage.h"

#include <algorithm>
#include <map>

#include "proto/job_error.h"
#include "scheduler/tasks/slot_allocator.h"

namespace rangesort::scheduler {

std::vector<partition::WorkerCapacity> get_worker_capacities(const Cluster& cluster) {
  const auto is_usable = [](const Worker&) { return true; };
  const std::vector<bool> skips_maps =
      find_oversubscribed_workers(cluster, proto::MAP_TASK, is_usable);
  const std::vector<bool> skips_reduces =
      find_oversubscribed_workers(cluster, proto::REDUCE_TASK, is_usable);
  std::vector<partition::WorkerCapacity> capacities;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!worker.is_connected() || worker.draining) continue;
    capacities.push_back({worker.hello.memory_bytes(), worker.hello.thread_count(),
                          !skips_maps[worker.index], !skips_reduces[worker.index]});
  }
  return capacities;
}

bool has_memory_for_plan(const Worker& worker, const proto::Plan& plan) {
  return worker.hello.arena_bytes() >= plan.slot_bytes() + plan.output_buffer_bytes();
}

uint64_t sum_scratch_bytes(const WorkerTable& workers, const proto::Plan& plan) {
  uint64_t sum = 0;
  std::map<std::string_view, uint64_t> free_bytes_by_scratch;
  for (const Worker& worker : workers.get_workers()) {
    if (!worker.is_connected() || worker.draining || !has_memory_for_plan(worker, plan)) continue;
    sum += worker.heartbeat.scratch_used_bytes();
    const std::string& shared_id = worker.hello.shared_scratch_id();
    uint64_t& free_bytes = free_bytes_by_scratch[shared_id.empty() ? worker.get_id() : shared_id];
    free_bytes = std::max(free_bytes, worker.heartbeat.scratch_free_bytes());
  }
  for (const auto& [scratch_id, free_bytes] : free_bytes_by_scratch) sum += free_bytes;
  return sum;
}

bool PlanStage::is_awaiting_workers() {
  const WorkerTable& workers = job_.cluster.workers;
  const FailurePolicy& policy = job_.context.get_policy();
  const Instant now = job_.context.get_now();
  if (workers.get_connected_count() == 0) return true;
  if (!first_worker_time_) first_worker_time_ = now;
  if (const size_t expected_count = job_.job.request().expected_worker_count()) {
    return workers.get_connected_count() < expected_count &&
           now - workers.get_last_new_worker_time() < policy.expected_worker_timeout;
  }
  return workers.is_awaiting_workers() ||
         (now - workers.get_last_join_time() < policy.join_interval &&
          now - *first_worker_time_ < policy.max_planning_delay);
}

void PlanStage::advance() {
  const proto::JobRecord& job = job_.job;
  const uint64_t capacity_version = job_.cluster.capacity_version;
  if (job.input_bytes() > 0 && is_awaiting_workers()) return;
  if (std::exchange(planned_capacity_version_, capacity_version) == capacity_version) return;
  const std::vector<partition::WorkerCapacity> capacities = get_worker_capacities(job_.cluster);
  if (job.input_bytes() > 0 && capacities.empty()) return;

  Result<proto::Plan> plan = partition::create_plan(job, job_.layout, capacities,
                                                    job_.context.get_options().force_map_merge);
  if (!plan.ok()) {
    proto::JobError error =
        proto::convert_to_job_error(proto::ErrorCode::kPlanImpossible, plan.status());
    if (error.path().empty()) error.set_path(job.request().output_url());
    return job_.report_shortage(std::move(error));
  }
  job_.shortage.clear();
  proto::JobRecord update;
  update.mutable_maps()->set_total(plan->split_ends_size());
  update.mutable_reduces()->set_total(plan->range_count());
  *update.mutable_plan() = *std::move(plan);
  job_.context.update_job(job, std::move(update));
  job_.context.record_event(
      job, "planned",
      fmt::format("workers={} maps={} ranges={} merge_fan_in={}", capacities.size(),
                  job.maps().total(), job.reduces().total(), job.plan().merge_fan_in()));
}

}  // namespace rangesort::scheduler
