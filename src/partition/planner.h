// Chooses the sizes of a job's tasks.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/status.h"
#include "proto/state.pb.h"
#include "sort/record_format.h"

namespace rangesort::partition {

// A sample has this many keys for each window, unless that exceeds a limit of its size.
inline constexpr uint64_t kMinSamplesPerPart = 40;

struct WorkerCapacity {
  uint64_t memory_bytes;
  uint32_t thread_count;
  // False if other workers occupy the CPUs of its host with such tasks.
  bool takes_maps = true;
  bool takes_reduces = true;
  uint64_t scratch_bytes = UINT64_MAX;
};

// Returns splits for the files that have none, and a plan unless the job's own still suits its
// input. Returns kInvalidArgument if the job cannot run in the workers' memory. Tasks are sized for
// the smallest equal share of an arena that is at least half of the median.
// Requires: `workers` is nonempty, unless the job's files are empty.
Result<proto::PlanChange> plan_job(const proto::JobRecord& job, const sort::RecordFormat& format,
                                   const std::vector<WorkerCapacity>& workers,
                                   bool force_map_merge = false);

// Returns the job's plan, with the ranges and windows that suit what its maps have found.
// Requires: `workers` is nonempty, unless `record_count`, in units, is 0.
Result<proto::Plan> complete_plan(const proto::JobRecord& job, const sort::RecordFormat& format,
                                  const std::vector<WorkerCapacity>& workers, uint64_t record_count,
                                  uint64_t run_count, uint64_t max_row_bytes = 0);

// Returns a plan whose one task takes at most `arena_bytes`, if it can write all of the job's
// ranges. Requires: the job is sealed with `run_count` runs.
std::optional<proto::Plan> try_shrink_plan(const proto::JobRecord& job,
                                           const sort::RecordFormat& format, uint64_t arena_bytes,
                                           uint64_t run_count);

// Returns the size of a sample that divides `record_count` records into `part_count` parts.
uint64_t choose_sample_count(uint64_t part_count, uint64_t record_count,
                             const sort::RecordLayout& layout);

}  // namespace rangesort::partition
