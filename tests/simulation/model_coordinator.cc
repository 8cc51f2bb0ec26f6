#include "model_coordinator.h"

#include "model_worker.h"
#include "partition/mapped_input.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

// The documented times. They are not taken from the scheduler, so that a change there is noticed.
constexpr int64_t kSuspicionTimeoutMs = 2000;
constexpr int64_t kRecoveryMs = 800;
constexpr int64_t kLateHeartbeatMs = 600;

}  // namespace

void ModelCoordinator::start_process(bool standby) {
  if (process_->is_alive) return;
  EventLoop& loop = world_.loop;
  process_ = std::make_shared<Process>(Process{.node = node_});
  loop_ = std::make_unique<coordinator::CoordinatorLoop>(
      state_log::StateLog(&world_.coordinator_storage, kStateUrl,
                          {.snapshot_interval = static_cast<uint64_t>(loop.draw_integer(2, 40))}),
      coordinator::LoopOptions{.standby = standby,
                               .scheduler = {.retain_failed_ms = loop.draw_integer(1000, 20'000)},
                               .start_unix_ms = loop.get_time(),
                               .observer = this});
  callbacks_ = loop_->make_callbacks();
  loop.start_fiber(process_, [this] {
    const Status status = loop_->run_until_stopped(*this);
    world_.checker.check_condition(false, "a coordinator exited:", get_message(status));
  });
}

void ModelCoordinator::kill_process(bool is_silent) {
  world_.loop.kill_process(process_);
  epoch_ = 0;
  while (!is_silent && !sessions_.empty()) close_session(sessions_.begin()->first);
  sessions_.clear();
  worker_sessions_.clear();
  loop_.reset();
}

std::optional<int64_t> ModelCoordinator::get_silence_ms(Node worker_node) const {
  const auto session = worker_sessions_.find(worker_node);
  if (session == worker_sessions_.end()) return std::nullopt;
  const int64_t gap_ms = world_.loop.get_time() - session->second.last_message_ms;
  const std::optional<int64_t> start_ms = session->second.silence_start_ms;
  return start_ms && gap_ms >= kLateHeartbeatMs ? world_.loop.get_time() - *start_ms : gap_ms;
}

std::shared_ptr<Session> ModelCoordinator::connect_peer(
    const ProcessPointer& peer, net::PeerRole role,
    std::function<void(const rpc::Frame&)> handle_frame) {
  auto session =
      std::make_shared<Session>(Session{this, ++last_session_id_, role, std::move(handle_frame),
                                        std::make_shared<Channel>(Channel{peer->node, process_}),
                                        std::make_shared<Channel>(Channel{node_, peer})});
  sessions_[session->id] = session;
  world_.loop.schedule_action(process_, 0,
                              [this, id = session->id, role] { callbacks_.on_open(id, role); });
  return session;
}

void ModelCoordinator::send_from_peer(const Session& session,
                                      const google::protobuf::MessageLite& message) {
  world_.network.send_message(session.to_coordinator,
                              [this, id = session.id, payload = message.SerializeAsString()] {
                                receive_frame(id, payload);
                              });
}

void ModelCoordinator::disconnect_peer(Session& session) {
  if (!std::exchange(session.is_open, false)) return;
  session.to_coordinator->deliveries.clear();
  world_.network.send_message(session.to_coordinator,
                              [this, id = session.id] { remove_session(id); });
}

void ModelCoordinator::receive_frame(SessionId session_id, const std::string& payload) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  if (session->second->role == net::PeerRole::kWorker) {
    const Node node = session->second->to_coordinator->source;
    arrived_nodes_.insert(node);
    WorkerSession& current = worker_sessions_[node];
    if (current.id != 0 && current.id != session_id) world_.losses.handle_worker_lost(node);
    const int64_t now_ms = world_.loop.get_time();
    if (current.id != 0 && now_ms - current.last_message_ms >= kSuspicionTimeoutMs) {
      current.silence_start_ms = current.silence_start_ms.value_or(current.last_message_ms);
      current.recovery_start_ms = now_ms;
    }
    if (now_ms - current.recovery_start_ms >= kRecoveryMs) current.silence_start_ms.reset();
    current.id = session_id;
    current.last_message_ms = now_ms;
  }
  callbacks_.on_frame(session_id, payload);
}

void ModelCoordinator::remove_session(SessionId session_id) {
  const auto session = sessions_.extract(session_id);
  if (!session) return;
  const auto worker = worker_sessions_.find(session.mapped()->to_coordinator->source);
  if (worker != worker_sessions_.end() && worker->second.id == session_id) {
    if (epoch_ != 0) world_.losses.handle_worker_lost(worker->first);
    worker_sessions_.erase(worker);
  }
  world_.loop.schedule_action(process_, 0,
                              [this, session_id] { callbacks_.on_close(session_id, {}); });
}

void ModelCoordinator::send_frame(SessionId session_id, rpc::Frame frame) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return;
  if (entry->second->role == net::PeerRole::kClient) {
    const auto reply = parse_frame<proto::ClientReply>(frame);
    for (const proto::JobStatus& status : reply.jobs()) {
      world_.checker.check_reported_status(status);
    }
  }
  world_.network.send_message(entry->second->to_peer, [weak_session = std::weak_ptr(entry->second),
                                                       frame = std::move(frame)] {
    const std::shared_ptr<Session> session = weak_session.lock();
    if (session && session->is_open) session->handle_frame(frame);
  });
}

