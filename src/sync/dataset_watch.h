// `dataset sync --watch`. See docs/datasets.md.
#pragma once

#include <chrono>
#include <functional>

#include "sync/dataset_sync.h"

namespace rangesort::sync {

using RoundReporter = std::function<Status(const Result<SyncResult>& round)>;

// Starts sync_dataset every `interval`, or as soon as the previous round has ended, until `stop`
// has a reason. Returns an error only from `report_round`, or if the command is refused before any
// round has selected its partitions. Omits the diagnostic lines that the previous round has had.
Status watch_dataset(SyncOptions options, const ClusterOptions& cluster_options,
                     std::chrono::milliseconds interval, client::SignalStopSource& stop,
                     const RoundReporter& report_round);

}  // namespace rangesort::sync
