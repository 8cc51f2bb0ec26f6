#include "scheduler/tasks/task_set.h"

#include <algorithm>
#include <tuple>

namespace rangesort::scheduler {
namespace {

// A worker is unable to run few tasks, those that it already runs or holds, so a short prefix of
// the queue finds it one. The limit keeps assignment independent of the queue's length.
constexpr size_t kMaxTasksConsidered = 16;

}  // namespace

TaskSet::TaskSet(Context& context, Cluster& cluster, uint32_t task_count, Policy policy)
    : context_(context),
      cluster_(cluster),
      policy_(std::move(policy)),
      group_id_(cluster.attempts.create_group()),
      attempts_(cluster.attempts.get_group(group_id_)),
      slots_(cluster, policy_.kind, policy_.memory),
      balancer_(cluster),
      stragglers_(context, cluster),
      needs_(task_count),
      has_used_optional_attempt_(task_count),
      progress_time_(context.get_now()) {
  cluster.health.clear_histories(policy_.kind);
}

TaskSet::~TaskSet() { cluster_.attempts.delete_group(group_id_); }

const AttemptTable::AttemptList& TaskSet::get_attempts(uint32_t task_index) const {
  static const AttemptTable::AttemptList kEmpty;
  const auto match = attempts_.find(task_index);
  return match == attempts_.end() ? kEmpty : match->second;
}

uint32_t TaskSet::add_task() {
  needs_.push_back(Need::kNone);
  has_used_optional_attempt_.push_back(false);
  return needs_.size() - 1;
}

void TaskSet::set_need(uint32_t task_index, Need need) {
  const Need previous = std::exchange(needs_[task_index], need);
  if (previous == need) return;
  required_count_ += int{need == Need::kRequired} - int{previous == Need::kRequired};
  while (need == Need::kNone && attempts_.contains(task_index)) {
    Attempt& attempt = *get_attempts(task_index).front();
    if (stragglers_.is_late(attempt) && !attempt.has_shared_delay &&
        attempt.progress.fraction < kPolicy.max_slow_progress) {
      cluster_.health.mark_slow(attempt.worker_index, (context_.get_now() - attempt.start_time) *
                                                          kPolicy.slow_penalty_factor);
    }
    cluster_.attempts.abort_attempt(attempt);
  }
  update_queues(task_index);
}

double TaskSet::sum_progress(const std::function<double(uint32_t)>& get_weight) const {
  double sum = 0;
  for (const auto& [task_index, attempts] : attempts_) {
    double best = 0;
    for (const Attempt* attempt : attempts) best = std::max(best, attempt->progress.fraction);
    sum += best * get_weight(task_index);
  }
  return sum;
}

bool TaskSet::needs_required_attempt(uint32_t task_index) const {
  return needs_[task_index] == Need::kRequired &&
         std::ranges::all_of(get_attempts(task_index), [&](const Attempt* attempt) {
           return attempt->is_stalled ||
                  cluster_.health.get_health(attempt->worker_index).attempts == Availability::kLost;
         });
}

bool TaskSet::runs_on_degraded_worker(uint32_t task_index) const {
  return std::ranges::any_of(get_attempts(task_index), [&](const Attempt* attempt) {
    const Worker& worker = cluster_.workers.get_worker(attempt->worker_index);
    return cluster_.health.get_health(worker.index).state != HealthState::kHealthy ||
           cluster_.health.is_host_degraded(worker.host_index);
  });
}

void TaskSet::update_queues(uint32_t task_index) {
  required_queue_.erase(task_index);
  optional_queue_.erase(task_index);
  relocation_queue_.erase(task_index);
  backup_queue_.erase(task_index);
  if (needs_required_attempt(task_index)) {
    required_queue_.insert(task_index);
  } else if (needs_[task_index] == Need::kRelocation && !attempts_.contains(task_index) &&
             !failed_relocations_.contains(task_index)) {
    relocation_queue_.insert(task_index);
  } else if (needs_[task_index] == Need::kOptional && !attempts_.contains(task_index) &&
             !has_used_optional_attempt_[task_index]) {
    optional_queue_.insert(task_index);
  } else {
    return;
  }
  searched_capacity_version_.reset();
}

bool TaskSet::lacks_arena(const Worker& worker, uint32_t task_index) const {
  const auto failure = arena_failures_.find(task_index);
  return failure != arena_failures_.end() &&
         worker.hello.arena_bytes() < failure->second.required_arena_bytes();
}

bool TaskSet::is_hung_on(const Worker& worker, uint32_t task_index) const {
  return cluster_.health.get_serving().is_disk_unresponsive(worker.index) ||
         std::ranges::any_of(get_attempts(task_index), [&](const Attempt* attempt) {
           return attempt->worker_index == worker.index &&
                  cluster_.attempts.is_hung_for(*attempt, kPolicy.hang_timeout);
         });
}

bool TaskSet::can_take_tasks(const Worker& worker) const {
  return worker.is_connected() && !worker.draining && slots_.fits_arena(worker) &&
         !slots_.is_blocked(worker, kPolicy.hang_timeout);
}

void TaskSet::handle_loss(const Attempt& attempt) {
  ++loss_counts_[attempt.identity.index()][attempt.worker_index];
  update_queues(attempt.identity.index());
}

bool TaskSet::has_lost_repeatedly(const Worker& worker, uint32_t task_index) const {
  const auto counts = loss_counts_.find(task_index);
  return counts != loss_counts_.end() && counts->second.contains(worker.index) &&
         counts->second.at(worker.index) >= kPolicy.max_task_failures;
}

// A worker in a crash loop is not awaited, since each departure would renew the wait.
bool TaskSet::can_await_departed_worker(uint32_t task_index) const {
  const auto failures = failures_.find(task_index);
  return cluster_.workers.has_recent_departure([&](const Worker& worker) {
    return !slots_.fits_arena(worker) || lacks_arena(worker, task_index) ||
           has_lost_repeatedly(worker, task_index) ||
           (failures != failures_.end() && failures->second.workers.contains(worker.index));
  });
}

bool TaskSet::can_await_larger_worker(uint32_t task_index) const {
  return can_await_departed_worker(task_index) ||
         std::ranges::any_of(cluster_.workers.get_workers(), [&](const Worker& worker) {
           return can_take_tasks(worker) && !lacks_arena(worker, task_index);
         });
}

Rating TaskSet::rate_worker(const Worker& worker, uint32_t task_index) const {
  const Health& health = cluster_.health.get_health(worker.index);
  if (!health.is_responsive() || !slots_.accepts_tasks(worker) || !slots_.fits_arena(worker) ||
      std::ranges::count(get_attempts(task_index), worker.index, &Attempt::worker_index) != 0) {
    return Rating::kUnable;
  }
  Rating rating = Rating::kPreferred;
  // A run moves only once, so not to a holder that may be found slow next.
  if (health.state != HealthState::kHealthy ||
      (policy_.kind == proto::MAP_TASK && cluster_.health.get_serving().is_behind(worker.index)) ||
      (worker.index < is_oversubscribed_.size() && is_oversubscribed_[worker.index]) ||
      context_.get_now() < cluster_.health.get_history(worker.index, policy_.kind).avoided_until) {
    rating = Rating::kAvoided;
  }
  const auto failures = failures_.find(task_index);
  if (failures != failures_.end() && failures->second.workers.contains(worker.index)) {
    const bool is_waiting =
        failures->second.awaits_departed_worker && can_await_departed_worker(task_index);
    rating = is_waiting ? Rating::kSuspended : Rating::kLastResort;
  } else if (failures != failures_.end() &&
             failures->second.workers_with_lost_output.contains(worker.index)) {
    rating = Rating::kLastResort;
  }
  if (lacks_arena(worker, task_index)) {
    rating = can_await_larger_worker(task_index) ? Rating::kSuspended : Rating::kLastResort;
  }
  if (worker.draining) rating = std::max(rating, Rating::kLastResort);
  return std::max(rating, policy_.rate_worker(worker, task_index));
}

void TaskSet::assign_tasks() {
  if (!has_queued_tasks() || searched_capacity_version_ == cluster_.capacity_version ||
      cluster_.workers.is_awaiting_workers()) {
    return;
  }
  if (policy_.find_required_worker) return assign_tasks_to_required_workers();
  if (policy_.occupies_host_cpus &&
      is_oversubscribed_.size() < cluster_.workers.get_workers().size()) {
    is_oversubscribed_ =
        find_oversubscribed_workers(cluster_, policy_.kind, [&](const Worker& worker) {
          return slots_.fits_arena(worker) && policy_.occupies_host_cpus(worker);
        });
  }
  std::vector<const Worker*> candidates = slots_.list_candidates();
  // The workers of a lost host become suspect one by one, and must not get each other's tasks.
  std::erase_if(candidates, [&](const Worker* worker) {
    return cluster_.health.is_heartbeat_late(worker->index) ||
           context_.get_now() < cluster_.health.get_history(worker->index, policy_.kind).retry_time;
  });
  std::map<uint32_t, Rating> best_ratings;
  if (policy_.balances_hosts) balancer_.update_shares(attempts_, required_queue_.size());
  std::optional<HostCpuLimit> cpu_limit;
  if (policy_.limits_host_cpus()) cpu_limit.emplace(cluster_, attempts_);
  for (std::vector<const Worker*> remaining = candidates; !remaining.empty();) {
    std::erase_if(remaining, [&](const Worker* worker) {
      if (cpu_limit && !cpu_limit->has_room(*worker)) return true;
      const bool is_assigned = try_assign_optional_task(*worker, relocation_queue_) ||
                               try_assign_required_task(*worker, best_ratings) ||
                               try_assign_optional_task(*worker, optional_queue_);
      if (is_assigned && cpu_limit) cpu_limit->record_start(*worker);
      return !is_assigned || !slots_.has_free_slot(*worker);
    });
  }
  assign_backups(candidates);
  searched_capacity_version_ = cluster_.capacity_version;
}

void TaskSet::assign_tasks_to_required_workers() {
  for (const uint32_t task_index : std::set(required_queue_)) {
    const WorkerIndex index = policy_.find_required_worker(task_index);
    if (!is_running(task_index) && cluster_.is_responsive(index) &&
        context_.get_now() >= cluster_.health.get_history(index, policy_.kind).retry_time) {
      start_attempt(cluster_.workers.get_worker(index), task_index);
    }
  }
  searched_capacity_version_ = cluster_.capacity_version;
}

// `best_ratings` caches, by task, the best rating of any worker that has or will have a free slot.
bool TaskSet::try_assign_required_task(const Worker& worker,
                                       std::map<uint32_t, Rating>& best_ratings) {
  if (policy_.balances_hosts && !balancer_.has_room(worker)) return false;
  size_t considered_count = 0;
  for (const uint32_t task_index : required_queue_) {
    if (++considered_count > kMaxTasksConsidered) break;
    const Rating rating = rate_worker(worker, task_index);
    if (rating >= Rating::kSuspended) continue;
    if (rating != Rating::kPreferred) {
      const auto [best, is_new] = best_ratings.try_emplace(task_index, rating);
      for (const Worker& other : cluster_.workers.get_workers()) {
        if (!is_new || best->second == Rating::kPreferred) break;
        const Rating other_rating = rate_worker(other, task_index);
        if (other_rating < best->second && !slots_.is_blocked(other, kPolicy.progress_timeout)) {
          best->second = other_rating;
        }
      }
      // The reason for which a worker is avoided holds for the other tasks too.
      if (best->second < rating && rating == Rating::kAvoided) return false;
      if (best->second < rating) continue;
    }
    abort_least_advanced_attempt(task_index);
    start_attempt(worker, task_index);
    if (policy_.balances_hosts) balancer_.record_start(worker);
    return true;
  }
  return false;
}

bool TaskSet::try_assign_optional_task(const Worker& worker, const std::set<uint32_t>& queue) {
  size_t considered_count = 0;
  for (const uint32_t task_index : queue) {
    if (++considered_count > kMaxTasksConsidered) break;
    if (rate_worker(worker, task_index) != Rating::kPreferred) continue;
    if (needs_[task_index] != Need::kRelocation) {
      if (!policy_.try_charge_budget(task_index, /*is_trial=*/false)) break;
      has_used_optional_attempt_[task_index] = true;
    }
    start_attempt(worker, task_index, /*is_optional=*/true);
    return true;
  }
  return false;
}

// A task gets only one backup, so its worker must not be slow too. Among the least loaded workers,
// it prefers one whose maps were not slow, then another host, and then the most completed work.
void TaskSet::assign_backups(const std::vector<const Worker*>& candidates) {
  double max_bytes_per_ms = 0;
  for (const Worker* worker : candidates)
    max_bytes_per_ms = std::max(max_bytes_per_ms, worker->get_map_bytes_per_ms());
  size_t skipped_count = 0;
  for (const uint32_t task_index : std::set(backup_queue_)) {
    const Attempt& original = *get_attempts(task_index).front();
    const uint32_t host_index = cluster_.workers.get_worker(original.worker_index).host_index;
    const auto get_rank = [&](const Worker& worker) {
      const bool is_slow =
          worker.recent_map_bytes > 0 &&
          worker.get_map_bytes_per_ms() * kPolicy.slow_map_factor < max_bytes_per_ms;
      return std::tuple(cluster_.attempts.get_attempts_on(worker.index).size(), is_slow,
                        worker.host_index == host_index,
                        -stragglers_.get_completed_work(worker.index));
    };
    const Worker* best = nullptr;
    for (const Worker* worker : candidates) {
      if ((best == nullptr || get_rank(*worker) < get_rank(*best)) &&
          slots_.has_free_slot(*worker) && rate_worker(*worker, task_index) == Rating::kPreferred) {
        best = worker;
      }
    }
    if (best == nullptr && ++skipped_count == kMaxTasksConsidered) return;
    if (best == nullptr) continue;
    const bool is_trial = trial_index_ == task_index;
    if (!policy_.try_charge_budget(task_index, is_trial)) return;
    start_attempt(*best, task_index, /*is_optional=*/true);
    if (is_trial) {
      stragglers_.record_trial(original, *get_attempts(task_index).back());
    } else {
      has_used_optional_attempt_[task_index] = true;
    }
  }
}

// Keeps a further attempt within max_attempts_per_task. On a tie the newest is aborted, so that the
// oldest can finish.
void TaskSet::abort_least_advanced_attempt(uint32_t task_index) {
  const AttemptTable::AttemptList& attempts = get_attempts(task_index);
  if (attempts.size() < kPolicy.max_attempts_per_task) return;
  cluster_.attempts.abort_attempt(**std::min_element(
      attempts.rbegin(), attempts.rend(), [](const Attempt* left, const Attempt* right) {
        return left->progress.fraction < right->progress.fraction;
      }));
}

void TaskSet::start_attempt(const Worker& worker, uint32_t task_index, bool is_optional) {
  proto::Task task;
  proto::Attempt& identity = *task.mutable_attempt();
  identity.set_attempt_id(cluster_.attempts.create_attempt_id());
  identity.set_job_id(policy_.job_id);
  identity.set_kind(policy_.kind);
  identity.set_index(task_index);
  task.set_memory_bytes(policy_.memory.memory_bytes);
  task.set_output_buffer_bytes(policy_.memory.output_buffer_bytes);
  policy_.fill_task(task);
  const bool is_backup = attempts_.contains(task_index);
  Attempt& attempt = cluster_.attempts.start_attempt(group_id_, worker, std::move(task));
  attempt.is_optional = is_optional;
  track_attempt(attempt);
  policy_.handle_start(attempt, is_backup);
}

void TaskSet::abort_isolated_attempts() {
  std::vector<Attempt*> charged_attempts;
  for (const auto& [task_index, attempts] : attempts_) {
    for (Attempt* attempt : attempts) {
      if (!attempt->awaits_budget_for_abort) continue;
      attempt->awaits_budget_for_abort =
          cluster_.health.get_health(attempt->worker_index).is_isolated;
      if (attempt->awaits_budget_for_abort &&
          policy_.try_charge_budget(task_index, /*is_trial=*/false)) {
        charged_attempts.push_back(attempt);
      }
    }
  }
  for (Attempt* attempt : charged_attempts) {
    cluster_.attempts.abort_attempt(*attempt);
    update_queues(attempt->identity.index());
  }
}

void TaskSet::handle_tick() {
  is_oversubscribed_.clear();
  balancer_.handle_tick();
  // Progress changes the shares of the hosts.
  if (policy_.balances_hosts) searched_capacity_version_.reset();
  abort_isolated_attempts();
  for (const auto& [task_index, attempts] : attempts_) {
    for (const Attempt* attempt : attempts) {
      // A task that keeps failing may read a little each time.
      const bool may_fail_again =
          failures_.contains(task_index) &&
          context_.get_now() - attempt->start_time < kPolicy.progress_window;
      if (attempt->progress.fraction > attempt->initial_fraction.value_or(0) && !may_fail_again) {
        progress_time_ = std::max(progress_time_, attempt->progress.time);
      }
    }
  }
  const StragglerDetector::Stragglers stragglers = stragglers_.inspect_attempts(attempts_);
  for (Attempt* attempt : stragglers.stalled) {
    attempt->is_stalled = true;
    update_queues(attempt->identity.index());
  }
  if (stragglers.needless_trial != nullptr) {
    cluster_.attempts.abort_attempt(*stragglers.needless_trial);
    update_queues(stragglers.needless_trial->identity.index());
  }
  backup_queue_.clear();
  trial_index_.reset();
  // A backup would take the slot of a task that has not started at all.
  if (!required_queue_.empty()) return;
  const auto queue_backup = [&](const Attempt& attempt) {
    const uint32_t index = attempt.identity.index();
    return needs_[index] == Need::kRequired && get_attempts(index).size() == 1 &&
           !has_used_optional_attempt_[index] && backup_queue_.insert(index).second;
  };
  for (const Attempt* attempt : stragglers.overdue) queue_backup(*attempt);
  for (const auto& [task_index, attempts] : attempts_) {
    if (cluster_.health.get_health(attempts[0]->worker_index).attempts == Availability::kAtRisk) {
      queue_backup(*attempts[0]);
    }
  }
  if (stragglers.unmeasured != nullptr && queue_backup(*stragglers.unmeasured)) {
    trial_index_ = stragglers.unmeasured->identity.index();
  }
}

void TaskSet::adopt_attempt(Attempt& attempt) {
  if (attempt.memory.memory_bytes == 0) attempt.memory = policy_.memory;
  // Its origin is unknown, and only a task's sole attempt must be able to fail the job.
  attempt.is_optional = attempts_.contains(attempt.identity.index());
  cluster_.attempts.add_to_group(group_id_, attempt);
  track_attempt(attempt);
}

void TaskSet::track_attempt(Attempt& attempt) {
  attempt.relative_size = policy_.get_relative_size(attempt.identity.index());
  stragglers_.record_start(attempt);
  update_queues(attempt.identity.index());
}

void TaskSet::abort_attempts_on(WorkerIndex worker_index, bool is_optional) {
  for (Attempt* attempt : cluster_.attempts.get_attempts_on(worker_index)) {
    if (!owns_attempt(*attempt)) continue;
    attempt->awaits_budget_for_abort = is_optional;
    if (is_optional) continue;
    cluster_.attempts.abort_attempt(*attempt);
    update_queues(attempt->identity.index());
  }
}

void TaskSet::handle_health_changed(WorkerIndex worker_index) {
  for (const Attempt* attempt : cluster_.attempts.get_attempts_on(worker_index)) {
    if (owns_attempt(*attempt)) update_queues(attempt->identity.index());
  }
}

void TaskSet::handle_success(const Attempt& attempt) {
  loss_counts_.erase(attempt.identity.index());
  cluster_.health.record_success(attempt.worker_index, policy_.kind, attempt.start_time);
  outage_message_.clear();
  progress_time_ = context_.get_now();
  stragglers_.record_success(attempt);
  balancer_.record_success(attempt);
  update_queues(attempt.identity.index());
}

void TaskSet::record_lost_output(WorkerIndex worker_index, uint32_t task_index) {
  TaskFailures& failures = failures_[task_index];
  failures.workers.erase(worker_index);
  failures.workers_with_lost_output.insert(worker_index);
  ++failures.count;
}

bool TaskSet::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure) {
  using Failure = proto::TaskFailure;
  const uint32_t task_index = attempt.identity.index();
  // After ARENA_TOO_SMALL, only a larger worker gets the task.
  if (needs_[task_index] == Need::kRelocation && failure.cause() != Failure::ARENA_TOO_SMALL) {
    failed_relocations_.insert(task_index);
  }
  update_queues(task_index);
  if (failure.cause() == Failure::ABORTED) return false;
  if (failure.cause() == Failure::ARENA_TOO_SMALL) {
    arena_failures_[task_index] = failure;
    return !attempt.is_optional && needs_required_attempt(task_index) &&
           !can_await_larger_worker(task_index);
  }
  const bool has_succeeded =
      cluster_.health.get_history(attempt.worker_index, policy_.kind).has_succeeded;
  const bool is_input_at_fault = failure.cause() == Failure::INPUT_CHANGED ||
                                 failure.cause() == Failure::INPUT_MALFORMED ||
                                 failure.cause() == Failure::INPUT_CORRUPT;
  if (!is_input_at_fault) {
    cluster_.health.record_failure(attempt.worker_index, policy_.kind, failure);
  }
  if (attempt.is_optional || needs_[task_index] != Need::kRequired) return false;
  if (is_input_at_fault) return true;
  if (failure.cause() == Failure::STORAGE_UNAVAILABLE) {
    const Instant now = context_.get_now();
    const Duration gap = now - std::exchange(outage_failure_time_, now);
    if (outage_message_.empty() || gap > kPolicy.storage_outage_gap) outage_start_time_ = now;
    outage_message_ = failure.message();
    return now - outage_start_time_ > kPolicy.storage_outage_timeout;
  }
  TaskFailures& failures = failures_[task_index];
  failures.workers.insert(attempt.worker_index);
  ++failures.count;
  if (failure.cause() != Failure::SCRATCH_FULL && failure.cause() != Failure::SCRATCH_FAILED) {
    if (has_succeeded) failures.workers_with_prior_success.insert(attempt.worker_index);
    if (failures.workers_with_prior_success.size() >= kPolicy.max_task_failures ||
        failures.workers.size() >= kPolicy.max_failed_workers) {
      const bool may_be_host_fault =
          failure.cause() == Failure::OUTPUT_UNWRITABLE || policy_.kind == proto::DIGEST_TASK ||
          policy_.kind == proto::VERIFY_TASK || policy_.kind == proto::BATCH_TASK ||
          (failure.cause() == Failure::INPUT_UNREADABLE && policy_.kind != proto::MAP_TASK &&
           policy_.kind != proto::SAMPLE_TASK);
      return !may_be_host_fault || !needs_attempt_on_other_host(task_index);
    }
  }
  const bool has_failed_everywhere = has_failed_on_all_workers(task_index);
  // For full scratch, the job's shortage timeout waits for a departed worker.
  const bool is_waiting = has_failed_everywhere && failure.cause() != Failure::SCRATCH_FULL &&
                          can_await_departed_worker(task_index);
  failures.awaits_departed_worker = is_waiting && failure.cause() == Failure::INPUT_UNREADABLE;
  return has_failed_everywhere && !is_waiting;
}

