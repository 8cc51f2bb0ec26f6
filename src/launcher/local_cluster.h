// Coordinator and worker processes on this machine, for `sort` and `cluster`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "client/stop_source.h"
#include "coordinator/coordinator.h"
#include "launcher/supervisor.h"
#include "proto/client.pb.h"
#include "worker/worker.h"

namespace rangesort::launcher {

// Entries of a cluster's directory.
inline constexpr std::string_view kLockFileName = "lock";
inline constexpr std::string_view kStateDirectoryName = "state";
inline constexpr std::string_view kScratchDirectoryName = "scratch";

// Returns `text` as an absolute local path. Errors are kInvalidArgument and name `option_name`.
Result<std::string> resolve_directory_option(std::string_view option_name, std::string_view text);

// Creates a directory and its parents. Errors are kInvalidArgument.
Status create_local_directory(const std::string& path);

// Locks a cluster's directory. Child processes inherit the lock, so it is free only once they have
// all exited. Returns kAlreadyExists if another process holds it or has just deleted the directory.
Result<FileDescriptor> lock_cluster_directory(const std::string& directory);

// Returns the address of the coordinator last started in `directory`.
Result<std::string> read_coordinator_address(const std::string& directory);

// Returns the --http address of the coordinator last started in `directory`. Requires: it has one.
Result<std::string> read_http_address(const std::string& directory);

// The processes append to DIRECTORY/logs/NAME.log, are restarted when they exit, and never outlive
// this object or this process. Not thread-safe.
class LocalCluster {
 public:
  enum class Lifetime : uint8_t {
    kOneJob,   // Processes that keep failing stop the cluster. They are ended with SIGKILL.
    kService,  // They stop it only at start-up, and are ended with SIGTERM.
  };

  // `directory` exists and is locked. Failures are reported to `stop`.
  LocalCluster(std::string directory, Lifetime lifetime, client::SignalStopSource& stop);

  // Returns the address for workers and clients once the coordinator listens. An empty state_url
  // means DIRECTORY/state. Port 0 selects a port that is kept across restarts. Refuses a
  // `worker_count` whose sessions the open-file limit does not allow.
  Result<std::string> start_coordinator(const coordinator::CoordinatorOptions& options,
                                        uint32_t worker_count);

  // Worker N uses the subdirectory worker-N of each scratch directory, or of DIRECTORY/scratch if
  // there is none. The subdirectories with runs of an earlier, larger `worker_count` are divided
  // among the workers. Does not wait for the workers.
  Status start_workers(const worker::WorkerOptions& options, uint32_t worker_count,
                       uint32_t first_port);

  // Returns whether `worker` is a running or unreaped child of this process.
  static bool is_own_worker(const proto::WorkerStatus& worker);

 private:
  Result<ChildOptions> make_child(const std::string& command, const std::string& name,
                                  const std::string& secret_file) const;

  std::string directory_;
  Lifetime lifetime_;
  client::StopSource& stop_;
  std::string worker_listen_address_;  // Both empty unless the coordinator is on all interfaces.
  std::string worker_advertise_address_;
  FileDescriptor port_reservation_;
  Supervisor supervisor_;
};

}  // namespace rangesort::launcher
