#include "scheduler/jobs/plan_stage.h"

#include <algorithm>
#include <map>

#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "scheduler/tasks/slot_allocator.h"

namespace rangesort::scheduler {
namespace {

// Returns the part of the worker's scratch `size_bytes` that is on its disk with the most space.
uint64_t compute_disk_share(const Worker& worker, uint64_t size_bytes) {
  return size_bytes - static_cast<uint64_t>(size_bytes * worker.heartbeat.other_disks_fraction());
}

}  // namespace

std::vector<partition::WorkerCapacity> get_worker_capacities(
    const Cluster& cluster, std::optional<std::string_view> job_id) {
  const auto is_usable = [](const Worker&) { return true; };
  const std::vector<bool> skips_maps =
      find_oversubscribed_workers(cluster, proto::MAP_TASK, is_usable);
  const std::vector<bool> skips_reduces =
      find_oversubscribed_workers(cluster, proto::REDUCE_TASK, is_usable);
  std::vector<partition::WorkerCapacity> capacities;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!is_usable_worker(cluster, worker) || worker.scratch_failure_job_id == job_id) continue;
    capacities.push_back({worker.hello.memory_bytes(), worker.hello.thread_count(),
                          !skips_maps[worker.index], !skips_reduces[worker.index],
                          compute_disk_share(worker, worker.heartbeat.scratch_free_bytes() +
                                                         worker.heartbeat.scratch_used_bytes())});
  }
  return capacities;
}

bool has_memory_for_plan(const Worker& worker, const proto::Plan& plan) {
  return worker.hello.arena_bytes() >= plan.slot_bytes() + plan.output_buffer_bytes();
}

FreeScratch compute_free_scratch(const Cluster& cluster, const proto::Plan& plan,
                                 const std::set<WorkerIndex>& excluded_indexes) {
  FreeScratch scratch;
  std::map<std::string_view, uint64_t> free_bytes_by_scratch;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!is_usable_worker(cluster, worker) || !has_memory_for_plan(worker, plan) ||
        excluded_indexes.contains(worker.index)) {
      continue;
    }
    const std::string& shared_id = worker.hello.shared_scratch_id();
    uint64_t& free_bytes = free_bytes_by_scratch[shared_id.empty() ? worker.get_id() : shared_id];
    free_bytes = std::max(free_bytes, worker.heartbeat.scratch_free_bytes());
    scratch.max_disk_bytes = std::max(
        scratch.max_disk_bytes, compute_disk_share(worker, worker.heartbeat.scratch_free_bytes()));
  }
  for (const auto& [scratch_id, free_bytes] : free_bytes_by_scratch)
    scratch.total_bytes += free_bytes;
  return scratch;
}

uint64_t sum_scratch_bytes(const Context& context, const Cluster& cluster,
                           const proto::JobRecord& job) {
  const proto::Plan& plan = job.plan();
  uint64_t used_bytes = 0;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!is_usable_worker(cluster, worker) || !has_memory_for_plan(worker, plan)) continue;
    used_bytes += worker.heartbeat.scratch_used_bytes();
  }
  uint64_t other_bytes = 0;
  for (const proto::JobRecord& other : context.get_state().jobs()) {
    if (&other != &job && !other.released()) other_bytes += other.shuffle_bytes();
  }
  // The log also counts lost runs, so other jobs hold at most the used space that is not this
  // job's.
  return std::max(used_bytes - std::min(used_bytes, other_bytes),
                  std::min(used_bytes, job.shuffle_bytes())) +
         compute_free_scratch(cluster, plan).total_bytes;
}

std::vector<WorkerIndex> list_replaceable_workers(const ExecutionContext& job) {
  bool has_small_worker = false;
  std::vector<WorkerIndex> large_indexes;
  for (const Worker& worker : job.cluster.workers.get_workers()) {
    if (!is_usable_worker(job.cluster, worker) ||
        worker.scratch_failure_job_id == job.job.job_id()) {
      continue;
    }
    if (has_memory_for_plan(worker, job.job.plan())) {
      large_indexes.push_back(worker.index);
    } else {
      has_small_worker = true;
    }
  }
  return has_small_worker ? large_indexes : std::vector<WorkerIndex>();
}

