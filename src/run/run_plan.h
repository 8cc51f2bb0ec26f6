#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sort/cut.h"
#include "sort/record_layout.h"

namespace rangesort::run {

// The properties that all runs of one plan share.
struct RunPlan {
  sort::RecordLayout layout;
  uint64_t plan_hash = 0;
  std::vector<sort::Cut> partition_cuts;  // Increasing. No block crosses one.
};

struct RunSummary {
  uint32_t run_id = 0;
  uint64_t record_count = 0;
  uint64_t checksum = 0;      // compute_record_checksum of all records.
  uint64_t stored_bytes = 0;  // Size of the file.
  std::string annotation;     // RunWriteOptions::annotation.

  bool operator==(const RunSummary&) const = default;
};

}  // namespace rangesort::run
