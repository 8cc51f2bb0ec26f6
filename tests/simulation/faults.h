// Faults that both the seeded injector and the named scenarios use.
#pragma once

#include <span>

#include "model_worker.h"

namespace rangesort::simulation {

using Workers = std::span<ModelWorker* const>;

std::vector<ModelWorker*> get_all_workers(World& world);

// Drops all packets between `workers` and the other workers, and optionally the coordinators.
void isolate_workers(World& world, Workers workers, int64_t duration_ms, bool cuts_coordinators);
// Drops the packets from `source` to `destination`.
void cut_link(World& world, Node source, Node destination, int64_t duration_ms);
// The worker cannot open fetch connections, but its peers reach it.
void block_outbound_fetches(World& world, ModelWorker& worker, int64_t duration_ms);
// Its peers cannot open fetch connections to the worker.
void block_inbound_fetches(World& world, ModelWorker& worker, int64_t duration_ms);

// Loads that affect all workers alike. A factor of 1 ends them.
void stall_all_disks(World& world, int64_t duration_ms);
void slow_all_disks(World& world, double factor);
void slow_all_links(World& world, double factor);
// Also delays heartbeats and the answers of holders.
void saturate_all_processors(World& world, double factor);

}  // namespace rangesort::simulation
