// What a worker is told in order to run the maps of a job.
#pragma once

#include <cstdint>
#include <memory>

#include "partition/splits.h"
#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

std::shared_ptr<const proto::CoordinatorMessage> create_context_message(const proto::JobRecord& job,
                                                                        bool requests_inventory);
proto::MapTask create_map_task(const proto::JobRecord& job, const proto::Split& split,
                               partition::Extents extents);
// Identifies a map across executions and epochs.
uint64_t compute_map_hash(const proto::JobRequest& request, uint64_t split_id,
                          uint64_t version_hash);
// Returns MapTask.scratch_load.
float compute_scratch_load(const Context& context, const Cluster& cluster,
                           const proto::JobRecord& job);

}  // namespace rangesort::scheduler
