#pragma once

#include <ucontext.h>

#include <cstddef>
#include <cstdint>
#include <memory>

#include "event_loop.h"

namespace rangesort::simulation {

// A function with a stack of its own, which runs only between resume() and suspend().
class Fiber : public std::enable_shared_from_this<Fiber> {
 public:
  Fiber(ProcessPointer process, uint64_t id, Action body);
  ~Fiber();

  // Returns null outside fibers.
  static Fiber* get_current() { return current; }

  const ProcessPointer& get_process() const { return process_; }
  uint64_t get_id() const { return id_; }
  uint64_t get_resume_count() const { return resume_count_; }
  bool has_returned() const { return has_returned_; }

  void resume();
  // Called by the fiber itself. Throws if the fiber is unwound instead of resumed.
  void suspend();
  // Ends the fiber, and destroys the objects on its stack.
  void unwind_stack();

 private:
  static void run_current_body();

  static Fiber* current;

  ProcessPointer process_;
  uint64_t id_;
  Action body_;
  uint64_t resume_count_ = 0;
  bool is_unwinding_ = false;
  bool has_returned_ = false;
  std::unique_ptr<std::byte[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_{};
  // For AddressSanitizer.
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
};

}  // namespace rangesort::simulation
