// The one order of a dataset's partitions. No I/O.
#pragma once

#include <compare>
#include <string_view>
#include <vector>

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Returns whether `key` is a valid YYYY-MM-DD.
bool is_date_key(std::string_view key);

// Keys that start with no date precede those that do. Runs of digits compare by value, and keys
// that differ only in leading zeros compare bytewise.
std::strong_ordering compare_partition_keys(std::string_view left, std::string_view right);

// Compares by key, and then bytewise by name. Partitions without a key come first.
std::strong_ordering compare_partitions(const proto::Partition& left,
                                        const proto::Partition& right);

// Returns the partitions of `snapshot` in the order of compare_partitions.
std::vector<const proto::Partition*> list_ordered_partitions(
    const proto::DatasetSnapshot& snapshot);

}  // namespace rangesort::dataset
