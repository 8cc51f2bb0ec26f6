#include "dataset/input_owner.h"

#include <gtest/gtest.h>

namespace rangesort::dataset {
namespace {

struct Description {
  std::string name;
  std::string key;
  uint64_t first_version = 0;  // 0: it has never been sorted.
  std::string series = {};
  bool has_own_sources = false;
};

// Returns the names of the partitions that list the input that all of them have recorded.
std::vector<std::string> list_owner_names(const std::vector<Description>& descriptions) {
  proto::DatasetSnapshot snapshot;
  for (const Description& description : descriptions) {
    proto::Partition& partition = *snapshot.add_partitions();
    partition.set_name(description.name);
    partition.set_key(description.key);
    partition.set_series(description.series);
    partition.set_has_own_sources(description.has_own_sources);
    partition.mutable_request()->add_input_urls("/inbox");
    if (description.first_version == 0) continue;
    partition.add_tables()->set_commit_version(description.first_version);
  }
  std::vector<std::string> names;
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (list_foreign_inputs(snapshot, partition).empty()) names.push_back(partition.name());
  }
  return names;
}

TEST(InputOwnerTest, GivesAnInputToTheLastPartitionOfEachSeries) {
  struct TestCase {
    std::string_view name;
    std::vector<Description> partitions;
    std::vector<std::string> expected_names;
  };
  const TestCase test_cases[] = {
      {"dates", {{"10/1", "2027-10-01", 1}, {"9/30", "2027-09-30", 2}}, {"10/1"}},
      {"no dates", {{"north", "north", 2}, {"south", "south", 1}}, {"north"}},
      {"no keys", {{"10/1", "", 2}, {"9/30", "", 1}}, {"10/1"}},
      {"two series", {{"a", "2027-03-01", 1, "a"}, {"b", "2027-03-02", 2, "b"}}, {"a", "b"}},
      {"prepared", {{"1", "2027-03-01", 1}, {"2", "2027-03-02", 0}}, {"1", "2"}},
      {"nights without dates", {{"mon", "", 1, "mon", true}, {"fri", "", 2, "fri", true}}, {"fri"}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    EXPECT_EQ(list_owner_names(test_case.partitions), test_case.expected_names);
  }
}

}  // namespace
}  // namespace rangesort::dataset
