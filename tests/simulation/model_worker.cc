#include "model_worker.h"

#include "fetch/serving_meter.h"
#include "model_task.h"

namespace rangesort::simulation {
namespace {

// Until a Welcome gives others.
constexpr int64_t kReconnectIntervalMs = 200;
constexpr int64_t kWelcomeTimeoutMs = 4000;

constexpr int64_t kLoadPollIntervalMs = 200;

// Consecutive deliveries mostly share their frame, and parsing a broadcast once saves much time.
std::shared_ptr<const proto::CoordinatorMessage> parse_shared_frame(const rpc::Frame& frame) {
  static rpc::Frame last_frame;
  static std::shared_ptr<const proto::CoordinatorMessage> last_message;
  if (std::exchange(last_frame, frame) != frame) {
    last_message =
        std::make_shared<proto::CoordinatorMessage>(parse_frame<proto::CoordinatorMessage>(frame));
  }
  return last_message;
}

}  // namespace

uint64_t Disk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [run_set_id, set_runs] : runs) {
    for (const auto& [name, run] : set_runs) {
      if (!run->description.has_object()) used_bytes += run->description.stored_bytes();
    }
  }
  return used_bytes;
}

bool Disk::has_split(uint64_t split_id) const {
  return std::ranges::any_of(runs, [&](const auto& run_set) {
    return std::ranges::any_of(run_set.second, [&](const auto& run) {
      return run.second->description.split().split_id() == split_id;
    });
  });
}

ModelWorker::ModelWorker(World& world, Node node, size_t host_index, uint64_t memory_bytes)
    : world_(world),
      node_(node),
      host_index_(host_index),
      memory_bytes_(memory_bytes),
      layout_(compute_memory_layout(memory_bytes, 1)),
      hardware_{world.hosts[host_index],
                {world.loop, kProcessorBytesPerMs},
                {world.loop, kDiskBytesPerMs}} {}

ModelWorker::~ModelWorker() = default;

uint64_t ModelWorker::get_arena_bytes() const {
  return layout_.slot_count * (layout_.slot_bytes + layout_.output_buffer_bytes);
}

uint64_t ModelWorker::get_scratch_free_bytes() const {
  if (world_.loop.get_time() < hardware_.scratch_full_until_ms) return 0;
  return hardware_.scratch_bytes - std::min(hardware_.scratch_bytes, disk_.get_used_bytes());
}

int64_t ModelWorker::draw_scheduling_delay_ms() {
  const int64_t max_delay_ms = hardware_.max_scheduling_delay_ms;
  if (max_delay_ms == 0) return 0;
  // Most delays are short, and a few are near the maximum.
  return world_.loop.draw_integer(0, world_.loop.draw_integer(0, max_delay_ms));
}

bool ModelWorker::has_pending_read() const {
  const std::deque<ServedRequest>& requests = memory_.served_requests;
  return (!requests.empty() && requests.back().reads.get_remaining_ms() > 0) ||
         std::ranges::any_of(memory_.tasks, [](const ModelTask& task) {
           return task.get_task().attempt().kind() == proto::QUERY_TASK;
         });
}

std::vector<proto::Attempt> ModelWorker::get_attempts() const {
  std::vector<proto::Attempt> attempts;
  for (const ModelTask& task : memory_.tasks) attempts.push_back(task.get_task().attempt());
  for (const auto& [attempt_id, result] : memory_.unacknowledged_results) {
    attempts.push_back(result.attempt());
  }
  return attempts;
}

void ModelWorker::start_process() {
  if (process_->is_alive) return;
  process_ = std::make_shared<Process>(Process{.node = node_});
  hardware_.has_power = true;
  for (auto& [run_set_id, runs] : disk_.runs) {
    std::erase_if(runs, [](const auto& run) { return run.second->description.has_object(); });
  }
  if (disk_.worker_id.empty()) disk_.worker_id = fmt::format("{}-{:.6}", node_, world_.draw_id());
  memory_.incarnation = world_.draw_id();
  memory_.arena.free_bytes = get_arena_bytes();
  memory_.start_ms = world_.loop.get_time();
  handle_timer();
}

