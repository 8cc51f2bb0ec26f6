#include "scheduler/jobs/job_execution.h"

#include <algorithm>

#include "partition/mapped_input.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {

JobExecution::JobExecution(Context& context, Cluster& cluster, const proto::JobRecord& job,
                           proto::JobDetails& details, InheritedMaps maps)
    : job_(context, cluster, job, details),
      commit_(job_),
      planning_(job_),
      inherited_results_(std::move(maps.results)),
      inherited_failures_(std::move(maps.input_failures)),
      inherited_progress_time_(maps.progress_time),
      inherited_group_id_(cluster.attempts.create_group()) {
  for (Attempt* attempt : maps.attempts)
    cluster.attempts.add_to_group(inherited_group_id_, *attempt);
}

JobExecution::InheritedMaps JobExecution::take_maps() {
  MapStage::FailuresByTaskHash failures =
      maps_ ? maps_->export_input_failures() : std::move(inherited_failures_);
  // A job that restarts itself has listed its input after these failures, unless it is a
  // preparation. A submission retries bad files, but its listing may precede a change.
  // A part of text whose start is unproved would fail again in each round of retries.
  std::erase_if(failures, [&](const auto& entry) {
    return job_.needs_restart ? !job_.job.request().prepare() && !entry.second.has_text_part()
                              : entry.second.cause() != proto::TaskFailure::INPUT_CHANGED;
  });
  // A new plan is no progress of the maps that continue.
  std::optional<Instant> progress_time = maps_ ? std::nullopt : inherited_progress_time_;
  if (maps_ && maps_->get_tasks().get_running_count() > 0) {
    for (const TaskSet* tasks : list_task_sets())
      progress_time = std::max(progress_time.value_or(Instant()), tasks->get_progress_time());
  }
  return {maps_ ? maps_->get_tasks().take_attempts()
                : job_.cluster.attempts.take_attempts(inherited_group_id_),
          std::move(inherited_results_), std::move(failures), progress_time};
}

void JobExecution::advance_stages() {
  if (job_.context.is_deferring_steps()) return;
  if (!is_interrupted()) advance_mapping();
  planning_.replan_after_scratch_error();
  if (is_interrupted()) return;
  const std::vector<uint32_t> revoked_indexes = commit_.advance();
  for (const uint32_t range_index : revoked_indexes) {
    if (reduces_) reduces_->rerun_range(range_index);
  }
  if (maps_ && !revoked_indexes.empty()) maps_->handle_ranges_revoked();
  if (is_interrupted() || is_published()) return;
  // The inventories give the stored sizes of the runs that these maps skipped.
  if (maps_ && !inherited_results_.empty() && !maps_->is_awaiting_runs())
    maps_->add_results(std::exchange(inherited_results_, {}));
  if (maps_) maps_->update_needs();
  if (maps_ && !is_interrupted() && commit_.get_state() != OutputCommit::State::kPreparing) {
    if (job_.job.phase() == proto::MAP || job_.job.phase() == proto::REBALANCE) advance_sealing();
    if (!is_interrupted()) assign_tasks();
  }
  job_.statistics.append_changes();
}

// Each stage ends by logging what the next one needs, which changes the job's phase.
void JobExecution::advance_mapping() {
  const proto::JobRecord& job = job_.job;
  if (job.phase() == proto::PLAN) {
    planning_.advance();
    plan_sequence_ = job_.context.get_last_sequence();
    if (job.phase() != proto::PLAN) job_.context.record_long_step(job);
    if (job_.context.is_deferring_steps()) return;
  }
  if (job.phase() == proto::PLAN || !job.has_plan()) return;
  if (job.phase() == proto::SAMPLE && !sampling_) {
    sampling_.emplace(job_);
    job_.context.record_long_step(job);
    if (job_.context.is_deferring_steps()) return sampling_->advance();
  }
  // A successor without the plan could not use the runs. The wait also lets the deletions of the
  // previous execution precede the inventories.
  if (!maps_ && job_.context.is_durable(plan_sequence_)) {
    maps_.emplace(job_, std::exchange(inherited_failures_, {}), has_sampled_);
    if (inherited_progress_time_) maps_->get_tasks().set_progress_time(*inherited_progress_time_);
    for (Attempt* attempt : job_.cluster.attempts.take_attempts(inherited_group_id_)) {
      if (!try_adopt_attempt(*attempt)) job_.cluster.attempts.abort_attempt(*attempt);
    }
  }
  if (sampling_) advance_sampling();
  if (proto::is_sealed(job) && !reduces_ && job_.context.is_durable(seal_sequence_)) {
    reduces_.emplace(job_);
  }
}

