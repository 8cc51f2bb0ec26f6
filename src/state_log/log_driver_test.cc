#include "state_log/log_driver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "storage/memory_storage.h"

namespace rangesort::state_log {
namespace {

using namespace std::chrono_literals;
using Operation = storage::MemoryStorage::Operation;

// Only bounds a hang.
constexpr auto kTimeout = 60s;

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

// A LogDriver with short intervals on a thread of its own.
class RunningDriver {
 public:
  RunningDriver(storage::Storage& storage, bool standby,
                std::chrono::milliseconds lease_interval = 2ms,
                std::chrono::milliseconds max_fast_append_duration = 1h)
      : driver_(StateLog(&storage, "s3://bucket/state", {.copies_commands = true}),
                {.standby = standby,
                 .lease_interval = lease_interval,
                 .poll_interval = 2ms,
                 .takeover_poll_count = 5,
                 .max_fast_append_duration = max_fast_append_duration},
                threads_, [] {}) {
    threads_.start_thread([this] { driver_.run_until_stopped(); });
  }

  ~RunningDriver() {
    driver_.request_stop();
    RS_CHECK(threads_.wait_for_threads(kTimeout));
  }

  LogProgress take_progress() { return driver_.take_progress(); }

  // Returns the state at the start of the next epoch.
  proto::PersistentState wait_for_election() {
    std::optional<Election> election;
    EXPECT_TRUE(wait_until([&] { return (election = take_progress().election).has_value(); }));
    return election.value_or(Election()).state;
  }

  void append_worker_id(uint64_t epoch, const std::string& worker_id) {
    proto::LogRecord record;
    record.set_joined_worker_id(worker_id);
    driver_.append_records(epoch, {record});
  }

