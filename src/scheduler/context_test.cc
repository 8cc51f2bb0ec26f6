#include "scheduler/context.h"

#include <gtest/gtest.h>

namespace rangesort::scheduler {
namespace {

TEST(ContextTest, RecordsOnceThatEventsAreOmitted) {
  proto::PersistentState state;
  state.add_jobs()->set_job_id("a");
  Context context({}, state, /*now_ms=*/0);
  const proto::JobRecord& job = context.get_state().jobs(0);
  for (int index = 0; index < 2000; ++index) context.record_event(job, "task_failed", "");
  for (const LifecycleEvent type : {LifecycleEvent::kFailed, LifecycleEvent::kResumed}) {
    context.record_event(job, type, "");
    context.record_event(job, "task_failed", "");
  }
  ASSERT_EQ(job.events_size(), 2003);
  EXPECT_EQ(job.events(2001).type(), "events_omitted");
  EXPECT_EQ(job.events(2002).type(), "job_resumed");
}

}  // namespace
}  // namespace rangesort::scheduler
