#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "partition/planner.h"
#include "proto/state.pb.h"
#include "sort/record_layout.h"

namespace rangesort::partition {

// Collects the keys that sample tasks return, and chooses the cuts at which maps partition.
// All constructor arguments must outlive this object; `job` has a plan.
class KeySample {
 public:
  KeySample(const proto::JobRecord& job, const sort::RecordLayout& layout, const InputIndex& input);

  void append_task_extents(uint32_t task_index, InputIndex::Extents& extents) const;

  // Ignores `keys` unless it has one key for each record of the task's extents.
  void store_task_keys(uint32_t task_index, std::string_view keys);

  // Returns cuts at the sample's quantiles. Range boundaries move to the edge of a value if the
  // sample says that balance allows it. Keys that were never stored count as all zero.
  proto::Partitioning choose_partitioning() const;

 private:
  uint32_t get_first_split(uint32_t task_index) const;

  const proto::JobRecord& job_;
  const sort::RecordLayout& layout_;
  const InputIndex& input_;
  std::vector<uint32_t> split_starts_;  // Index of each split's first sample, then the total.
  std::string keys_;
};

// Returns a hash of all that determines the content of the job's runs.
uint64_t compute_plan_hash(const proto::JobRecord& job, const proto::Partitioning& partitioning);

// Returns a hash of all that determines the content of one range file.
uint64_t compute_range_hash(const proto::JobRecord& job, uint32_t range_index);

}  // namespace rangesort::partition
