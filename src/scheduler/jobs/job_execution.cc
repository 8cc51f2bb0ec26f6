#include "scheduler/jobs/job_execution.h"

#include <algorithm>
#include <map>

#include "partition/input_checksums.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"

namespace rangesort::scheduler {
namespace {

// Planning waits until no worker has joined for this long, so that it sees a starting cluster
// whole.
constexpr int64_t kJoinQuietMs = 300;
constexpr int64_t kExpectedWorkerQuietMs = 10'000;
// Bounds the answer of one holder, which builds it outside its slots.
constexpr uint64_t kSampleBytesPerHolder = 2 * kMiB;
constexpr uint64_t kMaxRebalanceSampleBytes = 256 * kMiB;

}  // namespace

std::vector<partition::WorkerCapacity> get_worker_capacities(const WorkerTable& workers) {
  std::vector<partition::WorkerCapacity> capacities;
  for (const Worker& worker : workers.get_workers()) {
    if (!worker.is_connected() || worker.draining) continue;
    capacities.push_back({worker.hello.memory_bytes(), worker.hello.thread_count()});
  }
  return capacities;
}

uint64_t sum_scratch_free_bytes(const WorkerTable& workers, const proto::Plan& plan) {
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

JobExecution::JobExecution(Context& context, WorkerTable& workers, const proto::JobRecord& job,
                           proto::JobDetails& details)
    : context_(context),
      workers_(workers),
      job_(job),
      details_(details),
      layout_(sort::RecordLayout::parse(job.request().key(), job.request().record_size()).value()),
      input_(job),
      statistics_(context, job, details),
      barrier_sequence_(job.state() == proto::RUNNING ? 0 : context.get_last_sequence()),
      start_ms_(context.get_time()) {
  start_progress_ = compute_progress();
}

JobExecution::~JobExecution() { statistics_.append_changes(true); }

void JobExecution::advance_phases() {
  if (map_stage_ && !error_) error_ = map_stage_->get_error();
  if (error_) return;
  if (!is_output_prepared_ && context_.is_durable(barrier_sequence_)) prepare_output();
  if (proto::get_phase(job_) == proto::PLAN) plan_job();
  if (proto::get_phase(job_) == proto::SAMPLE) run_sample();
  if (error_ || is_published_) return;

  if (job_.has_partitioning() && context_.is_durable(barrier_sequence_)) {
    if (!map_stage_) map_stage_.emplace(context_, workers_, job_, input_, statistics_);
    if (proto::get_phase(job_) == proto::MAP) {
      run_rebalance();
    } else if (!reduce_tasks_) {
      start_reduces();
    }
  }
  if (map_stage_) {
    map_stage_->set_runs_required(proto::get_phase(job_) != proto::COMMIT);
    map_stage_->update_needed_maps();
  }
  // Until the output is prepared, an earlier coordinator may turn out to have published it.
  if (map_stage_ && is_output_prepared_ && !map_stage_->is_awaiting_runs()) {
    map_stage_->get_tasks().assign_tasks();
    if (reduce_tasks_) {
      map_stage_->get_runs().send_locations();
      reduce_tasks_->assign_tasks();
    }
  }
  if (proto::get_phase(job_) == proto::COMMIT && is_output_prepared_) commit_output();
  statistics_.append_changes(false);
}

// Returns true if the operation succeeded and the job has more to do.
bool JobExecution::handle_output_result(const OutputResult& result) {
  if (result.manifest == OutputResult::Manifest::kPublished && result.status.ok()) {
    is_published_ = true;
  } else if (result.manifest == OutputResult::Manifest::kForeign) {
    const std::string& url = job_.request().output_url();
    error_ = proto::create_job_error(
        "output_exists", fmt::format("output={} holds data that this job did not write", url), url);
    withdraw_commit();
  } else if (!result.status.ok()) {
    error_ = proto::convert_to_job_error("output_unwritable", result.status);
  }
  return !is_published_ && !error_;
}

void JobExecution::prepare_output() {
  const auto result = context_.poll_output_operation(job_, OutputOperation::Kind::kPrepare);
  is_output_prepared_ = result && handle_output_result(*result);
}

void JobExecution::plan_job() {
  const size_t expected_count = job_.request().expected_worker_count();
  const int64_t quiet_ms = context_.get_time() - workers_.get_last_join_ms();
  const bool is_cluster_complete =
      expected_count == 0
          ? quiet_ms >= kJoinQuietMs && !workers_.is_awaiting_workers()
          : quiet_ms >= kExpectedWorkerQuietMs || workers_.get_connected_count() >= expected_count;
  if (job_.input_bytes() > 0 && !is_cluster_complete) return;
  const std::vector<partition::WorkerCapacity> capacities = get_worker_capacities(workers_);
  if (job_.input_bytes() > 0 && capacities.empty()) return;

  Result<proto::Plan> plan =
      partition::create_plan(job_, layout_, capacities, context_.get_options().force_map_merge);
  if (!plan.ok()) {
    error_ = proto::convert_to_job_error("plan_impossible", plan.status());
    error_->set_path(job_.request().output_url());
    return;
  }
  if (const uint64_t free_bytes = sum_scratch_free_bytes(workers_, *plan);
      free_bytes < job_.input_bytes()) {
    const std::string& path =
        std::ranges::find_if(workers_.get_workers(), &Worker::is_connected)->hello.scratch_path();
    error_ = proto::create_job_error(
        "scratch_exhausted",
        fmt::format("No space left for scratch: the job needs scratch_bytes={}, but its workers "
                    "have scratch_free_bytes={} in path={} and elsewhere",
                    job_.input_bytes(), free_bytes, path),
        path);
    return;
  }
  proto::JobRecord update;
  update.mutable_maps()->set_total(plan->split_ends_size());
  update.mutable_reduces()->set_total(plan->range_count());
  *update.mutable_plan() = *std::move(plan);
  context_.update_job(job_, std::move(update));
  context_.record_event(
      job_, "planned",
      fmt::format("workers={} maps={} ranges={} merge_fan_in={}", capacities.size(),
                  job_.maps().total(), job_.reduces().total(), job_.plan().merge_fan_in()));
  start_ms_ = context_.get_time();
}

Rating JobExecution::rate_memory(const Worker& worker) const {
  return has_memory_for_plan(worker, job_.plan()) ? Rating::kPreferred : Rating::kUnable;
}

void JobExecution::run_sample() {
  if (!sample_ || !sample_tasks_) {
    partition::KeySample& sample = sample_.emplace(job_, layout_, input_);
    const auto create_task = [this, &sample](uint32_t index) {
      proto::Task task;
      task.mutable_attempt()->set_job_id(job_.job_id());
      task.mutable_attempt()->set_kind(proto::SAMPLE_TASK);
      task.mutable_attempt()->set_index(index);
      task.mutable_sample()->set_key(job_.request().key());
      task.mutable_sample()->set_record_size(job_.request().record_size());
      sample.append_task_extents(index, *task.mutable_sample()->mutable_extents());
      return task;
    };
    const uint32_t task_count = job_.plan().sample_task_count();
    sample_tasks_.emplace(
        context_, workers_, task_count,
        TaskSet::Policy{create_task,
                        [this](const Worker& worker, uint32_t) { return rate_memory(worker); },
                        [this](const RunningAttempt& attempt, bool is_backup) {
                          statistics_.record_start(
                              attempt, workers_.get_worker(attempt.worker_index), false, is_backup);
                        }});
    for (uint32_t index = 0; index < task_count; ++index) sample_tasks_->set_needed(index, true);
  }
  sample_tasks_->assign_tasks();
  if (sample_tasks_->get_needed_count() > 0) return;

  proto::JobRecord update;
  proto::Partitioning& partitioning = *update.mutable_partitioning();
  partitioning = sample_->choose_partitioning();
  partitioning.set_plan_hash(partition::compute_plan_hash(job_, partitioning));
  barrier_sequence_ = context_.update_job(job_, std::move(update));
  sample_tasks_.reset();
  sample_.reset();
}

void JobExecution::run_rebalance() {
  const proto::Plan& plan = job_.plan();
  if (!map_stage_ || job_.runs_size() < plan.split_ends_size()) return;
  if (!queries_) {
    if ((error_ = partition::find_corrupt_input(job_))) return;
    const uint64_t holder_count =
        std::min<uint64_t>(workers_.get_connected_count(), job_.runs_size());
    const uint64_t sample_bytes =
        std::min(holder_count * kSampleBytesPerHolder, kMaxRebalanceSampleBytes);
    queries_.emplace(
        context_, workers_, map_stage_->get_runs(), map_stage_->get_health(), job_.job_id(),
        partition::Rebalancer::Parameters{
            input_.get_record_count(), plan.range_count(), plan.window_capacity(),
            static_cast<uint32_t>(plan.split_ends_size()), layout_.get_key_size(),
            layout_.get_first_field_size(), sample_bytes / (layout_.get_key_size() + 64)},
        job_.partitioning());
  }
  queries_->send_queries();
  if (!queries_->get_rebalancer().is_finished()) return;

  proto::JobRecord update;
  size_t window_count = 0;
  for (const proto::Range& range : queries_->get_rebalancer().get_ranges()) {
    *update.add_ranges() = range;
    window_count += range.windows_size();
  }
  barrier_sequence_ = context_.update_job(job_, std::move(update));
  context_.record_event(job_, "rebalanced",
                        fmt::format("query_rounds={} ranges={} windows={}",
                                    queries_->get_round_count(), job_.ranges_size(), window_count));
  queries_.reset();
}

void JobExecution::start_reduces() {
  const auto create_task = [this](uint32_t index) {
    proto::Task task;
    task.mutable_attempt()->set_job_id(job_.job_id());
    task.mutable_attempt()->set_kind(proto::REDUCE_TASK);
    task.mutable_attempt()->set_index(index);
    task.mutable_attempt()->set_task_hash(partition::compute_range_hash(job_, index));
    *task.mutable_reduce()->mutable_range() = job_.ranges(static_cast<int>(index));
    task.mutable_reduce()->set_output_url(fmt::format("{}/part-{:05}-{}.dat", job_.staging_url(),
                                                      index, workers_.get_next_attempt_id()));
    return task;
  };
  const auto rate_worker = [this](const Worker& worker, uint32_t) {
    const bool is_isolated = map_stage_ && map_stage_->get_health().is_isolated(worker.index);
    return std::max(rate_memory(worker), is_isolated ? Rating::kAvoided : Rating::kPreferred);
  };
  const auto handle_start = [this](const RunningAttempt& attempt, bool is_backup) {
    const uint32_t index = attempt.identity.index();
    statistics_.record_start(attempt, workers_.get_worker(attempt.worker_index),
                             revoked_ranges_.contains(index), is_backup);
    if (!started_ranges_.insert(index).second) {
      statistics_.add_reexecuted_bytes(details_.range_size_bytes(static_cast<int>(index)));
    }
  };
  reduce_tasks_.emplace(context_, workers_, job_.ranges_size(),
                        TaskSet::Policy{create_task, rate_worker, handle_start});
  details_.clear_range_size_bytes();
  for (int index = 0; index < job_.ranges_size(); ++index) {
    reduce_tasks_->set_needed(index, !job_.accepted_files().contains(index));
    uint64_t record_count = 0;
    for (const proto::Window& window : job_.ranges(index).windows()) {
      record_count += window.record_count();
    }
    details_.add_range_size_bytes(record_count * layout_.get_record_size());
  }
}

void JobExecution::commit_output() {
  if (!context_.is_durable(barrier_sequence_)) return;
  const auto result = context_.poll_output_operation(
      job_, is_output_checked_ ? OutputOperation::Kind::kPublish : OutputOperation::Kind::kCheck);
  if (!result) return;
  if (is_output_checked_ && is_only_publisher_ && !result->was_repeated &&
      result->manifest == OutputResult::Manifest::kAbsent) {
    withdraw_commit();
  }
  if (!handle_output_result(*result)) return;
  if (!result->missing_range_indexes.empty()) return revoke_ranges(result->missing_range_indexes);
  if (is_output_checked_) return;
  if ((error_ = proto::find_commit_error(job_))) return;

  is_only_publisher_ = !job_.commit_decided();
  proto::LogRecord record;
  record.set_replaces_late_files(true);
  record.mutable_job()->set_job_id(job_.job_id());
  record.mutable_job()->set_commit_decided(true);
  record.mutable_job()->set_input_warning(result->input_warning);
  record.mutable_job()->mutable_late_files()->Add(result->late_files.begin(),
                                                  result->late_files.end());
  barrier_sequence_ = context_.append_record(std::move(record));
  is_output_checked_ = true;
}

// Lets the job be cancelled, be replaced or expire. Requires: no publication can still succeed.
void JobExecution::withdraw_commit() {
  proto::JobRecord update;
  update.set_commit_decided(false);
  context_.update_job(job_, std::move(update));
}

void JobExecution::revoke_ranges(const std::vector<uint32_t>& range_indexes) {
  constexpr size_t kMaxRevocationsPerRange = 3;
  proto::LogRecord record;
  record.mutable_job()->set_job_id(job_.job_id());
  for (const uint32_t index : range_indexes) {
    const std::string url = job_.accepted_files().at(index).url();
    const std::string message = fmt::format(
        "range_index={}: accepted file path={} is absent or has the wrong size", index, url);
    context_.record_event(job_, "range_revoked", message);
    record.add_revoked_range_indexes(index);
    revoked_ranges_.insert(index);
    if (reduce_tasks_) reduce_tasks_->set_needed(index, true);
    if (revoked_ranges_.count(index) > kMaxRevocationsPerRange) {
      error_ = proto::create_job_error(
          "output_lost", message + "; workers and coordinator must see the same storage", url);
    }
  }
  context_.append_record(std::move(record));
  is_output_checked_ = false;
  is_output_prepared_ = false;  // The staging directory may be gone too.
}

void JobExecution::handle_tick() {
  if (sample_tasks_) sample_tasks_->find_stragglers(0);
  if (queries_) queries_->handle_tick();
  if (!map_stage_) return;
  update_fetch_health();
  map_stage_->update_surplus_workers();
  map_stage_->get_tasks().find_stragglers(0);
  // A reducer that waits for a run is not slow, and a backup would wait too.
  if (map_stage_->get_tasks().get_needed_count() > 0) last_fetch_stall_ms_ = context_.get_time();
  if (reduce_tasks_) reduce_tasks_->find_stragglers(last_fetch_stall_ms_);
}

void JobExecution::update_fetch_health() {
  if (!map_stage_) return;
  FetchHealth& health = map_stage_->get_health();
  for (const WorkerIndex index : health.update_states()) {
    const Worker& worker = workers_.get_worker(index);
    map_stage_->get_runs().handle_holder_changed(index);
    if (health.is_isolated(index)) {
      if (reduce_tasks_) reduce_tasks_->abort_attempts_on(worker);
      context_.record_event(job_, "worker_isolated",
                            fmt::format("worker_id={} cannot reach most holders", worker.get_id()));
    } else if (health.is_degraded(index)) {
      context_.record_event(
          job_, "holder_degraded",
          fmt::format("worker_id={} is unreachable or slow for reducers", worker.get_id()));
    }
  }
}

TaskSet* JobExecution::find_task_set(proto::TaskKind kind) {
  if (kind == proto::SAMPLE_TASK && sample_tasks_) return &*sample_tasks_;
  if (kind == proto::MAP_TASK && map_stage_) return &map_stage_->get_tasks();
  if (kind == proto::REDUCE_TASK && reduce_tasks_) return &*reduce_tasks_;
  return nullptr;
}

bool JobExecution::adopt_attempt(const RunningAttempt& attempt) {
  const proto::Attempt& identity = attempt.identity;
  TaskSet* tasks = find_task_set(identity.kind());
  if (tasks == nullptr || identity.job_id() != job_.job_id() ||
      !tasks->is_needed(identity.index())) {
    return false;
  }
  const bool is_current =
      identity.kind() == proto::REDUCE_TASK
          ? identity.task_hash() == partition::compute_range_hash(job_, identity.index())
          : identity.kind() == proto::MAP_TASK &&
                identity.task_hash() == job_.partitioning().plan_hash();
  if (!is_current) return false;
  tasks->adopt_attempt(attempt);
  statistics_.record_adoption(attempt, workers_.get_worker(attempt.worker_index));
  return true;
}

void JobExecution::handle_worker_joined(Worker& worker) {
  if (map_stage_) map_stage_->handle_worker_joined(worker);
}

void JobExecution::handle_worker_changed(const Worker& worker) {
  for (const proto::TaskKind kind : {proto::SAMPLE_TASK, proto::MAP_TASK, proto::REDUCE_TASK}) {
    if (TaskSet* tasks = find_task_set(kind)) tasks->handle_worker_changed(worker);
  }
  if (map_stage_) map_stage_->get_runs().handle_holder_changed(worker.index);
}

void JobExecution::handle_worker_disconnected(const Worker& worker) {
  if (map_stage_) map_stage_->handle_worker_lost(worker);
}

void JobExecution::handle_attempt_end(const RunningAttempt& attempt,
                                      const proto::TaskResult* result) {
  statistics_.record_end(attempt, result);
  const Worker& worker = workers_.get_worker(attempt.worker_index);
  const proto::Attempt& identity = attempt.identity;
  if (identity.kind() == proto::QUERY_TASK && queries_ && map_stage_) {
    for (const uint32_t run_id : queries_->handle_attempt_end(attempt, result)) {
      map_stage_->handle_run_lost(worker, run_id, result->failure().message());
    }
  }
  TaskSet* tasks = find_task_set(identity.kind());
  if (tasks == nullptr || attempt.aborted) return;
  if (result == nullptr) return tasks->handle_loss(attempt);
  if (result->has_failure()) {
    context_.record_event(
        job_, "task_failed",
        fmt::format("kind={} index={} worker_id={}: {}", proto::TaskKind_Name(identity.kind()),
                    identity.index(), worker.get_id(), result->failure().message()));
    if (tasks->handle_failure(attempt, result->failure())) {
      error_ = proto::convert_to_job_error(result->failure(), worker.get_id());
    }
    // A reduce fails if its staging directory was deleted.
    if (identity.kind() == proto::REDUCE_TASK) is_output_prepared_ = false;
    return;
  }
  tasks->handle_success(attempt);
  if (identity.kind() != proto::SAMPLE_TASK || !sample_) return;
  if (!context_.get_options().discard_sample) {
    sample_->store_task_keys(identity.index(), result->sampled_keys());
  }
  tasks->set_needed(identity.index(), false);
}

void JobExecution::handle_worker_message(const Worker& worker,
                                         const proto::WorkerMessage& message) {
  if (!map_stage_) return;
  const uint64_t plan_hash = job_.partitioning().plan_hash();
  if (message.result().has_run() && !message.result().has_failure()) {
    if (message.result().attempt().task_hash() != plan_hash) return;
    map_stage_->handle_run_stored(worker, message.result().run());
  } else if (message.has_inventory()) {
    map_stage_->handle_inventory(worker, message.inventory());
  } else if (message.has_runs_lost() && message.runs_lost().plan_hash() == plan_hash) {
    for (const uint32_t run_id : message.runs_lost().run_ids()) {
      map_stage_->handle_run_lost(worker, run_id, message.runs_lost().reason());
    }
  } else if (message.has_fetch_problem()) {
    map_stage_->get_health().add_report(worker, message.fetch_problem());
  }
}

void JobExecution::handle_range_accepted(uint32_t range_index) {
  if (reduce_tasks_) reduce_tasks_->set_needed(range_index, false);
}

}  // namespace rangesort::scheduler
