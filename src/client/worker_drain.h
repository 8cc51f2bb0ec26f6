#pragma once

#include <string>

#include "base/status.h"
#include "client/coordinator_client.h"

namespace rangesort::client {

// Starts the drain of the one connected worker with this id or name, and returns its status.
Result<proto::WorkerStatus> start_drain(CoordinatorClient& client, const std::string& id_or_name,
                                        bool discards_runs);

// Returns the worker's status once it no longer drains. Returns kUnavailable if the leader does not
// know it, as when the drain ended just before a takeover.
Result<proto::WorkerStatus> wait_for_drain(CoordinatorClient& client, const std::string& worker_id,
                                           StopSource& stop);

}  // namespace rangesort::client
