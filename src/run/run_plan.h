#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "run/field_plan_cache.h"
#include "sort/cut.h"
#include "sort/record_format.h"

namespace rangesort::run {

// The format of a set of runs, and the cuts at which the blocks of its new runs end.
struct RunPlan {
  sort::RecordFormat format;
  uint64_t cuts_hash = 0;                 // Identifies partition_cuts.
  std::vector<sort::Cut> partition_cuts;  // Increasing, and at one position whatever a run's id.
  // By cut, or empty: whether it is expected between two windows of one range.
  std::vector<bool> is_inner_cut;
  std::shared_ptr<FieldPlanCache> field_plans = std::make_shared<FieldPlanCache>();
};

// What a partial copy lacks of its run: some or all of the records whose normalized keys are below
// min_key, and no other. The copy's ordinals count only its own records.
struct OmittedRecords {
  uint64_t record_count = 0;  // 0 for a whole copy.
  std::string min_key;

  bool operator==(const OmittedRecords&) const = default;
};

struct RunSummary {
  uint64_t name = 0;  // See proto::RunSummary.
  uint64_t record_count = 0;
  uint64_t checksum = 0;      // compute_record_checksum of all records.
  uint64_t stored_bytes = 0;  // Size of the file.
  std::string annotation;     // RunWriteOptions::annotation.
  std::string key_index;      // From write_run, if it belongs in memory; see pack_key_index.
  // Only of rows: the sum of their sizes, and the largest. Of these and record_count, a RunReader
  // knows only row_bytes.
  uint64_t row_bytes = 0;
  uint64_t max_row_bytes = 0;
  OmittedRecords omitted;  // Not in the counts and the checksum above.

  bool operator==(const RunSummary&) const = default;
};

}  // namespace rangesort::run
