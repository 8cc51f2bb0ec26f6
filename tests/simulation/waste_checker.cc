#include "waste_checker.h"

#include "model_fetch.h"
#include "model_task.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

// The documented limits. They are not taken from the scheduler, so that a change there is noticed.
constexpr uint64_t kOptionalPercent = 5;
constexpr uint64_t kMinOptionalTaskCount = 2;
constexpr int64_t kWorkLossTimeoutMs = 6000;
constexpr int64_t kIsolationTimeoutMs = 5000;
constexpr int64_t kMinLoneWaitMs = 3000;
constexpr int64_t kVerdictLifetimeMs = 60'000;
constexpr int64_t kStallTimeoutMs = 30'000;
constexpr int64_t kWidespreadFaultTimeoutMs = 300'000;
// The coordinator learns of progress up to this much later.
constexpr int64_t kHeartbeatDelayMs = 1000;
// A worker that has not joined a new leader after this long is absent.
constexpr int64_t kArrivalTimeoutMs = 400;
// Outages are sampled at this interval, so they count as this much longer.
constexpr int64_t kSampleIntervalMs = 200;

uint64_t get_range_bytes(const proto::Range& range) {
  uint64_t record_count = 0;
  for (const proto::Window& window : range.windows()) record_count += window.record_count();
  return record_count * kRecordSize;
}

bool holds_run(ModelWorker& worker, const proto::Attempt& attempt) {
  const auto plan = worker.get_disk().runs.find(attempt.task_hash());
  return plan != worker.get_disk().runs.end() && plan->second.contains(attempt.index());
}

}  // namespace

uint64_t WasteChecker::TaskHistory::get_optional_bytes() const {
  return size_bytes * (attempt_count - std::min(attempt_count, 1 + loss_count));
}

void WasteChecker::Outage::extend_outage(int64_t now_ms, int64_t duration_ms) {
  if (now_ms > end_ms) start_ms = now_ms;
  end_ms = std::max(end_ms, now_ms + duration_ms);
}

bool WasteChecker::Outage::has_lasted(int64_t now_ms, int64_t duration_ms) const {
  return now_ms <= end_ms && now_ms - start_ms + kSampleIntervalMs >= duration_ms;
}

WasteChecker::WasteChecker(World& world) : world_(world), workers_(world.shape.worker_count) {
  world.loop.schedule_action(kSampleIntervalMs, [this] { handle_timer(); });
}

WasteChecker::Totals WasteChecker::compute_totals() const {
  Totals totals{.excused_rerun_count = excused_rerun_count_};
  for (const auto& [job_id, job] : jobs_) {
    for (const auto& [key, task] : job.tasks) {
      if (task.attempt_count == 0) continue;
      const bool is_map = key.first == proto::MAP_TASK;
      ++(is_map ? totals.map_count : totals.reduce_count);
      (is_map ? totals.map_attempt_count : totals.reduce_attempt_count) += task.attempt_count;
      totals.map_rerun_count += task.rerun_count;
      totals.reexecuted_bytes += task.size_bytes * (task.attempt_count - 1);
      totals.optional_bytes += task.get_optional_bytes();
    }
  }
  return totals;
}

void WasteChecker::handle_assignment(Node node, const proto::Task& task,
                                     const proto::PersistentState& state, bool is_session_open) {
  if (!task.has_map() && !task.has_reduce()) return;
  const proto::Attempt& attempt = task.attempt();
  const proto::JobRecord& record = *proto::find_job(state, attempt.job_id());
  plan_job_ids_[record.partitioning().plan_hash()] = attempt.job_id();
  attempts_[attempt.attempt_id()] = attempt;
  workers_[node].undelivered_attempts[attempt.attempt_id()] = attempt;
  JobHistory& job = jobs_[attempt.job_id()];
  TaskHistory& history = job.tasks[{attempt.kind(), attempt.index()}];
  history.size_bytes =
      task.has_map() ? sum_bytes(task.map().extents()) : get_range_bytes(task.reduce().range());
  if (task.has_map() && record.runs().contains(attempt.index())) {
    ++history.rerun_count;
    excused_rerun_count_ += has_lone_waiting_holder(attempt) ? 1 : 0;
  }
  job.input_bytes = record.input_bytes();
  ++history.attempt_count;
  if (history.get_optional_bytes() > 0) {
    world_.record_event("repeated_without_loss",
                        fmt::format("kind={} index={} node={} logged_optional_bytes={}",
                                    proto::TaskKind_Name(attempt.kind()), attempt.index(), node,
                                    record.optional_bytes()));
    optional_attempt_ids_.insert(attempt.attempt_id());
    check_budget(job, attempt);
  }
  if (workers_[node].has_lost_attempts || !workers_[node].absent_epochs.empty() ||
      !is_session_open) {
    record_loss(attempt);
  }
}

