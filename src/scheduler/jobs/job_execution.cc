#include "scheduler/jobs/job_execution.h"

#include "partition/input_checksums.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "scheduler/jobs/status_builder.h"
#include "sort/file_digests.h"

namespace rangesort::scheduler {

JobExecution::JobExecution(Context& context, Cluster& cluster, const proto::JobRecord& job,
                           proto::JobDetails& details)
    : job_(context, cluster, job, details),
      recheck_(job_),
      commit_(job_, recheck_),
      planning_(job_),
      barrier_sequence_(job.state() == proto::RUNNING ? 0 : context.get_last_sequence()) {}

bool JobExecution::needs_new_plan() const {
  const proto::JobRecord& job = job_.job;
  // A decided commit needs no task, so it is finished under any plan.
  return recheck_.needs_new_plan() || remeasurement_ == Remeasurement::kWithoutPlan ||
         (measuring_ && measuring_->needs_new_plan()) ||
         (job.has_plan() && job.plan().format_version() < partition::kPlanFormatVersion &&
          !(job.commit_decided() && proto::get_phase(job) == proto::COMMIT));
}

void JobExecution::advance_stages() {
  if (!job_.error && !needs_new_plan()) recheck_.advance();
  if (job_.error || needs_new_plan()) return;
  if (!needs_restart()) advance_data_stages();
  if (job_.error || needs_restart()) return;
  for (const uint32_t range_index : commit_.advance()) {
    if (reduces_) reduces_->rerun_range(range_index);
  }
  if (job_.error || is_published() || needs_new_plan()) return;
  recheck_.advance();  // The commit's listing may have found other versions.
  if (maps_) maps_->update_needs();
  if (maps_ && commit_.get_state() != OutputCommit::State::kPreparing &&
      !maps_->is_awaiting_runs()) {
    if (!recheck_.is_active()) maps_->get_tasks().assign_tasks();
    if (reduces_) {
      maps_->get_runs().send_locations();
      reduces_->get_tasks().assign_tasks();
    }
  }
  job_.statistics.append_changes(/*is_rebalancing=*/rebalancing_.has_value());
}

// Each stage ends by logging what the next one needs, which changes the job's phase.
void JobExecution::advance_data_stages() {
  const auto is_in_phase = [this](proto::Phase phase) {
    return !job_.error && proto::get_phase(job_.job) == phase;
  };
  if (!proto::is_size_known(job_.job.size_state())) {
    if (!measuring_) measuring_.emplace(job_);
    return measuring_->advance();
  }
  if (is_in_phase(proto::PLAN)) planning_.advance();
  if (is_in_phase(proto::SAMPLE)) {
    if (!sampling_) sampling_.emplace(job_);
    sampling_->advance();
    if (is_in_phase(proto::SAMPLE)) return;
    sampling_.reset();
    barrier_sequence_ = job_.context.get_last_sequence();
  }
  if (!job_.job.has_partitioning() || !job_.context.is_durable(barrier_sequence_)) return;
  if (!maps_) maps_.emplace(job_);
  if (!is_in_phase(proto::MAP)) {
    if (!reduces_) reduces_.emplace(job_);
    return;
  }
  if (!rebalancing_) {
    if (!maps_->get_ledger().is_complete()) return;
    if ((job_.error = partition::find_corrupt_input(job_.job))) return;
    if ((job_.error = sort::find_duplicate_input(job_.job))) return;
    rebalancing_.emplace(job_, *maps_);
  }
  rebalancing_->advance();
  if (is_in_phase(proto::MAP)) return;
  rebalancing_.reset();
  barrier_sequence_ = job_.context.get_last_sequence();
}

void JobExecution::handle_tick() {
  job_.statistics.record_progress(compute_progress());
  if (measuring_) measuring_->get_tasks().handle_tick();
  if (sampling_) sampling_->get_tasks().handle_tick();
  if (rebalancing_) rebalancing_->handle_tick();
  if (TaskSet* digests = recheck_.find_tasks()) digests->handle_tick();
  if (!maps_) return;
  maps_->handle_tick();
  if (!reduces_) return;
  // A reducer that waits for a holder is not slow, and a backup would wait too.
  WorkerHealth& health = job_.cluster.health;
  if (maps_->is_delaying_reducers() || health.get_serving().is_delaying_reducers() ||
      health.get_links().is_failure_widespread()) {
    reduces_->get_tasks().get_stragglers().restart_clock();
  }
  reduces_->handle_tick();
}

void JobExecution::restart_timeouts() {
  for (TaskSet* tasks : list_task_sets()) tasks->get_stragglers().restart_clock();
}

TaskSet* JobExecution::find_task_set(proto::TaskKind kind) {
  if (kind == proto::MEASURE_TASK && measuring_) return &measuring_->get_tasks();
  if (kind == proto::SAMPLE_TASK && sampling_) return &sampling_->get_tasks();
  if (kind == proto::MAP_TASK && maps_) return &maps_->get_tasks();
  if (kind == proto::QUERY_TASK && rebalancing_) return rebalancing_->find_tasks();
  if (kind == proto::REDUCE_TASK && reduces_) return &reduces_->get_tasks();
  return kind == proto::DIGEST_TASK ? recheck_.find_tasks() : nullptr;
}

std::vector<TaskSet*> JobExecution::list_task_sets() {
  std::vector<TaskSet*> task_sets;
  for (const proto::TaskKind kind : {proto::MEASURE_TASK, proto::SAMPLE_TASK, proto::MAP_TASK,
                                     proto::QUERY_TASK, proto::REDUCE_TASK, proto::DIGEST_TASK}) {
    if (TaskSet* tasks = find_task_set(kind)) task_sets.push_back(tasks);
  }
  return task_sets;
}

bool JobExecution::try_adopt_attempt(Attempt& attempt) {
  const proto::JobRecord& job = job_.job;
  const proto::Attempt& identity = attempt.identity;
  // The session that has just ended may have held the only copy of this attempt's run.
  if (maps_) maps_->update_needs();
  TaskSet* tasks = find_task_set(identity.kind());
  if (tasks == nullptr || identity.job_id() != job.job_id() ||
      tasks->get_need(identity.index()) == Need::kNone) {
    return false;
  }
  const bool is_current =
      identity.kind() == proto::REDUCE_TASK
          ? identity.task_hash() == partition::compute_range_hash(job, identity.index())
          : identity.kind() == proto::MAP_TASK &&
                identity.task_hash() == job.partitioning().plan_hash();
  if (identity.kind() == proto::MEASURE_TASK ? !measuring_->is_current(identity) : !is_current) {
    return false;
  }
  tasks->adopt_attempt(attempt);
  job_.statistics.record_adoption(attempt);
  return true;
}

void JobExecution::handle_worker_joined(Worker& worker) {
  if (maps_) maps_->handle_worker_joined(worker);
}

void JobExecution::handle_worker_changed(const Worker& worker) {
  for (TaskSet* tasks : list_task_sets()) tasks->handle_health_changed(worker.index);
  if (maps_) maps_->get_runs().handle_holder_changed(worker.index);
  if (reduces_) reduces_->handle_worker_changed(worker.index);
}

void JobExecution::handle_worker_disconnected(const Worker& worker) {
  if (maps_) maps_->handle_worker_lost(worker);
}

void JobExecution::handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result) {
  job_.statistics.record_end(attempt, result);
  const proto::Attempt& identity = attempt.identity;
  TaskSet* tasks = find_task_set(identity.kind());
  if (tasks == nullptr || !tasks->owns_attempt(attempt)) return;
  if (result == nullptr) return tasks->handle_loss(attempt);
  if (result->has_failure()) {
    job_.context.record_event(
        job_.job, "task_failed",
        fmt::format("kind={} index={} worker_id={}: {}", proto::TaskKind_Name(identity.kind()),
                    identity.index(),
                    job_.cluster.workers.get_worker(attempt.worker_index).get_id(),
                    result->failure().message()));
    if (tasks->handle_failure(attempt, result->failure())) {
      handle_final_failure(attempt, result->failure());
    }
    if (identity.kind() == proto::REDUCE_TASK) commit_.handle_reduce_failure();
    return;
  }
  if (identity.kind() == proto::MAP_TASK) job_.shortage.clear();
  tasks->handle_success(attempt);
  if (identity.kind() == proto::MEASURE_TASK && measuring_) measuring_->handle_result(*result);
  if (identity.kind() == proto::SAMPLE_TASK && sampling_) sampling_->handle_result(*result);
  if (identity.kind() == proto::QUERY_TASK && rebalancing_) rebalancing_->handle_result(*result);
  if (identity.kind() == proto::DIGEST_TASK) recheck_.handle_digests(*result);
}

