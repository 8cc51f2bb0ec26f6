#include "base/backoff.h"

#include <gtest/gtest.h>

#include <set>

namespace rangesort {
namespace {

using namespace std::chrono_literals;

TEST(BackoffTest, DoublesUpToMaximumUntilReset) {
  Backoff backoff(3ms, 20ms);
  for (const auto expected : {3ms, 6ms, 12ms, 20ms, 20ms})
    EXPECT_EQ(backoff.take_delay(), expected);
  backoff.reset_delay();
  EXPECT_EQ(backoff.take_delay(), 3ms);
}

TEST(BackoffTest, JitterCoversEveryDelayUpToMaximum) {
  Backoff backoff(1ms, 3ms, Backoff::Jitter::kFull);
  std::set<Backoff::Duration> delays;
  for (int index = 0; index < 1000; ++index) delays.insert(backoff.take_delay());
  EXPECT_EQ(delays, (std::set{0ms, 1ms, 2ms, 3ms}));
}

}  // namespace
}  // namespace rangesort
