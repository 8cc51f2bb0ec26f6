#include "worker/worker.h"

#include <cstdlib>
#include <future>

#include "base/logging.h"
#include "base/signals.h"
#include "worker/worker_service.h"

namespace rangesort::worker {
namespace {

// A task can be blocked in storage for minutes. Exiting without it is as safe as a crash.
constexpr std::chrono::seconds kShutdownTimeout(2);

Result<WorkerExit> serve_until_stopped(const WorkerOptions& options,
                                       const std::stop_token& stop_token) {
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<WorkerService> service, WorkerService::create(options));
  RS_RETURN_IF_ERROR(service->serve_coordinator(stop_token));
  return stop_token.stop_requested() ? WorkerExit::kSignalled : WorkerExit::kDrained;
}

}  // namespace

Result<WorkerExit> run_worker(const WorkerOptions& options) {
  const std::stop_source stop_source;
  std::promise<void> shutdown_promise;
  const std::future<void> shutdown = shutdown_promise.get_future();
  const auto stop_worker = [&](int /*signal_number*/) {
    stop_source.request_stop();
    if (shutdown.wait_for(kShutdownTimeout) == std::future_status::ready) return;
    log_warning("worker_stopped with blocked threads after timeout={}s", kShutdownTimeout.count());
    std::_Exit(EXIT_SUCCESS);
  };
  const StopSignalHandler signal_handler(stop_worker, /*ignores_sigint=*/options.is_supervised);
  Result<WorkerExit> worker_exit = serve_until_stopped(options, stop_source.get_token());
  shutdown_promise.set_value();
  return worker_exit;
}

}  // namespace rangesort::worker
