#include "model_worker.h"

#include "base/memory_layout.h"
#include "model_coordinator.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kSilenceTimeoutMs = 4000;
constexpr uint64_t kScratchBytes = 1024 * kGiB;

}  // namespace

void ModelWorker::start_process() {
  if (process_->is_alive) return;
  process_ = std::make_shared<Process>();
  if (disk_.worker_id.empty()) disk_.worker_id = fmt::format("{}-{:.6}", node_, world_.draw_id());
  memory_.incarnation = world_.draw_id();
  handle_timer();
}

void ModelWorker::kill_process(bool is_silent) {
  if (!is_silent) close_session();
  for (const auto& [attempt_id, result] : memory_.unacknowledged_results) {
    world_.checker.exempt_file(result.range_file().url());
  }
  world_.loop.kill_process(process_);
  memory_ = {};
}

void ModelWorker::handle_timer() {
  world_.loop.schedule_action(process_, world_.loop.draw_integer(200, 300),
                              [this] { handle_timer(); });
  if (world_.loop.get_time() - memory_.last_message_ms > kSilenceTimeoutMs) close_session();
  if (memory_.session_id == 0) return open_session();
  proto::WorkerMessage message;
  message.mutable_heartbeat()->set_scratch_free_bytes(kScratchBytes);
  for (const auto& [attempt_id, running] : memory_.tasks) {
    if (!running.task.has_reduce()) continue;
    proto::Heartbeat::Progress& progress = *message.mutable_heartbeat()->add_progress();
    progress.set_attempt_id(attempt_id);
    progress.set_fraction(static_cast<float>(running.window_index) /
                          static_cast<float>(running.task.reduce().range().windows_size()));
  }
  send_message(message);
}

void ModelWorker::open_session() {
  const size_t first_index = world_.loop.draw_integer(0, 9);
  for (size_t index = 0; index < world_.coordinators.size() && memory_.session_id == 0; ++index) {
    ModelCoordinator& coordinator =
        *world_.coordinators[(first_index + index) % world_.coordinators.size()];
    if (!coordinator.is_leader() || !world_.network.is_connected(node_, coordinator.get_node()))
      continue;
    memory_.coordinator = &coordinator;
    memory_.session_id = coordinator.open_session(*this);
    memory_.channel = std::make_shared<Channel>(
        Channel{node_, coordinator.get_node(), coordinator.get_process()});
    memory_.last_message_ms = world_.loop.get_time();
  }
  proto::WorkerMessage message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_worker_id(disk_.worker_id);
  hello.set_incarnation(memory_.incarnation);
  hello.set_address(std::to_string(node_));
  hello.set_host(std::to_string(node_ / 2));
  hello.set_memory_bytes(memory_bytes_);
  hello.set_thread_count(1);
  const MemoryLayout layout = compute_memory_layout(memory_bytes_, 1);
  hello.set_arena_bytes(layout.slot_count * (layout.slot_bytes + layout.output_buffer_bytes));
  hello.set_max_task_count(layout.slot_count);
  hello.set_scratch_free_bytes(kScratchBytes);
  hello.set_highest_epoch(disk_.highest_epoch);
  for (const auto& [id, running] : memory_.tasks)
    *hello.add_running_attempts() = running.task.attempt();
  for (const auto& [id, result] : memory_.unacknowledged_results)
    *hello.add_unacknowledged_results() = result;
  for (const auto& [plan_hash, runs] : disk_.runs) hello.add_stored_plan_hashes(plan_hash);
  if (get_plan_hash() != 0) hello.add_stored_plan_hashes(get_plan_hash());
  send_message(message);
}

void ModelWorker::close_session() {
  const scheduler::SessionId session_id = std::exchange(memory_.session_id, 0);
  if (session_id == 0) return;
  memory_.channel->deliveries.clear();
  world_.network.send_message(memory_.channel, [coordinator = memory_.coordinator, session_id] {
    coordinator->handle_session_closed(session_id);
  });
}

void ModelWorker::handle_session_closed(scheduler::SessionId session_id) {
  if (session_id == memory_.session_id) memory_.session_id = 0;
}

void ModelWorker::send_message(const proto::WorkerMessage& message) {
  if (memory_.session_id == 0) return;
  world_.network.send_message(memory_.channel,
                              [coordinator = memory_.coordinator, session_id = memory_.session_id,
                               message] { coordinator->handle_message(session_id, message); });
  if (!message.has_heartbeat() && world_.loop.draw_percent(world_.fault_rates.duplicate_percent)) {
    world_.record_event("message_duplicated");
    send_message(message);
  }
}

void ModelWorker::handle_message(scheduler::SessionId session_id,
                                 const proto::CoordinatorMessage& message) {
  using Message = proto::CoordinatorMessage;
  if (session_id != memory_.session_id) return;
  memory_.last_message_ms = world_.loop.get_time();
  switch (message.body_case()) {
    case Message::kWelcome:
      world_.checker.check_condition(message.welcome().epoch() >= disk_.highest_epoch,
                                     "a stale coordinator accepted a worker:", disk_.worker_id);
      disk_.highest_epoch = message.welcome().epoch();
      return;
    case Message::kJobContext:
      return set_context(message.job_context());
    case Message::kTask:
      return start_task(message.task());
    case Message::kAbortAttemptId:
      // A task takes a while to notice, and may finish first.
      return world_.loop.schedule_action(
          process_, world_.loop.draw_integer(0, 300 * slowdown_),
          [this, id = message.abort_attempt_id()] { abort_task(id); });
    case Message::kAcknowledgedAttemptId:
      memory_.unacknowledged_results.erase(message.acknowledged_attempt_id());
      return;
    case Message::kRunLocations:
      if (message.run_locations().plan_hash() != get_plan_hash()) return;
      for (const auto& holder : message.run_locations().holders())
        memory_.holders[holder.holder_index()] = holder;
      for (const auto& location : message.run_locations().locations())
        memory_.locations[location.run_id()] = location;
      return;
    case Message::kReleasedPlanHash:
      disk_.runs.erase(message.released_plan_hash());
      if (message.released_plan_hash() != get_plan_hash()) return;
      abort_job_tasks();
      return memory_.context.Clear();
    case Message::kExit:
      return kill_process(/*is_silent=*/false);
    default:
      return;
  }
}

void ModelWorker::set_context(const proto::JobContext& context) {
  if (context.partitioning().plan_hash() != get_plan_hash()) abort_job_tasks();
  memory_.context = context;
  proto::WorkerMessage message;
  message.mutable_inventory()->set_plan_hash(get_plan_hash());
  for (const auto& [run_id, run] : disk_.runs[get_plan_hash()]) {
    *message.mutable_inventory()->add_runs() = run->summary;
  }
  send_message(message);
}

void ModelWorker::abort_job_tasks() {
  for (auto next = memory_.tasks.begin(); next != memory_.tasks.end();) {
    const auto entry = next++;
    if (!entry->second.task.has_sample()) abort_task(entry->first);
  }
}

}  // namespace rangesort::simulation
