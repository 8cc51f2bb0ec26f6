#include "event_loop.h"

#include <algorithm>
#include <utility>

#include "fiber.h"

namespace rangesort::simulation {

EventLoop::EventLoop(uint64_t seed) : random_(seed) {}

EventLoop::~EventLoop() = default;

void EventLoop::schedule_action(int64_t delay_ms, Action action) {
  schedule_action(nullptr, delay_ms, std::move(action));
}

void EventLoop::schedule_action(const ProcessPointer& process, int64_t delay_ms, Action action) {
  events_[now_ms_ + delay_ms].push_back({process, std::move(action)});
}

void EventLoop::run_event(Event& event) {
  if (!event.process) return event.action();
  Process& process = *event.process;
  if (!process.is_alive) return;
  if (process.is_paused) return process.deferred_actions.push_back(std::move(event.action));
  event.action();
  std::erase_if(process.waiters, [&](const Process::Waiter& waiter) {
    if (!(*waiter.condition)()) return false;
    schedule_resumption(waiter.fiber, draw_integer(0, max_wake_delay_ms_));
    return true;
  });
}

void EventLoop::pause_process(const ProcessPointer& process, int64_t duration_ms) {
  if (std::exchange(process->is_paused, true)) return;
  schedule_action(duration_ms, [this, process] {
    process->is_paused = false;
    for (Action& action : std::exchange(process->deferred_actions, {})) {
      Event event{process, std::move(action)};
      run_event(event);
    }
  });
}

void EventLoop::kill_process(const ProcessPointer& process) {
  process->is_alive = false;
  process->deferred_actions.clear();
  kill_fibers([&](const Fiber& fiber) { return fiber.get_process() == process; });
}

void EventLoop::kill_all_fibers() {
  kill_fibers([](const Fiber&) { return true; });
}

// The newest goes first, because it may refer to the stack of the fiber that started it.
void EventLoop::kill_fibers(absl::FunctionRef<bool(const Fiber&)> is_selected) {
  std::vector<std::shared_ptr<Fiber>> selected_fibers;
  for (const auto& [id, fiber] : fibers_) {
    if (is_selected(*fiber)) selected_fibers.push_back(fiber);
  }
  std::ranges::reverse(selected_fibers);
  for (const std::shared_ptr<Fiber>& fiber : selected_fibers) {
    fiber->get_process()->waiters.clear();
    fiber->get_process()->deferred_actions.clear();
    fiber->unwind_stack();
    fibers_.erase(fiber->get_id());
  }
}

void EventLoop::start_fiber(const ProcessPointer& process, Action body) {
  const uint64_t id = ++fiber_count_;
  schedule_resumption(fibers_[id] = std::make_shared<Fiber>(process, id, std::move(body)), 0);
}

void EventLoop::schedule_resumption(const std::shared_ptr<Fiber>& fiber, int64_t delay_ms) {
  const auto resume = [this, fiber, resume_count = fiber->get_resume_count()] {
    if (fiber->get_resume_count() != resume_count) return;  // Something else resumed it first.
    fiber->resume();
    if (fiber->has_returned()) fibers_.erase(fiber->get_id());
  };
  schedule_action(fiber->get_process(), delay_ms, resume);
}

const ProcessPointer& EventLoop::get_current_process() const {
  return Fiber::get_current()->get_process();
}

void EventLoop::sleep_for(int64_t duration_ms) {
  Fiber& fiber = *Fiber::get_current();
  schedule_resumption(fiber.shared_from_this(), duration_ms);
  fiber.suspend();
}

bool EventLoop::wait_until(absl::FunctionRef<bool()> condition, int64_t deadline_ms) {
  Fiber& fiber = *Fiber::get_current();
  Process& process = *fiber.get_process();
  while (!condition()) {
    if (now_ms_ >= deadline_ms || !process.is_alive) return false;
    process.waiters.push_back({fiber.shared_from_this(), &condition});
    sleep_for(deadline_ms - now_ms_);
    std::erase_if(process.waiters,
                  [&](const Process::Waiter& waiter) { return waiter.fiber.get() == &fiber; });
  }
  return true;
}

bool EventLoop::run_until(int64_t deadline_ms, absl::FunctionRef<bool()> is_finished) {
  while (!is_finished()) {
    if (!events_.empty() && next_event_index_ == events_.begin()->second.size()) {
      events_.erase(events_.begin());
      next_event_index_ = 0;
    }
    if (events_.empty() || events_.begin()->first > deadline_ms) {
      now_ms_ = std::max(now_ms_, deadline_ms);
      return false;
    }
    now_ms_ = events_.begin()->first;
    Event event = std::move(events_.begin()->second[next_event_index_++]);
    run_event(event);
  }
  return true;
}

}  // namespace rangesort::simulation
