#include "scheduler/jobs/progress_estimator.h"

#include <gtest/gtest.h>

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;

class ProgressEstimatorTest : public testing::Test {
 protected:
  // `speed` is in progress per second.
  void run_for(Duration duration, double speed) {
    for (const Instant end_time = time_ + duration; time_ < end_time;) {
      time_ += 100ms;
      progress_ += speed / 10;
      estimator_.add_sample(time_, progress_);
    }
  }

  double get_remaining_seconds() const {
    return estimator_.estimate_duration(1 - progress_).value_or(Duration::max()).count() / 1000.0;
  }

  ProgressEstimator estimator_;
  Instant time_;
  double progress_ = 0;
};

TEST_F(ProgressEstimatorTest, WaitBeforeTheFirstProgressDoesNotCount) {
  run_for(100s, 0);
  EXPECT_EQ(estimator_.estimate_duration(1), std::nullopt);
  run_for(5s, 0.01);
  run_for(30s, 0);
  run_for(5s, 0.01);
  EXPECT_NEAR(get_remaining_seconds(), 90, 1);
}

TEST_F(ProgressEstimatorTest, StallHasNoSpeedAndDoesNotDistortTheEstimate) {
  run_for(5s, 0.05);
  EXPECT_NEAR(estimator_.get_recent_speed(), 0.05, 0.001);
  run_for(20s, 0);
  EXPECT_EQ(estimator_.get_recent_speed(), 0);
  EXPECT_NEAR(get_remaining_seconds(), 15, 0.5);
  run_for(2s, 0.05);
  EXPECT_NEAR(get_remaining_seconds(), 13, 0.5);
}

TEST_F(ProgressEstimatorTest, RepeatedStallsCount) {
  for (int index = 0; index < 40; ++index) {
    run_for(9s, 0);
    run_for(1s, 0.01);
  }
  EXPECT_NEAR(get_remaining_seconds(), 600, 50);
}

TEST_F(ProgressEstimatorTest, EstimateFollowsAChangeOfSpeed) {
  run_for(300s, 0.001);
  run_for(30s, 0.01);
  EXPECT_NEAR(get_remaining_seconds(), 40, 1);
}

TEST_F(ProgressEstimatorTest, LostProgressGivesNoNegativeSpeed) {
  run_for(40s, 0.01);
  run_for(100ms, -1);
  EXPECT_EQ(estimator_.get_recent_speed(), 0);
  run_for(5s, 0.01);
  EXPECT_NEAR(get_remaining_seconds(), 65, 1);
}

}  // namespace
}  // namespace rangesort::scheduler
