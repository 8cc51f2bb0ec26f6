#include "scheduler/jobs/run_relocation.h"

#include <algorithm>
#include <set>

#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "proto/run_storage.h"
#include "scheduler/jobs/map_messages.h"
#include "scheduler/jobs/plan_stage.h"
#include "scheduler/jobs/run_storage.h"

namespace rangesort::scheduler {
namespace {

// A map waits for cuts, but its runs are valid under any. So a job without cuts has one partition.
std::shared_ptr<const proto::CoordinatorMessage> create_relocation_context(
    const proto::JobRecord& job) {
  auto message = std::make_shared<proto::CoordinatorMessage>(
      *create_context_message(job, /*requests_inventory=*/true));
  message->mutable_job_context()->mutable_partitioning();
  return message;
}

}  // namespace

bool has_target_worker(const Cluster& cluster, const proto::JobRecord& job) {
  return cluster.workers.is_awaiting_workers() ||
         std::ranges::any_of(cluster.workers.get_workers(), [&](const Worker& worker) {
           return is_usable_worker(cluster, worker) && has_memory_for_plan(worker, job.plan());
         });
}

bool may_discard_runs(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker) {
  return worker.discards_runs && !has_target_worker(cluster, job);
}

bool needs_relocation(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker) {
  return !job.released() && job.phase() != proto::COMMIT && !job.mapped_splits().empty() &&
         worker.run_set_ids.contains(job.run_set_id()) &&
         !worker.relocated_job_ids.contains(job.job_id()) &&
         !may_discard_runs(cluster, job, worker);
}

bool is_relocation_due(const Cluster& cluster, const proto::JobRecord& job, const Worker& worker,
                       Instant now) {
  const auto failure = worker.failed_relocations.find(job.job_id());
  if (failure == worker.failed_relocations.end()) return true;
  const Instant failure_time = failure->second.time;
  return (proto::has_run_storage(job) || has_target_worker(cluster, job)) &&
         (now - failure_time >= kPolicy.hang_timeout ||
          std::ranges::any_of(cluster.workers.get_workers(),
                              [&](const Worker& other) { return other.join_time > failure_time; }));
}

RunRelocation::RunRelocation(Context& context, Cluster& cluster, const proto::JobRecord& job)
    : context_(context),
      cluster_(cluster),
      job_id_(job.job_id()),
      run_set_id_(job.run_set_id()),
      context_message_(create_relocation_context(job)) {
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (worker.is_connected()) handle_worker_joined(cluster.workers.get_worker(worker.index));
  }
}

void RunRelocation::handle_worker_joined(Worker& worker) {
  context_.add_effect(SendMessage{worker.session_id, context_message_});
  if (!worker.run_set_ids.insert(run_set_id_).second) {
    inventory_deadlines_[worker.index] = context_.get_now() + kPolicy.inventory_timeout;
  }
}

void RunRelocation::handle_inventory(const Worker& worker, const proto::RunInventory& inventory) {
  if (tasks_ || inventory.run_set_id() != run_set_id_ || inventory.is_continuation()) return;
  inventory_deadlines_.erase(worker.index);
  for (const proto::StoredRun& run : inventory.runs()) {
    run_names_by_worker_[worker.index].push_back(run.name());
  }
}

std::set<RunName> RunRelocation::list_missing_names(const proto::JobRecord& job) const {
  std::set<RunName> missing_names;
  for (const auto& [index, names] : run_names_by_worker_) {
    if (!cluster_.workers.get_worker(index).draining || !cluster_.is_responsive(index)) continue;
    missing_names.insert(names.begin(), names.end());
  }
  for (const auto& [index, names] : run_names_by_worker_) {
    const Worker& worker = cluster_.workers.get_worker(index);
    if (!worker.is_connected() || worker.draining) continue;
    for (const RunName name : names) missing_names.erase(name);
  }
  std::erase_if(missing_names, [&](RunName name) { return job.run_objects().contains(name); });
  return missing_names;
}

// Asks each draining holder once per session, whenever its drain starts.
void RunRelocation::request_uploads(const proto::JobRecord& job) {
  std::optional<std::set<RunName>> missing_names;
  for (const auto& [index, names] : run_names_by_worker_) {
    const Worker& worker = cluster_.workers.get_worker(index);
    if (!worker.draining || !cluster_.is_responsive(index) ||
        !requested_sessions_.insert(worker.session_id).second) {
      continue;
    }
    if (!missing_names) missing_names = list_missing_names(job);
    proto::RunStorageRequest request;
    for (const RunName name : names) {
      if (!missing_names->contains(name)) continue;
      SessionId& session_id = upload_sessions_[name];
      if (cluster_.workers.find_by_session(session_id) != nullptr) continue;
      session_id = worker.session_id;
      request.add_uploaded_run_names(name);
    }
    if (request.uploaded_run_names().empty()) continue;
    upload_progress_time_ = context_.get_now();
    send_run_storage_request(context_, job, worker, std::move(request));
  }
}

bool RunRelocation::advance_uploads(const proto::JobRecord& job) {
  if (proto::has_run_storage(job)) request_uploads(job);
  return context_.get_now() - upload_progress_time_ < kPolicy.hang_timeout &&
         std::ranges::any_of(upload_sessions_, [&](const auto& entry) {
           return cluster_.workers.find_by_session(entry.second) != nullptr;
         });
}

