#include "scheduler/jobs/run_recovery.h"

#include <algorithm>
#include <utility>

#include "partition/identity_hash.h"
#include "proto/job_error.h"
#include "scheduler/jobs/map_messages.h"
#include "scheduler/jobs/run_relocation.h"

namespace rangesort::scheduler {

bool RunRecovery::follow_phase() {
  const bool are_required = job_.job.phase() != proto::COMMIT;
  return std::exchange(are_runs_required_, are_required) != are_required;
}

void RunRecovery::record_lost_copy(const Worker& holder, RunName name, const std::string& reason) {
  const std::string message =
      fmt::format("run_name={:016x} worker_id={}: {}", name, holder.get_id(), reason);
  job_.context.record_event(job_.job, "run_lost", message);
  const int accepted_count = job_.job.accepted_files_size();
  if (std::exchange(last_accepted_count_, accepted_count) != accepted_count) loss_counts_.clear();
  const uint32_t max_loss_count = kPolicy.max_losses_per_run;
  if (++loss_counts_[name] < max_loss_count) return;
  job_.error = proto::create_job_error(
      proto::ErrorCode::kScratchFailed,
      fmt::format("scratch lost a run {} times: {}", max_loss_count, message),
      holder.hello.scratch_path());
  job_.error->set_worker(holder.get_id());
}

bool RunRecovery::has_available_copy(RunName name) const {
  return std::ranges::any_of(runs_.get_holders(name), [&](WorkerIndex holder) {
    return job_.cluster.health.get_health(holder).runs != Availability::kLost &&
           !job_.cluster.workers.get_worker(holder).draining;
  });
}

bool RunRecovery::needs_holder(const Worker& worker) const {
  return are_runs_required_ && !may_discard_runs(job_.cluster, job_.job, worker) &&
         std::ranges::any_of(runs_.get_runs_on(worker.index), [&](RunName name) {
           return runs_.find_best_holder(name) == worker.index && !storage_.needs_no_holder(name);
         });
}

bool RunRecovery::is_rerun_faster_than_waiting(WorkerIndex holder) {
  const auto slowness = job_.cluster.health.get_serving().get_slowness(holder);
  if (!slowness) return false;
  const proto::JobRecord& job = job_.job;
  const double remaining_fraction = 1 - 1.0 * job.accepted_files_size() / job.plan().range_count();
  const double unread_bytes = remaining_fraction * job.shuffle_bytes() /
                              std::max<size_t>(catalog_.get_run_count(), 1) *
                              runs_.get_runs_on(holder).size();
  // Reduces take at least as long as maps did, and a holder that keeps that pace delays nothing.
  const auto map_phase = job.phase_ms().find(proto::MAP);
  const std::chrono::duration<double> remaining_time =
      remaining_fraction * Duration(map_phase == job.phase_ms().end() ? 0 : map_phase->second) +
      maps_.get_stragglers().get_median_duration().value_or(Duration());
  const double relative_speed = slowness->bytes_per_second * remaining_time.count() / unread_bytes;
  return slowness->duration * (1 - relative_speed) > kPolicy.max_holder_delay;
}

Need RunRecovery::compute_run_need(RunName name, bool is_running) {
  if (storage_.replaces_map(name)) return Need::kNone;
  const Availability availability = runs_.get_availability(name);
  if (!are_runs_required_) {
    // A running rerun continues, because the commit may revoke a range and need the run again.
    const bool has_healthy_copy =
        availability == Availability::kAvailable && has_available_copy(name);
    return is_running && !has_healthy_copy ? Need::kOptional : Need::kNone;
  }
  if (availability == Availability::kLost) return Need::kRequired;
  if (!has_available_copy(name) || spreader_.must_move(name)) return Need::kRelocation;
  // A suspect holder may run only briefly, and reducers that yield their memory to reruns stop
  // reporting an unreachable one. So a running rerun continues until a holder has fully recovered.
  const auto has_recovered = [&](WorkerIndex holder) {
    return job_.cluster.is_responsive(holder) &&
           !job_.cluster.health.get_links().is_reported(holder);
  };
  if (is_running && std::ranges::none_of(runs_.get_holders(name), has_recovered)) {
    return Need::kOptional;
  }
  const auto is_at_risk = [&](WorkerIndex holder) {
    return job_.cluster.health.get_health(holder).runs == Availability::kAtRisk;
  };
  if (availability == Availability::kAvailable ||
      std::ranges::count_if(runs_.get_holders(name), is_at_risk) > 1) {
    return Need::kNone;
  }
  const WorkerIndex holder = *runs_.find_best_holder(name);
  if (is_rerun_faster_than_waiting(holder)) return Need::kRelocation;
  // Otherwise it is or was only slow, and still serves its runs.
  const bool is_unreachable =
      job_.cluster.health.get_health(holder).state >= HealthState::kUnreachable;
  return is_unreachable || is_running ? Need::kOptional : Need::kNone;
}

RunRecovery::Demand RunRecovery::assess_runs(std::span<const RunName> names, bool is_mapped,
                                             bool is_running) {
  Demand demand = {is_mapped ? Need::kNone : Need::kRequired};
  for (const RunName name : names) {
    const Need need = compute_run_need(name, is_running);
    const Availability availability = runs_.get_availability(name);
    // A map that must read the split anyway saves the later move of a run that is at risk.
    if (need != Need::kNone || (!is_mapped && availability == Availability::kAtRisk)) {
      demand.missing_names.push_back(name);
    }
    demand.need = std::max(demand.need, need);
    demand.has_lost_run |= availability == Availability::kLost && !storage_.replaces_map(name);
    demand.delays_reducers = demand.delays_reducers || availability == Availability::kLost ||
                             job_.cluster.health.get_health(*runs_.find_best_holder(name)).state >=
                                 HealthState::kUnreachable;
  }
  std::ranges::sort(demand.missing_names);
  return demand;
}

RunRecovery::Demand RunRecovery::assess_split(uint32_t split_index) {
  const RunCatalog::Entry& entry = catalog_.get_entry(split_index);
  std::vector<RunName> names;
  names.reserve(entry.stored_bytes_by_run.size());
  for (const auto& [name, stored_bytes] : entry.stored_bytes_by_run) names.push_back(name);
  return assess_runs(names, entry.is_mapped, maps_.is_running(split_index));
}

void RunRecovery::try_divide_split(uint32_t split_index) {
  const RunCatalog::Entry& entry = catalog_.get_entry(split_index);
  Division division = {job_.cluster.run_starts.find_starts(entry.split.id())};
  // A stream that needs a large worker would only fail on the others again.
  if (!entry.is_mapped || division.starts == nullptr || divisions_.contains(split_index) ||
      indivisible_indexes_.contains(split_index) ||
      maps_.get_arena_failures().contains(split_index)) {
    return;
  }
  const uint64_t split_hash =
      compute_map_hash(job_.job.request(), entry.split.id(), entry.version_hash);
  for (Segment& segment : divide_split(job_.job.mapped_splits().at(entry.split.id()),
                                       catalog_.get_extents(split_index).size(), *division.starts,
                                       job_.format.get_unit_size())) {
    const uint64_t task_hash =
        partition::IdentityHash(split_hash)
            .add_values({segment.get_first_run_index(), segment.run_names.size()})
            .get_hash();
    const auto [task, is_new] = task_indexes_by_hash_.try_emplace(task_hash);
    if (is_new) {
      task->second = maps_.add_task();
      segment_tasks_.push_back({split_index, task_hash});
    }
    get_segment_task(task->second).segment = std::move(segment);
    division.task_indexes.push_back(task->second);
  }
  divisions_[split_index] = std::move(division);
}

std::span<const uint32_t> RunRecovery::list_segment_tasks(uint32_t split_index) const {
  const auto division = divisions_.find(split_index);
  if (division == divisions_.end()) return {};
  return division->second.task_indexes;
}

bool RunRecovery::update_segments(uint32_t split_index) {
  bool is_needed = false;
  for (const uint32_t task_index : list_segment_tasks(split_index)) {
    SegmentTask& task = get_segment_task(task_index);
    Demand demand =
        assess_runs(task.segment.run_names, /*is_mapped=*/true, maps_.is_running(task_index));
    task.missing_names = std::move(demand.missing_names);
    maps_.set_need(task_index, demand.need);
    is_needed |= demand.need != Need::kNone;
  }
  if (!is_needed) end_division(split_index);
  return is_needed;
}

bool RunRecovery::has_running_segment(uint32_t split_index) const {
  return std::ranges::any_of(list_segment_tasks(split_index),
                             [&](uint32_t task_index) { return maps_.is_running(task_index); });
}

void RunRecovery::end_division(uint32_t split_index) {
  for (const uint32_t task_index : list_segment_tasks(split_index)) {
    maps_.set_need(task_index, Need::kNone);
    get_segment_task(task_index).segment = {};
  }
  divisions_.erase(split_index);
}

void RunRecovery::forbid_division(uint32_t split_index) {
  indivisible_indexes_.insert(split_index);
  end_division(split_index);
}

const RunRecovery::SegmentTask* RunRecovery::find_segment_task(uint32_t task_index) const {
  const uint32_t split_count = catalog_.get_split_count();
  return task_index < split_count ? nullptr : &segment_tasks_[task_index - split_count];
}

std::optional<uint32_t> RunRecovery::find_task_by_hash(uint64_t task_hash) const {
  const auto task = task_indexes_by_hash_.find(task_hash);
  return task == task_indexes_by_hash_.end() ? std::nullopt : std::optional(task->second);
}

std::optional<uint32_t> RunRecovery::find_task_of_run(uint32_t split_index, RunName name) const {
  for (const uint32_t task_index : list_segment_tasks(split_index)) {
    if (std::ranges::count(find_segment_task(task_index)->segment.run_names, name) > 0)
      return task_index;
  }
  return std::nullopt;
}

}  // namespace rangesort::scheduler
