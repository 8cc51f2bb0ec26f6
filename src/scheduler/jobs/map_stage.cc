#include "scheduler/jobs/map_stage.h"

#include <algorithm>

#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/plan_stage.h"

namespace rangesort::scheduler {
namespace {

// Below this multiple of the input, scratch must also have space for reruns and for uneven
// placement, so maps compress even where that costs time.
constexpr uint64_t kAmpleScratchFactor = 2;

std::shared_ptr<const proto::CoordinatorMessage> create_context_message(
    const proto::JobRecord& job) {
  auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::JobContext& context = *message->mutable_job_context();
  context.set_job_id(job.job_id());
  context.set_key(job.request().key());
  context.set_record_size(job.request().record_size());
  context.set_run_count(job.plan().split_ends_size());
  *context.mutable_partitioning() = job.partitioning();
  context.mutable_partitioning()->clear_boundary_cut_indexes();
  return message;
}

}  // namespace

MapStage::MapStage(JobContext& job)
    : job_(job),
      run_count_(job.job.plan().split_ends_size()),
      context_message_(create_context_message(job.job)),
      ledger_(job),
      runs_(job.context, job.cluster, run_count_, job.job.partitioning().plan_hash()),
      tasks_(job.context, job.cluster, run_count_, create_policy()) {
  for (const Worker& worker : job.cluster.workers.get_workers()) {
    if (worker.is_connected()) handle_worker_joined(job.cluster.workers.get_worker(worker.index));
  }
  for (uint32_t run_id = 0; run_id < run_count_; ++run_id) {
    job.budget.add_task(get_split_bytes(run_id));
  }
  update_needs();
  update_placement();
}

TaskSet::Policy MapStage::create_policy() {
  return {.job_id = job_.job.job_id(),
          .kind = proto::MAP_TASK,
          .memory = {job_.job.plan().slot_bytes()},
          .fill_task =
              [this](proto::Task& task) {
                task.mutable_attempt()->set_task_hash(job_.job.partitioning().plan_hash());
                task.mutable_map()->set_needs_compression(needs_compression_);
                task.mutable_map()->set_record_terminator(
                    job_.job.request().input_options().record_terminator());
                job_.input.append_split_extents(task.attempt().index(),
                                                *task.mutable_map()->mutable_extents());
              },
          .rate_worker = [this](const Worker& worker,
                                uint32_t run_id) { return rate_worker(worker, run_id); },
          .handle_start =
              [this](Attempt& attempt, bool is_backup) {
                const uint32_t run_id = attempt.identity.index();
                const bool is_rerun = job_.job.runs().contains(run_id);
                job_.statistics.record_start(attempt, is_rerun, is_backup);
                if (is_rerun || is_backup) attempt.repeated_bytes = get_split_bytes(run_id);
              },
          .try_charge_budget =
              [this](uint32_t run_id) { return job_.budget.try_charge(get_split_bytes(run_id)); }};
}

uint64_t MapStage::get_split_bytes(uint32_t run_id) const {
  return job_.input.get_split_record_count(run_id) * job_.job.request().record_size();
}

Rating MapStage::rate_worker(const Worker& worker, uint32_t run_id) const {
  if (!has_memory_for_plan(worker, job_.job.plan()) ||
      std::ranges::count(runs_.get_holders(run_id), worker.index) != 0) {
    return Rating::kUnable;
  }
  const Health& health = job_.cluster.health.get_health(worker.index);
  // The new run would be lost from the start, and its map would run again.
  if (health.runs == Availability::kLost) return Rating::kSuspended;
  if (health.runs == Availability::kAtRisk || job_.cluster.workers.has_unroutable_address(worker)) {
    return Rating::kLastResort;
  }
  // A spare worker starts at once, whereas a reducer first finishes its upload.
  const bool are_reducers_waiting = proto::get_phase(job_.job) == proto::REDUCE;
  const bool is_avoided = (!are_reducers_waiting && worker.index < is_oversubscribed_.size() &&
                           is_oversubscribed_[worker.index]) ||
                          worker.heartbeat.scratch_free_bytes() < get_split_bytes(run_id);
  return is_avoided ? Rating::kAvoided : Rating::kPreferred;
}

void MapStage::update_placement() {
  const proto::JobRecord& job = job_.job;
  is_oversubscribed_ =
      find_oversubscribed_workers(job_.cluster, proto::MAP_TASK, [&](const Worker& worker) {
        return run_count_ > 0 && has_memory_for_plan(worker, job.plan()) &&
               worker.heartbeat.scratch_free_bytes() >= get_split_bytes(0);
      });
  needs_compression_ =
      sum_scratch_bytes(job_.cluster.workers, job.plan()) < kAmpleScratchFactor * job.input_bytes();
}

void MapStage::handle_tick() {
  // A slow holder may have become slower since its verdict.
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (job_.cluster.health.get_health(worker.index).state != HealthState::kSlow) continue;
    for (const uint32_t run_id : runs_.get_runs_on(worker.index)) {
      if (tasks_.get_need(run_id) < Need::kRelocation) update_need(run_id);
    }
  }
  if (tasks_.has_queued_tasks()) update_placement();
  tasks_.handle_tick();
}

