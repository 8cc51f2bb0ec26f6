#include "worker/outbox.h"

#include <utility>

namespace rangesort::worker {

void Outbox::open_session(proto::Hello hello) {
  const MutexLock lock(&mutex_);
  for (const auto& [id, attempt] : running_attempts_) *hello.add_running_attempts() = attempt;
  for (const auto& [id, result] : unacknowledged_results_) {
    *hello.add_unacknowledged_results() = result;
  }
  has_session_ = true;
  proto::WorkerMessage message;
  *message.mutable_hello() = std::move(hello);
  enqueue_message(std::move(message));
}

void Outbox::close_session() {
  const MutexLock lock(&mutex_);
  has_session_ = false;
  queue_.clear();
}

void Outbox::enqueue_message(proto::WorkerMessage message) {
  if (!has_session_) return;
  queue_.push_back(std::move(message));
  message_added_.notify_one();
}

void Outbox::add_message(proto::WorkerMessage message) {
  const MutexLock lock(&mutex_);
  enqueue_message(std::move(message));
}

void Outbox::add_running_attempt(const proto::Attempt& attempt) {
  const MutexLock lock(&mutex_);
  running_attempts_[attempt.attempt_id()] = attempt;
}

void Outbox::add_result(proto::TaskResult result) {
  const MutexLock lock(&mutex_);
  running_attempts_.erase(result.attempt().attempt_id());
  if (result.attempt().kind() == proto::REDUCE_TASK && !result.has_failure()) {
    unacknowledged_results_[result.attempt().attempt_id()] = result;
  }
  proto::WorkerMessage message;
  *message.mutable_result() = std::move(result);
  enqueue_message(std::move(message));
}

void Outbox::acknowledge_result(const std::string& attempt_id) {
  const MutexLock lock(&mutex_);
  unacknowledged_results_.erase(attempt_id);
}

std::optional<proto::WorkerMessage> Outbox::take_message(
    std::chrono::steady_clock::time_point deadline, const std::stop_token& stop_token) {
  const MutexLock lock(&mutex_);
  if (!message_added_.wait_until(
          mutex_, stop_token, deadline,
          [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !queue_.empty(); })) {
    return std::nullopt;
  }
  proto::WorkerMessage message = std::move(queue_.front());
  queue_.pop_front();
  return message;
}

}  // namespace rangesort::worker