 private:
  BackgroundThreads threads_;
  LogDriver driver_;
};

TEST(LogDriverTest, ReportsOutageAndThenWritesRecordOnce) {
  storage::MemoryStorage storage;
  std::atomic<bool> is_failing = false;
  storage.after_operation = [&](Operation, const std::string&) {
    return is_failing ? absl::UnavailableError("reply lost") : Status();
  };
  {
    RunningDriver leader(storage, /*standby=*/false);
    leader.wait_for_election();
    is_failing = true;
    leader.append_worker_id(1, "worker");
    leader.append_worker_id(2, "worker of another epoch");
    ASSERT_TRUE(wait_until([&] { return !leader.take_progress().append_error.ok(); }));
    EXPECT_EQ(leader.take_progress().durable_sequence, 0);
    is_failing = false;
    ASSERT_TRUE(wait_until([&] { return leader.take_progress().durable_sequence == 1; }));
    EXPECT_EQ(leader.take_progress().append_error, Status());
  }
  const proto::PersistentState state = RunningDriver(storage, /*standby=*/true).wait_for_election();
  ASSERT_EQ(state.worker_ids_size(), 1);
  EXPECT_EQ(state.worker_ids(0), "worker");
}

TEST(LogDriverTest, RecordsQueuedBeforeFencingAreNotWrittenInALaterEpoch) {
  storage::MemoryStorage storage;
  std::atomic<bool> is_failing = false;
  const std::thread::id test_thread_id = std::this_thread::get_id();
  storage.before_operation = [&](Operation, const std::string&) {
    const bool fails = is_failing && std::this_thread::get_id() != test_thread_id;
    return fails ? absl::UnavailableError("no route") : Status();
  };
  StateLog successor(&storage, "s3://bucket/state");
  {
    RunningDriver leader(storage, /*standby=*/false);
    leader.wait_for_election();
    is_failing = true;
    ASSERT_TRUE(wait_until([&] { return !leader.take_progress().append_error.ok(); }));
    leader.append_worker_id(1, "queued behind the failing write");
    ASSERT_EQ(successor.take_over("successor"), Status());
    is_failing = false;
    leader.wait_for_election();
    leader.append_worker_id(3, "current");
    ASSERT_TRUE(wait_until([&] { return leader.take_progress().durable_sequence > 0; }));
  }
  ASSERT_TRUE(successor.read_new_segments().ok());
  ASSERT_EQ(successor.get_state().worker_ids_size(), 1);
  EXPECT_EQ(successor.get_state().worker_ids(0), "current");
}

TEST(LogDriverTest, SlowAppendThatReplacesTheSuccessorsSegmentIsNotConfirmed) {
  storage::MemoryStorage storage;
  const std::string replaced_url = fmt::format("s3://bucket/state/{:020}.segment", 2);
  std::atomic<bool> is_replaced = false;
  storage.before_operation = [&](Operation operation, const std::string& url) {
    if (operation != Operation::kCreateIfAbsent || url != replaced_url ||
        is_replaced.exchange(true))
      return Status();
    StateLog successor(&storage, "s3://bucket/state");
    RS_RETURN_IF_ERROR(successor.take_over("successor"));
    RS_RETURN_IF_ERROR(successor.append_records({}));
    return storage.delete_file(url);
  };
  RunningDriver leader(storage, /*standby=*/false, /*lease_interval=*/1h,
                       /*max_fast_append_duration=*/0ms);
  leader.wait_for_election();
  leader.append_worker_id(1, "delayed");
  LogProgress progress;
  ASSERT_TRUE(wait_until([&] {
    progress = leader.take_progress();
    return progress.durable_sequence > 0 || progress.election;
  }));
  ASSERT_EQ(progress.epoch, 3);
  EXPECT_EQ(progress.election->state.worker_ids_size(), 0);
}

TEST(LogDriverTest, SlowListingsShortenTheCountOfPollsBeforeATakeover) {
  storage::MemoryStorage storage;
  std::atomic<int> listing_count = 0;
  std::atomic<int> listing_count_at_write = 0;
  storage.before_operation = [&](Operation operation, const std::string&) {
    if (operation == Operation::kList) {
      ++listing_count;
      std::this_thread::sleep_for(20ms);
    } else if (operation == Operation::kCreateIfAbsent && listing_count_at_write == 0) {
      listing_count_at_write = listing_count.load();
    }
    return Status();
  };
  RunningDriver(storage, /*standby=*/true).wait_for_election();
  // Two polls count for six of takeover_poll_count=5, and the takeover lists once more.
  EXPECT_EQ(listing_count_at_write, 3);
}

TEST(LogDriverTest, ExtensionOfAFencedWriteEndsOnceTheSuccessorHasWrittenItsRecords) {
  storage::MemoryStorage storage;
  const std::thread::id test_thread_id = std::this_thread::get_id();
  std::atomic<bool> is_paused = false;
  std::atomic<bool> is_waiting = false;
  std::atomic<int> listing_count = 0;
  storage.before_operation = [&](Operation operation, const std::string&) {
    if (std::this_thread::get_id() == test_thread_id) return Status();
    if (operation == Operation::kList) ++listing_count;
    while (operation == Operation::kCreateIfAbsent && is_paused) {
      is_waiting = true;
      std::this_thread::sleep_for(1ms);
    }
    return Status();
  };
  proto::LogRecord record;
  record.set_joined_worker_id(std::string(1'000'000, 'x'));
  // Without leases, so that the paused write is that of the record.
  RunningDriver leader(storage, /*standby=*/false, /*lease_interval=*/1h);
  leader.wait_for_election();
  is_paused = true;
  leader.append_worker_id(1, record.joined_worker_id());
  ASSERT_TRUE(wait_until([&] { return is_waiting.load(); }));
  StateLog successor(&storage, "s3://bucket/state");
  EXPECT_EQ(successor.take_over("successor"), Status());
  EXPECT_EQ(successor.append_records({record}), Status());
  std::this_thread::sleep_for(200ms);  // Gives an extension of 300 polls.
  listing_count = 0;
  is_paused = false;
  leader.wait_for_election();
  EXPECT_LT(listing_count, 50);
}

TEST(LogDriverTest, LeadershipStabilizesIfWritesExceedTakeoverTimeout) {
  constexpr uint64_t kStableAppendCount = 30;
  storage::MemoryStorage storage;
  storage.before_operation = [](Operation operation, const std::string&) {
    if (operation == Operation::kCreateIfAbsent) std::this_thread::sleep_for(30ms);
    return Status();
  };
  RunningDriver first(storage, /*standby=*/false);
  RunningDriver second(storage, /*standby=*/true);
  // Each append waits for the previous one, so that each is a separate write.
  uint64_t epoch = 0;
  uint64_t append_count = 0;
  const bool is_stable = wait_until([&] {
    for (RunningDriver* driver : {&first, &second}) {
      const LogProgress progress = driver->take_progress();
      if (progress.epoch > epoch) {
        epoch = progress.epoch;
        append_count = 0;
      }
      if (epoch != 0 && progress.epoch == epoch && progress.durable_sequence == append_count) {
        driver->append_worker_id(epoch, std::to_string(++append_count));
      }
    }
    return append_count > kStableAppendCount;
  });
  EXPECT_TRUE(is_stable);
  EXPECT_LT(epoch, 10);
}

}  // namespace
}  // namespace rangesort::state_log