void ModelWorker::kill_process(bool is_silent) {
  if (!process_->is_alive) return;
  world_.losses.handle_worker_lost(node_);
  if (!is_silent) close_session();
  hardware_.has_power = !is_silent;
  for (const auto& [attempt_id, result] : memory_.unacknowledged_results) {
    world_.checker.exempt_file(result.range_file().url());
  }
  for (const ModelTask& task : memory_.tasks) task.handle_process_killed();
  world_.loop.kill_process(process_);
  memory_ = {};
}

void ModelWorker::handle_timer() {
  const proto::Welcome& welcome = memory_.welcome;
  const int64_t timeout_ms =
      welcome.epoch() != 0 ? welcome.silence_timeout_ms() : kWelcomeTimeoutMs;
  if (world_.loop.get_time() - memory_.last_message_ms > timeout_ms) close_session();
  if (has_session()) {
    send_heartbeat();
  } else if (memory_.is_exiting) {
    return kill_process(/*is_silent=*/false);
  } else {
    open_session();
  }
  const int64_t interval_ms =
      welcome.epoch() != 0 ? welcome.heartbeat_interval_ms() : kReconnectIntervalMs;
  world_.loop.schedule_action(process_, interval_ms + world_.loop.draw_integer(0, 20), [this] {
    wait_for_processor(world_.loop.get_time(), draw_scheduling_delay_ms());
  });
}

void ModelWorker::wait_for_processor(int64_t due_ms, int64_t delay_ms) {
  // The wait ends with the load that caused it.
  const int64_t remaining_ms =
      due_ms + std::min(delay_ms, hardware_.max_scheduling_delay_ms) - world_.loop.get_time();
  if (remaining_ms <= 0) return handle_timer();
  world_.loop.schedule_action(process_, std::min(remaining_ms, kLoadPollIntervalMs),
                              [this, due_ms, delay_ms] { wait_for_processor(due_ms, delay_ms); });
}

bool ModelWorker::try_probe_disk() {
  if (!hardware_.disk.is_stalled()) memory_.probe_ms = world_.loop.get_time();
  return world_.loop.get_time() - memory_.probe_ms <= kProbeTimeoutMs;
}

void ModelWorker::send_heartbeat() {
  update_serving_totals();
  proto::WorkerMessage message;
  proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_scratch_free_bytes(get_scratch_free_bytes());
  heartbeat.set_scratch_used_bytes(disk_.get_used_bytes());
  heartbeat.set_served_bytes(memory_.served_bytes);
  heartbeat.set_serving_busy_ms(memory_.serving_busy_ms);
  heartbeat.set_is_scratch_probe_late(!try_probe_disk());
  for (const ModelTask& task : memory_.tasks) {
    proto::Heartbeat::Progress& progress = *heartbeat.add_progress();
    progress.set_attempt_id(task.get_task().attempt().attempt_id());
    progress.set_fraction(task.get_progress());
    if (task.get_fetch() != nullptr) {
      heartbeat.set_fetching_reduce_count(heartbeat.fetching_reduce_count() + 1);
    } else if (task.get_task().has_reduce() && task.has_memory()) {
      heartbeat.set_merging_reduce_count(heartbeat.merging_reduce_count() + 1);
    }
    if (task.is_retrying_storage()) heartbeat.set_storage_error("injected storage outage");
  }
  send_message(message);
}

Reservation ModelWorker::serve_slices(size_t slice_count, uint64_t size_bytes) {
  update_serving_totals();
  const Reservation reads =
      hardware_.disk.reserve_work(size_bytes, kDiskSeekMs * static_cast<double>(slice_count));
  memory_.served_requests.push_back({reads, size_bytes + slice_count * fetch::kSliceOverheadBytes,
                                     world_.loop.get_time() + reads.get_remaining_ms()});
  return reads;
}

void ModelWorker::update_serving_totals() {
  const int64_t now_ms = world_.loop.get_time();
  const int64_t start_ms = std::exchange(memory_.serving_update_ms, now_ms);
  std::deque<ServedRequest>& requests = memory_.served_requests;
  if (requests.empty()) return;
  ServedRequest& last = requests.back();
  if (const int64_t remaining_ms = last.reads.get_remaining_ms(); remaining_ms > 0) {
    last.end_ms = now_ms + remaining_ms;
  }
  memory_.serving_busy_ms += std::clamp(last.end_ms, start_ms, now_ms) - start_ms;
  for (; !requests.empty() && requests.front().reads.get_remaining_ms() == 0;
       requests.pop_front()) {
    memory_.served_bytes += requests.front().size_bytes;
  }
}