void JobExecution::advance_sampling() {
  sampling_->advance();
  if (!job_.job.has_partitioning()) return;
  sampling_.reset();
  has_sampled_ = true;
  if (maps_) maps_->send_cuts();
}

// Some writers change a file without its version: see docs/storage.md. A map that has failed on its
// input restarts or ends the job anyway.
bool JobExecution::try_finish_second_read() {
  if (changed_file_indexes_ || job_.job.request().prepare()) return true;
  if (!second_read_) {
    if (!maps_->get_input_failures().empty()) return true;
    second_read_.emplace(job_);
  }
  second_read_->find_tasks()->assign_tasks();
  if (!second_read_->is_finished()) return false;
  changed_file_indexes_ = second_read_->get_changed_indexes();
  second_read_.reset();
  return true;
}

// The ranges are sought while the input is listed, since that listing rarely changes anything.
void JobExecution::advance_sealing() {
  const proto::JobRecord& job = job_.job;
  if (job_.format.has_rows()) part_proof_.advance(*maps_);
  if (is_interrupted() || !maps_->has_read_all_splits()) return;
  const bool has_read_twice = try_finish_second_read();
  // After a failed read, the listing may show a renamed or deleted file, which no retry can read.
  if (!has_read_twice && !second_read_->has_failure() && maps_->get_input_failures().empty())
    return;
  if (!seal_) {
    seal_.emplace(job_, *maps_);
    job_.context.record_long_step(job);
    if (job_.context.is_deferring_steps()) return;
  }
  seal_->advance();
  if (!has_read_twice || job_.context.is_deferring_steps()) return;
  if (is_interrupted() || job.request().prepare() || !maps_->get_input_failures().empty()) return;
  if (changed_file_indexes_ && !changed_file_indexes_->empty()) {
    // The listing comes first, because it explains a file that has vanished or has a new version.
    if (!seal_->is_confirmed()) return;
    return job_.reread_changed_files(*changed_file_indexes_);
  }
  const bool is_input_accepted = seal_->try_accept_input();
  if (is_interrupted()) return;
  if (!pending_seal_) {
    const partition::RankedRuns runs = partition::rank_runs(job);
    std::optional<proto::Plan> plan =
        runs.seal_hash == job.seal_hash() ? job.plan() : planning_.try_complete_plan(runs);
    if (!plan) return;
    maps_->get_runs().set_ranks(runs);
    pending_seal_.emplace().set_seal_hash(runs.seal_hash);
    *pending_seal_->mutable_plan() = *std::move(plan);
    if (runs.seal_hash != job.seal_hash() && runs.unit_count > 0) {
      job_.set_phase(proto::REBALANCE);
      rebalancing_.emplace(job_, *maps_, pending_seal_->plan(), runs);
      job_.context.record_long_step(job);
      if (job_.context.is_deferring_steps()) return;
    }
  }
  if (rebalancing_ && !rebalancing_->try_finish(*pending_seal_->mutable_ranges())) return;
  // Long rows or long keys may leave fewer ranges.
  if (rebalancing_) pending_seal_->mutable_plan()->set_range_count(pending_seal_->ranges_size());
  rebalancing_.reset();
  if (!is_input_accepted) return;
  seal_->append_seal(std::exchange(pending_seal_, std::nullopt).value());
  seal_sequence_ = job_.context.get_last_sequence();
  advance_stages();
}

void JobExecution::assign_tasks() {
  if (maps_->is_awaiting_runs()) return;
  if (!sampling_ || sampling_->allows_maps()) maps_->assign_tasks();
  // The network is idle while the seal waits for its listing and for the log.
  if (maps_->get_runs().has_ranks() && !rebalancing_) maps_->get_runs().send_locations();
  if (!reduces_) return;
  reduces_->get_tasks().assign_tasks();
  commit_.verify_early(reduces_->find_last_reducing_hosts());
}

