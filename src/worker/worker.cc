#include "worker/worker.h"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <future>

#include "base/logging.h"
#include "worker/worker_service.h"

namespace rangesort {
namespace {

// A task can be blocked in storage for minutes. Exiting without it is as safe as a crash.
constexpr std::chrono::seconds kShutdownTimeout(2);

}  // namespace

Result<WorkerExit> run_worker(const WorkerOptions& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  if (options.is_supervised) sigdelset(&stop_signals, SIGINT);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  RS_ASSIGN_OR_RETURN(std::unique_ptr<WorkerService> service, WorkerService::create(options));
  const std::stop_source stop_source;
  auto worker_exit = std::async(std::launch::async, [&]() -> Result<WorkerExit> {
    const Status status = service->serve_coordinator(stop_source.get_token());
    const bool is_signalled = stop_source.stop_requested();
    service.reset();
    ::kill(::getpid(), SIGTERM);  // Ends sigwait.
    RS_RETURN_IF_ERROR(status);
    return is_signalled ? WorkerExit::kSignalled : WorkerExit::kDrained;
  });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  stop_source.request_stop();
  if (worker_exit.wait_for(kShutdownTimeout) == std::future_status::timeout) {
    log_warning("worker_stopped with blocked threads after timeout={}s", kShutdownTimeout.count());
    std::_Exit(EXIT_SUCCESS);
  }
  return worker_exit.get();
}

}  // namespace rangesort