bool PlanStage::is_awaiting_workers() {
  const WorkerTable& workers = job_.cluster.workers;
  const Instant now = job_.context.get_now();
  if (workers.get_connected_count() == 0) return true;
  if (job_.job.has_plan()) return workers.is_awaiting_workers();
  if (!first_worker_time_) first_worker_time_ = now;
  if (const size_t expected_count = job_.job.request().expected_worker_count()) {
    return workers.get_connected_count() < expected_count &&
           now - workers.get_last_new_worker_time() < kPolicy.expected_worker_timeout;
  }
  const bool has_started_before_job =
      workers.get_last_join_time() < job_.context.get_inspection_time() &&
      workers.has_join_burst_ended();
  return workers.is_awaiting_workers() ||
         (now - workers.get_last_join_time() < kPolicy.join_interval && !has_started_before_job &&
          now - *first_worker_time_ < kPolicy.max_planning_delay);
}

void PlanStage::report_impossible_plan(const Status& cause) {
  proto::JobError error = proto::convert_to_job_error(proto::ErrorCode::kPlanImpossible, cause);
  error.set_path(job_.job.request().output_url());
  job_.report_shortage(std::move(error), planning_timer_);
}

// Prefers a plan for the workers whose scratch has not failed the job.
Result<proto::PlanChange> PlanStage::create_plan_change(
    const std::vector<partition::WorkerCapacity>& capacities) const {
  const bool force_map_merge = job_.context.get_options().force_map_merge;
  const auto preferred = get_worker_capacities(job_.cluster, job_.job.job_id());
  if (!preferred.empty() && preferred.size() < capacities.size()) {
    auto change = partition::plan_job(job_.job, job_.format, preferred, force_map_merge);
    if (change.ok()) return change;
  }
  return partition::plan_job(job_.job, job_.format, capacities, force_map_merge);
}

void PlanStage::advance() {
  const proto::JobRecord& job = job_.job;
  const uint64_t capacity_version = job_.cluster.capacity_version;
  const bool needs_workers =
      job.input_bytes() > 0 || job.is_size_estimated() || !job.splits().empty();
  if (needs_workers && is_awaiting_workers()) return;
  if (std::exchange(planned_capacity_version_, capacity_version) == capacity_version) return;
  const std::vector<partition::WorkerCapacity> capacities = get_worker_capacities(job_.cluster);
  if (needs_workers && capacities.empty()) return;

  Result<proto::PlanChange> change = create_plan_change(capacities);
  if (!change.ok()) return report_impossible_plan(change.status());
  planned_capacity_version_.reset();
  if (planning_timer_.stop_timer()) job_.shortage.clear();
  proto::LogRecord record;
  *record.mutable_plan_change() = *std::move(change);
  job_.context.update_job(job, std::move(record));
  job_.context.record_event(
      job, "planned",
      fmt::format("workers={} maps={} ranges={} merge_fan_in={}", capacities.size(),
                  job.maps().total(), job.reduces().total(), job.plan().merge_fan_in()));
}

std::optional<proto::Plan> PlanStage::try_complete_plan(const partition::RankedRuns& runs) {
  const std::vector<partition::WorkerCapacity> capacities = get_worker_capacities(job_.cluster);
  if (runs.unit_count > 0 && capacities.empty()) return std::nullopt;
  Result<proto::Plan> plan = partition::complete_plan(
      job_.job, job_.format, capacities, runs.unit_count, runs.names.size(), runs.max_row_bytes);
  if (!plan.ok()) {
    report_impossible_plan(plan.status());
    return std::nullopt;
  }
  if (planning_timer_.stop_timer()) job_.shortage.clear();
  return *std::move(plan);
}

