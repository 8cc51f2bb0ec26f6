#include "loss_monitor.h"

#include "model_task.h"

namespace rangesort::simulation {
namespace {

// The documented timeouts. They are not taken from the scheduler, so that a change there is
// noticed.
constexpr int64_t kWorkLossTimeoutMs = 6000;
// It applies to a worker that has not reached a new leader, once 90% of the known workers have.
constexpr int64_t kArrivalTimeoutMs = 2500;
constexpr int64_t kMinArrivalsPerAbsentWorker = 9;
// It applies to a silence once a job with run storage has lost kChurnLossCount workers.
constexpr int64_t kChurnLossTimeoutMs = 1150;
constexpr size_t kChurnLossCount = 4;
constexpr int64_t kIsolationTimeoutMs = 5000;
constexpr double kSlowFactor = 5;
// The documented 5 s, less a heartbeat interval and a sample interval.
constexpr int64_t kSlowDurationMs = 4400;
// A disk that has stalled for kSlowDurationMs has had a fifth of its speed over this window.
constexpr int64_t kSlowWindowMs = 5500;
constexpr int64_t kHangTimeoutMs = 300'000;
constexpr int64_t kStallTimeoutMs = 30'000;
constexpr int64_t kWidespreadFaultTimeoutMs = 300'000;
// The coordinator learns of progress up to this much later.
constexpr int64_t kHeartbeatDelayMs = 1000;
// Outages are sampled at this interval, so they count as this much longer.
constexpr int64_t kSampleIntervalMs = 200;

bool has_runs(ModelWorker& worker) {
  return std::ranges::any_of(worker.get_disk().runs,
                             [](const auto& run_set) { return !run_set.second.empty(); });
}

// Returns the upper median, or 0 without values.
double compute_median(std::vector<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return values.empty() ? 0 : *middle;
}

}  // namespace

void LossMonitor::Outage::extend_outage(int64_t now_ms, int64_t duration_ms) {
  if (now_ms > end_ms) start_ms = now_ms;
  end_ms = std::max(end_ms, now_ms + duration_ms);
}

bool LossMonitor::Outage::has_lasted(int64_t now_ms, int64_t duration_ms) const {
  return now_ms <= end_ms && now_ms - start_ms + kSampleIntervalMs >= duration_ms;
}

LossMonitor::LossMonitor(World& world) : world_(world), workers_(world.shape.worker_count) {
  world.loop.schedule_action(kSampleIntervalMs, [this] { handle_timer(); });
}

void LossMonitor::handle_assignment(Node node, const proto::Attempt& attempt,
                                    bool is_session_open) {
  WorkerHistory& worker = workers_[node];
  worker.undelivered_attempts[attempt.attempt_id()] = attempt;
  if (worker.has_lost_attempts || !worker.absent_epochs.empty() || !is_session_open)
    world_.waste.record_loss(attempt);
}

// The leader may act on an absence or a pending read that no sample has seen.
void LossMonitor::handle_repeated_assignment() {
  find_slow_holders();
  for (Node node = 0; node < workers_.size(); ++node) update_absence(node);
}

void LossMonitor::handle_record(const proto::LogRecord& record) {
  // An operator has asked for the worker's runs to be given up.
  for (const auto& [worker_id, incarnation] : record.drained_incarnations()) {
    drained_incarnations_.insert(incarnation);
    for (Node node = 0; node < workers_.size(); ++node) update_worker(node);
    check_large_workers();
  }
  if (record.state_change().state() == proto::FAILED) {
    check_large_workers();
    if (world_.loop.get_time() - large_worker_absence_ms_ <= kHeartbeatDelayMs) {
      job_ids_without_large_worker_.insert(record.job_id());
    } else {
      job_ids_without_large_worker_.erase(record.job_id());
    }
  }
  const bool stops_job = record.has_state_change() &&
                         record.state_change().state() != proto::RUNNING &&
                         record.state_change().state() != proto::SUCCEEDED;
  const bool unseals_job = record.has_input_change() || record.request_change().discards_plan() ||
                           (record.has_phase() && record.phase() == proto::MAP);
  if (!stops_job && !unseals_job) return;
  // Its attempts are aborted, but it may be resumed, or this record may never become durable.
  for (Node node = 0; node < workers_.size(); ++node) record_attempt_losses(node, stops_job);
}

// The previous leader's assignments may never arrive.
void LossMonitor::handle_election() {
  for (WorkerHistory& worker : workers_) {
    for (const auto& [attempt_id, attempt] : std::exchange(worker.undelivered_attempts, {})) {
      world_.waste.record_loss(attempt);
    }
  }
}

void LossMonitor::handle_task_received(Node node, const proto::Attempt& attempt) {
  workers_[node].undelivered_attempts.erase(attempt.attempt_id());
}

void LossMonitor::handle_worker_lost(Node node) {
  ++worker_loss_count_;
  world_.waste.handle_session_end(node);
  record_attempt_losses(node);
  record_run_losses(node);
  workers_[node].undelivered_attempts.clear();
}

void LossMonitor::handle_unreachable_holder(Node node, int64_t duration_ms) {
  workers_[node].inbound_outage.extend_outage(world_.loop.get_time(), duration_ms);
}

void LossMonitor::handle_isolated_reducer(Node node, int64_t duration_ms) {
  workers_[node].outbound_outage.extend_outage(world_.loop.get_time(), duration_ms);
}

void LossMonitor::handle_timer() {
  world_.loop.schedule_action(kSampleIntervalMs, [this] { handle_timer(); });
  find_isolated_reducers();
  find_unreachable_holders();
  find_stalled_attempts();
  sample_disks();
  find_slow_holders();
  for (Node node = 0; node < workers_.size(); ++node) update_worker(node);
  check_large_workers();
}

bool LossMonitor::is_drained(const ModelWorker& worker) const {
  return drained_incarnations_.contains(worker.get_incarnation());
}

void LossMonitor::check_large_workers() {
  const auto is_usable = [&](const auto& worker) {
    return worker->is_large() && is_present(*worker) && !is_drained(*worker) &&
           !workers_[worker->get_node()].stall.has_lasted(world_.loop.get_time(), kHangTimeoutMs);
  };
  if (std::ranges::none_of(world_.workers, is_usable))
    large_worker_absence_ms_ = world_.loop.get_time();
}

// A reducer that cannot reach half of the holders is isolated, even if the fault is theirs.
void LossMonitor::find_isolated_reducers() {
  const int64_t now_ms = world_.loop.get_time();
  size_t holder_count = 0;
  std::vector<ModelWorker*> impaired_holders;
  for (const auto& worker : world_.workers) {
    const Process& process = *worker->get_process();
    if (!has_runs(*worker) || !process.is_alive || process.is_paused) continue;
    const WorkerHistory& history = workers_[worker->get_node()];
    holder_count += history.absent_epochs.empty() ? 1 : 0;
    if (history.inbound_outage.has_lasted(now_ms, kIsolationTimeoutMs))
      impaired_holders.push_back(worker.get());
  }
  for (const auto& reducer : world_.workers) {
    const size_t unreachable_count = std::ranges::count_if(
        impaired_holders,
        [&](ModelWorker* holder) { return !is_reachable(world_, *reducer, *holder); });
    workers_[reducer->get_node()].is_cut_off_by_holders =
        unreachable_count > 1 && 2 * unreachable_count >= holder_count;
  }
}

// A holder is unreachable if several reducers, or its only peer, fail to reach it, and one of them
// fails on no more holders than that, even if the fault is theirs.
void LossMonitor::find_unreachable_holders() {
  std::map<Node, std::vector<size_t>> failure_counts;  // By holder, those of its reducers.
  for (const auto& reducer : world_.workers) {
    std::set<Node> holders;
    for (const ModelTask& task : reducer->get_tasks()) {
      if (task.get_fetch() != nullptr) task.get_fetch()->find_unreachable_holders(holders);
    }
    for (const Node holder : holders) failure_counts[holder].push_back(holders.size());
  }
  const size_t present_count = std::ranges::count_if(
      world_.workers, [&](const auto& worker) { return is_present(*worker); });
  for (const auto& [holder, counts] : failure_counts) {
    if ((counts.size() > 1 || present_count <= 2) && counts.size() >= std::ranges::min(counts)) {
      handle_unreachable_holder(holder, kSampleIntervalMs);
    }
  }
}

// An attempt is lost if it makes no progress while those of most workers do, or have finished.
void LossMonitor::find_stalled_attempts() {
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
      if (task.get_progress() > progress.fraction) world_.task_progress_ms = now_ms;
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
    world_.waste.record_loss(task->get_task().attempt());
    if (task->get_task().attempt().kind() == proto::QUERY_TASK) record_run_losses(node);
  }
}

