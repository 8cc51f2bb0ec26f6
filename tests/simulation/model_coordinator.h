#pragma once

#include <map>
#include <memory>
#include <optional>

#include "model_storage.h"
#include "scheduler/scheduler.h"
#include "world.h"

namespace rangesort::simulation {

// Hosts the real scheduler, state log and output operations, as the coordinator server does.
class ModelCoordinator {
 public:
  using ReplyHandler = std::function<void(const proto::ClientReply&)>;

  ModelCoordinator(World& world, Node node) : world_(world), node_(node), storage_(world, node) {}

  Node get_node() const { return node_; }
  const ProcessPointer& get_process() const { return process_; }
  bool is_leader() const { return leader_ != nullptr; }

  // Does nothing if the process is running.
  void start_process(bool standby);
  void kill_process();

  // Returns the new session's id. Requires: is_leader().
  scheduler::SessionId open_session(ModelWorker& worker);
  void handle_message(scheduler::SessionId session_id, const proto::WorkerMessage& message);
  void handle_session_closed(scheduler::SessionId session_id);
  // `handle_reply` is never called if the leadership ends first. Requires: is_leader().
  void handle_request(const proto::ClientRequest& request, ReplyHandler handle_reply);

 private:
  struct Session {
    ModelWorker* worker;
    std::shared_ptr<Channel> channel;
  };
  // All that ends with an epoch.
  struct Leader {
    Leader(const scheduler::SchedulerOptions& options, const proto::PersistentState& initial_state,
           int64_t now_ms)
        : epoch_id(options.epoch_id),
          state(initial_state),
          scheduler(options, initial_state, now_ms) {}

    std::string epoch_id;
    proto::PersistentState state;  // After the effects applied so far.
    scheduler::Scheduler scheduler;
    std::map<scheduler::SessionId, Session> sessions;
    std::map<scheduler::RequestId, ReplyHandler> reply_handlers;
    std::vector<proto::LogRecord> queued_records;
    uint64_t last_sequence = 0;
    uint64_t minimum_epoch = 0;
    uint64_t publication_count = 0;
  };

  void run_roles(bool standby);
  bool watch_leader(state_log::StateLog& log);
  void lead_epoch(state_log::StateLog& log);
  Status retry_write(const std::function<Status()>& write);
  void end_leadership();
  void close_session(scheduler::SessionId session_id);
  void inspect_submission(scheduler::RequestId request_id, const proto::JobRequest& request);

  // Passes an event to the scheduler and applies the effects.
  void deliver_event(const std::function<void(scheduler::Scheduler&)>& event);
  void apply_effect(scheduler::SendMessage& effect);
  void apply_effect(scheduler::CloseSession& effect) { close_session(effect.session_id); }
  void apply_effect(scheduler::SendReply& effect);
  void apply_effect(scheduler::AppendRecord& effect);
  void apply_effect(scheduler::RaiseEpoch& effect) {
    leader_->minimum_epoch = effect.highest_epoch + 1;
  }
  void apply_effect(scheduler::OutputOperation& effect);
  void apply_effect(scheduler::WriteLogLine& effect);

  World& world_;
  Node node_;
  ModelStorage storage_;
  ProcessPointer process_ = std::make_shared<Process>(Process{.is_alive = false});
  std::shared_ptr<Leader> leader_;
};

}  // namespace rangesort::simulation
