#include "fetch/disk_sweep.h"

#include <fcntl.h>

#include <future>

#include "fetch/test_fixture.h"
#include "proto/fetch_timeouts.h"

namespace rangesort::test_records {
namespace {

// Has one thread, whose first load stalls until release_disk.
class DiskSweepTest : public testing::Test {
 protected:
  DiskSweepTest() {
    source_.stalled_access_index = 0;
    add_request('#');
    wait_until([&] { return source_.stall_count > 0; });
  }

  void add_request(char key) {
    const auto record_key = [this, key] {
      const MutexLock lock(&mutex_);
      loaded_keys_ += key;
    };
    tickets_[key] = sweep_.add_request({{std::string(1, key)}, 0, {{0, {}}}, record_key});
  }

  void release_disk() { source_.stalled_access_index = UINT64_MAX; }

  std::string get_loaded_keys() {
    const MutexLock lock(&mutex_);
    return loaded_keys_;
  }

  // Destroys the tickets of loaded requests until none is left.
  std::string serve_requests() {
    wait_until([&] {
      for (const char key : get_loaded_keys()) tickets_.erase(key);
      return tickets_.empty();
    });
    return get_loaded_keys();
  }

  const TestRuns runs_{1, 10, 1, run::BlockCodec::kNone};
  TestRunSource source_{runs_};
  Mutex mutex_;
  std::string loaded_keys_;
  fetch::DiskSweep sweep_{source_, 0.5, 1};
  std::map<char, fetch::DiskSweep::Ticket> tickets_;
};

TEST_F(DiskSweepTest, LoadsInKeyOrderFromItsStartFraction) {
  for (const char key : std::string("ebfadc")) add_request(key);
  release_disk();
  EXPECT_EQ(serve_requests(), "#defabc");
}

TEST_F(DiskSweepTest, StaysFewRequestsAheadAndFinishesItsPassBeforeLaterRequests) {
  for (const char key : std::string("abcdefgh")) add_request(key);
  release_disk();
  wait_until([&] { return get_loaded_keys().size() >= 4; });
  add_request('x');
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(get_loaded_keys(), "#efg");
  EXPECT_EQ(serve_requests(), "#efghabcdx");
}

TEST_F(DiskSweepTest, CancelsRequestsWithoutWaitingForTheDisk) {
  for (const char key : std::string("ab")) add_request(key);
  tickets_.erase('#');
  tickets_.erase('a');
  release_disk();
  EXPECT_EQ(serve_requests(), "b");
  EXPECT_EQ(source_.access_count, 2U);
}

class UncachedFetchTest : public FetchTest {
 protected:
  static constexpr uint32_t kRunCount = 3;
  static constexpr size_t kRecordCount = 60'000;

  void SetUp() override {
    create_runs(kRunCount, kRecordCount);
    for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
      ASSERT_EQ(runs_->get_reader(run_id)->load_cut_index(), Status());
      evict_run(run_id);
    }
    if (runs_->get_reader(0)->get_cached_file().is_cached({0, 1})) {
      GTEST_SKIP() << "TMPDIR is in memory";
    }
  }

  void evict_run(uint32_t run_id) const {
    const int descriptor = runs_->get_reader(run_id)->get_file_descriptor();
    ASSERT_EQ(::fsync(descriptor), 0);
    ASSERT_EQ(::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
  }

  std::vector<fetch::RunHolder> start_every_transport() {
    return {local_holder_, start_server("unix").holder, start_proxy(start_server("tls"))};
  }
};

TEST_F(UncachedFetchTest, FinishesWhileTheCacheKeepsNothing) {
  set_holders(start_every_transport(), true);
  const std::jthread evicter([&](const std::stop_token& stop_token) {
    for (uint32_t count = 0; !stop_token.stop_requested(); ++count) {
      evict_run(count % kRunCount);
      std::this_thread::sleep_for(1ms);
    }
  });
  std::vector<std::jthread> reducers;
  for (const uint64_t ordinal : {1, 10'000, 30'000, 59'000}) {
    reducers.emplace_back([this, ordinal] {
      EXPECT_EQ(fetch_batch(runs_->make_windows({ordinal, ordinal + 900, kRecordCount - 1}), 0,
                            32 * kMiB),
                StatusCode::kOk);
    });
  }
}

TEST_F(UncachedFetchTest, QueuedRequestIsConfirmedAndCountsAsBusyButDelaysNoCachedOne) {
  const Server& server = start_server("holder");
  set_holders({start_proxy(server)});
  const proto::Interval cached = runs_->make_interval(0, kRecordCount / 4);
  ASSERT_EQ(fetch_window(cached), StatusCode::kOk);
  // The last access was that of the only serving thread, so only the sweep stalls.
  server.source->exempt_thread_id = server.source->last_thread_id.load();
  server.source->stalled_access_index = 0;
  std::future<StatusCode> uncached = std::async(std::launch::async, [&] {
    return fetch_window(runs_->make_interval(kRecordCount / 2, 3 * kRecordCount / 4));
  });
  wait_until([&] { return server.source->stall_count > 0; });
  EXPECT_EQ(fetch_window(cached), StatusCode::kOk);
  constexpr auto kStallDuration = proto::kFetchTimeouts.get_isolation_report_delay();
  EXPECT_EQ(uncached.wait_for(kStallDuration), std::future_status::timeout);
  EXPECT_GE(server.server->get_totals().busy_time, kStallDuration);
  server.source->stalled_access_index = UINT64_MAX;
  EXPECT_EQ(uncached.get(), StatusCode::kOk);
  EXPECT_TRUE(unreachable_ids_.empty());
}

TEST_F(UncachedFetchTest, HolderReportsTruncatedRun) {
  std::filesystem::resize_file(runs_->get_path(1), 200'000);
  expect_lost_run_on_every_transport(1);
}

}  // namespace
}  // namespace rangesort::test_records