void ModelWorker::open_session() {
  memory_.welcome.Clear();
  memory_.session_attempt_ids.clear();
  const size_t first_index = world_.loop.draw_integer(0, 9);
  for (size_t index = 0; index < world_.coordinators.size() && !has_session(); ++index) {
    ModelCoordinator& coordinator =
        *world_.coordinators[(first_index + index) % world_.coordinators.size()];
    // A paused process completes no TLS handshake.
    if (coordinator.get_epoch() == 0 || coordinator.get_process()->is_paused ||
        !world_.network.is_connected(node_, coordinator.get_node())) {
      continue;
    }
    memory_.session = coordinator.connect_peer(
        process_, net::PeerRole::kWorker,
        [this](const rpc::Frame& frame) { handle_message(parse_shared_frame(frame)); });
    memory_.last_message_ms = world_.loop.get_time();
  }
  if (!has_session()) return;
  session_start_ms_ = world_.loop.get_time();
  proto::WorkerMessage message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_worker_id(disk_.worker_id);
  hello.set_incarnation(memory_.incarnation);
  hello.set_host(fmt::format("host{}", host_index_));
  hello.set_address(fmt::format("{}:{}", hello.host(), node_ + 1));
  hello.set_host_cpu_count(std::min<size_t>(hardware_.host.workers.size(), 4));
  hello.set_memory_bytes(memory_bytes_);
  hello.set_thread_count(1);
  hello.set_arena_bytes(get_arena_bytes());
  hello.set_max_task_count(layout_.slot_count);
  hello.set_scratch_free_bytes(get_scratch_free_bytes());
  hello.set_is_scratch_probe_late(!try_probe_disk() &&
                                  world_.loop.get_time() - memory_.start_ms > kProbeTimeoutMs);
  hello.set_highest_epoch(disk_.highest_epoch);
  for (const ModelTask& task : memory_.tasks) {
    *hello.add_running_attempts() = task.get_task().attempt();
  }
  for (const auto& [attempt_id, result] : memory_.unacknowledged_results) {
    *hello.add_unacknowledged_results() = result;
  }
  for (const auto& [run_set_id, runs] : disk_.runs) hello.add_stored_run_set_ids(run_set_id);
  if (get_run_set_id() != 0) hello.add_stored_run_set_ids(get_run_set_id());
  send_message(message);
}

void ModelWorker::close_session() {
  if (memory_.session) memory_.session->coordinator->disconnect_peer(*memory_.session);
}

bool ModelWorker::has_successor() const {
  return std::ranges::any_of(world_.coordinators, [&](const auto& coordinator) {
    return coordinator->get_epoch() > memory_.welcome.epoch() &&
           world_.network.is_connected(node_, coordinator->get_node());
  });
}

void ModelWorker::send_message(const proto::WorkerMessage& message) {
  if (!has_session()) return;
  memory_.session->coordinator->send_from_peer(*memory_.session, message);
  if (!message.has_heartbeat() && world_.loop.draw_percent(world_.fault_rates.duplicate_percent)) {
    world_.record_event("message_duplicated");
    send_message(message);
  }
}

void ModelWorker::handle_message(const std::shared_ptr<const proto::CoordinatorMessage>& message) {
  using Message = proto::CoordinatorMessage;
  memory_.last_message_ms = world_.loop.get_time();
  if (memory_.is_exiting) return;
  switch (message->body_case()) {
    case Message::kWelcome:
      memory_.welcome = message->welcome();
      world_.checker.check_condition(memory_.welcome.epoch() >= disk_.highest_epoch,
                                     "a stale coordinator accepted a worker:", disk_.worker_id);
      disk_.highest_epoch = memory_.welcome.epoch();
      return;
    case Message::kJobContext:
      return set_context({message, &message->job_context()});
    case Message::kTask:
      return start_task(message->task());
    case Message::kAbortAttemptId:
      return abort_attempt(message->abort_attempt_id());
    case Message::kAcknowledgedAttemptId:
      memory_.unacknowledged_results.erase(message->acknowledged_attempt_id());
      return;
    case Message::kRunLocations:
      if (memory_.job) {
        const Status status = memory_.job->locations.apply_update(message->run_locations());
        world_.checker.check_condition(status.ok(), "invalid run locations:", get_message(status));
      }
      return;
    case Message::kRunRanks:
      return set_ranks({message, &message->run_ranks()});
    case Message::kRunDeletion:
      return delete_runs(message->run_deletion());
    case Message::kRunStorageRequest:
      if (message->run_storage_request().run_set_id() != get_run_set_id()) return;
      return world_.run_storage.handle_request(
          *this, message->run_storage_request(),
          [this, run_set = memory_.run_set] { return memory_.run_set == run_set; });
    case Message::kAwaitDeletions: {
      proto::WorkerMessage reply;
      reply.set_deletions_done(true);
      return send_message(reply);
    }
    case Message::kExit:
      return confirm_drain();
    case Message::kLogBlocked:
      if (has_successor()) close_session();
      return;
    default:
      return;
  }
}

