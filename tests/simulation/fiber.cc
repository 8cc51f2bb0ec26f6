#include "fiber.h"

#include <utility>
#include <vector>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace rangesort::simulation {
namespace {

// Enough for the coordinator under AddressSanitizer. Untouched pages cost nothing.
constexpr size_t kStackBytes = size_t{256} << 10;

struct StackUnwinding {};

std::vector<std::unique_ptr<std::byte[]>> free_stacks;

#ifdef __SANITIZE_ADDRESS__
constexpr auto start_stack_switch = __sanitizer_start_switch_fiber;
constexpr auto finish_stack_switch = __sanitizer_finish_switch_fiber;
#else
void start_stack_switch(void** /*fake_stack*/, const void* /*stack*/, size_t /*size_bytes*/) {}
void finish_stack_switch(void* /*fake_stack*/, const void** /*stack*/, size_t* /*size_bytes*/) {}
#endif

}  // namespace

Fiber* Fiber::current = nullptr;

Fiber::Fiber(ProcessPointer process, uint64_t id, Action body)
    : process_(std::move(process)), id_(id), body_(std::move(body)) {
  if (free_stacks.empty()) {
    free_stacks.push_back(std::make_unique_for_overwrite<std::byte[]>(kStackBytes));
  }
  stack_ = std::move(free_stacks.back());
  free_stacks.pop_back();
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  context_.uc_link = &caller_;
  makecontext(&context_, run_current_body, 0);
}

Fiber::~Fiber() { free_stacks.push_back(std::move(stack_)); }

void Fiber::run_current_body() {
  Fiber& fiber = *current;
  finish_stack_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  try {
    if (!fiber.is_unwinding_) fiber.body_();
  } catch (const StackUnwinding&) {  // NOLINT(bugprone-empty-catch)
  }
  fiber.body_ = nullptr;
  fiber.has_returned_ = true;
  start_stack_switch(nullptr, fiber.caller_stack_, fiber.caller_stack_bytes_);
}

void Fiber::resume() {
  ++resume_count_;
  Fiber* const previous = std::exchange(current, this);
  void* fake_stack = nullptr;
  start_stack_switch(&fake_stack, stack_.get(), kStackBytes);
  swapcontext(&caller_, &context_);
  finish_stack_switch(fake_stack, nullptr, nullptr);
  current = previous;
}

void Fiber::suspend() {
  if (is_unwinding_) return;  // A destructor blocks.
  void* fake_stack = nullptr;
  start_stack_switch(&fake_stack, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_);
  finish_stack_switch(fake_stack, &caller_stack_, &caller_stack_bytes_);
  if (is_unwinding_) throw StackUnwinding();
}

void Fiber::unwind_stack() {
  is_unwinding_ = true;
  resume();
}

}  // namespace rangesort::simulation
