#include <chrono>
#include <thread>

#include "cli/commands.h"
#include "console/progress_display.h"
#include "launcher/local_cluster.h"
#include "monitoring/http_token.h"
#include "storage/url.h"

namespace rangesort::cli {
namespace {

constexpr int kLockRetryCount = 100;
constexpr std::chrono::milliseconds kLockRetryDelay{20};

Status print_status_page_url(const coordinator::CoordinatorOptions& options,
                             const std::string& directory) {
  if (options.http_address.empty()) return {};
  RS_ASSIGN_OR_RETURN(const std::string address, launcher::read_http_address(directory));
  RS_ASSIGN_OR_RETURN(const net::ClusterSecret secret,
                      net::ClusterSecret::load(options.secret_file));
  RS_ASSIGN_OR_RETURN(const monitoring::HttpToken token,
                      monitoring::load_http_token(options.http_token_file, secret));
  console::print_diagnostic_line(fmt::format(
      "status page: http://{}/ (any user name; the password is in {})", address, token.path));
  return {};
}

// Returns the reason for stopping, which is never OK.
Status serve_until_stopped(const CommandOptions& options, const std::string& directory,
                           worker::WorkerOptions worker) {
  client::SignalStopSource stop;
  launcher::LocalCluster cluster(directory, launcher::LocalCluster::Lifetime::kService, stop);
  if (worker.coordinator_addresses.empty()) {
    coordinator::CoordinatorOptions coordinator = options.coordinator;
    if (coordinator.listen_address.empty()) coordinator.listen_address = kClusterAddress;
    if (coordinator.state_url.empty()) {
      RS_ASSIGN_OR_RETURN(coordinator.state_url,
                          coordinator::make_absolute_state_url(storage::join_url(
                              options.cluster_directory, launcher::kStateDirectoryName)));
    }
    RS_ASSIGN_OR_RETURN(worker.coordinator_addresses,
                        cluster.start_coordinator(coordinator, options.worker_count));
    RS_RETURN_IF_ERROR(print_status_page_url(coordinator, directory));
  }
  RS_ASSIGN_OR_RETURN(
      client::CoordinatorClient client,
      client::CoordinatorClient::create({.coordinator_addresses = worker.coordinator_addresses,
                                         .secret_file = worker.secret_file,
                                         .on_warning = console::print_warning},
                                        stop));
  RS_RETURN_IF_ERROR(
      cluster.start_workers(worker, options.worker_count, options.first_worker_port));

  Status status =
      client.wait_for_workers(options.worker_count, launcher::LocalCluster::is_own_worker);
  if (absl::IsUnavailable(status)) {
    console::print_warning(get_message(status));
    client.retry_without_limit();
    status = client.wait_for_workers(options.worker_count, launcher::LocalCluster::is_own_worker);
  }
  RS_RETURN_IF_ERROR(status);
  console::print_diagnostic_line(
      fmt::format("cluster ready: coordinator={} workers={} logs={}/logs",
                  worker.coordinator_addresses, options.worker_count, directory));
  while (true) RS_RETURN_IF_ERROR(stop.wait_for_stop(std::chrono::hours(1)));
}

}  // namespace

Result<console::ExitStatus> run_cluster(const CommandOptions& options) {
  RS_ASSIGN_OR_RETURN(const std::string directory,
                      launcher::resolve_directory_option("--directory", options.cluster_directory));
  worker::WorkerOptions worker = options.worker;
  for (std::string& path : worker.scratch_directories) {
    RS_ASSIGN_OR_RETURN(path, launcher::resolve_directory_option("--scratch", path));
  }
  RS_RETURN_IF_ERROR(launcher::create_local_directory(directory));
  // The children of a killed predecessor hold the lock until they have exited.
  Result<FileDescriptor> lock = launcher::lock_cluster_directory(directory);
  for (int retry = 0; retry < kLockRetryCount && absl::IsAlreadyExists(lock.status()); ++retry) {
    std::this_thread::sleep_for(kLockRetryDelay);
    lock = launcher::lock_cluster_directory(directory);
  }
  RS_RETURN_IF_ERROR(lock.status());
  const Status reason = serve_until_stopped(options, directory, std::move(worker));
  if (!absl::IsCancelled(reason)) return reason;
  return console::ExitStatus::kSuccess;
}

}  // namespace rangesort::cli
