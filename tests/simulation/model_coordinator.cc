#include "model_coordinator.h"

#include "coordinator/output_operation.h"
#include "model_worker.h"
#include "output/publication.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kLeaseIntervalMs = 1000;
constexpr int64_t kPollIntervalMs = 500;
constexpr int kTakeoverPollCount = 6;

}  // namespace

void ModelCoordinator::start_process(bool standby) {
  if (process_->is_alive) return;
  process_ = std::make_shared<Process>();
  world_.loop.start_fiber(process_, [this, standby] { run_roles(standby); });
  world_.loop.start_fiber(process_, [this] {
    while (world_.loop.sleep_for(scheduler::kTickIntervalMs)) {
      if (leader_) deliver_event(&scheduler::Scheduler::handle_tick);
    }
  });
}

void ModelCoordinator::kill_process() { world_.loop.kill_process(process_); }

void ModelCoordinator::run_roles(bool standby) {
  state_log::StateLog log(
      &storage_, kStateUrl,
      {.snapshot_interval = static_cast<uint64_t>(world_.loop.draw_integer(2, 40))});
  for (; !standby || watch_leader(log); standby = true) {
    const Status status = log.take_over(world_.draw_id());
    world_.checker.check_condition(!absl::IsDataLoss(status),
                                   "takeover failed:", get_message(status));
    for (bool is_elected = status.ok(); is_elected;) {
      lead_epoch(log);
      const uint64_t minimum_epoch = leader_->minimum_epoch;
      end_leadership();
      const std::string epoch_id = world_.draw_id();
      is_elected = minimum_epoch != 0 &&
                   retry_write([&] { return log.raise_epoch(epoch_id, minimum_epoch); }).ok();
      if (is_elected) world_.record_event("epoch_raised");
    }
  }
}

// Returns true once the leader's segments have ceased, and false if the process has died.
bool ModelCoordinator::watch_leader(state_log::StateLog& log) {
  for (int idle_count = 0; idle_count < kTakeoverPollCount;) {
    if (!world_.loop.sleep_for(kPollIntervalMs)) return false;
    const Result<bool> has_advanced = log.read_new_segments();
    world_.checker.check_condition(!absl::IsDataLoss(has_advanced.status()),
                                   "a standby failed:", get_message(has_advanced.status()));
    idle_count = has_advanced.value_or(true) ? 0 : idle_count + 1;
  }
  return true;
}

