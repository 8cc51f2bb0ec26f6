#include "scheduler/cluster/worker_table.h"

#include <gtest/gtest.h>

namespace rangesort::scheduler {
namespace {

// The absent worker may have joined a successor, which the failure of the append would show.
TEST(WorkerTableTest, AwaitsAnAbsentWorkerUntilItsDepartureIsDurable) {
  proto::PersistentState state;
  state.add_worker_ids("absent");
  Context context({}, state, /*now_ms=*/0);
  WorkerTable workers(context);
  proto::Hello hello;
  hello.set_worker_id("present");
  workers.connect_worker(1, hello);
  context.handle_log_durable(context.get_last_sequence());

  context.set_time(kPolicy.work_loss_timeout.count());
  EXPECT_EQ(workers.take_overdue_worker_ids(), std::set<std::string>{"absent"});
  EXPECT_TRUE(workers.is_awaiting_workers());
  context.handle_log_durable(context.get_last_sequence());
  EXPECT_FALSE(workers.is_awaiting_workers());
}

TEST(WorkerTableTest, AwaitsWorkersForTheWorkLossTimeoutAndWhileOthersArrive) {
  proto::PersistentState state;
  for (const char* worker_id : {"0", "1", "2", "3"}) state.add_worker_ids(worker_id);
  Context context({}, state, 0);
  WorkerTable workers(context);
  SessionId session_id = 0;
  for (const int64_t time_ms : {0, 5900, 8000}) {
    context.set_time(time_ms);
    EXPECT_EQ(workers.take_overdue_worker_ids().size(), 0);
    proto::Hello hello;
    hello.set_worker_id(std::to_string(session_id));
    workers.connect_worker(++session_id, hello);
  }
  context.set_time(11'000);
  EXPECT_EQ(workers.take_overdue_worker_ids(), std::set<std::string>{"3"});
}

TEST(WorkerTableTest, AwaitsTheLastTenthOfTheWorkersOnlyForTheArrivalTimeout) {
  for (const int absent_count : {2, 3}) {
    proto::PersistentState state;
    for (int index = 0; index < 20; ++index) state.add_worker_ids(std::to_string(index));
    Context context({}, state, 0);
    WorkerTable workers(context);
    for (int index = absent_count; index < 20; ++index) {
      proto::Hello hello;
      hello.set_worker_id(std::to_string(index));
      workers.connect_worker(index + 1, hello);
    }
    context.set_time(kPolicy.next_arrival_timeout.count() - 1);
    EXPECT_EQ(workers.take_overdue_worker_ids().size(), 0);
    context.set_time(kPolicy.next_arrival_timeout.count());
    EXPECT_EQ(workers.take_overdue_worker_ids().size(), absent_count == 2 ? 2 : 0);
    EXPECT_EQ(workers.is_awaiting_workers(), absent_count == 3);
  }
}

TEST(WorkerTableTest, EachOfTheLastArrivalsExtendsTheWaitForAnotherRound) {
  proto::PersistentState state;
  for (int index = 0; index < 20; ++index) state.add_worker_ids(std::to_string(index));
  Context context({}, state, 0);
  WorkerTable workers(context);
  for (int index = 1; index < 20; ++index) {
    if (index == 19) context.set_time(2000);
    proto::Hello hello;
    hello.set_worker_id(std::to_string(index));
    workers.connect_worker(index, hello);
  }
  context.set_time(3200);
  EXPECT_EQ(workers.take_overdue_worker_ids().size(), 0);
  context.set_time(3300);
  EXPECT_EQ(workers.take_overdue_worker_ids(), std::set<std::string>{"0"});
}

TEST(WorkerTableTest, JoinBurstEndsAfterAsLongAsItsLast16JoinsTook) {
  struct TestCase {
    std::string_view name;
    int64_t first_join_ms;
    int join_count;
    int64_t join_gap_ms;
    std::optional<int64_t> expected_end_ms;
  };
  const TestCase test_cases[] = {
      {"too few joins", 1000, 15, 1, std::nullopt},
      {"fast joins", 1000, 16, 1, 1066},
      {"slow joins", 1000, 21, 10, 1351},
      {"new leader", 10, 16, 1, 300},
  };
  for (const TestCase& test_case : test_cases) {
    Context context({}, {}, 0);
    WorkerTable workers(context);
    for (int index = 0; index < test_case.join_count; ++index) {
      context.set_time(test_case.first_join_ms + index * test_case.join_gap_ms);
      proto::Hello hello;
      hello.set_worker_id(std::to_string(index));
      workers.connect_worker(index + 1, hello);
    }
    std::optional<int64_t> end_ms;
    for (int64_t time_ms = convert_to_unix_ms(context.get_now()); !end_ms && time_ms < 2000;
         ++time_ms) {
      context.set_time(time_ms);
      if (workers.has_join_burst_ended()) end_ms = time_ms;
    }
    EXPECT_EQ(end_ms, test_case.expected_end_ms) << test_case.name;
  }
}

}  // namespace
}  // namespace rangesort::scheduler
