#include "storage/hedging_policy.h"

#include <gtest/gtest.h>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

void record_latencies(HedgingPolicy& policy, int count, HedgingPolicy::Duration latency) {
  for (int index = 0; index < count; ++index) policy.record_latency(latency);
}

int start_all_hedges(HedgingPolicy& policy) {
  int hedge_count = 0;
  while (policy.try_start_hedge()) ++hedge_count;
  return hedge_count;
}

TEST(HedgingPolicyTest, DelayFollowsRecentLatenciesButNotTheirTail) {
  HedgingPolicy policy;
  EXPECT_EQ(policy.get_delay(), 500ms);
  record_latencies(policy, 120, 200ms);
  record_latencies(policy, 8, 5s);
  EXPECT_EQ(policy.get_delay(), 400ms);
  record_latencies(policy, 8, 5s);
  EXPECT_EQ(policy.get_delay(), 10s);
  record_latencies(policy, 128, 1ms);
  EXPECT_EQ(policy.get_delay(), 250ms);
}

TEST(HedgingPolicyTest, HedgesAreLimitedToOneBurstAndATenthOfTheReads) {
  HedgingPolicy policy;
  record_latencies(policy, 10'000, 1ms);
  EXPECT_EQ(start_all_hedges(policy), 16);
  record_latencies(policy, 59, 1ms);
  EXPECT_EQ(start_all_hedges(policy), 5);
}

TEST(HedgingPolicyTest, StallIntervalFollowsTheMedianLatency) {
  HedgingPolicy policy;
  EXPECT_EQ(policy.get_stall_interval(), 2s);
  record_latencies(policy, 10, 100ms);
  record_latencies(policy, 9, 30s);
  EXPECT_EQ(policy.get_stall_interval(), 2s);
  record_latencies(policy, 128, 1s);
  EXPECT_EQ(policy.get_stall_interval(), 8s);
}

TEST(HedgingPolicyTest, StallHedgesNeedNoBudgetAndAreASecondApart) {
  HedgingPolicy policy;
  start_all_hedges(policy);
  const std::chrono::steady_clock::time_point time(1h);
  EXPECT_TRUE(policy.try_start_stall_hedge(time));
  EXPECT_FALSE(policy.try_start_stall_hedge(time + 999ms));
  EXPECT_TRUE(policy.try_start_stall_hedge(time + 1s));
}

}  // namespace
}  // namespace rangesort::storage
