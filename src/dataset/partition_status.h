// The state of each partition, as `dataset status` and the coordinator's monitoring report it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/dataset.pb.h"

namespace rangesort::dataset {

struct PartitionStatus {
  std::string state;  // complete, incomplete, given_up or expired.
  std::vector<std::string> problems;
};

// Returns one element for each of `partitions`. With `checks_outputs`, a live output without a
// manifest is a problem too: the log cannot know of `rm -r`.
Result<std::vector<PartitionStatus>> inspect_partitions(
    const std::string& root_url, const proto::DatasetSnapshot& snapshot,
    std::span<const proto::Partition* const> partitions, bool checks_outputs);

// Returns 0 if no command has declared one.
int64_t find_expected_interval_ms(const proto::DatasetSettings& settings,
                                  const std::string& series);

}  // namespace rangesort::dataset