// An idle disk shows no symptom. If all disks stall while most are idle, any observer sees the same
// as if only the busy ones had, and their runs should then be recomputed.
void WasteChecker::find_lone_waiting_holders() {
  std::vector<Node> nodes;
  for (const auto& worker : world_.workers) {
    if (worker->has_pending_read()) nodes.push_back(worker->get_node());
  }
  if (2 * nodes.size() > workers_.size()) return;
  const int64_t now_ms = world_.loop.get_time();
  for (const Node node : nodes) {
    WorkerHistory& worker = workers_[node];
    worker.lone_wait.extend_outage(now_ms, kSampleIntervalMs);
    if (worker.lone_wait.has_lasted(now_ms, kMinLoneWaitMs)) worker.lone_wait_end_ms = now_ms;
  }
}

bool WasteChecker::has_lone_waiting_holder(const proto::Attempt& attempt) const {
  return std::ranges::any_of(world_.workers, [&](const auto& worker) {
    return holds_run(*worker, attempt) &&
           world_.loop.get_time() - workers_[worker->get_node()].lone_wait_end_ms <
               kVerdictLifetimeMs;
  });
}

void WasteChecker::check_budget(const JobHistory& job, const proto::Attempt& attempt) {
  // A rolled-back log has forgotten work.
  if (world_.checker.has_state_rollback()) return;
  uint64_t optional_bytes = 0;
  for (const auto& [key, task] : job.tasks) optional_bytes += task.get_optional_bytes();
  const uint64_t budget_bytes = std::max(job.input_bytes * kOptionalPercent / 100,
                                         kMinOptionalTaskCount * job.largest_task_bytes);
  if (optional_bytes <= budget_bytes) return;
  world_.checker.check_condition(false,
                                 "I6: re-executed work exceeds lost work by more than the budget:",
                                 fmt::format("optional_bytes={} budget_bytes={} attempt_id={}",
                                             optional_bytes, budget_bytes, attempt.attempt_id()));
}

// The attempt that a job's error names was optional if some worker has its result, or has been
// computing it since before.
void WasteChecker::check_failure(const proto::JobError& error) {
  constexpr std::string_view kPrefix = "attempt_id=";
  const size_t position = error.message().rfind(kPrefix);
  if (position == std::string::npos || world_.checker.has_state_rollback()) return;
  const std::string attempt_id = error.message().substr(position + kPrefix.size());
  if (!optional_attempt_ids_.contains(attempt_id)) return;
  const proto::Attempt& failed = attempts_.at(attempt_id);
  const TaskHistory& history = jobs_[failed.job_id()].tasks[{failed.kind(), failed.index()}];
  const auto is_original = [&](const ModelTask& task) {
    const proto::Attempt& attempt = task.get_task().attempt();
    return !task.is_aborted() && attempt.kind() == failed.kind() &&
           attempt.index() == failed.index() && attempt.job_id() == failed.job_id() &&
           !optional_attempt_ids_.contains(attempt.attempt_id());
  };
  // Any loss but that of the failed attempt may have made it necessary.
  const bool has_original =
      history.loss_count == 1 && std::ranges::any_of(world_.workers, [&](const auto& worker) {
        return holds_run(*worker, failed) || std::ranges::any_of(worker->get_tasks(), is_original);
      });
  world_.checker.check_condition(!has_original, "I8: optional work failed a job:", error.message());
}

void WasteChecker::handle_record(const proto::LogRecord& record) {
  const std::string& job_id = record.job().job_id();
  // An operator has asked for the worker's runs to be given up.
  for (const auto& [worker_id, incarnation] : record.drained_incarnations()) {
    drained_incarnations_.insert(incarnation);
    for (Node node = 0; node < workers_.size(); ++node) update_worker(node);
  }
  for (const proto::Range& range : record.job().ranges()) {
    uint64_t& largest_bytes = jobs_[job_id].largest_task_bytes;
    largest_bytes = std::max(largest_bytes, get_range_bytes(range));
  }
  uint64_t split_start = 0;
  for (const uint64_t split_end : record.job().plan().split_ends()) {
    uint64_t& largest_bytes = jobs_[job_id].largest_task_bytes;
    largest_bytes =
        std::max(largest_bytes, (split_end - std::exchange(split_start, split_end)) * kRecordSize);
  }
  for (const uint32_t index : record.revoked_range_indexes()) {
    ++jobs_[job_id].tasks[{proto::REDUCE_TASK, index}].loss_count;
  }
  if (record.job().state() == proto::FAILED) check_failure(record.job().error());
  if (record.job().state() != proto::FAILED && record.job().state() != proto::CANCELLED) return;
  // Its attempts are aborted, but it may be resumed, or this record may never become durable.
  for (Node node = 0; node < workers_.size(); ++node) record_attempt_losses(node);
}