void JobExecution::handle_tick() {
  StageProgress stages = compute_stage_progress();
  const double progress = compute_job_progress(job_.job, stages);
  stages.mapped_fraction = maps_ ? maps_->compute_net_progress() : 0;
  job_.statistics.record_progress(progress, compute_job_progress(job_.job, stages));
  if (!is_interrupted()) planning_.check_worker_memory();
  if (is_interrupted()) return;
  job_.budget.handle_tick();
  // A task that waits for the cuts or for a holder is not slow, and a backup would wait too.
  if (maps_ && sampling_) maps_->get_tasks().get_stragglers().restart_clock();
  if (maps_ && reduces_ &&
      (maps_->is_delaying_reducers() || job_.cluster.health.get_serving().is_delaying_reducers())) {
    reduces_->get_tasks().get_stragglers().restart_clock();
  }
  for (Stage* stage : list_stages()) stage->handle_tick();
}

void JobExecution::restart_timeouts() {
  for (TaskSet* tasks : list_task_sets()) tasks->get_stragglers().restart_clock();
}

bool JobExecution::continue_running_tasks(Instant deadline) {
  const Instant now = job_.context.get_now();
  if (now >= deadline || !maps_ || is_interrupted()) return false;
  // A map needs the cuts, and a reduce every run.
  if (sampling_) {
    if (!sampling_->allows_maps() || sampling_->find_tasks()->has_queued_tasks()) return false;
    advance_sampling();
  }
  maps_->update_needs();
  const auto may_end_in_time = [&](const auto& task) {
    const Attempt& attempt = *task.second.front();
    const Duration age = now - attempt.start_time;
    const double fraction = attempt.progress.fraction;
    // The progress of a short task has few steps, so it gives no estimate.
    return age < kSuspensionTimeout || age * (1 - fraction) <= (deadline - now) * fraction;
  };
  return std::ranges::any_of(maps_->get_tasks().get_running_attempts(), may_end_in_time) ||
         (reduces_ && !maps_->is_delaying_reducers() &&
          std::ranges::any_of(reduces_->get_tasks().get_running_attempts(), may_end_in_time));
}

void JobExecution::record_suspension() {
  if (!maps_) return;
  for (const auto& [index, attempts] : maps_->get_tasks().get_running_attempts())
    job_.statistics.record_discarded_task(*attempts.front(), maps_->get_task_bytes(index));
  if (!reduces_) return;
  for (const auto& [index, attempts] : reduces_->get_tasks().get_running_attempts())
    job_.statistics.record_discarded_task(*attempts.front(), reduces_->get_range_bytes(index));
}

std::vector<Stage*> JobExecution::list_stages() {
  std::vector<Stage*> stages;
  if (sampling_) stages.push_back(&*sampling_);
  if (maps_) stages.push_back(&*maps_);
  if (second_read_) stages.push_back(&*second_read_);
  if (rebalancing_ && rebalancing_->find_tasks() != nullptr) stages.push_back(&*rebalancing_);
  if (Stage* stage = rebalancing_ ? rebalancing_->find_search() : nullptr) stages.push_back(stage);
  if (reduces_) stages.push_back(&*reduces_);
  if (Stage* stage = commit_.find_stage()) stages.push_back(stage);
  return stages;
}

Stage* JobExecution::find_stage(proto::TaskKind kind) {
  for (Stage* stage : list_stages()) {
    if (stage->find_tasks()->get_kind() == kind) return stage;
  }
  return nullptr;
}

std::vector<TaskSet*> JobExecution::list_task_sets() {
  std::vector<TaskSet*> task_sets;
  for (Stage* stage : list_stages()) task_sets.push_back(stage->find_tasks());
  return task_sets;
}

bool JobExecution::try_adopt_attempt(Attempt& attempt) {
  if (is_interrupted() || attempt.identity.job_id() != job_.job.job_id()) return false;
  if (!maps_ && attempt.identity.kind() == proto::MAP_TASK) {
    job_.cluster.attempts.add_to_group(inherited_group_id_, attempt);
    return true;
  }
  // The session that has just ended may have held the only copy of this attempt's run.
  if (maps_) maps_->update_needs();
  Stage* stage = find_stage(attempt.identity.kind());
  const std::optional<uint32_t> index =
      stage == nullptr ? std::nullopt : stage->find_task(attempt.identity);
  if (!index) return false;
  if (attempt.identity.kind() == proto::MAP_TASK) {
    maps_->prepare_adoption(
        *index, !attempt.identity.attempt_id().starts_with(job_.context.get_options().epoch_id));
  }
  if (stage->find_tasks()->get_need(*index) == Need::kNone) return false;
  attempt.identity.set_index(*index);
  stage->find_tasks()->adopt_attempt(attempt);
  job_.statistics.record_adoption(attempt);
  if (sampling_ && attempt.identity.kind() == proto::MAP_TASK) sampling_->handle_map_adopted();
  return true;
}

