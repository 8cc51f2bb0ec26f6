#include "launcher/local_cluster.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cmath>
#include <filesystem>

#include "base/host_name.h"
#include "base/path_owners.h"
#include "base/resource_limits.h"
#include "base/text_file.h"
#include "client/job_options.h"
#include "console/progress_display.h"
#include "net/cluster_secret.h"
#include "rpc/message_server.h"
#include "storage/configured_mounts.h"
#include "storage/url.h"
#include "worker/scratch_directory.h"

namespace rangesort::launcher {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kAddressFileName = "coordinator.address";

// Binds a free port without listening. The kernel assigns it to no other socket, but a listener
// with SO_REUSEADDR can bind it too.
Result<FileDescriptor> reserve_port(uint16_t& port) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  sockaddr_in address{.sin_family = AF_INET};
  socklen_t address_size = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  if (::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      ::bind(socket.get(), generic_address, address_size) != 0 ||
      ::getsockname(socket.get(), generic_address, &address_size) != 0) {
    return make_errno_error(errno, "bind", "0.0.0.0:0");
  }
  port = ntohs(address.sin_port);
  return socket;
}

void add_argument(ChildOptions& child, const std::string& name, const std::string& value) {
  if (!value.empty()) child.arguments.insert(child.arguments.end(), {name, value});
}

// Returns the nice increment at which the workers together have the scheduling weight of two
// threads per CPU. With more, the coordinator gets too little CPU time to read their heartbeats.
int compute_nice_increment(uint64_t total_thread_count) {
  constexpr double kWeightRatioPerNiceLevel = 1.25;
  const double excess_ratio = std::max(1.0, total_thread_count / (2.0 * get_usable_cpu_count()));
  return static_cast<int>(std::log(excess_ratio) / std::log(kWeightRatioPerNiceLevel));
}

}  // namespace

Result<std::string> resolve_directory_option(std::string_view option_name, std::string_view text) {
  RS_ASSIGN_OR_RETURN(std::string path, client::resolve_url_option(option_name, text));
  if (!is_s3_url(path)) return path;
  return make_error(StatusCode::kInvalidArgument, "{}: {} is not a local path", option_name, path);
}

Status create_local_directory(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? change_error_code(make_errno_error(error.value(), "mkdir", path),
                                   StatusCode::kInvalidArgument)
               : check_path_owners(path);
}

Result<FileDescriptor> lock_cluster_directory(const std::string& directory) {
  // A file beneath an absent mount would make its mount point look like a plain directory.
  RS_ASSIGN_OR_RETURN(const auto mount_table, storage::read_mount_table());
  RS_RETURN_IF_ERROR(storage::check_configured_mounts(directory, *mount_table));
  const std::string path = storage::join_url(directory, kLockFileName);
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat attributes {};
  if (file.is_open() && ::flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
      ::fstat(file.get(), &attributes) == 0) {
    if (attributes.st_nlink > 0) return file;
  } else if (errno != EWOULDBLOCK && errno != ENOENT) {
    return change_error_code(make_errno_error(errno, "lock", path), StatusCode::kInvalidArgument);
  }
  return make_error(StatusCode::kAlreadyExists,
                    "directory={} is in use by another rangesort process", directory);
}

Result<std::string> read_coordinator_address(const std::string& directory) {
  RS_ASSIGN_OR_RETURN(const std::string text,
                      read_text_file(storage::join_url(directory, kAddressFileName)));
  return text.substr(0, text.find('\n'));
}

Result<std::string> read_http_address(const std::string& directory) {
  RS_ASSIGN_OR_RETURN(const std::string text,
                      read_text_file(storage::join_url(directory, kAddressFileName)));
  return split_nonblank_lines(text).at(1);
}

LocalCluster::LocalCluster(std::string directory, Lifetime lifetime, client::SignalStopSource& stop)
    : directory_(std::move(directory)),
      lifetime_(lifetime),
      stop_(stop),
      supervisor_({
          .on_exit =
              [&stop](const std::string& message) {
                if (stop.get_stop_reason().ok()) console::print_warning(message);
              },
          .on_group_failure = [&stop](Status error) { stop.request_stop(std::move(error)); },
          .fail_after_start_up = lifetime == Lifetime::kOneJob,
          .stop_signal = lifetime == Lifetime::kOneJob ? SIGKILL : SIGTERM,
      }) {}

