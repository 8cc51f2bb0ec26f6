#include "scheduler/tasks/task_set.h"

#include <algorithm>
#include <tuple>

namespace rangesort::scheduler {
namespace {

constexpr uint32_t kMaxFailures = 3;
constexpr size_t kMaxFailedWorkers = 32;
constexpr int64_t kMaxOutageMs = int64_t{15} * 60 * 1000;
constexpr int64_t kAvoidAfterFailuresMs = 30'000;
constexpr size_t kMaxTasksConsidered = 16;

constexpr size_t kMaxConcurrentAttempts = 3;
constexpr int64_t kMinBackupLimit = 20;
constexpr size_t kDurationHistorySize = 255;
constexpr int64_t kMinStragglerAgeMs = 2000;
constexpr int64_t kStallTimeoutMs = 30'000;

}  // namespace

TaskSet::TaskSet(Context& context, WorkerTable& workers, uint32_t task_count, Policy policy)
    : context_(context), workers_(workers), policy_(std::move(policy)), needed_(task_count) {}

TaskSet::~TaskSet() {
  for (const auto& [task_index, ids] : attempt_ids_) {
    for (const std::string& attempt_id : ids) {
      if (workers_.has_attempt(attempt_id)) workers_.abort_attempt(attempt_id);
    }
  }
}

void TaskSet::set_needed(uint32_t task_index, bool needed) {
  if (needed_[task_index] == needed) return;
  needed_[task_index] = needed;
  needed_count_ += needed ? 1 : -1;
  if (auto running = attempt_ids_.extract(task_index)) {
    for (const std::string& attempt_id : running.mapped()) {
      const RunningAttempt& attempt = workers_.get_attempt(attempt_id);
      const int64_t age_ms = context_.get_time() - attempt.start_ms;
      // A worker that was overtaken by a wide margin would also delay its next task.
      if (age_ms > std::max(kMinStragglerAgeMs, 2 * median_duration_ms_) &&
          attempt.progress < 0.5) {
        histories_[attempt.worker_index].avoid_until_ms = context_.get_time() + 4 * age_ms;
      }
      workers_.abort_attempt(attempt_id);
    }
  }
  update_queues(task_index);
}

double TaskSet::sum_progress() const {
  double sum = 0;
  for (const auto& [task_index, ids] : attempt_ids_) {
    double best = 0;
    for (const std::string& id : ids) best = std::max(best, workers_.get_attempt(id).progress);
    sum += best;
  }
  return sum;
}

void TaskSet::update_queues(uint32_t task_index) {
  const auto running = attempt_ids_.find(task_index);
  const bool has_responsive_attempt =
      running != attempt_ids_.end() && std::ranges::any_of(running->second, [&](const auto& id) {
        return workers_.get_worker(workers_.get_attempt(id).worker_index).is_responsive();
      });
  stragglers_.erase(task_index);
  if (needed_[task_index] && !has_responsive_attempt) {
    pending_.insert(task_index);
  } else {
    pending_.erase(task_index);
  }
}

const TaskSet::WorkerHistory& TaskSet::get_history(WorkerIndex worker_index) const {
  static const WorkerHistory kEmpty;
  const auto match = histories_.find(worker_index);
  return match == histories_.end() ? kEmpty : match->second;
}

std::string TaskSet::get_worker_problem(WorkerIndex worker_index) const {
  return get_history(worker_index).last_error;
}

Rating TaskSet::rate_worker(const Worker& worker, uint32_t task_index) const {
  if (!worker.is_responsive() || worker.draining) return Rating::kUnable;
  if (const auto running = attempt_ids_.find(task_index); running != attempt_ids_.end()) {
    for (const std::string& attempt_id : running->second) {
      if (worker.attempt_ids.contains(attempt_id)) return Rating::kUnable;
    }
  }
  Rating rating = Rating::kPreferred;
  if (context_.get_time() < get_history(worker.index).avoid_until_ms) rating = Rating::kAvoided;
  const auto failures = failures_.find(task_index);
  if (failures != failures_.end() && failures->second.workers.contains(worker.index)) {
    rating = Rating::kFailedBefore;
  }
  return std::max(rating, policy_.rate_worker(worker, task_index));
}

bool TaskSet::has_free_slot(const Worker& worker) const {
  const uint32_t yielding_count = policy_.preempts_reducers ? worker.reduce_count : 0;
  return worker.is_responsive() &&
         worker.used_slot_count - yielding_count < worker.layout.slot_count &&
         context_.get_time() >= get_history(worker.index).retry_ms;
}

void TaskSet::assign_tasks() {
  if ((pending_.empty() && stragglers_.empty()) || workers_.is_awaiting_workers()) return;
  std::vector<Worker*> candidates;
  const auto add_candidate = [&](WorkerIndex index) {
    if (Worker& worker = workers_.get_worker(index); has_free_slot(worker)) {
      candidates.push_back(&worker);
    }
  };
  if (policy_.preempts_reducers) {
    for (const Worker& worker : workers_.get_workers()) add_candidate(worker.index);
  } else {
    for (const WorkerIndex index : workers_.get_workers_with_free_slot()) add_candidate(index);
  }
  // Least loaded first, then one worker of each host before a second.
  std::ranges::sort(candidates, {}, [](const Worker* worker) {
    return std::tuple(worker->used_slot_count - worker->reduce_count, worker->reduce_count,
                      worker->index_on_host, worker->index);
  });
  while (!candidates.empty()) {
    size_t kept_count = 0;
    for (Worker* worker : candidates) {
      const bool assigned =
          assign_one_task(*worker, pending_) || assign_one_task(*worker, stragglers_);
      if (assigned && has_free_slot(*worker)) candidates[kept_count++] = worker;
    }
    candidates.resize(kept_count);
  }
}

bool TaskSet::assign_one_task(Worker& worker, std::set<uint32_t>& queue) {
  size_t considered_count = 0;
  for (const uint32_t task_index : queue) {
    if (++considered_count > kMaxTasksConsidered) break;
    const Rating rating = rate_worker(worker, task_index);
    if (rating == Rating::kUnable) continue;
    if (rating != Rating::kPreferred &&
        std::ranges::any_of(workers_.get_workers(), [&](const Worker& other) {
          return rate_worker(other, task_index) < rating;
        })) {
      if (rating == Rating::kAvoided) return false;  // For the other tasks too.
      continue;
    }
    const bool is_backup = attempt_ids_.contains(task_index);
    const RunningAttempt& attempt = workers_.start_attempt(worker, policy_.create_task(task_index));
    adopt_attempt(attempt);
    policy_.handle_start(attempt, is_backup);
    return true;
  }
  return false;
}

bool TaskSet::is_straggler(const RunningAttempt& attempt, int64_t since_ms) const {
  const int64_t now_ms = context_.get_time();
  const int64_t idle_ms = now_ms - std::max(attempt.last_progress_ms, since_ms);
  if (median_duration_ms_ < 0) return idle_ms > kStallTimeoutMs;
  const int64_t age_ms = now_ms - std::max(attempt.start_ms, since_ms);
  if (age_ms < std::max(kMinStragglerAgeMs, median_duration_ms_ * 3 / 2)) return false;
  // Progress made before a worker slowed down says nothing about the remaining time.
  const bool has_backup = attempt_ids_.at(attempt.identity.index()).size() > 1;
  if (!has_backup && age_ms > kMinStragglerAgeMs + 2 * median_duration_ms_) return true;
  // A backup helps if it would finish first: remaining time = age * (1 - progress) / progress.
  return age_ms * (1 - attempt.progress) > median_duration_ms_ * attempt.progress ||
         idle_ms > kMinStragglerAgeMs + 3 * median_duration_ms_;
}

void TaskSet::find_stragglers(int64_t since_ms) {
  stragglers_.clear();
  if (!recent_durations_ms_.empty()) {
    std::vector<int64_t> durations(recent_durations_ms_.begin(), recent_durations_ms_.end());
    const auto middle = durations.begin() + std::ssize(durations) / 2;
    std::ranges::nth_element(durations, middle);
    median_duration_ms_ = *middle;
  }
  if (!pending_.empty()) return;
  // If most attempts are slow, the cluster is overloaded and backups would add to the load.
  auto backup_count = std::ranges::count_if(
      attempt_ids_, [](const auto& entry) { return entry.second.size() > 1; });
  const auto max_backup_count =
      std::max<int64_t>(kMinBackupLimit, workers_.get_connected_count() / 8);
  for (const auto& [task_index, ids] : attempt_ids_) {
    const auto get_attempt = [&](const std::string& id) -> auto& {
      return workers_.get_attempt(id);
    };
    if (!std::ranges::all_of(
            ids, [&](const auto& id) { return is_straggler(get_attempt(id), since_ms); }))
      continue;
    if (ids.size() == 1 && backup_count++ >= max_backup_count) continue;
    if (ids.size() >= kMaxConcurrentAttempts) {
      // All of them may be on hung workers, so the least advanced gives way to another worker.
      const RunningAttempt& last = get_attempt(*std::ranges::min_element(
          ids, {}, [&](const auto& id) { return get_attempt(id).progress; }));
      const int64_t age_ms = context_.get_time() - std::max(last.start_ms, since_ms);
      if (age_ms < kStallTimeoutMs) continue;
      histories_[last.worker_index].avoid_until_ms = context_.get_time() + 4 * age_ms;
      forget_attempt(last);
      workers_.abort_attempt(last.identity.attempt_id());
    }
    stragglers_.insert(task_index);
  }
}

void TaskSet::adopt_attempt(const RunningAttempt& attempt) {
  attempt_ids_[attempt.identity.index()].insert(attempt.identity.attempt_id());
  update_queues(attempt.identity.index());
}

void TaskSet::abort_attempts_on(const Worker& worker) {
  for (const std::string& attempt_id : worker.attempt_ids) {
    if (forget_attempt(workers_.get_attempt(attempt_id))) workers_.abort_attempt(attempt_id);
  }
}

void TaskSet::handle_worker_changed(const Worker& worker) {
  for (const std::string& attempt_id : worker.attempt_ids) {
    const uint32_t task_index = workers_.get_attempt(attempt_id).identity.index();
    if (attempt_ids_.contains(task_index)) update_queues(task_index);
  }
}

bool TaskSet::forget_attempt(const RunningAttempt& attempt) {
  const auto running = attempt_ids_.find(attempt.identity.index());
  if (running == attempt_ids_.end() || running->second.erase(attempt.identity.attempt_id()) == 0) {
    return false;
  }
  if (running->second.empty()) attempt_ids_.erase(running);
  update_queues(attempt.identity.index());
  return true;
}

void TaskSet::handle_success(const RunningAttempt& attempt) {
  if (!forget_attempt(attempt)) return;
  histories_[attempt.worker_index] = {.has_succeeded = true};
  outage_message_.clear();
  recent_durations_ms_.push_back(context_.get_time() - attempt.start_ms);
  if (recent_durations_ms_.size() > kDurationHistorySize) recent_durations_ms_.pop_front();
}

void TaskSet::handle_loss(const RunningAttempt& attempt) { forget_attempt(attempt); }

void TaskSet::record_failure(WorkerIndex worker_index, uint32_t task_index) {
  failures_[task_index].workers.insert(worker_index);
  ++failures_[task_index].count;
}

bool TaskSet::handle_failure(const RunningAttempt& attempt, const proto::TaskFailure& failure) {
  using Failure = proto::TaskFailure;
  if (!forget_attempt(attempt) || failure.cause() == Failure::ABORTED) return false;
  if (failure.cause() == Failure::INPUT_CHANGED) return true;
  const int64_t now_ms = context_.get_time();
  WorkerHistory& history = histories_[attempt.worker_index];
  history.retry_ms = now_ms + (int64_t{100} << std::min(history.consecutive_failure_count, 5U));
  history.last_error = failure.message();
  if (++history.consecutive_failure_count >= kMaxFailures) {
    history.avoid_until_ms = now_ms + kAvoidAfterFailuresMs;
  }
  const uint32_t task_index = attempt.identity.index();
  if (failure.cause() == Failure::STORAGE_UNAVAILABLE) {
    // Only this worker may be cut off from storage, so the next attempt prefers another one.
    history.avoid_until_ms = now_ms + kAvoidAfterFailuresMs;
    if (outage_message_.empty()) outage_start_ms_ = now_ms;
    outage_message_ = failure.message();
    return now_ms - outage_start_ms_ > kMaxOutageMs;
  }
  record_failure(attempt.worker_index, task_index);
  if (failure.cause() != Failure::SCRATCH_FULL && failure.cause() != Failure::SCRATCH_FAILED) {
    TaskFailures& failures = failures_[task_index];
    if (history.has_succeeded) failures.proven_workers.insert(attempt.worker_index);
    if (failures.proven_workers.size() >= kMaxFailures) return true;
    if (failures.workers.size() >= kMaxFailedWorkers) return true;
  }
  return is_hopeless(task_index);
}

// Returns true if every worker has failed at this task, or at each of its last tasks. A suspect
// worker still counts, because it may only be paused.
bool TaskSet::is_hopeless(uint32_t task_index) const {
  const TaskFailures& failures = failures_.at(task_index);
  return failures.count >= kMaxFailures && !attempt_ids_.contains(task_index) &&
         std::ranges::all_of(workers_.get_workers(), [&](const Worker& worker) {
           return !worker.is_connected() || worker.draining ||
                  failures.workers.contains(worker.index) ||
                  get_history(worker.index).consecutive_failure_count >= kMaxFailures ||
                  policy_.rate_worker(worker, task_index) == Rating::kUnable;
         });
}

}  // namespace rangesort::scheduler
