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

  context.set_time(FailurePolicy().first_arrival_timeout.count());
  EXPECT_EQ(workers.take_overdue_worker_ids(), std::set<std::string>{"absent"});
  EXPECT_TRUE(workers.is_awaiting_workers());
  context.handle_log_durable(context.get_last_sequence());
  EXPECT_FALSE(workers.is_awaiting_workers());
}

}  // namespace
}  // namespace rangesort::scheduler
