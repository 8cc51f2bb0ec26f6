#include "worker/worker.h"

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>

#include "base/logging.h"
#include "base/signals.h"
#include "base/threads.h"
#include "worker/worker_service.h"

namespace rangesort::worker {
namespace {

// A task can be blocked in storage for minutes. Exiting without it is as safe as a crash.
constexpr std::chrono::milliseconds kShutdownTimeout(2000);

// Leaves `service` to the end of the process if a thread of it is blocked.
void destroy_service(std::unique_ptr<WorkerService> service) {
  std::packaged_task<void()> destruction(
      [service = std::move(service)]() mutable { service.reset(); });
  const std::future<void> destroyed = destruction.get_future();
  std::jthread thread = start_thread(std::move(destruction));
  if (destroyed.wait_for(kShutdownTimeout) == std::future_status::ready) return;
  log_warning("worker_stopped with blocked threads after timeout_ms={}", kShutdownTimeout.count());
  thread.detach();
}

Result<WorkerExit> serve_until_stopped(const WorkerOptions& options,
                                       const std::stop_token& drain_token,
                                       const std::stop_token& stop_token) {
  // A worker that has not started serves no runs, and so needs no drain.
  Result<std::unique_ptr<WorkerService>> created = WorkerService::create(options, drain_token);
  if (absl::IsCancelled(created.status())) return WorkerExit::kSignalled;
  RS_ASSIGN_OR_RETURN(std::unique_ptr<WorkerService> service, std::move(created));
  const Status status = service->serve_coordinator(drain_token, stop_token);
  // After a signal, its handler has the timeout.
  if (!stop_token.stop_requested()) destroy_service(std::move(service));
  RS_RETURN_IF_ERROR(status);
  return stop_token.stop_requested() ? WorkerExit::kSignalled : WorkerExit::kDrained;
}

}  // namespace

Result<WorkerExit> run_worker(const WorkerOptions& options) {
  const std::stop_source drain_source;
  const std::stop_source stop_source;
  std::promise<void> shutdown_promise;
  const std::future<void> shutdown = shutdown_promise.get_future();
  const auto stop_worker = [&](int signal_number) {
    std::chrono::milliseconds shutdown_timeout = kShutdownTimeout;
    if (signal_number == SIGTERM && options.sigterm_drain_timeout) {
      if (shutdown.wait_for(std::chrono::seconds(0)) == std::future_status::ready) return;
      shutdown_timeout = std::min(shutdown_timeout, *options.sigterm_drain_timeout / 4);
      log_info("drain_requested by SIGTERM: timeout_ms={}", options.sigterm_drain_timeout->count());
      drain_source.request_stop();
      wait_for_stop_signal(*options.sigterm_drain_timeout - shutdown_timeout);
    }
    stop_source.request_stop();
    drain_source.request_stop();
    if (shutdown.wait_for(shutdown_timeout) == std::future_status::ready) return;
    log_warning("worker_stopped with blocked threads after timeout_ms={}",
                shutdown_timeout.count());
    std::_Exit(EXIT_SUCCESS);
  };
  const StopSignalHandler signal_handler(stop_worker, /*ignores_sigint=*/options.is_supervised);
  Result<WorkerExit> worker_exit =
      serve_until_stopped(options, drain_source.get_token(), stop_source.get_token());
  shutdown_promise.set_value();
  return worker_exit;
}

}  // namespace rangesort::worker
