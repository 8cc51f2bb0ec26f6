#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "coordinator/coordinator_loop.h"
#include "progress_checker.h"
#include "world.h"

namespace rangesort::simulation {

class ModelCoordinator;

// A connection from a worker or a client to a coordinator.
struct Session {
  ModelCoordinator* coordinator = nullptr;
  scheduler::SessionId id = 0;
  net::PeerRole role = net::PeerRole::kClient;
  std::function<void(const rpc::Frame&)> handle_frame;  // Runs in the peer.
  std::shared_ptr<Channel> to_coordinator;
  std::shared_ptr<Channel> to_peer;
  bool is_open = true;  // As far as the peer knows.
};

template <typename Message>
Message parse_frame(const rpc::Frame& frame) {
  Message message;
  RS_CHECK(message.ParseFromArray(frame->data() + rpc::kFrameHeaderBytes,
                                  static_cast<int>(frame->size() - rpc::kFrameHeaderBytes)));
  return message;
}

// Runs the real CoordinatorLoop, with its election, request handling, scheduler and output
// operations. Replaces only its sockets, and passes what it decides to the checkers.
class ModelCoordinator final : private rpc::MessageServer, private coordinator::LoopObserver {
 public:
  ModelCoordinator(World& world, Node node) : world_(world), node_(node) {}

  Node get_node() const { return node_; }
  const ProcessPointer& get_process() const { return process_; }
  // Returns 0 unless the process believes that it leads.
  uint64_t get_epoch() const { return epoch_; }
  // Returns how long this leader has not heard from a worker, or nothing without a session. A
  // late heartbeat continues a silence from which the worker has not recovered.
  std::optional<int64_t> get_silence_ms(Node worker_node) const;
  int64_t get_epoch_age_ms() const { return world_.loop.get_time() - election_ms_; }
  // The workers that the log had at the election, and those that have sent a message since.
  int64_t get_known_worker_count() const { return known_worker_count_; }
  int64_t get_arrived_worker_count() const { return std::ssize(arrived_nodes_); }

  // Does nothing if the process is running.
  void start_process(bool standby);
  // A silent death, as in a power loss, does not close the connections.
  void kill_process(bool is_silent);

  // These are called by the peer. Requires for connect_peer: the process is alive.
  std::shared_ptr<Session> connect_peer(const ProcessPointer& peer, net::PeerRole role,
                                        std::function<void(const rpc::Frame&)> handle_frame);
  void send_from_peer(const Session& session, const google::protobuf::MessageLite& message);
  // Loses the peer's messages in transit.
  void disconnect_peer(Session& session);

 private:
  struct WorkerSession {
    scheduler::SessionId id;
    int64_t last_message_ms;
    // Of a silence from which the worker has not recovered, and of its messages since then.
    std::optional<int64_t> silence_start_ms;
    int64_t recovery_start_ms = 0;
  };

  net::Address get_address() const override { return {"coordinator", 0}; }
  void send_frame(SessionId session_id, rpc::Frame frame) override;
  void close_session(SessionId session_id) override;
  void observe_log_progress(const state_log::LogProgress& progress) override;
  void observe_effects(const scheduler::Scheduler& scheduler,
                       const std::vector<scheduler::Effect>& effects) override;

  void receive_frame(SessionId session_id, const std::string& payload);
  void remove_session(SessionId session_id);
  void check_deletion(const scheduler::SendMessage& send);
  void observe_record(const proto::LogRecord& record);

  World& world_;
  Node node_;
  ProcessPointer process_ = std::make_shared<Process>(Process{.is_alive = false});
  std::unique_ptr<coordinator::CoordinatorLoop> loop_;
  Callbacks callbacks_;
  std::map<SessionId, std::shared_ptr<Session>> sessions_;
  SessionId last_session_id_ = 0;

  uint64_t epoch_ = 0;
  std::string epoch_id_;
  int64_t election_ms_ = 0;
  int64_t known_worker_count_ = 0;
  std::set<Node> arrived_nodes_;
  proto::PersistentState state_;  // After the effects observed so far.
  std::map<Node, WorkerSession> worker_sessions_;
  ProgressChecker progress_checker_{world_};
};

}  // namespace rangesort::simulation
