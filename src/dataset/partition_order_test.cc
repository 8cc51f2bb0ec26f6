#include "dataset/partition_order.h"

#include <gtest/gtest.h>

namespace rangesort::dataset {
namespace {

TEST(PartitionOrderTest, OrdersUndatedKeysFirstAndNumbersByValue) {
  const std::vector<std::string_view> keys = {
      "",           "9",           "010",          "10",           "2026-02-30",
      "batch-9",    "batch-10",    "batch-10a",    "latest",       "2026-09-30",
      "2026-10-01", "2026-10-01a", "2026-10-02-9", "2026-10-02-10"};
  for (size_t left = 0; left < keys.size(); ++left) {
    for (size_t right = 0; right < keys.size(); ++right) {
      EXPECT_EQ(compare_partition_keys(keys[left], keys[right]), left <=> right)
          << keys[left] << " " << keys[right];
    }
  }
}

TEST(PartitionOrderTest, OrdersByNameOnlyWithoutKeys) {
  proto::DatasetSnapshot snapshot;
  for (const auto& [name, key] : {std::pair("10/1", "2026-10-01"), std::pair("9/30", "2026-09-30"),
                                  std::pair("x10", ""), std::pair("x9", "")}) {
    proto::Partition& partition = *snapshot.add_partitions();
    partition.set_name(name);
    partition.set_key(key);
  }
  std::vector<std::string> names;
  for (const proto::Partition* partition : list_ordered_partitions(snapshot)) {
    names.push_back(partition->name());
  }
  EXPECT_EQ(names, (std::vector<std::string>{"x10", "x9", "9/30", "10/1"}));
}

}  // namespace
}  // namespace rangesort::dataset
