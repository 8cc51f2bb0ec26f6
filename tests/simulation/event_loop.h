// Simulated time, seeded randomness, processes and blocking calls, all on one thread.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

namespace rangesort::simulation {

using Action = std::function<void()>;

struct Process {
  bool is_alive = true;
  bool is_paused = false;
  std::vector<Action> deferred_actions;  // Came due during the pause.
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
  bool draw_percent(int64_t percent) { return draw_integer(0, 99) < percent; }
  uint64_t draw_bits() { return random_(); }

  // Actions with equal times run in the order in which they were scheduled.
  void schedule_action(int64_t delay_ms, Action action);
  // The action waits while `process` is paused, and is dropped if it has died.
  void schedule_action(const ProcessPointer& process, int64_t delay_ms, Action action);
  void pause_process(const ProcessPointer& process, int64_t duration_ms);
  // Runs the process's fibers to their end. Requires: not called from a fiber.
  void kill_process(const ProcessPointer& process);

  // Runs `body` on a stack of its own, so that it may call sleep_for.
  void start_fiber(const ProcessPointer& process, Action body);
  // Returns false, at once, if the fiber's process has died. The fiber must then return.
  bool sleep_for(int64_t duration_ms);

  // Returns false if `deadline_ms` came first.
  bool run_until(int64_t deadline_ms, const std::function<bool()>& is_finished);

 private:
  struct Fiber;
  void resume_fiber(uint64_t fiber_id);

  int64_t now_ms_ = 1'800'000'000'000;
  std::mt19937_64 random_;
  std::multimap<int64_t, Action> actions_;
  std::map<uint64_t, std::unique_ptr<Fiber>> fibers_;
  uint64_t fiber_count_ = 0;
  static Fiber* current_fiber;
};

}  // namespace rangesort::simulation