void ModelWorker::set_context(const std::shared_ptr<const proto::JobContext>& context) {
  if (context->run_set_id() != get_run_set_id()) {
    end_job();
    memory_.run_set = std::make_shared<ActiveRunSet>();
  }
  memory_.run_set->context = context;
  if (!context->requests_inventory()) return;
  proto::WorkerMessage message;
  message.mutable_inventory()->set_run_set_id(get_run_set_id());
  for (const auto& [name, run] : disk_.runs[get_run_set_id()]) {
    *message.mutable_inventory()->add_runs() = run->description;
  }
  send_message(message);
}

void ModelWorker::set_ranks(const std::shared_ptr<const proto::RunRanks>& ranks) {
  world_.checker.check_condition(memory_.run_set != nullptr, "ranks precede any job context");
  if (memory_.job && memory_.job->get_seal_hash() == ranks->seal_hash()) return;
  for (ModelTask& task : memory_.tasks) {
    if (!task.get_task().has_sample() && !task.get_task().has_map()) task.request_abort();
  }
  memory_.job.reset(
      new ActiveJob{ranks, {ranks->seal_hash(), static_cast<uint32_t>(ranks->run_names_size())}});
}

void ModelWorker::delete_runs(const proto::RunDeletion& deletion) {
  if (deletion.run_names().empty()) {
    disk_.runs.erase(deletion.run_set_id());
    if (deletion.run_set_id() == get_run_set_id()) end_job();
  } else if (const auto runs = disk_.runs.find(deletion.run_set_id()); runs != disk_.runs.end()) {
    world_.record_event("runs_deleted",
                        fmt::format("node={} run_count={}", node_, deletion.run_names_size()));
    for (const uint64_t name : deletion.run_names()) {
      runs->second.erase(name);
    }
  }
}

void ModelWorker::end_job() {
  for (ModelTask& task : memory_.tasks) {
    if (!task.get_task().has_sample()) task.request_abort();
  }
  memory_.run_set.reset();
  memory_.job.reset();
}

// The runs stay, so that a restart also tests a worker that returns with old ones.
void ModelWorker::confirm_drain() {
  end_job();
  memory_.is_exiting = true;
  proto::WorkerMessage message;
  message.mutable_drain_result();
  send_message(message);
}

void ModelWorker::abort_attempt(const std::string& attempt_id) {
  for (ModelTask& task : memory_.tasks) {
    if (task.get_task().attempt().attempt_id() == attempt_id) task.request_abort();
  }
}

void ModelWorker::start_task(proto::Task task) {
  const proto::Attempt& attempt = task.attempt();
  world_.record_event(
      proto::TaskKind_Name(attempt.kind()),
      fmt::format("node={} index={} attempt_id={}", node_, attempt.index(), attempt.attempt_id()));
  if (attempt.kind() != proto::QUERY_TASK) {
    if (task.memory_bytes() == 0) {
      task.set_memory_bytes(layout_.slot_bytes);
      task.set_output_buffer_bytes(task.has_reduce() ? layout_.output_buffer_bytes : 0);
    }
    check_task_fits(task);
  }
  if (attempt.kind() == proto::MAP_TASK && world_.has_only_crashes) check_map_is_needed(task.map());
  memory_.session_attempt_ids.insert(attempt.attempt_id());
  world_.losses.handle_task_received(node_, attempt);
  const auto running = memory_.tasks.emplace(memory_.tasks.end(), world_, *this, std::move(task),
                                             memory_.run_set, memory_.job);
  world_.loop.start_fiber(process_, [this, running] {
    proto::WorkerMessage message;
    proto::TaskResult& result = *message.mutable_result() = running->run_task();
    memory_.tasks.erase(running);
    if (!result.has_failure()) world_.task_progress_ms = world_.loop.get_time();
    if (result.has_range_file()) {
      memory_.unacknowledged_results[result.attempt().attempt_id()] = result;
    }
    for (const proto::StoredRun& run : result.stored_runs()) {
      memory_.run_report_times_ms[run.split_id()][run.name()] = world_.loop.get_time();
    }
    world_.waste.handle_result(node_, result);
    send_message(message);
  });
}