bool LossMonitor::is_present(const ModelWorker& worker) const {
  return worker.get_process()->is_alive && workers_[worker.get_node()].absent_epochs.empty();
}

void LossMonitor::sample_disks() {
  size_t present_count = 0;
  size_t stalled_count = 0;
  for (const auto& worker : world_.workers) {
    present_count += is_present(*worker) ? 1 : 0;
    int64_t& stall_ms = workers_[worker->get_node()].disk_stall_ms;
    stall_ms = worker->get_hardware().disk.is_stalled() ? stall_ms + kSampleIntervalMs : 0;
    // No leader can learn of a stall that ends before the disk's probe is late.
    stalled_count += is_present(*worker) && stall_ms >= kProbeTimeoutMs ? 1 : 0;
  }
  for (const auto& worker : world_.workers) {
    WorkerHistory& history = workers_[worker->get_node()];
    const ModelResource& disk = worker->get_hardware().disk;
    std::deque<double>& times_ms = history.disk_work_times_ms;
    const bool has_query = std::ranges::any_of(worker->get_tasks(), [](const ModelTask& task) {
      return task.get_task().attempt().kind() == proto::QUERY_TASK;
    });
    const bool is_query_stalled = has_query && !times_ms.empty() &&
                                  disk.get_work_time() == times_ms.back() &&
                                  2 * stalled_count <= present_count;
    history.query_stall_ms = is_query_stalled ? history.query_stall_ms + kSampleIntervalMs : 0;
    times_ms.push_back(disk.get_work_time());
    if (std::ssize(times_ms) > 2 + kSlowWindowMs / kSampleIntervalMs) times_ms.pop_front();
  }
}

