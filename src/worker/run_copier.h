#pragma once

#include <thread>

#include "net/cluster_secret.h"
#include "net/socket.h"
#include "worker/maintenance_thread.h"
#include "worker/outbox.h"
#include "worker/run_store.h"

namespace rangesort::worker {

// A prototype that copies run files between workers over TLS; see journal/run-replication.md.
class RunCopier {
 public:
  // Listens beside the fetch server's `address`.
  RunCopier(const net::ClusterSecret& secret, ScratchSpace& scratch, RunStore& runs, Outbox& outbox,
            const net::Address& address);

  void start_copy(proto::RunCopy request);

 private:
  Status send_runs(const proto::RunCopy& request);
  Status accept_connections(const net::Address& address, const std::stop_token& stop_token);
  Status receive_runs(FileDescriptor socket);

  const net::ClusterSecret& secret_;
  ScratchSpace& scratch_;
  RunStore& runs_;
  Outbox& outbox_;
  MaintenanceThread sender_{std::chrono::hours(1), [] {}};
  std::jthread receiver_;
};

}  // namespace rangesort::worker
