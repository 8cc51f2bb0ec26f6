#include "fetch/disk_sweep.h"

#include <fcntl.h>

#include <future>

#include "base/page_cache.h"
#include "base/resource_limits.h"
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
    const sort::Cut position = {std::string(1, key)};
    handles_[key] = sweep_.add_request({position, 0, {{}}, record_key});
  }

  void release_disk() { source_.stalled_access_index = UINT64_MAX; }

  std::string get_loaded_keys() {
    const MutexLock lock(&mutex_);
    return loaded_keys_;
  }

  // Destroys the handles of loaded requests until none is left.
  std::string serve_requests() {
    wait_until([&] {
      for (const char key : get_loaded_keys()) handles_.erase(key);
      return handles_.empty();
    });
    return get_loaded_keys();
  }

  const TestRuns runs_{1, 10, 1, run::BlockCodec::kNone};
  TestRunSource source_{runs_};
  Mutex mutex_;
  std::string loaded_keys_;
  fetch::DiskSweep sweep_{source_, 0.5, 1};
  std::map<char, fetch::DiskSweep::RequestHandle> handles_;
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
  handles_.erase('#');
  handles_.erase('a');
  release_disk();
  EXPECT_EQ(serve_requests(), "b");
  EXPECT_EQ(source_.access_count, 2U);
}

class UncachedFetchTest : public FetchTest {
 protected:
  static constexpr uint32_t kRunCount = 3;
  static constexpr size_t kRecordCount = 60'000;
  static constexpr size_t kPartitionCount = 120;
  static constexpr size_t kSliceRecordCount = kRecordCount / kPartitionCount;

  void SetUp() override {
    create_runs(kRunCount, kRecordCount, run::BlockCodec::kNone, kPartitionCount);
    const int descriptor = runs_->get_reader(0)->get_file_descriptor();
    if (is_on_tmpfs(descriptor) || get_page_state(descriptor, 0) == PageState::kUnknown) {
      GTEST_SKIP() << "TMPDIR is in memory, or does not support RWF_NOWAIT";
    }
    for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
      const run::RunReader& reader = *runs_->get_reader(run_id);
      ASSERT_EQ(reader.load_cut_index(), Status());
      // The test of an absent page starts a read, which can finish in time.
      wait_until([&] {
        evict_run(run_id);
        return !reader.get_cached_file().is_cached({0, 1});
      });
    }
  }

  // Returns the bytes that the disk reads for `windows`, divided by the size of their records.
  double measure_amplification(const std::vector<proto::Interval>& windows) {
    const auto get_read_bytes = [] { return read_kernel_counter("/proc/self/io", "read_bytes:"); };
    const uint64_t initial_bytes = get_read_bytes();
    uint64_t record_count = 0;
    for (const proto::Interval& window : windows) {
      EXPECT_EQ(fetch_window(window), StatusCode::kOk);
      record_count += runs_->count_records(window);
    }
    return static_cast<double>(get_read_bytes() - initial_bytes) /
           static_cast<double>(record_count * TestRuns::kRecordSize);
  }

  void evict_run(uint32_t run_id) const {
    const int descriptor = runs_->get_reader(run_id)->get_file_descriptor();
    ASSERT_EQ(::fsync(descriptor), 0);
    ASSERT_EQ(::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
  }

  proto::Interval make_partition(size_t index) const {
    return runs_->make_interval(index * kSliceRecordCount, (index + 1) * kSliceRecordCount);
  }

  static void wait_until_idle(const Server& server) {
    wait_until([&] {
      const auto busy_time = server.server->get_totals().busy_time;
      std::this_thread::sleep_for(1ms);
      return server.server->get_totals().busy_time == busy_time;
    });
  }

  std::vector<fetch::RunHolder> start_every_transport() {
    return {local_holder_, start_server("unix").holder, start_proxy(start_server("tls"))};
  }
};

TEST_F(UncachedFetchTest, OneReadServesManyAdjacentRangesOnEveryTransport) {
  set_holders(start_every_transport(), true);
  size_t reading_fetch_count = 0;
  for (size_t index = 0; index + 1 < kPartitionCount; ++index) {
    reading_fetch_count += measure_amplification({make_partition(index)}) > 0 ? 1 : 0;
  }
  EXPECT_GT(reading_fetch_count, 0U);
  EXPECT_LT(reading_fetch_count, kPartitionCount / 5);
}

TEST_F(UncachedFetchTest, MeanReadExceedsOneMiBForRangesInAnyOrderIfTheCacheHoldsThem) {
  set_holders({local_holder_});
  std::vector<proto::Interval> windows;
  for (uint64_t ordinal = 123; ordinal + kSliceRecordCount < kRecordCount;
       ordinal += kSliceRecordCount) {
    windows.push_back(runs_->make_interval(ordinal, ordinal + kSliceRecordCount));
  }
  std::ranges::shuffle(windows, Random(1));
  // The main thread reads indexes and the counters, and the sweep's threads read all blocks.
  const auto count_sweep_reads = [] {
    const uint64_t own_count = read_kernel_counter("/proc/thread-self/io", "syscr:");
    return read_kernel_counter("/proc/self/io", "syscr:") - own_count;
  };
  runs_->read_cache_bytes = 64 * kMiB;
  const uint64_t initial_count = count_sweep_reads();
  EXPECT_NEAR(measure_amplification(windows), 1, 0.1);
  EXPECT_LE(count_sweep_reads() - initial_count,
            kRunCount * kRecordCount * TestRuns::kRecordSize / kMiB);
}