void ModelWorker::check_task_fits(const proto::Task& task) const {
  uint64_t task_count = 1;
  uint64_t used_bytes = task.memory_bytes() + task.output_buffer_bytes();
  for (const ModelTask& running : memory_.tasks) {
    const proto::Task& other = running.get_task();
    const bool is_ignored =
        other.attempt().kind() == proto::QUERY_TASK || (task.has_map() && other.has_reduce());
    task_count += is_ignored ? 0 : 1;
    // A coordinator does not know the memory of an aborted attempt of an earlier session.
    if (running.is_aborted() && !memory_.session_attempt_ids.contains(other.attempt().attempt_id()))
      continue;
    used_bytes += other.output_buffer_bytes() + (is_ignored ? 0 : other.memory_bytes());
  }
  world_.checker.check_condition(
      task_count <= layout_.slot_count && used_bytes <= get_arena_bytes(),
      "I7: a task exceeds its worker's arena or task count:", task.attempt().attempt_id());
}

void ModelWorker::forget_replaced_runs(const proto::MappedSplit& result) {
  std::erase_if(memory_.run_report_times_ms[result.split_id()], [&](const auto& report) {
    return std::ranges::count(result.runs(), report.first, &proto::RunSummary::name) == 0;
  });
}

void ModelWorker::check_map_is_needed(const proto::MapTask& map) const {
  constexpr int64_t kMaxRoundTripMs = 500;
  for (const auto& worker : world_.workers) {
    const auto reports = worker->memory_.run_report_times_ms.find(map.split_id());
    if (reports == worker->memory_.run_report_times_ms.end()) continue;
    const auto runs = worker->disk_.runs.find(get_run_set_id());
    for (const auto& [name, time_ms] : reports->second) {
      if (proto::is_segment(map) && std::ranges::count(map.expected_run_names(), name) == 0)
        continue;
      if (runs == worker->disk_.runs.end() || !runs->second.contains(name) ||
          runs->second.at(name)->time_ms > time_ms)
        continue;
      if (runs->second.at(name)->description.min_key() > map.min_key()) continue;
      world_.checker.check_condition(std::ranges::count(map.skipped_run_names(), name) > 0 ||
                                         world_.loop.get_time() - time_ms < kMaxRoundTripMs,
                                     "I6: a map reran although its run is on healthy worker",
                                     worker->disk_.worker_id);
    }
  }
}

std::optional<ModelRun> ModelWorker::find_run(uint64_t seal_hash, uint32_t run_id) {
  if (!memory_.job || memory_.job->get_seal_hash() != seal_hash) return std::nullopt;
  const uint64_t name = memory_.job->ranks->run_names(static_cast<int>(run_id));
  if (const auto runs = disk_.runs.find(get_run_set_id()); runs != disk_.runs.end()) {
    const auto run = runs->second.find(name);
    if (run != runs->second.end()) {
      const StoredRun& stored = *run->second;
      if (stored.description.has_object() &&
          !world_.run_storage.try_read_object(*this, get_run_set_id(), stored.description)) {
        runs->second.erase(run);
        return std::nullopt;
      }
      return ModelRun{run_id, stored.records, stored.omitted_count, stored.description.min_key()};
    }
  }
  proto::WorkerMessage message;
  message.mutable_runs_lost()->set_run_set_id(get_run_set_id());
  message.mutable_runs_lost()->add_run_names(name);
  send_message(message);
  return std::nullopt;
}

}  // namespace rangesort::simulation