void PlanStage::check_worker_memory() {
  const proto::JobRecord& job = job_.job;
  // A new plan has other ranges, so a job that has written some waits longer.
  const Duration timeout =
      job.accepted_files().empty() ? kPolicy.shortage_timeout : kPolicy.storage_outage_timeout;
  const Cluster& cluster = job_.cluster;
  bool has_only_small_workers = false;
  uint64_t arena_bytes = 0;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!is_usable_worker(cluster, worker)) continue;
    has_only_small_workers = !has_memory_for_plan(worker, job.plan());
    if (!has_only_small_workers) break;
    arena_bytes = worker.hello.arena_bytes();
  }
  // The tasks of a commit fit every worker.
  if (!has_only_small_workers || job.phase() == proto::COMMIT) {
    memory_timer_.stop_timer();
    return;
  }
  if (job.request().stops_with_client()) return replan_local_job(arena_bytes);
  if (memory_timer_.update_elapsed_time(cluster.workers, job_.context.get_now()) < timeout) return;
  discard_plan(fmt::format("no worker has memory={} bytes", job.plan().min_worker_memory_bytes()));
}

// All workers of `sort` have `arena_bytes`, and no larger one will join. The job keeps its ranges
// if they fit, and else its runs.
void PlanStage::replan_local_job(uint64_t arena_bytes) {
  const proto::JobRecord& job = job_.job;
  if (is_awaiting_workers()) return;
  if (proto::is_sealed(job)) {
    if (const std::optional<proto::Plan> plan = partition::try_shrink_plan(
            job, job_.format, arena_bytes, partition::rank_runs(job).names.size())) {
      proto::LogRecord record;
      *record.mutable_plan_change()->mutable_plan() = *plan;
      job_.context.update_job(job, std::move(record));
      job_.context.record_event(job, "plan_shrunk",
                                fmt::format("memory={} bytes", plan->min_worker_memory_bytes()));
      job_.needs_restart = true;
      return;
    }
  }
  // The job loses no range for a plan that it cannot have.
  proto::JobRecord unplanned_job = job;
  unplanned_job.clear_plan();
  const Result<proto::PlanChange> change =
      partition::plan_job(unplanned_job, job_.format, get_worker_capacities(job_.cluster));
  if (!change.ok()) return report_impossible_plan(change.status());
  discard_plan(fmt::format("no worker has memory={} bytes", job.plan().min_worker_memory_bytes()));
}

void PlanStage::replan_after_scratch_error() {
  const proto::JobRecord& job = job_.job;
  if (!job_.error && job_.shortage.empty()) scratch_timer_.stop_timer();
  if (!job_.error || !(proto::has_code(*job_.error, proto::ErrorCode::kScratchFailed) ||
                       proto::has_code(*job_.error, proto::ErrorCode::kScratchExhausted))) {
    return;
  }
  // Each new plan marks another worker, so their number is bounded.
  const std::vector<WorkerIndex> large_indexes = list_replaceable_workers(job_);
  if (large_indexes.empty()) return;
  // As for lost workers, a job that has written ranges waits before it discards them.
  if (!job.accepted_files().empty() &&
      scratch_timer_.update_elapsed_time(job_.cluster.workers, job_.context.get_now()) <
          kPolicy.storage_outage_timeout) {
    job_.shortage = fmt::format("waiting for scratch on a worker with at least memory={} bytes: {}",
                                job.plan().min_worker_memory_bytes(), job_.error->message());
    return job_.error.reset();
  }
  for (const WorkerIndex index : large_indexes) {
    job_.cluster.workers.get_worker(index).scratch_failure_job_id = job.job_id();
  }
  discard_plan(fmt::format("scratch is full or failing on the workers with memory={} bytes: {}",
                           job.plan().min_worker_memory_bytes(), job_.error->message()));
  job_.error.reset();
}

void PlanStage::discard_plan(std::string reason) {
  const proto::JobRecord& job = job_.job;
  job_.context.record_event(job, "plan_discarded", std::move(reason));
  proto::LogRecord record;
  *record.mutable_request_change()->mutable_request() = job.request();
  record.mutable_request_change()->set_deadline_unix_ms(job.deadline_unix_ms());
  record.mutable_request_change()->set_request_tag(job.request_tag());
  record.mutable_request_change()->set_discards_plan(true);
  job_.context.update_job(job, std::move(record));
  job_.needs_restart = true;
}

}  // namespace rangesort::scheduler