// The workers of a host share its mounts, so their failures may have one cause.
bool TaskSet::needs_attempt_on_other_host(uint32_t task_index) const {
  std::set<uint32_t> host_indexes;
  for (const WorkerIndex index : failures_.at(task_index).workers) {
    host_indexes.insert(cluster_.workers.get_worker(index).host_index);
  }
  return host_indexes.size() < kPolicy.max_task_failures &&
         std::ranges::any_of(cluster_.workers.get_workers(), [&](const Worker& worker) {
           return !host_indexes.contains(worker.host_index) && can_take_tasks(worker) &&
                  !is_hung_on(worker, task_index) &&
                  policy_.rate_worker(worker, task_index) != Rating::kUnable;
         });
}

// Returns true if every worker has failed or hangs at this task, or has failed at each of its last
// tasks other than by an outage. A suspect worker still counts, because it may only be paused.
bool TaskSet::has_failed_on_all_workers(uint32_t task_index) const {
  const TaskFailures& failures = failures_.at(task_index);
  const AttemptTable::AttemptList& attempts = get_attempts(task_index);
  const auto is_hung = [&](const Attempt* attempt) {
    return cluster_.attempts.is_hung_for(*attempt, kPolicy.hang_timeout);
  };
  return failures.count >= kPolicy.max_task_failures && std::ranges::all_of(attempts, is_hung) &&
         std::ranges::all_of(cluster_.workers.get_workers(), [&](const Worker& worker) {
           return !can_take_tasks(worker) || lacks_arena(worker, task_index) ||
                  failures.workers.contains(worker.index) || is_hung_on(worker, task_index) ||
                  cluster_.health.get_history(worker.index, policy_.kind)
                          .non_outage_failure_count >= kPolicy.max_consecutive_failures ||
                  policy_.rate_worker(worker, task_index) == Rating::kUnable;
         });
}

