// The `worker` command: runs the tasks that a coordinator assigns and serves its own runs.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::worker {

struct WorkerOptions {
  std::string coordinator_addresses;  // HOST:PORT[,HOST:PORT]..., tried in turn.
  std::string secret_file;            // Empty: RANGESORT_SECRET_FILE, or the loopback default.
  // Created if absent. Workers may share a directory: each locks a numbered subdirectory.
  std::vector<std::string> scratch_directories;
  // Tells its subdirectories from those of other clusters. Empty: coordinator_addresses.
  std::string cluster_name;
  std::optional<uint64_t> scratch_limit_bytes;  // Summed over scratch_directories.
  uint64_t memory_bytes = 256 * kMiB;
  uint32_t thread_count = 1;
  // HOST:PORT of the fetch server. Empty: any port of the address that reaches the coordinator.
  std::string listen_address;
  std::string advertise_address;  // Empty: derived from listen_address.
  std::string name;               // Shown beside its id.
  std::string http_address;       // HOST:PORT of its health check, or empty.
  // If set, SIGTERM starts a drain, and the worker exits within this time.
  std::optional<std::chrono::milliseconds> sigterm_drain_timeout;
  // Runs of a set that no coordinator has named for this long are deleted. A coordinator's
  // --retain-failed may extend it.
  std::chrono::seconds run_retention = std::chrono::hours(72);
  // Ignores SIGINT. Ctrl-C reaches the whole process group, and a worker that exited before its
  // coordinator would count as lost.
  bool is_supervised = false;
};

enum class WorkerExit { kSignalled, kDrained };

// Blocks until the worker is drained or stopped by SIGTERM or SIGINT.
// Waits indefinitely for a coordinator. Returns kInvalidArgument for invalid options, and
// another error for an unusable scratch directory, a wrong secret or another protocol version.
// Call it before the process starts any thread, so that every thread blocks the two signals.
Result<WorkerExit> run_worker(const WorkerOptions& options);

}  // namespace rangesort::worker