void JobExecution::handle_final_failure(const Attempt& attempt, const proto::TaskFailure& failure) {
  const uint32_t index = attempt.identity.index();
  if (attempt.identity.kind() == proto::QUERY_TASK && rebalancing_) {
    return rebalancing_->handle_final_failure(index, failure);
  }
  proto::JobError error = proto::convert_to_job_error(
      failure, job_.cluster.workers.get_worker(attempt.worker_index).get_id());
  if (attempt.identity.kind() == proto::DIGEST_TASK
          ? recheck_.try_recover_digest(index, failure)
          : recheck_.try_recover_task(attempt, failure, error)) {
    return;
  }
  if (!needs_restart()) remeasurement_ = request_remeasurement(job_, failure);
  if (needs_restart()) return;
  // The logged measurement is of no use to a resumed job.
  if (failure.cause() == proto::TaskFailure::INPUT_MISSTATED) error.set_retryable(false);
  if (attempt.identity.kind() == proto::MAP_TASK && maps_ &&
      failure.cause() != proto::TaskFailure::INPUT_CHANGED &&
      !maps_->get_runs().get_holders(index).empty()) {
    // The run is intact on a worker that is paused, cut off or draining.
    if (maps_->get_runs().get_availability(index) != Availability::kLost) return;
    job_.shortage =
        fmt::format("waiting for the holder of run_id={}, whose map fails on all other workers: {}",
                    index, error.message());
  } else if (failure.cause() == proto::TaskFailure::SCRATCH_FULL) {
    job_.report_shortage(std::move(error));
  } else {
    job_.error = std::move(error);
  }
}