void RunRelocation::handle_report(const Worker& worker, const proto::RunStorageReport& report) {
  if (report.run_set_id() != run_set_id_ || !report.is_upload()) return;
  upload_progress_time_ = context_.get_now();
  upload_sessions_.erase(report.run().name());
  if (report.error().empty()) return;
  last_error_ = report.error();
  std::erase_if(upload_sessions_,
                [&](const auto& entry) { return entry.second == worker.session_id; });
}

void RunRelocation::create_tasks(const proto::JobRecord& job) {
  const std::set<RunName> missing_names = list_missing_names(job);
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (!worker.draining || !cluster_.is_responsive(worker.index)) continue;
    has_last_copy_[worker.index] =
        std::ranges::any_of(run_names_by_worker_[worker.index],
                            [&](RunName name) { return missing_names.contains(name); });
  }
  run_names_by_worker_.clear();
  const proto::PinnedInputs inputs(job);
  const float scratch_load = compute_scratch_load(context_, cluster_, job);
  for (const proto::Split& split : job.splits()) {
    const auto result = job.mapped_splits().find(split.id());
    if (result == job.mapped_splits().end()) continue;
    proto::MapTask map = create_map_task(job, split, partition::get_split_extents(inputs, split));
    map.set_version_hash(partition::compute_version_hash(split, map.extents()));
    map.set_ignores_versions(proto::is_sealed(job));
    if (!map.ignores_versions() && map.version_hash() != result->second.version_hash()) continue;
    map.set_scratch_load(scratch_load);
    for (const proto::RunSummary& run : result->second.runs()) {
      if (!missing_names.contains(run.name())) map.add_skipped_run_names(run.name());
    }
    if (map.skipped_run_names_size() < result->second.runs_size()) maps_.push_back(std::move(map));
  }
  tasks_.emplace(context_, cluster_, maps_.size(),
                 TaskSet::Policy{.job_id = job_id_,
                                 .kind = proto::MAP_TASK,
                                 .memory = {job.plan().slot_bytes()},
                                 .fill_task =
                                     [this, request = job.request()](proto::Task& task) {
                                       const proto::MapTask& map = maps_[task.attempt().index()];
                                       task.mutable_attempt()->set_task_hash(compute_map_hash(
                                           request, map.split_id(), map.version_hash()));
                                       *task.mutable_map() = map;
                                     },
                                 .rate_worker =
                                     [plan = job.plan()](const Worker& worker, uint32_t /*index*/) {
                                       return has_memory_for_plan(worker, plan) ? Rating::kPreferred
                                                                                : Rating::kUnable;
                                     },
                                 .try_charge_budget = [](uint32_t, bool) { return false; }});
  for (uint32_t index = 0; index < maps_.size(); ++index) tasks_->set_need(index, Need::kRequired);
}

void RunRelocation::handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result) {
  if (!tasks_ || !tasks_->owns_attempt(attempt)) return;
  if (result == nullptr) return tasks_->handle_loss(attempt);
  if (result->has_failure()) {
    last_error_ = result->failure().message();
    // Retries of each map would delay the drain by minutes if the input was deleted.
    const bool is_unreadable = result->failure().cause() == proto::TaskFailure::INPUT_UNREADABLE;
    if (is_unreadable && has_unreadable_input_) {
      tasks_->handle_loss(attempt);
    } else if (!tasks_->handle_failure(attempt, result->failure())) {
      return;
    }
    has_unreadable_input_ |= is_unreadable;
  } else {
    tasks_->handle_success(attempt);
    ++success_count_;
  }
  tasks_->set_need(attempt.identity.index(), Need::kNone);
}

bool RunRelocation::try_finish(const proto::JobRecord& job) {
  const Instant now = context_.get_now();
  if (!tasks_) {
    if (cluster_.workers.is_awaiting_workers() ||
        std::ranges::any_of(inventory_deadlines_,
                            [&](const auto& entry) { return now < entry.second; }) ||
        advance_uploads(job)) {
      return false;
    }
    create_tasks(job);
  }
  if (tasks_->get_required_count() > 0 && has_target_worker(cluster_, job) &&
      now - tasks_->get_progress_time() < kPolicy.hang_timeout) {
    tasks_->assign_tasks();
    return false;
  }
  if (!maps_.empty()) {
    const bool has_error = success_count_ < maps_.size() && !last_error_.empty();
    context_.record_event(
        job, "runs_relocated",
        fmt::format("map_count={} failed_count={}{}", maps_.size(), maps_.size() - success_count_,
                    has_error ? ": " + last_error_ : ""));
  }
  for (const auto& [index, has_last_copy] : has_last_copy_) {
    Worker& holder = cluster_.workers.get_worker(index);
    if (success_count_ == maps_.size() || !has_last_copy || holder.discards_runs) {
      holder.relocated_job_ids.insert(job_id_);
    } else {
      holder.failed_relocations[job_id_] = {
          now, last_error_.empty() ? "no other worker can recompute them" : last_error_};
    }
  }
  return true;
}

}  // namespace rangesort::scheduler
