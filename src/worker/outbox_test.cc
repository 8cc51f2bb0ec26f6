#include "worker/outbox.h"

#include <gtest/gtest.h>

#include <vector>

namespace rangesort::worker {
namespace {

proto::TaskResult start_attempt(Outbox& outbox, const std::string& id, proto::TaskKind kind) {
  proto::TaskResult result;
  result.mutable_attempt()->set_attempt_id(id);
  result.mutable_attempt()->set_kind(kind);
  outbox.add_running_attempt(result.attempt());
  return result;
}

std::vector<proto::WorkerMessage> take_messages(Outbox& outbox) {
  std::vector<proto::WorkerMessage> messages;
  while (const auto message = outbox.take_message({}, {})) messages.push_back(*message);
  return messages;
}

TEST(OutboxTest, RepeatsOnlySuccessfulReducesUntilAcknowledged) {
  Outbox outbox;
  proto::TaskResult failed = start_attempt(outbox, "failed", proto::REDUCE_TASK);
  failed.mutable_failure()->set_cause(proto::TaskFailure::ABORTED);
  outbox.add_result(failed);
  outbox.add_result(start_attempt(outbox, "map", proto::MAP_TASK));
  outbox.add_result(start_attempt(outbox, "reduce", proto::REDUCE_TASK));
  for (const int expected_count : {1, 1, 0}) {
    if (expected_count == 0) outbox.acknowledge_result("reduce");
    outbox.open_session({});
    const std::vector<proto::WorkerMessage> messages = take_messages(outbox);
    ASSERT_EQ(messages.size(), 1);
    EXPECT_EQ(messages[0].hello().running_attempts_size(), 0);
    EXPECT_EQ(messages[0].hello().unacknowledged_results_size(), expected_count);
    outbox.close_session();
  }
}

TEST(OutboxTest, SendsResultOfRunningAttemptAfterHello) {
  Outbox outbox;
  outbox.open_session({});
  const proto::TaskResult result = start_attempt(outbox, "map", proto::MAP_TASK);
  outbox.close_session();
  outbox.open_session({});
  outbox.add_result(result);
  const std::vector<proto::WorkerMessage> messages = take_messages(outbox);
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(messages[0].hello().running_attempts_size(), 1);
  EXPECT_EQ(messages[1].result().attempt().attempt_id(), "map");
}

}  // namespace
}  // namespace rangesort::worker
