#include "coordinator/coordinator_loop.h"

#include <algorithm>
#include <utility>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "coordinator/dataset_monitor.h"
#include "coordinator/recent_refusals.h"
#include "proto/persistent_state.h"

namespace rangesort::coordinator {
namespace {

using namespace std::chrono_literals;

// How long events wait for the log to tell the role, at the start and after a pause.
constexpr auto kRoleTimeout = 1s;
constexpr auto kInterimReplyInterval = 250ms;
constexpr auto kSnapshotTimeout = 2s;

}  // namespace

CoordinatorLoop::CoordinatorLoop(state_log::StateLog log, const LoopOptions& options)
    : options_(options), log_(std::move(log), {.standby = options.standby}, threads_, [this] {
        events_.post_event([] {});
      }) {}

rpc::MessageServer::Callbacks CoordinatorLoop::make_callbacks() {
  return {
      .on_open =
          [this](scheduler::SessionId session_id, net::PeerRole role) {
            events_.post_event([this, session_id, role] { open_session(session_id, role); });
          },
      .on_frame =
          [this](scheduler::SessionId session_id, std::string payload) {
            events_.post_event([this, session_id, payload = std::move(payload)] {
              handle_frame(session_id, payload);
            });
            inject_fault("coordinator.frame_queued").IgnoreError();
          },
      .on_close =
          [this](scheduler::SessionId session_id, const Status& /*reason*/) {
            events_.post_event([this, session_id] { remove_session(session_id); });
          },
  };
}

Status CoordinatorLoop::run_until_stopped(rpc::MessageServer& server) {
  server_ = &server;
  threads_.start_thread([this] { log_.run_until_stopped(); });
  log_.confirm_role(kRoleTimeout);
  Status status = inject_fault("coordinator.loop_start");
  while (status.ok() && !is_stop_requested_) status = run_iteration();
  log_.request_stop();
  return status;
}

bool CoordinatorLoop::wait_for_threads(std::chrono::milliseconds timeout) {
  return threads_.wait_for_threads(timeout);
}

void CoordinatorLoop::request_stop() {
  events_.post_event([this] { is_stop_requested_ = true; });
}

std::optional<monitoring::ClusterSnapshot> CoordinatorLoop::request_snapshot(
    const monitoring::SnapshotQuery& query) {
  const AsyncValue<monitoring::ClusterSnapshot> snapshot;
  events_.post_event([this, query, snapshot] { snapshot.set_value(make_snapshot(query)); });
  return snapshot.take_value(kSnapshotTimeout);
}

monitoring::ClusterSnapshot CoordinatorLoop::make_snapshot(const monitoring::SnapshotQuery& query) {
  monitoring::ClusterSnapshot snapshot{.unix_ms = get_scheduler_time_ms(get_steady_time()),
                                       .log_error = log_error_.ok() ? standby_error_ : log_error_};
  if (!leader_) return snapshot;
  const scheduler::Scheduler& scheduler = leader_->get_scheduler();
  snapshot.epoch = leader_->get_epoch();
  snapshot.refusals = list_recent_refusals(scheduler.get_state(), snapshot.unix_ms);
  if (query.includes_jobs) snapshot.jobs = scheduler.get_job_statuses();
  if (query.includes_jobs) snapshot.datasets = list_known_datasets(scheduler.get_state());
  if (query.includes_workers) snapshot.workers = scheduler.get_worker_statuses();
  snapshot.details = scheduler.get_job_details(query.details_job_id);
  return snapshot;
}

Status CoordinatorLoop::run_iteration() {
  const std::vector<EventQueue::Event> events = events_.take_events(next_tick_time_);
  if (leader_ && was_paused_since(iteration_time_)) log_.confirm_role(kRoleTimeout);
  iteration_time_ = get_steady_time();
  RS_RETURN_IF_ERROR(follow_log());
  for (const EventQueue::Event& event : events) event();
  if (iteration_time_ >= next_tick_time_) {
    next_tick_time_ = iteration_time_ + std::chrono::milliseconds(scheduler::kTickIntervalMs);
    if (leader_) leader_->get_scheduler().handle_tick();
  }
  if (!leader_) return {};
  std::vector<scheduler::Effect> effects = leader_->get_scheduler().take_effects();
  if (options_.observer != nullptr) {
    options_.observer->observe_effects(leader_->get_scheduler(), effects);
  }
  leader_->apply_effects(std::move(effects));
  if (iteration_time_ >= next_interim_reply_time_) {
    next_interim_reply_time_ = iteration_time_ + kInterimReplyInterval;
    leader_->send_interim_replies();
  }
  return {};
}

// Adopts the role that the log gives this process, and passes on time and log progress.
Status CoordinatorLoop::follow_log() {
  state_log::LogProgress progress = log_.take_progress();
  RS_RETURN_IF_ERROR(progress.fatal_error);
  if (options_.observer != nullptr) options_.observer->observe_log_progress(progress);
  log_error_ = progress.append_error;
  standby_error_ = progress.standby_error;
  if (leader_ && leader_->get_epoch() != progress.epoch) {
    leader_.reset();
    for (const auto& [session_id, role] : sessions_) server_->close_session(session_id);
    sessions_.clear();
  }
  const int64_t now_ms = get_scheduler_time_ms(iteration_time_);
  // The first records of an epoch fail the restored jobs. An epoch can end before they are durable.
  if (progress.durable_sequence > 0 ||
      (progress.election && std::ranges::none_of(progress.election->state.jobs(),
                                                 proto::is_unfinished, &proto::JobRecord::state))) {
    options_.scheduler.is_state_restored = false;
  }
  if (progress.election) {
    scheduler::SchedulerOptions options = options_.scheduler;
    options.epoch = progress.epoch;
    options.epoch_id = progress.election->epoch_id;
    options.cluster_id = progress.election->cluster_id;
    options.state_record = options_.mounts.get_state_record();
    leader_ = std::make_shared<Leader>(
        Leader::Services{*server_, log_, events_, threads_, options_.mounts}, options,
        std::move(progress.election->state), now_ms);
  }
  if (leader_) {
    leader_->get_scheduler().set_time(now_ms);
    leader_->handle_log_progress(progress);
  }
  return {};
}

// Unix time that never steps.
int64_t CoordinatorLoop::get_scheduler_time_ms(SteadyTime time) const {
  return options_.start_unix_ms + (time - start_time_) / 1ms;
}

void CoordinatorLoop::open_session(scheduler::SessionId session_id, net::PeerRole role) {
  if (role == net::PeerRole::kClient || (role == net::PeerRole::kWorker && leader_)) {
    sessions_[session_id] = role;
  } else {
    server_->close_session(session_id);
  }
}

void CoordinatorLoop::handle_frame(scheduler::SessionId session_id, const std::string& payload) {
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) return;
  const bool is_valid = session->second == net::PeerRole::kWorker
                            ? handle_worker_frame(session_id, payload)
                            : handle_client_frame(session_id, payload);
  if (is_valid) return;
  log_warning("malformed message session_id={} size_bytes={}", session_id, payload.size());
  server_->close_session(session_id);
  remove_session(session_id);
}

bool CoordinatorLoop::handle_worker_frame(scheduler::SessionId session_id,
                                          const std::string& payload) {
  proto::WorkerMessage message;
  if (!message.ParseFromString(payload)) return false;
  leader_->handle_worker_message(session_id, message);
  return true;
}

bool CoordinatorLoop::handle_client_frame(scheduler::SessionId session_id,
                                          const std::string& payload) {
  proto::ClientRequest request;
  if (!request.ParseFromString(payload)) return false;
  if (leader_) {
    leader_->handle_request(session_id, request);
  } else {
    const Status error = make_error(StatusCode::kUnavailable, "coordinator {} is not the leader",
                                    net::format_address(server_->get_address()));
    server_->send_frame(session_id,
                        make_reply_frame(scheduler::make_error_reply(error), log_error_));
  }
  return true;
}

void CoordinatorLoop::remove_session(scheduler::SessionId session_id) {
  const auto session = sessions_.extract(session_id);
  if (session.empty() || !leader_) return;
  if (session.mapped() == net::PeerRole::kWorker) {
    leader_->get_scheduler().handle_session_closed(session_id);
  } else {
    leader_->handle_client_closed(session_id);
  }
}

}  // namespace rangesort::coordinator