void JobExecution::handle_worker_message(const Worker& worker,
                                         const proto::WorkerMessage& message) {
  if (!maps_) return;
  const uint64_t plan_hash = job_.job.partitioning().plan_hash();
  if (message.result().has_run() && !message.result().has_failure()) {
    if (message.result().attempt().task_hash() != plan_hash) return;
    maps_->handle_run_stored(worker, message.result().run());
  } else if (message.has_inventory()) {
    maps_->handle_inventory(worker, message.inventory());
  } else if (message.has_runs_lost() && message.runs_lost().plan_hash() == plan_hash) {
    for (const uint32_t run_id : message.runs_lost().run_ids()) {
      maps_->handle_run_lost(worker, run_id, message.runs_lost().reason());
    }
  }
}

void JobExecution::handle_range_accepted(uint32_t range_index) {
  if (reduces_) reduces_->get_tasks().set_need(range_index, Need::kNone);
}

size_t JobExecution::count_runs_on(WorkerIndex index) {
  return maps_ ? maps_->get_runs().get_runs_on(index).size() : 0;
}

bool JobExecution::needs_worker(const Worker& worker) const {
  return maps_ && (maps_->is_awaiting_runs() || maps_->needs_holder(worker));
}

double JobExecution::compute_progress() {
  return compute_job_progress(job_.job, maps_ ? maps_->get_tasks().sum_progress() : 0,
                              rebalancing_ ? rebalancing_->get_progress() : 0,
                              reduces_ ? reduces_->get_tasks().sum_progress() : 0);
}

void JobExecution::fill_status(proto::JobStatus& status) {
  job_.statistics.fill_status(compute_progress(), describe_blocked_job(job_, list_task_sets()),
                              status);
}

void JobExecution::fill_worker_status(const Worker& worker, proto::WorkerStatus& status) {
  status.set_run_count(count_runs_on(worker.index));
  if (!has_memory_for_plan(worker, job_.job.plan())) {
    status.set_problem(fmt::format("it has memory={} bytes, but the job's tasks need memory={}",
                                   worker.hello.memory_bytes(),
                                   job_.job.plan().min_worker_memory_bytes()));
  }
  for (const TaskSet* tasks : list_task_sets()) {
    if (!status.problem().empty()) break;
    status.set_problem(job_.cluster.health.get_history(worker.index, tasks->get_kind()).last_error);
  }
}

void JobExecution::check_invariants() {
  for (const TaskSet* tasks : list_task_sets()) tasks->check_invariants();
}

}  // namespace rangesort::scheduler