void ModelCoordinator::lead_epoch(state_log::StateLog& log) {
  EventLoop& loop = world_.loop;
  world_.record_event("became_leader", fmt::format("node={} epoch={}", node_, log.get_epoch()));
  leader_ = std::make_shared<Leader>(
      scheduler::SchedulerOptions{log.get_epoch(), log.get_epoch_id(),
                                  loop.draw_integer(1000, 20'000),
                                  /*discard_sample=*/loop.draw_percent(20)},
      log.get_state(), loop.get_time());
  while (leader_->minimum_epoch == 0) {
    world_.checker.check_confirmed_append(log);
    for (const int64_t lease_ms = loop.get_time() + kLeaseIntervalMs;
         leader_->queued_records.empty() && loop.get_time() < lease_ms;) {
      if (!loop.sleep_for(25)) return;
    }
    const uint64_t sequence = leader_->last_sequence;
    std::vector<proto::LogRecord> records = std::exchange(leader_->queued_records, {});
    if (!retry_write([&] { return log.append_records(std::exchange(records, {})); }).ok()) return;
    deliver_event([&](scheduler::Scheduler& scheduler) { scheduler.handle_log_durable(sequence); });
    if (std::optional<state_log::LogCompaction> compaction = log.take_compaction()) {
      loop.start_fiber(process_,
                       [task = *std::move(compaction)] { task.compact_log().IgnoreError(); });
    }
  }
}

Status ModelCoordinator::retry_write(const std::function<Status()>& write) {
  Status status = write();
  while (absl::IsUnavailable(status) && world_.loop.sleep_for(50)) status = write();
  if (state_log::is_fenced(status)) world_.record_event("fenced", fmt::format("node={}", node_));
  return status;
}

void ModelCoordinator::end_leadership() {
  while (!leader_->sessions.empty()) close_session(leader_->sessions.begin()->first);
  leader_.reset();
}

void ModelCoordinator::close_session(scheduler::SessionId session_id) {
  const auto session = leader_->sessions.extract(session_id);
  if (!session) return;
  world_.network.send_message(session.mapped().channel,
                              [worker = session.mapped().worker, session_id] {
                                worker->handle_session_closed(session_id);
                              });
}

scheduler::SessionId ModelCoordinator::open_session(ModelWorker& worker) {
  const scheduler::SessionId session_id = world_.loop.draw_bits();
  leader_->sessions[session_id] = {
      &worker, std::make_shared<Channel>(Channel{node_, worker.get_node(), worker.get_process()})};
  return session_id;
}

void ModelCoordinator::handle_message(scheduler::SessionId session_id,
                                      const proto::WorkerMessage& message) {
  if (!leader_ || !leader_->sessions.contains(session_id)) return;
  deliver_event([&](scheduler::Scheduler& scheduler) {
    scheduler.handle_worker_message(session_id, message);
  });
}

void ModelCoordinator::handle_session_closed(scheduler::SessionId session_id) {
  if (!leader_ || leader_->sessions.erase(session_id) == 0) return;
  deliver_event(
      [&](scheduler::Scheduler& scheduler) { scheduler.handle_session_closed(session_id); });
}

void ModelCoordinator::handle_request(const proto::ClientRequest& request,
                                      ReplyHandler handle_reply) {
  const scheduler::RequestId request_id = world_.loop.draw_bits();
  leader_->reply_handlers[request_id] = std::move(handle_reply);
  world_.loop.start_fiber(process_, [this, leader = leader_, request_id, request] {
    if (leader != leader_ || !process_->is_alive) return;
    if (request.has_submit()) return inspect_submission(request_id, request.submit());
    deliver_event(
        [&](scheduler::Scheduler& scheduler) { scheduler.handle_request(request_id, request); });
  });
}

void ModelCoordinator::inspect_submission(scheduler::RequestId request_id,
                                          const proto::JobRequest& request) {
  const std::shared_ptr<Leader> leader = leader_;
  const uint64_t publication_count = leader->publication_count;
  const std::string& output_url = request.output_url();
  scheduler::Submission submission{
      .request = request, .job_id = world_.draw_id(), .inputs = world_.input.get_files()};
  submission.staging_url = storage_.get_staging_url(output_url, submission.job_id);
  submission.output_status = storage_.check_output_unused(output_url);
  const auto published_job = output::read_published_job(storage_, output_url);
  // The client repeats a request that gets no reply.
  if (leader != leader_ || leader->publication_count != publication_count || !published_job.ok()) {
    return;
  }
  if ((submission.published_job = *published_job)) {
    submission.published_staging_url =
        storage_.get_staging_url(output_url, submission.published_job->job_id());
  }
  deliver_event([&](scheduler::Scheduler& scheduler) {
    scheduler.handle_submission(request_id, submission);
  });
}

void ModelCoordinator::deliver_event(const std::function<void(scheduler::Scheduler&)>& event) {
  leader_->scheduler.set_time(world_.loop.get_time());
  event(leader_->scheduler);
  // The server also passes on several events before it takes their effects.
  if (world_.loop.draw_percent(20)) return;
  for (scheduler::Effect& effect : leader_->scheduler.take_effects()) {
    std::visit([this](auto& alternative) { apply_effect(alternative); }, effect);
  }
}

void ModelCoordinator::apply_effect(scheduler::SendMessage& effect) {
  if (effect.message->has_task())
    world_.checker.check_assignment(effect.message->task(), leader_->state);
  const auto session = leader_->sessions.find(effect.session_id);
  if (session == leader_->sessions.end()) return;
  world_.network.send_message(session->second.channel, [worker = session->second.worker, effect] {
    worker->handle_message(effect.session_id, *effect.message);
  });
}

void ModelCoordinator::apply_effect(scheduler::SendReply& effect) {
  for (const proto::JobStatus& status : effect.reply.jobs())
    world_.checker.check_reported_status(status);
  const auto handler = leader_->reply_handlers.extract(effect.request_id);
  world_.checker.check_condition(!handler.empty(), "a request got a second reply");
  if (handler) handler.mapped()(effect.reply);
}

void ModelCoordinator::apply_effect(scheduler::AppendRecord& effect) {
  world_.checker.check_record(effect.record, leader_->state);
  proto::apply_log_record(effect.record, leader_->state);
  leader_->last_sequence = effect.sequence;
  leader_->queued_records.push_back(std::move(effect.record));
}

void ModelCoordinator::apply_effect(scheduler::OutputOperation& effect) {
  if (effect.kind == scheduler::OutputOperation::Kind::kCheck)
    world_.record_event("commit_started");
  world_.loop.start_fiber(process_, [this, leader = leader_, operation = std::move(effect)] {
    const scheduler::OutputResult result = coordinator::execute_output_operation(
        storage_, operation, leader->epoch_id, world_.loop.get_time());
    if (leader != leader_ || !process_->is_alive) return;
    if (result.manifest == scheduler::OutputResult::Manifest::kPublished)
      ++leader->publication_count;
    deliver_event([&](scheduler::Scheduler& scheduler) {
      scheduler.handle_output_result(operation.job.job_id(), result);
    });
  });
}

void ModelCoordinator::apply_effect(scheduler::WriteLogLine& effect) {
  const std::string_view line = effect.line;
  world_.record_event(line.substr(0, line.find(' ')), line.substr(line.find(' ') + 1));
}

}  // namespace rangesort::simulation