// The previous leader's assignments may never arrive.
void WasteChecker::handle_election() {
  for (WorkerHistory& worker : workers_) {
    for (const auto& [attempt_id, attempt] : std::exchange(worker.undelivered_attempts, {})) {
      record_loss(attempt);
    }
  }
}

void WasteChecker::handle_task_received(Node node, const proto::Attempt& attempt) {
  workers_[node].undelivered_attempts.erase(attempt.attempt_id());
}

void WasteChecker::handle_result(const proto::TaskResult& result) {
  const proto::Attempt& attempt = result.attempt();
  if (result.has_failure() && result.failure().cause() != proto::TaskFailure::ABORTED) {
    record_loss(attempt);
  }
}

void WasteChecker::handle_run_lost(uint64_t plan_hash, uint32_t run_id) {
  const auto job_id = plan_job_ids_.find(plan_hash);
  if (job_id != plan_job_ids_.end())
    ++jobs_[job_id->second].tasks[{proto::MAP_TASK, run_id}].loss_count;
}

void WasteChecker::handle_worker_lost(Node node) {
  record_attempt_losses(node);
  record_run_losses(node);
  workers_[node].undelivered_attempts.clear();
}

void WasteChecker::handle_unreachable_holder(Node node, int64_t duration_ms) {
  workers_[node].inbound_outage.extend_outage(world_.loop.get_time(), duration_ms);
}

void WasteChecker::handle_isolated_reducer(Node node, int64_t duration_ms) {
  workers_[node].outbound_outage.extend_outage(world_.loop.get_time(), duration_ms);
}

void WasteChecker::handle_timer() {
  world_.loop.schedule_action(kSampleIntervalMs, [this] { handle_timer(); });
  find_isolated_reducers();
  find_unreachable_holders();
  find_stalled_attempts();
  find_lone_waiting_holders();
  for (Node node = 0; node < workers_.size(); ++node) update_worker(node);
}

// A reducer that cannot reach half of the holders is isolated, even if the fault is theirs.
void WasteChecker::find_isolated_reducers() {
  const int64_t now_ms = world_.loop.get_time();
  size_t holder_count = 0;
  std::vector<ModelWorker*> impaired_holders;
  for (const auto& worker : world_.workers) {
    const bool has_runs = std::ranges::any_of(
        worker->get_disk().runs, [](const auto& plan) { return !plan.second.empty(); });
    if (!has_runs || !worker->get_process()->is_alive || worker->get_process()->is_paused) continue;
    const WorkerHistory& history = workers_[worker->get_node()];
    holder_count += history.absent_epochs.empty() ? 1 : 0;
    if (history.inbound_outage.end_ms >= now_ms) impaired_holders.push_back(worker.get());
  }
  if (impaired_holders.empty() || 2 * impaired_holders.size() < holder_count) return;
  for (const auto& reducer : world_.workers) {
    const size_t unreachable_count = std::ranges::count_if(
        impaired_holders,
        [&](ModelWorker* holder) { return !is_reachable(world_, *reducer, *holder); });
    if (unreachable_count > 0 && 2 * unreachable_count >= holder_count) {
      handle_isolated_reducer(reducer->get_node(), kSampleIntervalMs);
    }
  }
}

// A holder is unreachable if several reducers fail to reach it, and one of them fails on no more
// holders than that, even if the fault is theirs.
void WasteChecker::find_unreachable_holders() {
  std::map<Node, std::vector<size_t>> failure_counts;  // By holder, those of its reducers.
  for (const auto& reducer : world_.workers) {
    std::set<Node> holders;
    for (const ModelTask& task : reducer->get_tasks()) {
      if (task.get_fetch() != nullptr) task.get_fetch()->find_unreachable_holders(holders);
    }
    for (const Node holder : holders) failure_counts[holder].push_back(holders.size());
  }
  for (const auto& [holder, counts] : failure_counts) {
    if (counts.size() > 1 && counts.size() >= std::ranges::min(counts)) {
      handle_unreachable_holder(holder, kSampleIntervalMs);
    }
  }
}