void MapStage::handle_worker_joined(Worker& worker) {
  if (!has_memory_for_plan(worker, job_.job.plan())) return;
  job_.context.add_effect(SendMessage{worker.session_id, context_message_});
  runs_.subscribe_worker(worker.index);
  if (!worker.plan_hashes.insert(job_.job.partitioning().plan_hash()).second) {
    inventory_deadlines_[worker.index] =
        job_.context.get_now() + job_.context.get_policy().inventory_timeout;
  }
}

void MapStage::handle_worker_lost(const Worker& worker) {
  runs_.remove_worker(worker.index);
  inventory_deadlines_.erase(worker.index);
}

bool MapStage::is_awaiting_runs() const {
  return job_.cluster.workers.is_awaiting_workers() ||
         std::ranges::any_of(inventory_deadlines_, [&](const auto& entry) {
           return job_.context.get_now() < entry.second &&
                  job_.cluster.health.get_health(entry.first).runs != Availability::kLost;
         });
}

void MapStage::handle_inventory(const Worker& worker, const proto::RunInventory& inventory) {
  if (inventory.plan_hash() != job_.job.partitioning().plan_hash()) return;
  inventory_deadlines_.erase(worker.index);
  size_t adopted_count = 0;
  for (const proto::RunSummary& run : inventory.runs()) {
    if (!ledger_.try_adopt_run(run)) continue;
    runs_.add_copy(run.run_id(), worker.index);
    ++adopted_count;
  }
  if (adopted_count == 0) return;
  job_.context.record_event(
      job_.job, "runs_adopted",
      fmt::format("worker_id={} run_count={}", worker.get_id(), adopted_count));
}

void MapStage::handle_run_stored(const Worker& worker, const proto::RunSummary& run) {
  const bool is_holder = runs_.get_runs_on(worker.index).contains(run.run_id());
  if (ledger_.try_accept_run(run, worker, is_holder)) runs_.add_copy(run.run_id(), worker.index);
}

void MapStage::handle_run_lost(const Worker& worker, uint32_t run_id, const std::string& reason) {
  if (run_id >= run_count_ || !runs_.remove_copy(run_id, worker.index)) return;
  const std::string message =
      fmt::format("run_id={} worker_id={}: {}", run_id, worker.get_id(), reason);
  job_.context.record_event(job_.job, "run_lost", message);
  tasks_.record_failure(worker.index, run_id);
  const int accepted_count = job_.job.accepted_files_size();
  if (std::exchange(last_accepted_count_, accepted_count) != accepted_count) loss_counts_.clear();
  const uint32_t max_loss_count = job_.context.get_policy().max_losses_per_run;
  if (++loss_counts_[run_id] < max_loss_count) return;
  job_.error = proto::create_job_error(
      proto::ErrorCode::kScratchFailed,
      fmt::format("scratch lost a run {} times: {}", max_loss_count, message),
      worker.hello.scratch_path());
  job_.error->set_worker(worker.get_id());
}

