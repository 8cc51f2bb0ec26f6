#include "storage/stall_timeouts.h"

#include <gtest/gtest.h>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

TEST(StallTimeoutsTest, TimeoutFollowsTheWaitsOfItsOwnOperation) {
  StallTimeouts timeouts;
  timeouts.record_longest_wait("GET", 20ms);
  EXPECT_EQ(timeouts.get_first_timeout("GET"), 5s);
  EXPECT_EQ(timeouts.get_first_timeout("PUT"), 15s);
  timeouts.record_longest_wait("PUT", 9s);
  EXPECT_EQ(timeouts.get_first_timeout("PUT"), 36s);
  EXPECT_EQ(timeouts.get_first_timeout("GET"), 5s);
}

TEST(StallTimeoutsTest, LongWaitOutlastsAFewFastRequestsButNotMany) {
  StallTimeouts timeouts;
  const auto record_fast_requests = [&](int count) {
    while (count-- > 0) timeouts.record_longest_wait("PUT", 20ms);
  };
  timeouts.record_longest_wait("PUT", 1h);
  record_fast_requests(3);
  EXPECT_EQ(timeouts.get_first_timeout("PUT"), 60s);
  record_fast_requests(30);
  EXPECT_EQ(timeouts.get_first_timeout("PUT"), 5s);
}

TEST(StallTimeoutsTest, RetriesReachTheLongestTimeout) {
  EXPECT_EQ(StallTimeouts::get_retry_timeout(5s), 20s);
  EXPECT_EQ(StallTimeouts::get_retry_timeout(20s), 60s);
}

}  // namespace
}  // namespace rangesort::storage
