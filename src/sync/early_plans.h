// Plans the partitions that a sync will visit next concurrently, since on a store each takes
// several round trips, and most have nothing to do.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "dataset/log.h"
#include "sync/partition_plan.h"

namespace rangesort::sync {

class EarlyPlans {
 public:
  // Returns the first plan of a target that has no open transaction. Called concurrently.
  // After kCancelled, take_plan returns nothing for that target.
  using Planner = std::function<Result<PartitionPlan>(const PartitionTarget& target)>;

  // `log` and `targets` outlive this object.
  EarlyPlans(const dataset::Log& log, std::span<const PartitionTarget> targets, Planner make_plan)
      : log_(log), targets_(targets), make_plan_(std::move(make_plan)) {}

  // Returns a plan of the target with `index` for the log's present version, or nothing if the
  // caller has to make it. Requires: `index` increases with each call.
  std::optional<Result<PartitionPlan>> take_plan(size_t index);

 private:
  void plan_batch(size_t first_index);

  const dataset::Log& log_;
  const std::span<const PartitionTarget> targets_;
  const Planner make_plan_;
  // Of the last batch.
  std::optional<uint64_t> version_;
  size_t end_index_ = 0;
  size_t max_batch_size_ = 0;
  std::map<size_t, Result<PartitionPlan>> plans_;
};

}  // namespace rangesort::sync