bool MapStage::has_lasting_copy(uint32_t run_id) const {
  return std::ranges::any_of(runs_.get_holders(run_id), [&](WorkerIndex holder) {
    return job_.cluster.health.get_health(holder).runs != Availability::kLost &&
           !job_.cluster.workers.get_worker(holder).draining;
  });
}

bool MapStage::needs_holder(const Worker& worker) const {
  return are_runs_required_ &&
         std::ranges::any_of(runs_.get_runs_on(worker.index), [&](uint32_t run_id) {
           return runs_.find_best_holder(run_id) == worker.index;
         });
}

bool MapStage::is_rerun_faster_than_waiting(WorkerIndex holder, double bytes_per_second) {
  const proto::JobRecord& job = job_.job;
  const double remaining_fraction = 1 - 1.0 * job.accepted_files_size() / job.plan().range_count();
  const double unread_bytes = remaining_fraction * job.shuffle_bytes() /
                              std::max(job.runs_size(), 1) * runs_.get_runs_on(holder).size();
  // Reduces take at least as long as maps did, and a holder that keeps that pace delays nothing.
  const auto map_phase = job.phase_ms().find(proto::MAP);
  const std::chrono::duration<double> remaining_time =
      remaining_fraction * Duration(map_phase == job.phase_ms().end() ? 0 : map_phase->second) +
      tasks_.get_stragglers().get_median_duration().value_or(Duration());
  return unread_bytes > bytes_per_second * remaining_time.count();
}

Need MapStage::compute_need(uint32_t run_id) {
  if (!are_runs_required_) {
    // A running rerun continues, because the commit may revoke a range and need the run again.
    return tasks_.is_running(run_id) && !has_lasting_copy(run_id) ? Need::kOptional : Need::kNone;
  }
  const Availability availability = runs_.get_availability(run_id);
  if (availability == Availability::kLost) return Need::kRequired;
  if (!has_lasting_copy(run_id)) return Need::kRelocation;
  const auto is_at_risk = [&](WorkerIndex holder) {
    return job_.cluster.health.get_health(holder).runs == Availability::kAtRisk;
  };
  if (availability == Availability::kAvailable ||
      std::ranges::count_if(runs_.get_holders(run_id), is_at_risk) > 1) {
    return Need::kNone;
  }
  const WorkerIndex holder = *runs_.find_best_holder(run_id);
  const std::optional<double> rate = job_.cluster.health.get_serving().get_slow_rate(holder);
  if (!rate) return Need::kOptional;  // Nothing confirms that the holder is slow.
  return is_rerun_faster_than_waiting(holder, *rate) ? Need::kRelocation : Need::kNone;
}

void MapStage::update_need(uint32_t run_id) {
  tasks_.set_need(run_id, compute_need(run_id));
  if (tasks_.get_required_count() == 0) job_.shortage.clear();
  const std::optional<WorkerIndex> holder = runs_.find_best_holder(run_id);
  if (runs_.get_availability(run_id) == Availability::kLost ||
      (holder && job_.cluster.health.get_health(*holder).state >= HealthState::kUnreachable)) {
    delayed_run_ids_.insert(run_id);
  } else {
    delayed_run_ids_.erase(run_id);
  }
}

void MapStage::update_needs() {
  const bool are_required = proto::get_phase(job_.job) != proto::COMMIT;
  if (std::exchange(are_runs_required_, are_required) != are_required) {
    for (uint32_t run_id = 0; run_id < run_count_; ++run_id) update_need(run_id);
  }
  for (const uint32_t run_id : runs_.take_changed_runs()) update_need(run_id);
}

}  // namespace rangesort::scheduler
