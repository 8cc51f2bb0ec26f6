#include "scheduler/tasks/task_set.h"

#include <gtest/gtest.h>

namespace rangesort::scheduler {
namespace {

TEST(TaskSetTest, OverdueAttemptGetsBackupDespiteHighProgress) {
  constexpr int64_t kStartMs = 1'000'000;
  Context context{{}, {}, kStartMs};
  WorkerTable workers{context};
  for (SessionId session_id = 1; session_id <= 2; ++session_id) {
    proto::Hello hello;
    hello.set_worker_id(std::to_string(session_id));
    hello.set_memory_bytes(kMinWorkerMemoryBytes);
    hello.set_thread_count(1);
    workers.connect_worker(session_id, hello);
  }
  const auto create_task = [](uint32_t task_index) {
    proto::Task task;
    task.mutable_attempt()->set_kind(proto::REDUCE_TASK);
    task.mutable_attempt()->set_index(task_index);
    return task;
  };
  std::vector<RunningAttempt> attempts;
  TaskSet tasks(context, workers, 2,
                {create_task, [](const Worker&, uint32_t) { return Rating::kPreferred; },
                 [&](const RunningAttempt& attempt, bool) { attempts.push_back(attempt); }});
  tasks.set_needed(0, true);
  tasks.set_needed(1, true);
  tasks.assign_tasks();
  ASSERT_EQ(attempts.size(), 2);
  context.set_time(kStartMs + 6000);
  tasks.handle_success(attempts[0]);
  tasks.set_needed(0, false);

  const auto count_attempts = [&](int64_t age_ms, float progress) {
    context.set_time(kStartMs + age_ms);
    proto::Heartbeat heartbeat;
    proto::Heartbeat::Progress& entry = *heartbeat.add_progress();
    entry.set_attempt_id(attempts[1].identity.attempt_id());
    entry.set_fraction(progress);
    workers.store_heartbeat(workers.get_worker(attempts[1].worker_index), heartbeat);
    tasks.find_stragglers(0);
    tasks.assign_tasks();
    return attempts.size();
  };
  EXPECT_EQ(count_attempts(12'000, 0.9), 2);
  EXPECT_EQ(count_attempts(15'000, 0.91), 3);
}

}  // namespace
}  // namespace rangesort::scheduler
