#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/status.h"
#include "fetch/disk_sweep.h"
#include "fetch/serving_meter.h"
#include "net/address.h"
#include "net/cluster_secret.h"

namespace rangesort::fetch {

struct FetchServerOptions {
  net::Address listen_address;  // Port 0 picks a free port.
  std::string worker_id;        // Requests that name another worker are refused.
  // MemoryLayout.serving_bytes. The server and the worker's FetchClient together use at most this
  // much memory, and half of the open-file limit.
  uint64_t serving_bytes = 0;
  uint32_t thread_count = 1;  // The worker's --threads.
  // If false, reducers on this host use TLS, as remote ones do.
  bool use_unix_socket = true;
};

// Returns the sweep that a worker's FetchServer and FetchClient share. `runs` must outlive it.
std::unique_ptr<DiskSweep> create_disk_sweep(const FetchServerOptions& options, RunSource& runs);

// Serves slices of runs to reducers, on its own threads.
class FetchServer {
 public:
  // Binds the address and raises the soft open-file limit to the hard one. `sweep` must outlive
  // the server. Errors are kInvalidArgument.
  static Result<std::unique_ptr<FetchServer>> start(const FetchServerOptions& options,
                                                    const net::ClusterSecret& secret,
                                                    DiskSweep& sweep);

  // Closes all connections and joins the threads.
  virtual ~FetchServer() = default;

  // Returns the listening address with its real port.
  virtual net::Address get_address() const = 0;

  // Thread-safe, and never waits for a disk.
  virtual ServingTotals get_totals() = 0;
};

}  // namespace rangesort::fetch