void JobExecution::handle_worker_joined(Worker& worker, bool has_results) {
  if (has_results) job_.statistics.restart_estimate();  // They are earlier work.
  if (maps_) maps_->handle_worker_joined(worker);
}

void JobExecution::handle_worker_changed(const Worker& worker) {
  for (TaskSet* tasks : list_task_sets()) tasks->handle_health_changed(worker.index);
  if (maps_) maps_->handle_worker_changed(worker);
  if (reduces_) reduces_->handle_worker_changed(worker.index);
}

void JobExecution::handle_worker_disconnected(const Worker& worker) {
  job_.statistics.record_departure();
  if (maps_) maps_->handle_worker_lost(worker);
}

void JobExecution::handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result) {
  job_.statistics.record_end(attempt, result);
  const proto::Attempt& identity = attempt.identity;
  Stage* stage = find_stage(identity.kind());
  if (stage == nullptr || !stage->find_tasks()->owns_attempt(attempt)) return;
  TaskSet& tasks = *stage->find_tasks();
  if (result == nullptr) return tasks.handle_loss(attempt);
  if (!result->has_failure()) {
    tasks.handle_success(attempt);
    return stage->handle_success(attempt, *result);
  }
  const proto::TaskFailure& failure = result->failure();
  const std::string& worker_id = job_.cluster.workers.get_worker(attempt.worker_index).get_id();
  job_.context.record_event(
      job_.job, "task_failed",
      fmt::format("kind={} index={} worker_id={}: {}", proto::TaskKind_Name(identity.kind()),
                  identity.index(), worker_id, failure.message()));
  if (stage->handle_failure(attempt, failure, tasks.handle_failure(attempt, failure))) {
    job_.error = proto::convert_to_job_error(failure, worker_id);
  }
  if (identity.kind() == proto::REDUCE_TASK) commit_.handle_reduce_failure();
}

void JobExecution::handle_worker_message(const Worker& worker,
                                         const proto::WorkerMessage& message) {
  if (maps_ && maps_->is_awaiting_runs()) job_.statistics.restart_estimate();
  if (maps_ && !job_.needs_restart) return maps_->handle_worker_message(worker, message);
  const proto::TaskResult& result = message.result();
  if (job_.is_map_attempt(result.attempt()) && !result.has_failure())
    inherited_results_.push_back(result.split());
}

void JobExecution::handle_range_accepted(uint32_t range_index) {
  if (reduces_) reduces_->handle_range_accepted(range_index);
}

size_t JobExecution::count_runs_on(WorkerIndex index) {
  return maps_ ? maps_->get_runs().get_runs_on(index).size() : 0;
}

bool JobExecution::needs_worker(const Worker& worker) const {
  if (maps_ && (maps_->is_awaiting_runs() || maps_->needs_holder(worker))) return true;
  return job_.job.phase() == proto::COMMIT &&
         commit_.get_state() <= OutputCommit::State::kVerifying &&
         std::ranges::none_of(job_.cluster.workers.get_workers(), [&](const Worker& other) {
           return is_usable_worker(job_.cluster, other);
         });
}

StageProgress JobExecution::compute_stage_progress() {
  StageProgress stages;
  if (maps_) stages.mapped_fraction = maps_->compute_progress();
  if (second_read_) stages.reread_fraction = second_read_->compute_progress();
  if (changed_file_indexes_) stages.reread_fraction = 1;
  if (pending_seal_) stages.rebalanced_fraction = rebalancing_ ? rebalancing_->get_progress() : 1;
  if (reduces_) stages.running_reduce_count = reduces_->get_tasks().sum_progress();
  stages.verified_range_count = commit_.count_verified_ranges();
  return stages;
}

void JobExecution::fill_status(proto::JobStatus& status) {
  job_.statistics.fill_status(compute_job_progress(job_.job, compute_stage_progress()),
                              describe_blocked_job(job_, list_task_sets()), status);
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
