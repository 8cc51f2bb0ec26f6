#pragma once

#include <cstdint>

#include "world.h"

namespace rangesort::simulation {

// Draws the cluster and the input of `seed`.
WorldShape draw_shape(uint64_t seed, EventLoop& loop);
// Likewise, with a few compressed files of up to nine runs each.
WorldShape draw_merge_shape(uint64_t seed, EventLoop& loop);
WorldShape draw_stream_shape(uint64_t seed, EventLoop& loop);

// Runs jobs under random faults, then stops the faults and checks completion and cleanup.
void run_with_random_faults(World& world, bool has_capacity_faults);

// Runs until `is_finished`, and checks that this takes no longer than the job's size explains.
void check_completion(World& world, absl::FunctionRef<bool()> is_finished);

// Waits for paused processes, late writes and cleanup, and checks that nothing is left over.
void check_cleanup(World& world);

// Checks that `rerun_count` is at most 1% of the maps.
void check_rerun_limit(World& world, uint64_t rerun_count);

}  // namespace rangesort::simulation
