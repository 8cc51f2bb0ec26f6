#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "base/mutex.h"
#include "proto/worker.pb.h"

namespace rangesort::worker {

// The messages that wait to be sent to the coordinator, and the attempts that a new session must
// be told about. An attempt that Hello lists as running has its result in the same session.
// Thread-safe; only take_message blocks.
class Outbox {
 public:
  // Starts a session's queue with `hello`, to which it adds attempts and unacknowledged results.
  void open_session(proto::Hello hello);

  // Drops the queue, and all messages until the next session.
  void close_session();

  void add_message(proto::WorkerMessage message);

  void add_running_attempt(const proto::Attempt& attempt);

  // The result of a successful reduce is repeated in each Hello until it is acknowledged.
  void add_result(proto::TaskResult result);
  void acknowledge_result(const std::string& attempt_id);

  // Returns the oldest message, or nothing if there is none at `deadline` or on a stop request.
  std::optional<proto::WorkerMessage> take_message(std::chrono::steady_clock::time_point deadline,
                                                   const std::stop_token& stop_token);

 private:
  void enqueue_message(proto::WorkerMessage message) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::condition_variable_any message_added_;
  bool has_session_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<proto::WorkerMessage> queue_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, proto::Attempt> running_attempts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, proto::TaskResult> unacknowledged_results_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::worker
