#include "fault_injector.h"

#include <array>

namespace rangesort::simulation {

FaultInjector::FaultInjector(World& world, const std::deque<ModelClient>& clients)
    : world_(world),
      loop_(world.loop),
      clients_(clients),
      max_gap_ms_(int64_t{500} << loop_.draw_integer(0, 4)) {
  const std::array<Fault, 13> faults = {{
      {"crash_worker", true, &FaultInjector::crash_worker},
      {"crash_coordinator", true, &FaultInjector::crash_coordinator},
      {"cut_worker_power", false, &FaultInjector::cut_worker_power},
      {"pause_worker", false, &FaultInjector::pause_worker},
      {"pause_coordinator", false, &FaultInjector::pause_coordinator},
      {"slow_worker", false, &FaultInjector::slow_worker},
      {"drain_worker", false, &FaultInjector::drain_worker},
      {"reset_session", false, &FaultInjector::reset_session},
      {"cut_link", false, &FaultInjector::cut_link},
      {"isolate_node", false, &FaultInjector::isolate_node},
      {"delete_run", false, &FaultInjector::delete_run},
      {"delete_staged_file", false, &FaultInjector::delete_staged_file},
      {"cancel_job", false, &FaultInjector::cancel_job},
  }};
  world.has_only_crashes = loop_.draw_percent(15);
  for (const Fault& fault : faults) {
    if (world.has_only_crashes ? fault.is_crash && loop_.draw_percent(75)
                               : loop_.draw_percent(35)) {
      faults_.push_back(fault);
    }
  }
  schedule_next_fault();
  if (world.has_only_crashes) return;

  const auto draw_rate = [&](int64_t max_percent) {
    return loop_.draw_percent(25) ? loop_.draw_integer(1, max_percent) : 0;
  };
  world.network.set_late_percent(draw_rate(10));
  world.fault_rates = {draw_rate(10), draw_rate(30), draw_rate(30), draw_rate(10)};
  // A rolled-back log has lost the checksums that reveal a changed input.
  if (world.fault_rates.input_change_percent == 0 && loop_.draw_percent(25)) {
    faults_.push_back({"roll_back_state", false, &FaultInjector::roll_back_state});
  }
}

void FaultInjector::schedule_next_fault() {
  if (faults_.empty()) return;
  loop_.schedule_action(loop_.draw_integer(0, max_gap_ms_), [this] {
    inject_fault();
    schedule_next_fault();
  });
}

void FaultInjector::inject_burst() {
  for (int64_t count = loop_.draw_integer(0, 4); count > 0; --count) {
    loop_.schedule_action(loop_.draw_integer(0, 400), [this] { inject_fault(); });
  }
}

void FaultInjector::inject_fault() {
  if (faults_.empty()) return;
  const Fault& fault = faults_[loop_.draw_integer(0, std::ssize(faults_) - 1)];
  world_.record_event(fault.name);
  (this->*fault.inject)();
  if (loop_.draw_percent(30)) {
    for (const auto& worker : world_.workers)
      disk_backups_[worker->get_node()] = worker->get_disk();
    state_backup_ = world_.storage.get_files();
    std::erase_if(state_backup_,
                  [](const auto& file) { return !file.first.starts_with(kStateUrl); });
  }
}

void FaultInjector::stop_faults() {
  faults_.clear();
  world_.fault_rates = {};
  world_.network.set_late_percent(0);
  // Worker 0 has the most memory. The others may stay dead or slow.
  ModelWorker& worker = *world_.workers.front();
  worker.set_slowdown(1);
  worker.start_process();
}

int64_t FaultInjector::draw_duration_ms() {
  return loop_.draw_integer(0, std::array{100, 3000, 8000, 30'000}[loop_.draw_integer(0, 3)]);
}

ModelWorker& FaultInjector::draw_worker() {
  return *world_.workers[loop_.draw_integer(0, std::ssize(world_.workers) - 1)];
}

ModelCoordinator& FaultInjector::draw_coordinator() {
  return *world_.coordinators[loop_.draw_integer(0, std::ssize(world_.coordinators) - 1)];
}

Node FaultInjector::draw_node() {
  if (loop_.draw_percent(10)) return kStorageNode;
  return loop_.draw_percent(30) ? draw_coordinator().get_node() : draw_worker().get_node();
}

void FaultInjector::restart_later(ModelWorker& worker) {
  if (loop_.draw_percent(30)) worker.get_disk() = {};
  if (loop_.draw_percent(20)) worker.get_disk() = disk_backups_[worker.get_node()];
  if (loop_.draw_percent(85))
    loop_.schedule_action(draw_duration_ms(), [&worker] { worker.start_process(); });
}

void FaultInjector::crash_worker() {
  ModelWorker& worker = draw_worker();
  worker.kill_process(/*is_silent=*/false);
  restart_later(worker);
}

void FaultInjector::cut_worker_power() {
  ModelWorker& worker = draw_worker();
  worker.kill_process(/*is_silent=*/true);
  for (auto& [plan_hash, runs] : worker.get_disk().runs) {
    std::erase_if(runs, [&](const auto&) { return loop_.draw_percent(30); });
  }
  restart_later(worker);
}

void FaultInjector::crash_coordinator() {
  ModelCoordinator& coordinator = draw_coordinator();
  if (!coordinator.get_process()->is_alive) return;
  coordinator.kill_process();
  loop_.schedule_action(draw_duration_ms(), [&coordinator, standby = loop_.draw_percent(30)] {
    coordinator.start_process(standby);
  });
}

void FaultInjector::pause_worker() {
  const ProcessPointer process = draw_worker().get_process();
  loop_.pause_process(process, draw_duration_ms());
}

void FaultInjector::pause_coordinator() {
  const ProcessPointer process = draw_coordinator().get_process();
  loop_.pause_process(process, draw_duration_ms());
}

void FaultInjector::slow_worker() { draw_worker().set_slowdown(loop_.draw_percent(50) ? 20 : 1); }

void FaultInjector::drain_worker() {
  ModelWorker& worker = draw_worker();
  if (worker.get_node() == 0) return;  // I8 requires one worker that takes tasks.
  proto::ClientRequest request;
  request.set_drain_worker_id(worker.get_disk().worker_id);
  send_request(world_, request, [](const proto::ClientReply&) {});
  loop_.schedule_action(draw_duration_ms(), [&worker] { worker.start_process(); });
}

void FaultInjector::reset_session() { draw_worker().close_session(); }

void FaultInjector::cut_link() {
  const Node source = draw_node();
  const Node destination = draw_node();
  world_.network.cut_link(source, destination, draw_duration_ms());
}

void FaultInjector::isolate_node() {
  const Node node = draw_node();
  const int64_t duration_ms = draw_duration_ms();
  const size_t peer_count =
      world_.workers.size() + (loop_.draw_percent(50) ? world_.coordinators.size() : 0);
  for (Node peer = 0; peer < peer_count; ++peer) {
    world_.network.cut_link(node, peer, duration_ms);
    world_.network.cut_link(peer, node, duration_ms);
  }
}

void FaultInjector::delete_run() {
  for (auto& [plan_hash, runs] : draw_worker().get_disk().runs) {
    if (!runs.empty())
      runs.erase(std::next(runs.begin(), loop_.draw_integer(0, std::ssize(runs) - 1)));
  }
}

void FaultInjector::delete_staged_file() {
  // No protocol can detect a third party's deletion between the last check and the commit.
  if (world_.event_counts.contains("commit_started")) return;
  for (const auto& [url, file] : world_.storage.get_files()) {
    if (url.ends_with(".dat") && loop_.draw_percent(20))
      world_.storage.delete_file(url).IgnoreError();
  }
}

void FaultInjector::cancel_job() {
  proto::ClientRequest request;
  request.set_cancel_job_id(clients_[loop_.draw_integer(0, std::ssize(clients_) - 1)].get_job_id());
  send_request(world_, request, [](const proto::ClientReply&) {});
}

// An operator stops the coordinators, and restores an old copy of the state or an empty one.
void FaultInjector::roll_back_state() {
  for (const auto& coordinator : world_.coordinators) coordinator->kill_process();
  ++world_.state_restore_count;
  storage::MemoryStorage::Files files = world_.storage.get_files();
  std::erase_if(files, [](const auto& file) { return file.first.starts_with(kStateUrl); });
  if (loop_.draw_percent(70)) files.insert(state_backup_.begin(), state_backup_.end());
  world_.storage.set_files(std::move(files));
  world_.checker.handle_state_rollback();
  for (const auto& coordinator : world_.coordinators)
    coordinator->start_process(loop_.draw_percent(30));
}

}  // namespace rangesort::simulation
