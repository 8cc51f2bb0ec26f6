// Starts the threads that a process cannot do without, also while it is at its limit of threads.
#pragma once

#include <absl/functional/function_ref.h>

#include <future>
#include <memory>
#include <thread>
#include <type_traits>
#include <utility>

namespace rangesort {

// Repeats `create_thread` while it throws std::system_error, since other threads may soon end.
// After 5 s, calls exit_for_shortage.
void retry_thread_creation(absl::FunctionRef<void()> create_thread);

// A failed creation consumes its function, so each attempt gets a copy of this instead.
template <typename Function>
struct SharedFunction {
  template <typename... Args>
  std::invoke_result_t<Function&, Args...> operator()(Args&&... args) const {
    return (*function)(std::forward<Args>(args)...);
  }

  std::shared_ptr<Function> function;
};

template <typename Thread = std::jthread, typename Function>
Thread start_thread(Function function) {
  const SharedFunction<Function> shared{std::make_shared<Function>(std::move(function))};
  Thread thread;
  retry_thread_creation([&] { thread = Thread(shared); });
  return thread;
}

// Like std::async with std::launch::async.
template <typename Function>
auto start_async(Function function) {
  const SharedFunction<Function> shared{std::make_shared<Function>(std::move(function))};
  std::future<std::invoke_result_t<Function&>> future;
  retry_thread_creation([&] { future = std::async(std::launch::async, shared); });
  return future;
}

}  // namespace rangesort