TEST_F(UncachedFetchTest, BlocksThatCutsDivideAreReadOnlyByTheSweep) {
  for (const bool reads_ahead : {false, true}) {
    SetUp();
    // Only a cache with spare capacity reads ahead.
    runs_->read_cache_bytes = (reads_ahead ? 26 : 8) * kMiB;
    set_holders({local_holder_});
    const proto::Interval window = runs_->make_interval(20'123, 21'456);
    const auto get_own_bytes = [] {
      return read_kernel_counter("/proc/thread-self/io", "read_bytes:");
    };
    std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
    for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {  // Loads the pages of the indexes.
      for (const uint64_t ordinal : {20'123, 21'456}) {
        ASSERT_TRUE(
            runs_->get_reader(run_id)->find_cut_blocks(runs_->make_cut(ordinal), workspace).ok());
      }
    }
    const uint64_t initial_bytes = get_own_bytes();
    const double amplification = measure_amplification({window});
    EXPECT_GT(amplification, 1);
    EXPECT_EQ(amplification >= 2, reads_ahead) << "amplification=" << amplification;
    EXPECT_EQ(get_own_bytes(), initial_bytes);
  }
}

TEST_F(UncachedFetchTest, ReadsEachByteAboutOnceForAnyNumberOfDistantRanges) {
  for (const size_t range_count : {1, 2, 8, 30}) {
    SetUp();
    runs_->read_cache_bytes = 2 * kMiB;
    set_holders({local_holder_});
    std::vector<proto::Interval> windows;
    for (size_t count = 0; count + 1 < kPartitionCount; ++count) {
      windows.push_back(make_partition(count % range_count * (kPartitionCount / range_count) +
                                       count / range_count));
    }
    const double amplification = measure_amplification(windows);
    EXPECT_GT(amplification, 0.9) << "range_count=" << range_count;
    EXPECT_LT(amplification, 1.5) << "range_count=" << range_count;
  }
}

TEST_F(UncachedFetchTest, SweepJoinsTheRangesOfWaitingRequestsUpToTheReadSize) {
  runs_->read_cache_bytes = 2 * kMiB;  // Reads ahead by less than 500 KiB.
  fetch::DiskSweep sweep(*local_source_, 0, 1);
  std::atomic<size_t> loaded_count = 0;
  std::vector<fetch::DiskSweep::RequestHandle> handles;
  local_source_->stalled_access_index = 0;
  for (const uint64_t offset : {5 * kMiB, uint64_t{0}, kMiB, 3 * kMiB}) {
    const sort::Cut position = {.ordinal = offset};
    handles.push_back(sweep.add_request({.position = position,
                                         .ranges = {{0, {offset, offset + 1}, 2 * kMiB}},
                                         .on_loaded = [&] { ++loaded_count; }}));
    wait_until([&] { return local_source_->stall_count > 0; });
  }
  local_source_->stalled_access_index = UINT64_MAX;
  wait_until([&] { return loaded_count == handles.size(); });
  run::CachedFile& file = runs_->get_reader(0)->get_cached_file();
  EXPECT_TRUE(file.is_cached({0, kMiB + 1}));
  EXPECT_FALSE(file.is_cached({2 * kMiB, 2 * kMiB + 1}));
}

TEST_F(UncachedFetchTest, ReducerYieldsItsMemoryWhileItsOwnDiskStalls) {
  set_holders({local_holder_});
  local_source_->exempt_thread_id = std::this_thread::get_id();
  local_source_->stalled_access_index = 0;
  const Clock::time_point yield_time =
      Clock::now() + proto::kFetchTimeouts.get_isolation_report_delay();
  should_yield_ = [&] { return Clock::now() > yield_time; };
  EXPECT_EQ(fetch_window(), kYielded);
  EXPECT_GT(local_source_->stall_count, 0U);
  EXPECT_TRUE(unreachable_ids_.empty());
  local_source_->stalled_access_index = UINT64_MAX;
}

TEST_F(UncachedFetchTest, FinishesWhileTheCacheKeepsNothing) {
  set_holders(start_every_transport(), true);
  runs_->read_cache_bytes = 0;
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
  wait_until_idle(server);
}

TEST_F(UncachedFetchTest, CancelledRequestStopsCountingAsBusy) {
  const Server& server = start_server("holder");
  set_holders({start_proxy(server)});
  ASSERT_EQ(fetch_window(runs_->make_interval(0, kRecordCount / 4)), StatusCode::kOk);
  server.source->exempt_thread_id = server.source->last_thread_id.load();
  server.source->stalled_access_index = 0;
  should_yield_ = [&] { return server.source->stall_count > 0; };
  EXPECT_EQ(fetch_window(runs_->make_interval(kRecordCount / 2, 3 * kRecordCount / 4)), kYielded);
  wait_until_idle(server);
  server.source->stalled_access_index = UINT64_MAX;
  wait_until_idle(server);
}

TEST_F(UncachedFetchTest, HolderReportsTruncatedRun) {
  std::filesystem::resize_file(runs_->get_path(1), 200'000);
  expect_lost_run_on_every_transport(1);
}

}  // namespace
}  // namespace rangesort::test_records