// A holder is slow if it has reads to serve, and its disk has had at most a fifth of the median
// holder's speed over at least kSlowWindowMs. So is one whose disk stalls a rebalancing query.
void LossMonitor::find_slow_holders() {
  const auto get_work_ms = [&](ModelWorker& worker) {
    const std::deque<double>& times_ms = workers_[worker.get_node()].disk_work_times_ms;
    return times_ms.empty() ? 0 : worker.get_hardware().disk.get_work_time() - times_ms.front();
  };
  std::vector<double> holder_work_ms;
  for (const auto& worker : world_.workers) {
    if (is_present(*worker) && has_runs(*worker)) holder_work_ms.push_back(get_work_ms(*worker));
  }
  const double median_ms = compute_median(holder_work_ms);
  for (const auto& worker : world_.workers) {
    WorkerHistory& history = workers_[worker->get_node()];
    const bool is_behind =
        median_ms > 0 && std::floor(kSlowFactor * get_work_ms(*worker)) <= std::ceil(median_ms);
    const bool is_slow =
        worker->has_pending_read() && (is_behind || history.query_stall_ms >= kSlowDurationMs);
    if (!std::exchange(history.is_slow, is_slow) && is_slow)
      world_.record_event("holder_is_slow", fmt::format("node={}", worker->get_node()));
    record_relocatable_runs(worker->get_node());
  }
}

void LossMonitor::record_relocatable_runs(Node node) {
  if (!workers_[node].is_slow) return;
  for (const auto& [run_set_id, runs] : world_.workers[node]->get_disk().runs)
    world_.waste.record_slow_copies(run_set_id, runs);
}

