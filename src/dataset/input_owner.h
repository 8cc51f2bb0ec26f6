// Which of the partitions that have recorded an input lists it. No I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Whether any file of `partition` was sorted or found. A command may have declared it with a
// mistyped date, so until then it decides nothing about other partitions.
bool has_had_files(const proto::Partition& partition);

// An input that several partitions of a series have recorded, such as a directory without a date,
// belongs to the one with the last date, or without dates to the one that was sorted last.
class InputOwners {
 public:
  // `snapshot` outlives the object.
  explicit InputOwners(const proto::DatasetSnapshot& snapshot);

  // Returns `partition`, unless a later one has recorded `url`.
  const proto::Partition& find_input_owner(const proto::Partition& partition,
                                           std::string_view url) const;

 private:
  // By the series and the URL.
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, const proto::Partition*>
      owners_;
};

// Returns the recorded inputs of `partition` that belong to another one.
std::vector<std::string> list_foreign_inputs(const proto::DatasetSnapshot& snapshot,
                                             const proto::Partition& partition);

}  // namespace rangesort::dataset
