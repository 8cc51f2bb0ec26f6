#include "partition/boundary_placement.h"

#include <gtest/gtest.h>

#include <string_view>

namespace rangesort::partition {
namespace {

TEST(BoundaryPlacementTest, MovesBoundariesOutOfValues) {
  struct TestCase {
    std::string_view name;
    std::vector<ValueRanks> values;
    std::vector<uint64_t> expected_boundaries;
  };
  const uint64_t boundaries[] = {0, 100, 200, 300, 400};
  const uint64_t size_limits[] = {105, 110};
  const TestCase test_cases[] = {
      {"no value is divided", {{20, 100}, {200, 290}}, {0, 100, 200, 300, 400}},
      {"the nearer edge is chosen", {{95, 103}}, {0, 103, 200, 300, 400}},
      {"later boundaries make room", {{88, 150}}, {0, 88, 193, 298, 400}},
      {"earlier boundaries make room", {{250, 312}}, {0, 102, 207, 312, 400}},
      {"the second limit is needed", {{75, 150}}, {0, 75, 185, 295, 400}},
      {"a value above the first limit is one range", {{98, 206}}, {0, 98, 206, 300, 400}},
      {"a value above the last limit is divided", {{95, 206}}, {0, 100, 200, 300, 400}},
      {"only the largest value is divided", {{50, 150}, {298, 303}}, {0, 100, 200, 298, 400}},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(move_boundaries_out_of_values(boundaries, test_case.values, size_limits),
              test_case.expected_boundaries)
        << test_case.name;
  }
}

TEST(BoundaryPlacementTest, DividesAValueRatherThanLeaveARangeEmpty) {
  const std::vector<uint64_t> boundaries = {0, 2, 4, 6};
  const ValueRanks values[] = {{0, 3}, {3, 6}};
  const uint64_t size_limits[] = {4};
  EXPECT_EQ(move_boundaries_out_of_values(boundaries, values, size_limits), boundaries);
}

}  // namespace
}  // namespace rangesort::partition