void LossMonitor::update_worker(Node node) {
  const int64_t now_ms = world_.loop.get_time();
  WorkerHistory& worker = workers_[node];
  update_absence(node);
  ModelWorker& model = *world_.workers[node];
  const bool has_delivered =
      std::exchange(worker.served_bytes, model.get_served_bytes()) != model.get_served_bytes();
  if (has_delivered && !model.get_hardware().disk.is_stalled()) {
    worker.stall = {};
  } else if (model.get_hardware().disk.is_stalled() || model.has_pending_read()) {
    worker.stall.extend_outage(now_ms, kSampleIntervalMs);
  }
  const bool has_lost_runs = is_drained(model) ||
                             worker.inbound_outage.has_lasted(now_ms, kWorkLossTimeoutMs) ||
                             worker.stall.has_lasted(now_ms, kStallTimeoutMs);
  const bool has_lost_attempts = has_lost_runs || worker.is_cut_off_by_holders ||
                                 worker.outbound_outage.has_lasted(now_ms, kIsolationTimeoutMs);
  if (!std::exchange(worker.has_lost_runs, has_lost_runs) && has_lost_runs) record_run_losses(node);
  if (!std::exchange(worker.has_lost_attempts, has_lost_attempts) && has_lost_attempts) {
    record_attempt_losses(node);
  }
}

// Each leader that has no session with the worker, or a long silent one, has lost its work.
void LossMonitor::update_absence(Node node) {
  WorkerHistory& worker = workers_[node];
  const std::set<uint64_t> previous_epochs = std::exchange(worker.absent_epochs, {});
  for (const auto& coordinator : world_.coordinators) {
    const uint64_t epoch = coordinator->get_epoch();
    if (epoch == 0 || coordinator->get_process()->is_paused) continue;
    const int64_t absence_ms =
        coordinator->get_silence_ms(node).value_or(coordinator->get_epoch_age_ms());
    const bool has_churn = has_run_storage_ && worker_loss_count_ >= kChurnLossCount;
    const int64_t arrived_count = coordinator->get_arrived_worker_count();
    const int64_t absent_count =
        std::max<int64_t>(1, coordinator->get_known_worker_count() - arrived_count);
    const bool is_last_to_arrive = !coordinator->get_silence_ms(node).has_value() &&
                                   arrived_count >= kMinArrivalsPerAbsentWorker * absent_count;
    const int64_t timeout_ms = is_last_to_arrive ? kArrivalTimeoutMs : kWorkLossTimeoutMs;
    if (absence_ms + kSampleIntervalMs < (has_churn ? kChurnLossTimeoutMs : timeout_ms)) continue;
    worker.absent_epochs.insert(epoch);
    if (previous_epochs.contains(epoch)) continue;
    ++worker_loss_count_;
    world_.waste.handle_session_end(node);  // Results that are still in transit are lost alike.
    record_attempt_losses(node);
    record_run_losses(node);
  }
}

void LossMonitor::record_attempt_losses(Node node, bool includes_maps) {
  std::vector<proto::Attempt> attempts = world_.workers[node]->get_attempts();
  for (const auto& [attempt_id, attempt] : workers_[node].undelivered_attempts)
    attempts.push_back(attempt);
  for (const proto::Attempt& attempt : attempts) {
    if (includes_maps || attempt.kind() != proto::MAP_TASK) world_.waste.record_loss(attempt);
  }
}

void LossMonitor::record_inherited_losses(uint64_t run_set_id) {
  for (Node node = 0; node < workers_.size(); ++node) {
    if (has_lost_runs(node)) record_run_losses(node, run_set_id);
  }
}

void LossMonitor::record_evicted_runs(uint64_t run_set_id) {
  for (Node node = 0; node < workers_.size(); ++node) record_run_losses(node, run_set_id);
}

void LossMonitor::record_spread_runs(const proto::JobRecord& job) {
  const auto has_joined_since = [&](const auto& worker) {
    return worker->get_session_start_ms() > job.submit_unix_ms();
  };
  world_.checker.check_condition(std::ranges::count_if(world_.workers, has_joined_since) >= 2,
                                 "I6: runs were spread although the cluster has not grown");
  for (Node node = 0; node < workers_.size(); ++node) record_run_losses(node, job.run_set_id());
}

void LossMonitor::record_run_losses(Node node, std::optional<uint64_t> only_run_set_id) {
  for (const auto& [run_set_id, runs] : world_.workers[node]->get_disk().runs) {
    if (only_run_set_id.value_or(run_set_id) != run_set_id) continue;
    std::vector<uint64_t> names;
    for (const auto& [name, run] : runs) names.push_back(name);
    world_.waste.record_run_losses(run_set_id, names);
  }
}

}  // namespace rangesort::simulation