void ModelCoordinator::close_session(SessionId session_id) {
  const auto entry = sessions_.find(session_id);
  if (entry == sessions_.end()) return;
  world_.network.send_message(entry->second->to_peer,
                              [weak_session = std::weak_ptr(entry->second)] {
                                if (const auto session = weak_session.lock()) {
                                  session->is_open = false;
                                }
                              });
  remove_session(session_id);
}

void ModelCoordinator::observe_log_progress(const state_log::LogProgress& progress) {
  if (std::exchange(epoch_, progress.epoch) != progress.epoch) worker_sessions_.clear();
  if (progress.election) {
    epoch_id_ = progress.election->epoch_id;
    election_ms_ = world_.loop.get_time();
    state_ = progress.election->state;
    known_worker_count_ = state_.worker_ids_size();
    arrived_nodes_.clear();
    world_.losses.handle_election();
  }
  if (epoch_ != 0) world_.checker.check_durable_sequence(epoch_id_, progress.durable_sequence);
}

// Only a partial copy that lacks needed records may be deleted although the log names its run.
void ModelCoordinator::check_deletion(const scheduler::SendMessage& send) {
  const proto::RunDeletion& deletion = send.message->run_deletion();
  const auto session = sessions_.find(send.session_id);
  if (session != sessions_.end() && deletion.run_names_size() == 1) {
    const Disk& disk = world_.workers[session->second->to_peer->receiver->node]->get_disk();
    const auto runs = disk.runs.find(deletion.run_set_id());
    if (runs == disk.runs.end() || !runs->second.contains(deletion.run_names(0))) return;
    const std::string& min_key = runs->second.at(deletion.run_names(0))->description.min_key();
    for (const proto::JobRecord& job : state_.jobs()) {
      if (job.run_set_id() == deletion.run_set_id() && needs_key_below(job, min_key))
        return world_.waste.record_insufficient_copy(job.job_id(), deletion.run_names(0));
    }
  }
  world_.checker.check_deletion(deletion);
}

void ModelCoordinator::observe_effects(const scheduler::Scheduler& scheduler,
                                       const std::vector<scheduler::Effect>& effects) {
  // The check takes time linear in the tasks, so it does not follow every heartbeat.
  if (world_.loop.draw_percent(effects.empty() ? 2 : 25)) scheduler.check_invariants();
  progress_checker_.check_running_job(scheduler);
  for (const scheduler::Effect& effect : effects) {
    if (const auto* append = std::get_if<scheduler::AppendRecord>(&effect)) {
      observe_record(append->record);
    } else if (const auto* operation = std::get_if<scheduler::OutputOperation>(&effect)) {
      if (operation->kind == scheduler::OutputOperation::Kind::kListInput)
        world_.record_event("listing_started");
      if (operation->kind != scheduler::OutputOperation::Kind::kCheck) continue;
      world_.record_event("commit_started");
      world_.input_checker.handle_commit_started(operation->job.job_id());
      world_.has_commit_started = true;
    } else if (const auto* send = std::get_if<scheduler::SendMessage>(&effect)) {
      if (send->message->has_run_deletion()) check_deletion(*send);
      if (!send->message->has_task()) continue;
      const proto::Task& task = send->message->task();
      world_.checker.check_assignment(task, state_);
      const auto session = sessions_.find(send->session_id);
      if (session == sessions_.end()) continue;
      const Process& receiver = *session->second->to_peer->receiver;
      world_.waste.handle_assignment(receiver.node, task, state_);
      world_.losses.handle_assignment(receiver.node, task.attempt(),
                                      receiver.is_alive && session->second->is_open);
    }
  }
}

void ModelCoordinator::observe_record(const proto::LogRecord& record) {
  world_.checker.check_record(record, state_);
  world_.input_checker.check_record(record, state_);
  if (record.has_seal()) world_.record_event("input_sealed");
  world_.waste.handle_record(record, state_);
  world_.losses.handle_record(record);
  if (record.state_change().state() == proto::FAILED) world_.has_job_failed = true;
  proto::apply_log_record(record, state_);
  if (record.has_mapped_split() && world_.has_only_crashes) {
    for (const auto& worker : world_.workers) worker->forget_replaced_runs(record.mapped_split());
  }
  if (record.has_seal()) {
    const proto::JobRecord& job = *proto::find_job(state_, record.job_id());
    world_.max_slice_count = std::max<uint64_t>(
        world_.max_slice_count, partition::rank_runs(job).names.size() * job.ranges_size());
  }
}

}  // namespace rangesort::simulation