std::string TaskSet::describe_wait() const {
  const std::string& kind = proto::TaskKind_Name(policy_.kind);
  if (!attempts_.empty()) {
    const auto& [task_index, attempts] = *attempts_.begin();
    return fmt::format("kind={} index={} is running on worker_id={}", kind, task_index,
                       cluster_.workers.get_worker(attempts.back()->worker_index).get_id());
  }
  const uint32_t task_index = *required_queue_.begin();
  bool has_busy_worker = false;
  for (const Worker& worker : cluster_.workers.get_workers()) {
    if (rate_worker(worker, task_index) >= Rating::kSuspended) continue;
    if (!slots_.has_free_slot(worker)) {
      has_busy_worker = true;
    } else {
      const std::string& error = cluster_.health.get_history(worker.index, policy_.kind).last_error;
      return error.empty() ? "" : fmt::format("kind={} keeps failing: {}", kind, error);
    }
  }
  return fmt::format("no worker {} kind={} index={}",
                     has_busy_worker ? "has a free slot for" : "can run", kind, task_index);
}

void TaskSet::check_invariants() const {
  size_t queued_count = 0;
  for (uint32_t index = 0; index < needs_.size(); ++index) {
    if (!needs_required_attempt(index)) continue;
    RS_CHECK(required_queue_.contains(index));
    ++queued_count;
  }
  RS_CHECK(queued_count == required_queue_.size());
  RS_CHECK(std::cmp_equal(std::ranges::count(needs_, Need::kRequired), required_count_));
  for (const uint32_t index : optional_queue_) {
    RS_CHECK(needs_[index] != Need::kNone && !has_used_optional_attempt_[index]);
  }
  for (const uint32_t index : backup_queue_) RS_CHECK(get_attempts(index).size() == 1);
  for (const auto& [index, attempts] : attempts_) RS_CHECK(needs_[index] != Need::kNone);
}

}  // namespace rangesort::scheduler
