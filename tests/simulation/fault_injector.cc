#include "fault_injector.h"

#include <absl/strings/match.h>

#include "model_client.h"

namespace rangesort::simulation {
namespace {

// Half of the versions after which a file counts as changed, whatever its content.
constexpr uint32_t kMaxReplacementCount = 4;
// Exceeds the timeout of a shortage, so that the job's own reaction comes first.
constexpr int64_t kOperatorIntervalMs = 45'000;
constexpr int64_t kHangDurationMs = 365LL * 24 * 3600 * 1000;

bool is_state_file(const storage::MemoryStorage::Files::value_type& file) {
  return file.first.starts_with(kStateUrl);
}

size_t count_hung_disks(const World& world) {
  return std::ranges::count_if(
      world.workers, [](const auto& worker) { return worker->get_hardware().is_disk_hung; });
}

}  // namespace

FaultInjector::FaultInjector(World& world, bool has_capacity_faults)
    : world_(world),
      loop_(world.loop),
      has_capacity_faults_(has_capacity_faults),
      mode_(has_capacity_faults || loop_.draw_percent(75)
                ? Group::kAny
                : loop_.draw_choice({Group::kCrash, Group::kOverload})),
      max_gap_ms_(int64_t{500} << loop_.draw_integer(0, 4)) {
  const std::initializer_list<Fault> faults = {
      {"crash_workers", Group::kCrash, &FaultInjector::crash_workers},
      {"crash_coordinator", Group::kCrash, &FaultInjector::crash_coordinator},
      {"stall_disks", Group::kOverload, &FaultInjector::stall_disks},
      {"slow_disks", Group::kOverload, &FaultInjector::slow_disks},
      {"slow_links", Group::kOverload, &FaultInjector::slow_links},
      {"slow_store", Group::kOverload, &FaultInjector::slow_store},
      {"saturate_processors", Group::kOverload, &FaultInjector::saturate_processors},
      {"cut_power", Group::kAny, &FaultInjector::cut_power},
      {"pause_workers", Group::kAny, &FaultInjector::pause_workers},
      {"pause_coordinator", Group::kAny, &FaultInjector::pause_coordinator},
      {"slow_workers", Group::kAny, &FaultInjector::slow_workers},
      {"slow_host_link", Group::kAny, &FaultInjector::slow_host_link},
      {"stall_worker_disks", Group::kAny, &FaultInjector::stall_worker_disks},
      {"fill_scratch", Group::kAny, &FaultInjector::fill_scratch},
      {"fill_state_volume", Group::kAny, &FaultInjector::fill_state_volume},
      {"drain_worker", Group::kAny, &FaultInjector::drain_worker},
      {"reset_session", Group::kAny, &FaultInjector::reset_session},
      {"cut_link", Group::kAny, &FaultInjector::cut_one_link},
      {"partition_network", Group::kAny, &FaultInjector::partition_network},
      {"block_fetches", Group::kAny, &FaultInjector::block_fetches},
      {"delete_run", Group::kAny, &FaultInjector::delete_run},
      {"delete_staged_file", Group::kAny, &FaultInjector::delete_staged_file},
      {"overwrite_staged_file", Group::kAny, &FaultInjector::overwrite_staged_file},
      {"resend_input", Group::kAny, &FaultInjector::resend_input},
      {"correct_input", Group::kAny, &FaultInjector::correct_input},
      {"cancel_job", Group::kAny, &FaultInjector::cancel_job},
  };
  const int64_t percent = mode_ == Group::kCrash ? 75 : mode_ == Group::kOverload ? 40 : 25;
  for (const Fault& fault : faults) {
    if (mode_ != Group::kAny && fault.group != mode_) continue;
    // An overload lengthens the run most, so it is rarer in a mix.
    const bool is_rare = mode_ == Group::kAny && fault.group == Group::kOverload;
    if (loop_.draw_percent(is_rare ? 8 : percent)) faults_.push_back(fault);
  }
  world.has_only_crashes = mode_ == Group::kCrash;
  world.discards_sample = loop_.draw_percent(20);
  if (mode_ == Group::kAny) {
    const auto draw_rate = [&](int64_t max_percent) {
      return loop_.draw_percent(25) ? loop_.draw_integer(1, max_percent) : 0;
    };
    world.network.set_late_percent(draw_rate(10));
    world.fault_rates = {draw_rate(10), draw_rate(30),  draw_rate(30),
                         draw_rate(10), draw_rate(100), draw_rate(50)};
    // A rolled-back log has lost the checksums that reveal a changed input.
    if (world.fault_rates.input_change_percent == 0 && loop_.draw_percent(15)) {
      faults_.push_back({"roll_back_state", Group::kAny, &FaultInjector::roll_back_state});
    }
  }
  if (has_capacity_faults) add_capacity_faults();
  schedule_next_fault();
}

void FaultInjector::add_capacity_faults() {
  // Other faults often end a wait by chance, which hides that it has no limit.
  if (loop_.draw_percent(50)) faults_.clear();
  const int64_t kind = loop_.draw_integer(0, 2);
  if (kind != 0) {
    faults_.push_back({"hang_disk", Group::kAny, &FaultInjector::hang_disk});
    // Makes the run's holder the last choice for its map.
    faults_.push_back({"delete_run", Group::kAny, &FaultInjector::delete_run});
    hang_disk();
  }
  if (kind != 1) {
    faults_.push_back({"drain_large_worker", Group::kAny, &FaultInjector::drain_large_worker});
    for (const auto& [url, version] : world_.input.get_versions()) {
      if (loop_.draw_percent(50)) world_.large_window_urls.insert(url);
    }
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
  if (loop_.draw_percent(30)) back_up_disks();
}

void FaultInjector::back_up_disks() {
  for (const auto& worker : world_.workers) disk_backups_[worker->get_node()] = worker->get_disk();
  state_backup_ = world_.storage.get_files();
  std::erase_if(state_backup_, std::not_fn(is_state_file));
}

void FaultInjector::stop_faults() {
  faults_.clear();
  world_.fault_rates = {};
  world_.network.set_late_percent(0);
  world_.store.set_slowdown(1);
  slow_all_links(world_, 1);
  // Worker 0 has the most memory. In a mix, the others may stay dead or slow.
  ModelWorker& worker = *world_.workers.front();
  worker.get_hardware().processor.set_slowdown(1);
  worker.get_hardware().disk.set_slowdown(1);
  worker.start_process();
  if (!world_.event_counts.contains("slow_workers")) {
    slow_all_disks(world_, 1);
    saturate_all_processors(world_, 1);
  }
  for (const auto& other : world_.workers) other->get_hardware().max_scheduling_delay_ms = 0;
  if (has_capacity_faults_) replace_drained_worker();
}

// An operator starts worker 0 again once it has exited. While it drains, the operator replaces it
// only if a job's blocked_reason names a cause. A task that fits no worker must fail its job.
void FaultInjector::replace_drained_worker() {
  ModelWorker& worker = *world_.workers.front();
  const std::string& reason = world_.blocked_reason;
  if (world_.losses.is_drained(worker) && !reason.empty() &&
      (count_hung_disks(world_) > 0 || !absl::StrContains(reason, "no worker can run"))) {
    worker.kill_process(/*is_silent=*/false);
  }
  worker.start_process();
  loop_.schedule_action(kOperatorIntervalMs, [this] { replace_drained_worker(); });
}

int64_t FaultInjector::draw_duration_ms() {
  const int64_t duration_ms = loop_.draw_integer(0, loop_.draw_choice({100, 3000, 8000, 45'000}));
  if (world_.is_traced) fmt::print("{:9}duration_ms={}\n", "", duration_ms);
  return duration_ms;
}

double FaultInjector::draw_slowdown() {
  const double factor = loop_.draw_choice({1, 4, 20});
  if (world_.is_traced) fmt::print("{:9}factor={}\n", "", factor);
  return factor;
}

ModelWorker& FaultInjector::draw_worker() {
  const Node node = loop_.draw_integer(0, std::ssize(world_.workers) - 1);
  if (world_.is_traced) fmt::print("{:9}node={}\n", "", node);
  return *world_.workers[node];
}

std::vector<ModelWorker*> FaultInjector::draw_workers() {
  ModelWorker& worker = draw_worker();
  if (!loop_.draw_percent(30)) return {&worker};
  world_.record_event("host_wide_fault");
  return worker.get_hardware().host.workers;
}

ModelCoordinator& FaultInjector::draw_coordinator() {
  ModelCoordinator& coordinator =
      *world_.coordinators[loop_.draw_integer(0, std::ssize(world_.coordinators) - 1)];
  if (world_.is_traced) fmt::print("{:9}node={}\n", "", coordinator.get_node());
  return coordinator;
}

Node FaultInjector::draw_node() {
  if (loop_.draw_percent(15)) return kStorageNode;
  return loop_.draw_percent(30) ? draw_coordinator().get_node() : draw_worker().get_node();
}

void FaultInjector::restart_later(ModelWorker& worker, int64_t delay_ms) {
  if (loop_.draw_percent(30)) worker.get_disk() = {};
  if (loop_.draw_percent(20)) worker.get_disk() = disk_backups_[worker.get_node()];
  if (loop_.draw_percent(85))
    loop_.schedule_action(delay_ms, [&worker] { worker.start_process(); });
}

void FaultInjector::crash_workers() {
  const int64_t delay_ms = draw_duration_ms();
  for (ModelWorker* worker : draw_workers()) {
    worker->kill_process(/*is_silent=*/false);
    restart_later(*worker, delay_ms);
  }
}

void FaultInjector::cut_power() {
  const int64_t delay_ms = draw_duration_ms();
  for (ModelWorker* worker : draw_workers()) {
    worker->kill_process(/*is_silent=*/true);
    for (auto& [run_set_id, runs] : worker->get_disk().runs) {
      std::erase_if(runs, [&](const auto&) { return loop_.draw_percent(30); });
    }
    restart_later(*worker, delay_ms);
  }
}

void FaultInjector::crash_coordinator() {
  ModelCoordinator& coordinator = draw_coordinator();
  if (!coordinator.get_process()->is_alive) return;
  coordinator.kill_process(/*is_silent=*/loop_.draw_percent(50));
  loop_.schedule_action(draw_duration_ms(), [this, &coordinator] {
    coordinator.start_process(/*standby=*/loop_.draw_percent(30));
  });
}

void FaultInjector::stall_disks() { stall_all_disks(world_, draw_duration_ms()); }

void FaultInjector::slow_disks() { slow_all_disks(world_, draw_slowdown()); }

void FaultInjector::slow_links() { slow_all_links(world_, draw_slowdown()); }

void FaultInjector::slow_store() { world_.store.set_slowdown(draw_slowdown()); }

void FaultInjector::saturate_processors() { saturate_all_processors(world_, draw_slowdown()); }

void FaultInjector::pause_workers() {
  const int64_t duration_ms = draw_duration_ms();
  for (const ModelWorker* worker : draw_workers()) {
    loop_.pause_process(worker->get_process(), duration_ms);
  }
}

void FaultInjector::pause_coordinator() {
  const ProcessPointer process = draw_coordinator().get_process();
  loop_.pause_process(process, draw_duration_ms());
}

void FaultInjector::slow_workers() {
  const double disk_factor = draw_slowdown();
  const double processor_factor = draw_slowdown();
  for (ModelWorker* worker : draw_workers()) {
    worker->get_hardware().disk.set_slowdown(disk_factor);
    worker->get_hardware().processor.set_slowdown(processor_factor);
  }
}

void FaultInjector::slow_host_link() {
  Host& host = draw_worker().get_hardware().host;
  ModelResource& link = loop_.draw_percent(50) ? host.inbound_link : host.outbound_link;
  link.set_slowdown(draw_slowdown());
}

void FaultInjector::stall_worker_disks() {
  const int64_t duration_ms = draw_duration_ms();
  for (ModelWorker* worker : draw_workers()) worker->get_hardware().disk.stall_for(duration_ms);
}

void FaultInjector::fill_scratch() {
  const int64_t end_ms = loop_.get_time() + draw_duration_ms();
  for (ModelWorker* worker : draw_workers()) worker->get_hardware().scratch_full_until_ms = end_ms;
}

void FaultInjector::fill_state_volume() {
  world_.coordinator_storage.fill_state_volume(draw_duration_ms());
}

void FaultInjector::hang_disk() {
  ModelWorker& worker = draw_worker();
  // I8 requires one healthy worker. Each stall of a majority delays a job by 5 minutes.
  if (worker.get_node() == 0 || 2 * (count_hung_disks(world_) + 1) > world_.workers.size()) return;
  worker.get_hardware().is_disk_hung = true;
  worker.get_hardware().disk.stall_for(kHangDurationMs);
}

void FaultInjector::drain_worker() {
  ModelWorker& worker = draw_worker();
  if (worker.get_node() != 0) request_drain(worker);  // I8 requires one worker that takes tasks.
}

void FaultInjector::drain_large_worker() {
  ModelWorker& worker = draw_worker();
  request_drain(worker.is_large() ? worker : *world_.workers.front());
}

void FaultInjector::request_drain(ModelWorker& worker) {
  proto::ClientRequest request;
  request.set_drain_worker_id(worker.get_disk().worker_id);
  world_.clients.front()->send_request(request);
  loop_.schedule_action(draw_duration_ms(), [&worker] { worker.start_process(); });
}

void FaultInjector::reset_session() { draw_worker().close_session(); }

void FaultInjector::cut_one_link() {
  const Node source = draw_node();
  const Node destination = draw_node();
  cut_link(world_, source, destination, draw_duration_ms());
}

void FaultInjector::partition_network() {
  const int64_t duration_ms = draw_duration_ms();
  if (loop_.draw_percent(60)) {
    const std::vector<ModelWorker*> workers = draw_workers();
    return isolate_workers(world_, workers, duration_ms, loop_.draw_percent(50));
  }
  const Node node = loop_.draw_percent(30) ? kStorageNode : draw_coordinator().get_node();
  const size_t peer_count =
      world_.workers.size() + (loop_.draw_percent(50) ? world_.coordinators.size() : 0);
  for (Node peer = 0; peer < peer_count; ++peer) {
    cut_link(world_, node, peer, duration_ms);
    cut_link(world_, peer, node, duration_ms);
  }
}

void FaultInjector::block_fetches() {
  ModelWorker& worker = draw_worker();
  const bool is_outbound = loop_.draw_percent(50);
  world_.record_event(is_outbound ? "outbound_blocked" : "inbound_blocked");
  (is_outbound ? block_outbound_fetches : block_inbound_fetches)(world_, worker,
                                                                 draw_duration_ms());
}

void FaultInjector::delete_run() {
  for (auto& [run_set_id, runs] : draw_worker().get_disk().runs) {
    if (runs.empty()) continue;
    const auto run = std::next(runs.begin(), loop_.draw_integer(0, std::ssize(runs) - 1));
    world_.waste.record_run_losses(run_set_id, {run->first});
    runs.erase(run);
  }
}

void FaultInjector::delete_staged_file() {
  // No protocol can detect a third party's deletion between the last check and the commit.
  if (world_.has_commit_started) return;
  for (const auto& [url, file] : world_.storage.get_files()) {
    if ((url.ends_with(".dat") || url.ends_with(".dat.zst")) && !url.starts_with(kInputUrl) &&
        loop_.draw_percent(20)) {
      world_.storage.delete_file(url).IgnoreError();
    }
  }
}

void FaultInjector::overwrite_staged_file() {
  const proto::JobRecord* job =
      world_.checker.find_logged_job(world_.clients.front()->get_job_id());
  if (world_.has_commit_started || job == nullptr) return;
  for (uint32_t index = 0; index < job->plan().range_count(); ++index) {
    if (!job->accepted_files().contains(index) || !loop_.draw_percent(20)) continue;
    const proto::RangeFile& file = job->accepted_files().at(index);
    world_.storage.put_file(file.url(), std::string(file.record_count() * sizeof(Record), 'x'));
  }
}

void FaultInjector::resend_input() { replace_input(/*keeps_content=*/true); }

void FaultInjector::correct_input() { replace_input(/*keeps_content=*/false); }

void FaultInjector::replace_input(bool keeps_content) {
  if (++replacement_count_ > kMaxReplacementCount) return;
  world_.record_event(keeps_content ? "input_resent" : "input_changed");
  world_.input.replace_file(keeps_content);
}

void FaultInjector::cancel_job() {
  ModelClient& client = *world_.clients[loop_.draw_integer(0, std::ssize(world_.clients) - 1)];
  proto::ClientRequest request;
  request.set_cancel_job_id(client.get_job_id());
  client.send_request(request);
}

// An operator stops the coordinators, and restores an old copy of the state or an empty one.
void FaultInjector::roll_back_state() {
  for (const auto& coordinator : world_.coordinators)
    coordinator->kill_process(/*is_silent=*/false);
  ++world_.state_restore_count;
  storage::MemoryStorage::Files files = world_.storage.get_files();
  std::erase_if(files, is_state_file);
  if (loop_.draw_percent(70)) files.insert(state_backup_.begin(), state_backup_.end());
  world_.storage.set_files(std::move(files));
  world_.checker.handle_state_rollback();
  world_.waste.handle_state_rollback();
  for (const auto& coordinator : world_.coordinators) {
    coordinator->start_process(loop_.draw_percent(30));
  }
}

}  // namespace rangesort::simulation
