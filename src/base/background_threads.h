#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/runtime.h"

namespace rangesort {

// Runs each function on a thread of its own, so that a blocked storage call delays no other one.
// Thread-safe. Requires: wait_for_threads returned true before destruction.
class BackgroundThreads {
 public:
  void start_thread(std::function<void()> function) {
    const MutexLock lock(&mutex_);
    ++running_count_;
    start_detached_thread([this, function = std::move(function)]() mutable {
      std::exchange(function, nullptr)();
      const MutexLock exit_lock(&mutex_);
      --running_count_;
      condition_.notify_all();
    });
  }

  // Returns whether all functions returned within `timeout`.
  bool wait_for_threads(std::chrono::milliseconds timeout) {
    const MutexLock lock(&mutex_);
    return wait_until(
        condition_, mutex_,
        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return running_count_ == 0; },
        get_steady_time() + timeout);
  }

 private:
  Mutex mutex_;
  std::condition_variable_any condition_;
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

// A value that one thread computes and another awaits with a timeout. Copies share the value.
template <typename Value>
class AsyncValue {
 public:
  void set_value(Value value) const {
    const MutexLock lock(&state_->mutex);
    state_->value = std::move(value);
    state_->condition.notify_all();
  }

  // Returns nothing if `timeout` passes first.
  std::optional<Value> take_value(std::chrono::milliseconds timeout) const {
    State& state = *state_;
    const MutexLock lock(&state.mutex);
    wait_until(
        state.condition, state.mutex,
        [&]() ABSL_SHARED_LOCKS_REQUIRED(state.mutex) { return state.value.has_value(); },
        get_steady_time() + timeout);
    return std::exchange(state.value, std::nullopt);
  }

 private:
  struct State {
    Mutex mutex;
    std::condition_variable_any condition;
    std::optional<Value> value ABSL_GUARDED_BY(mutex);
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace rangesort