Result<std::string> LocalCluster::start_coordinator(const coordinator::CoordinatorOptions& options,
                                                    uint32_t worker_count) {
  if (const size_t limit = rpc::MessageServer::compute_max_session_count(); worker_count >= limit) {
    return make_error(
        StatusCode::kInvalidArgument,
        "--workers: {} is more than the {} that the hard open-file limit (ulimit -Hn) allows",
        worker_count, limit - 1);
  }
  RS_ASSIGN_OR_RETURN(net::Address address, net::parse_address(options.listen_address));
  RS_ASSIGN_OR_RETURN(const net::ClusterSecret secret,
                      net::ClusterSecret::load(options.secret_file));
  RS_RETURN_IF_ERROR(secret.check_address(address));
  if (address.port == 0) {
    RS_ASSIGN_OR_RETURN(port_reservation_, reserve_port(address.port));
  }
  const std::string address_file = storage::join_url(directory_, kAddressFileName);
  ::unlink(address_file.c_str());

  RS_ASSIGN_OR_RETURN(ChildOptions child,
                      make_child("coordinator", "coordinator", options.secret_file));
  add_argument(child, "--state",
               options.state_url.empty() ? storage::join_url(directory_, kStateDirectoryName)
                                         : options.state_url);
  add_argument(child, "--listen", net::format_address(address));
  add_argument(child, "--address-file", address_file);
  add_argument(child, "--http", options.http_address);
  add_argument(child, "--http-token-file", options.http_token_file);
  add_argument(child, "--retain-failed", fmt::format("{}ms", options.scheduler.retain_failed_ms));
  add_argument(child, "--cluster-id", options.cluster_id);
  for (const std::string& path : options.forgotten_mount_points) {
    add_argument(child, "--forget-mount", path);
  }
  if (lifetime_ == Lifetime::kOneJob) child.arguments.emplace_back("--temporary-state");
  supervisor_.add_children({std::move(child)});
  while (!read_coordinator_address(directory_).ok()) RS_RETURN_IF_ERROR(stop_.wait_for_stop(1ms));
  if (net::is_wildcard_host(address.host)) {
    // The workers would otherwise advertise loopback, which workers on other hosts cannot reach.
    worker_listen_address_ = net::format_address({address.host, 0});
    address.host = get_host_name();
    worker_advertise_address_ = net::format_address({address.host, 0});
  }
  return net::format_address(address);
}

Status LocalCluster::start_workers(const worker::WorkerOptions& options, uint32_t worker_count,
                                   uint32_t first_port) {
  std::vector<std::string> scratch_directories = options.scratch_directories;
  if (scratch_directories.empty())
    scratch_directories = {storage::join_url(directory_, kScratchDirectoryName)};
  std::vector<ChildOptions> children;
  for (uint32_t index = 0; index < worker_count; ++index) {
    RS_ASSIGN_OR_RETURN(ChildOptions child,
                        make_child("worker", fmt::format("worker-{}", index), options.secret_file));
    add_argument(child, "--coordinator", options.coordinator_addresses);
    for (const std::string& directory : scratch_directories) {
      add_argument(child, "--scratch", storage::join_url(directory, child.name));
    }
    if (options.scratch_limit_bytes) {
      add_argument(child, "--scratch-limit", std::to_string(*options.scratch_limit_bytes));
    }
    add_argument(
        child, "--listen",
        first_port == 0 ? worker_listen_address_ : fmt::format("0.0.0.0:{}", first_port + index));
    add_argument(child, "--advertise", worker_advertise_address_);
    add_argument(child, "--memory", std::to_string(options.memory_bytes));
    add_argument(child, "--threads", std::to_string(options.thread_count));
    // Unlike the coordinator's port, the directory is the same at each start.
    add_argument(child, "--cluster-name", directory_);
    child.arguments.emplace_back("--supervised");
    child.nice_increment = compute_nice_increment(uint64_t{worker_count} * options.thread_count);
    children.push_back(std::move(child));
  }
  // An earlier start may have had more workers. A worker takes no runs of another cluster.
  for (const std::string& directory : scratch_directories) {
    for (uint32_t index = worker_count; worker_count > 0; ++index) {
      const std::string path = storage::join_url(directory, fmt::format("worker-{}", index));
      if (::access(path.c_str(), F_OK) != 0) break;
      if (worker::has_stored_runs(path))
        add_argument(children[index % worker_count], "--scratch", path);
    }
  }
  supervisor_.add_children(std::move(children));
  return {};
}

bool LocalCluster::is_own_worker(const proto::WorkerStatus& worker) {
  siginfo_t child{};
  return worker.host() == get_host_name() &&
         ::waitid(P_PID, worker.process_id(), &child, WEXITED | WNOHANG | WNOWAIT) == 0;
}

Result<ChildOptions> LocalCluster::make_child(const std::string& command, const std::string& name,
                                              const std::string& secret_file) const {
  std::error_code error;
  const std::string program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_errno_error(error.value(), "readlink", "/proc/self/exe");
  const std::string log_directory = storage::join_url(directory_, "logs");
  RS_RETURN_IF_ERROR(create_local_directory(log_directory));
  ChildOptions child{.name = name,
                     .group = command,
                     .arguments = {program, command},
                     .log_path = storage::join_url(log_directory, name + ".log")};
  add_argument(child, "--secret-file", secret_file);
  return child;
}

}  // namespace rangesort::launcher
