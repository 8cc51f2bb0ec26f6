#include "waste_checker.h"

#include "model_worker.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

// The documented limits. They are not taken from the scheduler, so that a change there is noticed.
constexpr uint64_t kOptionalPercent = 5;
constexpr uint64_t kMinOptionalTaskCount = 2;
constexpr int64_t kWorkLossTimeoutMs = 6000;
constexpr int64_t kStallTimeoutMs = 30'000;
// A worker that has not joined a new leader after this long is absent.
constexpr int64_t kArrivalTimeoutMs = 400;
// Outages are sampled at this interval, so they count as this much longer.
constexpr int64_t kSampleIntervalMs = 200;

uint64_t get_task_bytes(const proto::Task& task) {
  uint64_t size_bytes = 0;
  for (const proto::Extent& extent : task.map().extents()) size_bytes += extent.size_bytes();
  for (const proto::Window& window : task.reduce().range().windows()) {
    size_bytes += window.record_count() * kRecordSize;
  }
  return size_bytes;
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
  Totals totals;
  for (const auto& [job_id, job] : jobs_) {
    for (const auto& [key, task] : job.tasks) {
      if (task.attempt_count == 0) continue;
      const bool is_map = key.first == proto::MAP_TASK;
      ++(is_map ? totals.map_count : totals.reduce_count);
      (is_map ? totals.map_attempt_count : totals.reduce_attempt_count) += task.attempt_count;
      totals.map_rerun_count += is_map ? task.rerun_count : 0;
      totals.reexecuted_bytes += task.size_bytes * (task.attempt_count - 1);
      totals.optional_bytes += task.get_optional_bytes();
    }
  }
  return totals;
}

void WasteChecker::handle_assignment(Node node, const proto::Task& task,
                                     const proto::PersistentState& state) {
  if (!task.has_map() && !task.has_reduce()) return;
  const proto::Attempt& attempt = task.attempt();
  const proto::JobRecord& record = *proto::find_job(state, attempt.job_id());
  plan_job_ids_[record.partitioning().plan_hash()] = attempt.job_id();
  attempts_[attempt.attempt_id()] = attempt;
  workers_[node].undelivered_attempts[attempt.attempt_id()] = attempt;
  JobHistory& job = jobs_[attempt.job_id()];
  TaskHistory& history = job.tasks[{attempt.kind(), attempt.index()}];
  history.size_bytes = get_task_bytes(task);
  history.rerun_count += history.has_succeeded ? 1 : 0;
  job.input_bytes = record.input_bytes();
  job.largest_task_bytes = std::max(job.largest_task_bytes, history.size_bytes);
  if (++history.attempt_count > 1) check_budget(job, attempt);
  if (workers_[node].has_lost_attempts || !world_.workers[node]->get_process()->is_alive) {
    record_loss(attempt);
  }
}

void WasteChecker::check_budget(const JobHistory& job, const proto::Attempt& attempt) {
  // A rolled-back log has forgotten work.
  if (!is_enforced_ || world_.checker.has_state_rollback()) return;
  uint64_t optional_bytes = 0;
  for (const auto& [key, task] : job.tasks) optional_bytes += task.get_optional_bytes();
  const uint64_t budget_bytes = std::max(job.input_bytes * kOptionalPercent / 100,
                                         kMinOptionalTaskCount * job.largest_task_bytes);
  if (optional_bytes <= budget_bytes) return;
  world_.checker.check_condition(false,
                                 "I9: re-executed work exceeds lost work by more than the budget:",
                                 fmt::format("optional_bytes={} budget_bytes={} attempt_id={}",
                                             optional_bytes, budget_bytes, attempt.attempt_id()));
}

void WasteChecker::handle_record(const proto::LogRecord& record) {
  const std::string& job_id = record.job().job_id();
  for (const uint32_t index : record.revoked_range_indexes()) {
    ++jobs_[job_id].tasks[{proto::REDUCE_TASK, index}].loss_count;
  }
  if (record.job().state() != proto::FAILED) return;
  // The job may be resumed, and its running attempts are aborted.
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
  if (!attempts_.contains(attempt.attempt_id())) return;
  if (!result.has_failure()) {
    jobs_[attempt.job_id()].tasks[{attempt.kind(), attempt.index()}].has_succeeded = true;
  } else if (result.failure().cause() != proto::TaskFailure::ABORTED) {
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
  for (Node node = 0; node < workers_.size(); ++node) update_worker(node);
}

void WasteChecker::update_worker(Node node) {
  const int64_t now_ms = world_.loop.get_time();
  WorkerHistory& worker = workers_[node];
  if (world_.workers[node]->get_hardware().disk.is_stalled() ||
      !world_.network.is_connected(node, kStorageNode)) {
    worker.stall.extend_outage(now_ms, kSampleIntervalMs);
  }
  const bool has_lost_runs = is_absent(node) ||
                             worker.inbound_outage.has_lasted(now_ms, kWorkLossTimeoutMs) ||
                             worker.stall.has_lasted(now_ms, kStallTimeoutMs);
  const bool has_lost_attempts = has_lost_runs || worker.outbound_outage.has_lasted(now_ms, 0);
  if (!std::exchange(worker.has_lost_runs, has_lost_runs) && has_lost_runs) record_run_losses(node);
  if (!std::exchange(worker.has_lost_attempts, has_lost_attempts) && has_lost_attempts) {
    record_attempt_losses(node);
  }
}

// Returns whether some leader has no session with the worker, or a long silent one.
bool WasteChecker::is_absent(Node node) const {
  return std::ranges::any_of(world_.coordinators, [&](const auto& coordinator) {
    if (coordinator->get_epoch() == 0 || coordinator->get_process()->is_paused) return false;
    const std::optional<int64_t> silence_ms = coordinator->get_silence_ms(node);
    return silence_ms ? *silence_ms + kSampleIntervalMs >= kWorkLossTimeoutMs
                      : coordinator->get_epoch_age_ms() + kSampleIntervalMs >= kArrivalTimeoutMs;
  });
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
