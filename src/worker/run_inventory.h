// Describes the runs in a worker's scratch to the coordinator. The result of a split has a digest
// of each of its files, so one message has only a page of them, and names the runs with the others.
#pragma once

#include <cstdint>
#include <memory>

#include "base/status.h"
#include "proto/worker.pb.h"
#include "worker/run_store.h"

namespace rangesort::worker {

struct Inventory {
  proto::RunInventory message;
  Status transient_error;  // If not OK, `message` lacks a run that may be complete.
};

// Lists all runs of a set.
Inventory read_inventory(RunStore& runs, uint64_t run_set_id,
                         const std::shared_ptr<const run::RunPlan>& plan);

// Returns the reply to `request`. It leaves out a run that cannot be read, whose split is then
// mapped again.
proto::RunInventory read_split_results(RunStore& runs, const proto::SplitRequest& request,
                                       const std::shared_ptr<const run::RunPlan>& plan);

}  // namespace rangesort::worker
