// The routes of the coordinator's read-only HTTP interface. See docs/monitoring.md.
#pragma once

#include <string_view>

#include "monitoring/cluster_snapshot.h"
#include "monitoring/http_server.h"

namespace rangesort::monitoring {

HttpResponse handle_status_request(const HttpRequest& request, std::string_view token,
                                   const SnapshotSource& get_snapshot);

}  // namespace rangesort::monitoring
