#include "worker/probe_timer.h"

#include <gtest/gtest.h>

namespace rangesort::worker {
namespace {

using namespace std::chrono_literals;

constexpr ProbeTimer::Clock::time_point kStartTime(1h);

TEST(ProbeTimerTest, NewProcessIsNoEvidenceForOrAgainstItsDisk) {
  const ProbeTimer timer(2s, kStartTime);
  EXPECT_TRUE(timer.is_late(kStartTime));
  EXPECT_FALSE(timer.is_overdue(kStartTime + 2s));
  EXPECT_TRUE(timer.is_overdue(kStartTime + 3s));
}

TEST(ProbeTimerTest, AnswerCountsUntilTheTimeout) {
  ProbeTimer timer(2s, kStartTime);
  timer.record_answer(kStartTime + 1s);
  EXPECT_FALSE(timer.is_late(kStartTime + 3s) || timer.is_overdue(kStartTime + 3s));
  EXPECT_TRUE(timer.is_late(kStartTime + 4s) && timer.is_overdue(kStartTime + 4s));
}

}  // namespace
}  // namespace rangesort::worker
