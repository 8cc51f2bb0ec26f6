#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>
#include <utility>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Replaces find_retraction in a loop over sources, which would take quadratic time. The argument of
// its constructor outlives it, and does not change.
class RetractionIndex {
 public:
  explicit RetractionIndex(const proto::Partition& partition) { add_partition(partition); }
  explicit RetractionIndex(const proto::DatasetSnapshot& snapshot) {
    for (const proto::Partition& partition : snapshot.partitions()) add_partition(partition);
  }

  const proto::Retraction* find_retraction(const proto::SourceId& source) const {
    const auto entry = retractions_.find(Key(source.table_id(), source.index()));
    return entry == retractions_.end() ? nullptr : entry->second;
  }

 private:
  using Key = std::pair<std::string_view, uint32_t>;

  void add_partition(const proto::Partition& partition) {
    for (const proto::Retraction& retraction : partition.retractions()) {
      retractions_.try_emplace({retraction.source().table_id(), retraction.source().index()},
                               &retraction);
    }
  }

  absl::flat_hash_map<Key, const proto::Retraction*> retractions_;
};

}  // namespace rangesort::dataset
