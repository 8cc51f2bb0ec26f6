#pragma once

#include <string>

#include "monitoring/cluster_snapshot.h"

namespace rangesort::monitoring {

// Returns `snapshot` in the Prometheus text format. See docs/monitoring.md.
std::string format_metrics(const ClusterSnapshot& snapshot);

}  // namespace rangesort::monitoring
