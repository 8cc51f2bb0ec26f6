#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "partition/splits.h"
#include "proto/state.pb.h"
#include "sort/record_format.h"
#include "sort/typed_key.h"

namespace rangesort::partition {

// Chooses the records that sample tasks read, collects their keys, and chooses the cuts at which
// maps end their blocks. `job` has a plan, and must outlive this object.
class KeySample {
 public:
  // Makes at least `min_task_count` tasks, if there are that many splits. `first_field` is as in
  // Rebalancer::Parameters.
  KeySample(const proto::JobRecord& job, const sort::RecordFormat& format, uint32_t min_task_count,
            std::optional<sort::TypedKeyField> first_field = {});

  uint32_t get_task_count() const { return task_count_; }
  // They depend only on the plan and the splits.
  Extents get_task_extents(uint32_t task_index) const;

  // `keys` are normalized and concatenated.
  void add_keys(std::string_view keys);

  // Returns cuts at the sample's quantiles. Range boundaries move to the edge of a value if the
  // sample says that balance allows it. An empty sample counts as one key of zeros.
  proto::Partitioning choose_partitioning() const;

 private:
  void append_split_extents(uint32_t split_index, Extents& extents) const;

  const proto::JobRecord& job_;
  const sort::RecordLayout layout_;
  const std::optional<sort::TypedKeyField> first_field_;
  const proto::PinnedInputs inputs_;
  uint32_t task_count_ = 0;
  double sampled_fraction_ = 0;
  uint64_t max_count_per_split_ = 0;
  std::string keys_;
};

}  // namespace rangesort::partition
