// Simulated time, seeded randomness, processes and blocking calls, all on one thread.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

namespace rangesort::simulation {

using Action = std::function<void()>;
using Node = size_t;

class Fiber;

struct Process {
  // A fiber in EventLoop::wait_until.
  struct Waiter {
    std::shared_ptr<Fiber> fiber;
    const absl::FunctionRef<bool()>* condition;  // On the fiber's stack.
  };

  Node node = 0;
  bool is_alive = true;
  bool is_paused = false;
  std::vector<Action> deferred_actions;  // Came due during the pause.
  std::vector<Waiter> waiters;
};
using ProcessPointer = std::shared_ptr<Process>;

class EventLoop {
 public:
  explicit EventLoop(uint64_t seed);
  ~EventLoop();

  int64_t get_time() const { return now_ms_; }
  // Both bounds are inclusive.
  int64_t draw_integer(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(random_() % (maximum - minimum + 1));
  }
  bool draw_percent(int64_t percent) { return percent > 0 && draw_integer(0, 99) < percent; }
  uint64_t draw_bits() { return random_(); }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[draw_integer(0, std::ssize(values) - 1)];
  }

  // Actions with equal times run in the order in which they were scheduled.
  void schedule_action(int64_t delay_ms, Action action);
  // The action waits while `process` is paused, and is dropped if it has died.
  void schedule_action(const ProcessPointer& process, int64_t delay_ms, Action action);
  void pause_process(const ProcessPointer& process, int64_t duration_ms);
  // Unwinds the stacks of its fibers. Requires: not called from one of them.
  void kill_process(const ProcessPointer& process);
  void kill_all_fibers();

  // Runs `body` on a stack of its own, so that it may block in the calls below.
  void start_fiber(const ProcessPointer& process, Action body);
  const ProcessPointer& get_current_process() const;
  void sleep_for(int64_t duration_ms);
  // Returns `condition`, which only actions of the calling process may change.
  bool wait_until(absl::FunctionRef<bool()> condition, int64_t deadline_ms);
  // A fiber in wait_until wakes up to this long after its condition becomes true.
  void set_max_wake_delay_ms(int64_t delay_ms) { max_wake_delay_ms_ = delay_ms; }

  // Returns false if `deadline_ms` came first.
  bool run_until(int64_t deadline_ms, absl::FunctionRef<bool()> is_finished);

 private:
  struct Event {
    ProcessPointer process;
    Action action;
  };

  void run_event(Event& event);
  void schedule_resumption(const std::shared_ptr<Fiber>& fiber, int64_t delay_ms);
  void kill_fibers(absl::FunctionRef<bool(const Fiber&)> is_selected);

  int64_t now_ms_ = 1'800'000'000'000;
  std::mt19937_64 random_;
  std::map<int64_t, std::vector<Event>> events_;  // By time.
  size_t next_event_index_ = 0;                   // Among the events of the earliest time.
  int64_t max_wake_delay_ms_ = 0;
  std::map<uint64_t, std::shared_ptr<Fiber>> fibers_;  // By id, which follows creation order.
  uint64_t fiber_count_ = 0;
};

}  // namespace rangesort::simulation