// An attempt is lost if it makes no progress while those of most workers do, or have finished.
void WasteChecker::find_stalled_attempts() {
  const int64_t now_ms = world_.loop.get_time();
  std::vector<std::tuple<Node, const ModelTask*, Progress*>> stalled_attempts;
  size_t live_count = 0;
  size_t stalled_count = 0;
  for (const auto& worker : world_.workers) {
    auto& attempt_progress = workers_[worker->get_node()].attempt_progress;
    if (worker->get_tasks().empty()) attempt_progress.clear();
    const size_t previous_count = stalled_attempts.size();
    for (const ModelTask& task : worker->get_tasks()) {
      Progress& progress = attempt_progress[task.get_task().attempt().attempt_id()];
      if (progress.time_ms == 0 || task.get_progress() > progress.fraction) {
        progress = {task.get_progress(), now_ms};
      } else if (now_ms - progress.time_ms + kHeartbeatDelayMs >= kStallTimeoutMs) {
        stalled_attempts.emplace_back(worker->get_node(), &task, &progress);
      }
    }
    live_count += worker->get_process()->is_alive ? 1 : 0;
    stalled_count += stalled_attempts.size() > previous_count ? 1 : 0;
  }
  for (const auto& [node, task, progress] : stalled_attempts) {
    const bool is_shared =
        2 * stalled_count > live_count &&
        now_ms - progress->time_ms + kHeartbeatDelayMs < kWidespreadFaultTimeoutMs;
    if (is_shared || std::exchange(progress->is_lost, true)) continue;
    record_loss(task->get_task().attempt());
    if (task->get_task().attempt().kind() == proto::QUERY_TASK) record_run_losses(node);
  }
}

void WasteChecker::update_worker(Node node) {
  const int64_t now_ms = world_.loop.get_time();
  WorkerHistory& worker = workers_[node];
  update_absence(node);
  if (world_.workers[node]->get_hardware().disk.is_stalled()) {
    worker.stall.extend_outage(now_ms, kSampleIntervalMs);
  }
  const bool has_lost_runs =
      drained_incarnations_.contains(world_.workers[node]->get_incarnation()) ||
      worker.inbound_outage.has_lasted(now_ms, kWorkLossTimeoutMs) ||
      worker.stall.has_lasted(now_ms, kStallTimeoutMs);
  const bool has_lost_attempts =
      has_lost_runs || worker.outbound_outage.has_lasted(now_ms, kIsolationTimeoutMs);
  if (!std::exchange(worker.has_lost_runs, has_lost_runs) && has_lost_runs) record_run_losses(node);
  if (!std::exchange(worker.has_lost_attempts, has_lost_attempts) && has_lost_attempts) {
    record_attempt_losses(node);
  }
}

// Each leader that has no session with the worker, or a long silent one, has lost its work.
void WasteChecker::update_absence(Node node) {
  WorkerHistory& worker = workers_[node];
  const std::set<uint64_t> previous_epochs = std::exchange(worker.absent_epochs, {});
  for (const auto& coordinator : world_.coordinators) {
    const uint64_t epoch = coordinator->get_epoch();
    if (epoch == 0 || coordinator->get_process()->is_paused) continue;
    const std::optional<int64_t> silence_ms = coordinator->get_silence_ms(node);
    if (kSampleIntervalMs + silence_ms.value_or(coordinator->get_epoch_age_ms()) <
        (silence_ms ? kWorkLossTimeoutMs : kArrivalTimeoutMs)) {
      continue;
    }
    worker.absent_epochs.insert(epoch);
    if (previous_epochs.contains(epoch)) continue;
    record_attempt_losses(node);
    record_run_losses(node);
  }
}

void WasteChecker::record_loss(const proto::Attempt& attempt) {
  if (!attempts_.contains(attempt.attempt_id())) return;
  ++jobs_[attempt.job_id()].tasks[{attempt.kind(), attempt.index()}].loss_count;
}

void WasteChecker::record_attempt_losses(Node node) {
  for (const proto::Attempt& attempt : world_.workers[node]->get_attempts()) record_loss(attempt);
  for (const auto& [attempt_id, attempt] : workers_[node].undelivered_attempts)
    record_loss(attempt);
}

void WasteChecker::record_run_losses(Node node) {
  for (const auto& [plan_hash, runs] : world_.workers[node]->get_disk().runs) {
    for (const auto& [run_id, run] : runs) handle_run_lost(plan_hash, run_id);
  }
}

}  // namespace rangesort::simulation
