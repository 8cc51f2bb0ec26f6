#include <gtest/gtest.h>

#include <algorithm>

#include "base/memory_layout.h"
#include "scheduler/scheduler.h"

namespace rangesort::scheduler {
namespace {

// Returns how many of 100 workers have `state` once `silent_count` were silent for `duration_ms`.
int64_t count_workers(const std::string& state, SessionId silent_count, int64_t duration_ms) {
  constexpr SessionId kWorkerCount = 100;
  constexpr int64_t kStartMs = 1'000'000;
  Scheduler scheduler({.epoch_id = "epoch"}, {}, kStartMs);
  proto::WorkerMessage message;
  for (SessionId session_id = 1; session_id <= kWorkerCount; ++session_id) {
    proto::Hello& hello = *message.mutable_hello();
    hello.set_worker_id(std::to_string(session_id));
    hello.set_memory_bytes(kMinWorkerMemoryBytes);
    hello.set_thread_count(1);
    scheduler.handle_worker_message(session_id, message);
  }
  message.mutable_heartbeat();
  for (int64_t elapsed_ms = 0; elapsed_ms <= duration_ms; elapsed_ms += 250) {
    scheduler.set_time(kStartMs + elapsed_ms);
    for (SessionId session_id = silent_count + 1; session_id <= kWorkerCount; ++session_id) {
      scheduler.handle_worker_message(session_id, message);
    }
    scheduler.handle_tick();
  }
  return std::ranges::count(scheduler.get_worker_statuses(), state, &proto::WorkerStatus::state);
}

TEST(WorkerLivenessTest, SuspectsSilentMinority) {
  EXPECT_EQ(count_workers("suspect", 40, 5000), 40);
}

TEST(WorkerLivenessTest, LosesSilentMajorityWithoutSuspectingIt) {
  EXPECT_EQ(count_workers("alive", 90, 5000), 100);
  EXPECT_EQ(count_workers("lost", 90, 25'000), 90);
}

}  // namespace
}  // namespace rangesort::scheduler
