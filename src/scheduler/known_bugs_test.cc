// Open bugs. tests/known_bugs/test_known_repeated_work.py runs these as expected failures.
#include <gtest/gtest.h>

#include "scheduler/cluster/serving_monitor.h"
#include "scheduler/jobs/optional_work_budget.h"

namespace rangesort::scheduler {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kStartUnixMs = 1'800'000'000'000;
// Marks the one assertion of each test that fails while its bug is present.
constexpr std::string_view kKnownBug = "known bug";

TEST(DISABLED_KnownBugTest, BriefStopOfTheJobDoesNotHastenASlowVerdict) {
  constexpr Duration kSlowdownTime = 5s;
  constexpr Duration kStopDuration = 1900ms;
  Context context({}, {}, kStartUnixMs);
  ServingMonitor monitor(context);
  const std::vector<WorkerIndex> indexes{0, 1, 2};
  std::vector<proto::Heartbeat> heartbeats(indexes.size());
  Duration time{};
  for (; time < 20s && !monitor.get_slowness(0); time += kPolicy.tick_interval) {
    context.set_time(kStartUnixMs + time.count());
    for (const WorkerIndex index : indexes) {
      const bool is_slow = index == 0 && time > kSlowdownTime;
      proto::Heartbeat& heartbeat = heartbeats[index];
      heartbeat.set_fetching_reduce_count(1);
      heartbeat.set_serving_busy_ms(heartbeat.serving_busy_ms() + (is_slow ? 50 : 5));
      heartbeat.set_served_bytes(heartbeat.served_bytes() + (is_slow ? 1000 : 1'000'000));
      monitor.add_heartbeat(index, heartbeat);
    }
    const bool is_stopped = time > kSlowdownTime && time < kSlowdownTime + kStopDuration;
    monitor.update_health_states(indexes, is_stopped ? std::vector<WorkerIndex>() : indexes);
  }
  ASSERT_TRUE(monitor.get_slowness(0));
  EXPECT_GE((time - kSlowdownTime).count(), 4500) << kKnownBug;
}

TEST(DISABLED_KnownBugTest, OneSmallBackupAndATakeoverLeaveBudgetForATrial) {
  proto::PersistentState state;
  state.add_jobs()->set_job_id("job");
  state.mutable_jobs(0)->set_input_bytes(1'000'000);
  Context context({}, state, kStartUnixMs);
  const proto::JobRecord& job = context.get_state().jobs(0);
  OptionalWorkBudget budget(context, job);
  budget.add_task(1);
  budget.try_charge(1);
  ASSERT_GT(job.optional_bytes(), 0);

  Context next_context({}, context.get_state(), kStartUnixMs);
  const proto::JobRecord& next_job = next_context.get_state().jobs(0);
  OptionalWorkBudget next_budget(next_context, next_job);
  next_budget.add_task(1);
  const bool is_charged = next_budget.try_charge(1, /*is_trial=*/true);
  const bool awaits_reservation = next_job.optional_bytes() > job.optional_bytes();
  EXPECT_TRUE(is_charged || awaits_reservation) << kKnownBug;
}

}  // namespace
}  // namespace rangesort::scheduler
