#pragma once

#include <memory>
#include <string>

#include "base/status.h"
#include "monitoring/http_server.h"
#include "worker/probe_timer.h"

namespace rangesort::worker {

// Serves /healthz at `address`, which fails while the scratch disk does not answer. It does not
// depend on the coordinator, whose outage must not restart every worker. `probe_timer` outlives the
// result.
Result<std::unique_ptr<monitoring::HttpServer>> start_health_server(const std::string& address,
                                                                    const ProbeTimer& probe_timer);

}  // namespace rangesort::worker
