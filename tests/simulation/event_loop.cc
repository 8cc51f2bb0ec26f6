#include "event_loop.h"

#include <ucontext.h>

#include <array>
#include <utility>

namespace rangesort::simulation {

struct EventLoop::Fiber {
  ProcessPointer process;
  uint64_t id = 0;
  Action body;
  bool has_returned = false;
  ucontext_t context;
  ucontext_t caller;
  std::array<std::byte, 100'000> stack;
};

EventLoop::Fiber* EventLoop::current_fiber = nullptr;

EventLoop::EventLoop(uint64_t seed) : random_(seed) {}

EventLoop::~EventLoop() = default;

void EventLoop::schedule_action(int64_t delay_ms, Action action) {
  actions_.emplace(now_ms_ + delay_ms, std::move(action));
}

void EventLoop::schedule_action(const ProcessPointer& process, int64_t delay_ms, Action action) {
  schedule_action(delay_ms, [process, action = std::move(action)]() mutable {
    if (!process->is_alive) return;
    if (!process->is_paused) return action();
    process->deferred_actions.push_back(std::move(action));
  });
}

void EventLoop::pause_process(const ProcessPointer& process, int64_t duration_ms) {
  if (std::exchange(process->is_paused, true)) return;
  schedule_action(duration_ms, [process] {
    process->is_paused = false;
    for (const Action& action : std::exchange(process->deferred_actions, {})) {
      if (process->is_alive) action();
    }
  });
}

void EventLoop::kill_process(const ProcessPointer& process) {
  process->is_alive = false;
  process->deferred_actions.clear();
  for (auto next = fibers_.begin(); next != fibers_.end();) {
    const auto entry = next++;
    if (entry->second->process == process) resume_fiber(entry->first);
  }
}

void EventLoop::start_fiber(const ProcessPointer& process, Action body) {
  Fiber& fiber = *(fibers_[++fiber_count_] = std::make_unique_for_overwrite<Fiber>());
  fiber.process = process;
  fiber.id = fiber_count_;
  fiber.body = std::move(body);
  getcontext(&fiber.context);
  fiber.context.uc_stack = {.ss_sp = fiber.stack.data(), .ss_size = fiber.stack.size()};
  fiber.context.uc_link = &fiber.caller;
  const auto run_body = [] {
    current_fiber->body();
    current_fiber->has_returned = true;
  };
  makecontext(&fiber.context, run_body, 0);
  schedule_action(process, 0, [this, fiber_id = fiber_count_] { resume_fiber(fiber_id); });
}

void EventLoop::resume_fiber(uint64_t fiber_id) {
  Fiber& fiber = *fibers_.at(fiber_id);
  current_fiber = &fiber;
  swapcontext(&fiber.caller, &fiber.context);
  current_fiber = nullptr;
  if (fiber.has_returned) fibers_.erase(fiber_id);
}

bool EventLoop::sleep_for(int64_t duration_ms) {
  Fiber& fiber = *current_fiber;
  if (!fiber.process->is_alive) return false;
  schedule_action(fiber.process, duration_ms, [this, id = fiber.id] { resume_fiber(id); });
  swapcontext(&fiber.context, &fiber.caller);
  return fiber.process->is_alive;
}

bool EventLoop::run_until(int64_t deadline_ms, const std::function<bool()>& is_finished) {
  while (!is_finished()) {
    if (actions_.empty() || actions_.begin()->first > deadline_ms) {
      now_ms_ = std::max(now_ms_, deadline_ms);
      return false;
    }
    auto next = actions_.extract(actions_.begin());
    now_ms_ = next.key();
    next.mapped()();
  }
  return true;
}

}  // namespace rangesort::simulation
