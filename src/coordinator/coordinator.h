// The `coordinator` command: the server that hosts the scheduler.
#pragma once

#include <string>

#include "base/status.h"
#include "scheduler/scheduler_options.h"

namespace rangesort::coordinator {

struct CoordinatorOptions {
  std::string state_url;       // --state: an absolute path or s3://bucket/prefix.
  std::string listen_address;  // --listen HOST:PORT. Port 0 selects a free port.
  std::string secret_file;     // --secret-file; see ClusterSecret::load.
  std::string http_address;    // --http HOST:PORT. Empty: no HTTP server.
  // --http-token-file. Empty: a per-user file with mode 0600, created on first use.
  std::string http_token_file;
  // --address-file. Once the ports are bound, this file is atomically replaced by one that holds
  // the line "HOST:PORT" of --listen and, with --http, a second line with that of --http.
  std::string address_file;
  bool standby = false;                   // --standby
  scheduler::SchedulerOptions scheduler;  // Without the epoch.
};

// Serves as leader or standby until SIGTERM or SIGINT, then returns OK. Returns an error if a port
// cannot be bound or the state cannot be used. Call it before starting any thread: it blocks those
// two signals. Ends the process itself if a storage call is still blocked 2 s after the signal.
Status run_coordinator(const CoordinatorOptions& options);

}  // namespace rangesort::coordinator
