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

Status run_worker(const WorkerOptions& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  RS_ASSIGN_OR_RETURN(std::unique_ptr<WorkerService> service, WorkerService::create(options));
  const std::stop_source stop_source;
  std::future<Status> status = std::async(std::launch::async, [&] {
    Status link_status = service->serve_coordinator(stop_source.get_token());
    // After an error there is no timeout, because the caller must get to report that error.
    if (link_status.ok()) ::kill(::getpid(), SIGTERM);
    service.reset();
    if (!link_status.ok()) ::kill(::getpid(), SIGTERM);
    return link_status;
  });
  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  stop_source.request_stop();
  if (status.wait_for(kShutdownTimeout) == std::future_status::timeout) {
    log_warning("worker_stopped with blocked threads after timeout={}s", kShutdownTimeout.count());
    std::_Exit(EXIT_SUCCESS);
  }
  return status.get();
}

}  // namespace rangesort
