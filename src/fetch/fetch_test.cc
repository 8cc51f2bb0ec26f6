#include <sys/resource.h>

#include <fstream>
#include <numeric>

#include "fetch/fetch_limits.h"
#include "fetch/fetch_response.h"
#include "fetch/test_fixture.h"

namespace rangesort::test_records {
namespace {

class FetchCodecTest : public FetchTest, public testing::WithParamInterface<run::BlockCodec> {};
INSTANTIATE_TEST_SUITE_P(Codecs, FetchCodecTest,
                         testing::Values(run::BlockCodec::kNone, run::BlockCodec::kFast,
                                         run::BlockCodec::kStrong));

TEST_P(FetchCodecTest, FetchesRandomIntervalsConcurrentlyOnEveryTransport) {
  constexpr size_t kRecordCount = 8000;
  create_runs(9, kRecordCount, GetParam());
  set_holders({local_holder_, start_server("unix").holder, start_proxy(start_server("tls"))}, true);
  std::vector<std::jthread> reducers;
  for (const uint64_t seed : {1, 2, 3, 4}) {
    reducers.emplace_back([this, seed] {
      Random random(seed);
      EXPECT_EQ(fetch_window(), StatusCode::kOk);
      EXPECT_EQ(fetch_window(runs_->make_interval(2000, 4000)), StatusCode::kOk);
      for (int count = 0; count < 40; ++count) {
        const size_t lower = random() % kRecordCount;
        const size_t size = random() % choose_value<size_t>(random, {3, 700, kRecordCount});
        EXPECT_EQ(
            fetch_window(runs_->make_interval(lower, std::min(lower + size, kRecordCount - 1))),
            StatusCode::kOk);
      }
    });
  }
  reducers.clear();
  EXPECT_GT(local_source_->access_count, 0U);
  for (const Server& server : servers_) EXPECT_GT(server.source->access_count, 0U);
}

TEST_P(FetchCodecTest, FetchesBatchesWhoseCutsDivideBlocksOnEveryTransport) {
  constexpr size_t kRecordCount = 8000;
  create_runs(9, kRecordCount, GetParam());
  set_holders({local_holder_, start_server("unix").holder, start_proxy(start_server("tls"))}, true);
  EXPECT_EQ(fetch_batch(runs_->make_windows({0, 2000, 4000, 6000, 7999})), StatusCode::kOk);
  Random random(1);
  for (int count = 0; count < 60; ++count) {
    std::vector<uint64_t> ordinals(3 + random() % (fetch::kMaxWindowsPerRequest - 1));
    const size_t size = choose_value<size_t>(random, {3, 700, kRecordCount - 1});
    const size_t lower = random() % (kRecordCount - size);
    for (uint64_t& ordinal : ordinals) ordinal = lower + random() % size;
    std::ranges::sort(ordinals);
    EXPECT_EQ(fetch_batch(runs_->make_windows(ordinals)), StatusCode::kOk);
  }
}

TEST_F(FetchTest, BatchOpensEachRunOnce) {
  create_runs(5, 400);
  const Server& server = start_server("holder");
  set_holders({server.holder});
  EXPECT_EQ(fetch_batch(runs_->make_windows({0, 100, 200, 300})), StatusCode::kOk);
  EXPECT_EQ(server.source->access_count, 5U);
}

TEST_F(FetchTest, BatchOverflowsOnlyIfItsBlocksExceedItsMemory) {
  create_runs(4, 4000, run::BlockCodec::kFast);  // 1.6 MB of records, and 0.4 MB of blocks.
  set_holders({start_server("holder").holder});
  const std::vector<proto::Interval> windows = runs_->make_windows({0, 1000, 2000, 3000, 3999});
  EXPECT_EQ(fetch_batch(windows, 0, 500'000), StatusCode::kOk);
  EXPECT_EQ(fetch_batch(windows, 0, 300'000), kOverflowed);
  EXPECT_TRUE(unreachable_ids_.empty());
}

TEST_F(FetchTest, BatchRestartsASliceAfterABrokenResponse) {
  create_runs(3, 4000);
  set_holders({start_proxy(start_server("holder"), 700'000)});
  EXPECT_EQ(fetch_batch(runs_->make_windows({5, 1500, 3999})), StatusCode::kOk);
  EXPECT_EQ(proxies_.back().get_connection_count(), 2);
}

TEST_F(FetchTest, BatchVerifiesBlocksOnArrival) {
  create_runs(3, 4000);
  std::fstream(runs_->get_path(1)).seekp(200'000) << "corrupt";
  set_holders({local_holder_});
  should_yield_ = [&] { return !local_source_->get_lost_run_ids().empty(); };
  EXPECT_EQ(fetch_batch(runs_->make_windows({0, 1000, 3000})), kYielded);
  EXPECT_EQ(local_source_->get_lost_run_ids(), std::set{1U});
}

TEST_P(FetchCodecTest, ResponseIsIndependentOfHowItIsConsumed) {
  create_runs(70, 1500, GetParam());
  const AlignedBuffer workspace = AlignedBuffer::allocate(run::kRunWorkspaceBytes).value();
  Bytes buffer(fetch::kSendBufferBytes);
  Random random(1);
  const auto read_response = [&](const proto::FetchRequest& request, size_t max_step) {
    fetch::FetchResponse response(request, local_source_->get_sweep());
    Bytes bytes;
    for (size_t unconsumed_bytes = 0; !response.is_complete();) {
      const size_t size = response.peek_chunk(buffer, workspace.get_span(), {})->buffered_bytes;
      EXPECT_GE(size, unconsumed_bytes);
      const size_t step = std::min(size, random() % max_step);
      bytes.insert(bytes.end(), buffer.begin(), buffer.begin() + step);
      response.consume_bytes(step);
      unconsumed_bytes = size - step;
    }
    return bytes;
  };
  for (const auto& [lower, upper] : {std::pair{10, 14}, {10, 1490}, {375, 1125}}) {
    proto::FetchRequest request = make_request("reducer");
    *request.mutable_interval() = runs_->make_interval(lower, upper);
    *request.add_inner_cuts() = runs_->make_interval(lower + 2, upper).lower();
    EXPECT_TRUE(read_response(request, 50 * (upper - lower)) == read_response(request, SIZE_MAX));
  }
}

TEST_F(FetchTest, ReusesOneConnectionAndShowsNoRecordBytesOnIt) {
  create_runs(2, 100'000);  // More than the socket buffers hold.
  set_holders({start_proxy(start_server("holder"))});
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  const std::string recording = proxies_.front().get_recording();
  const std::span<const std::byte> records = runs_->get_slice(0, {});
  ASSERT_GT(recording.size(), 2 * records.size());
  for (size_t offset = 0; offset < records.size(); offset += records.size() / 20) {
    EXPECT_EQ(::memmem(recording.data(), recording.size(), &records[offset], 12), nullptr);
  }
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(proxies_.front().get_connection_count(), 1);
}

TEST_F(FetchTest, ReportsProgressWithinOneResponseAndCountsNoRecordTwice) {
  create_runs(1, 100'000);
  set_holders({start_proxy(start_server("holder"), 5'000'000)});
  std::vector<uint64_t> counts;
  on_progress_ = [&](uint64_t record_count) { counts.push_back(record_count); };
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(proxies_.front().get_connection_count(), 2);
  EXPECT_GE(counts.size(), 10U);
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), 100'000U);
}

TEST_F(FetchTest, RefetchesAfterCorruptionInTransit) {
  create_runs(3, 2000);
  const Server& server = start_server("holder");
  for (const size_t corrupt_offset : {20, 5000, 450'000}) {
    set_holders({start_proxy(server, corrupt_offset)});
    EXPECT_EQ(fetch_window(), StatusCode::kOk);
    EXPECT_EQ(proxies_.back().get_connection_count(), 2);
  }
  EXPECT_TRUE(server.source->get_lost_run_ids().empty());
}

TEST_F(FetchTest, HolderReportsCorruptRun) {
  create_runs(3, 4000);
  std::fstream(runs_->get_path(1)).seekp(200'000) << "corrupt";
  expect_lost_run_on_every_transport(1);
}

TEST_F(FetchTest, HolderReportsTruncatedRun) {
  create_runs(3, 4000);
  std::filesystem::resize_file(runs_->get_path(1), 200'000);
  expect_lost_run_on_every_transport(1);
}

TEST_F(FetchTest, FetchesOnlyTheMissingRunFromAnotherHolder) {
  create_runs(5, 100);
  const Server& first = start_server("first");
  first.source->report_lost_run(0, 2, nullptr, {});
  set_holders({first.holder, local_holder_});
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(local_source_->access_count, 1U);
}

TEST_F(FetchTest, RetriesBusyHolderWithoutReportingIt) {
  create_runs(2, 100);
  const Server& server = start_server("holder");
  server.source->busy_access_count = 9;
  set_holders({server.holder});
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(server.source->access_count, 11U);
  EXPECT_TRUE(server.source->get_lost_run_ids().empty());
  EXPECT_TRUE(unreachable_ids_.empty());
}

TEST_F(FetchTest, ReportsStoppedHolderAndUsesNewLocation) {
  create_runs(4, 100);
  Server& stopped = start_server("stopped");
  const Server& replacement = start_server("replacement");
  set_holders({stopped.holder});
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  stopped.server.reset();
  should_yield_ = [&] {
    if (!unreachable_ids_.empty()) set_holders({replacement.holder});
    return false;
  };
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(unreachable_ids_, std::set<std::string>{"stopped"});
}

TEST_F(FetchTest, ReconnectsToRestartedHolder) {
  create_runs(4, 100);
  Server& server = start_server("holder");
  set_holders({server.holder, local_holder_});
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  server.server.reset();
  const Server& restarted = start_server("holder", server.holder.address.port);
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(restarted.source->access_count, 4U);
}

TEST_F(FetchTest, AvoidsAndReportsSilentHolder) {
  create_runs(4, 100);
  const FileDescriptor listener =
      net::open_listening_socket(net::resolve_address({"127.0.0.1", 0})->front()).value();
  const fetch::RunHolder silent{"silent", net::get_socket_address(listener.get())};
  set_holders({silent, start_server("holder").holder});
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_TRUE(net::wait_for_socket(listener.get(), POLLIN, Clock::now()));
  expect_unreachable(silent);
}

TEST_F(FetchTest, YieldsOrCancelsWhileRunHasNoHolder) {
  create_runs(1, 100);
  should_yield_ = [] { return true; };
  EXPECT_EQ(fetch_window(), kYielded);
  should_yield_ = [&] { return std::exchange(is_cancelled_, true); };
  EXPECT_EQ(fetch_window(), StatusCode::kCancelled);
}

TEST_F(FetchTest, RefusesWindowWithOtherRecordCount) {
  create_runs(3, 100);
  set_holders({start_server("holder").holder});
  EXPECT_EQ(fetch_window({}, 1), StatusCode::kDataLoss);
  EXPECT_EQ(fetch_window({}, -1), StatusCode::kDataLoss);
  EXPECT_EQ(fetch_batch(runs_->make_windows({0, 50, 99}), 1), StatusCode::kDataLoss);
  EXPECT_EQ(fetch_batch(runs_->make_windows({0, 50, 99}), -1), StatusCode::kDataLoss);
}

TEST_F(FetchTest, RefusesWrongSecret) {
  create_runs(1, 100);
  const Server& server = start_server("holder");
  create_client(*net::ClusterSecret::create("fedcba9876543210"));
  expect_unreachable(server.holder);
  EXPECT_EQ(server.source->access_count, 0U);
}

TEST_F(FetchTest, RefusesRequestForAnotherWorker) {
  create_runs(1, 100);
  const Server& server = start_server("holder");
  expect_unreachable({"previous", server.holder.address});
  EXPECT_EQ(server.source->access_count, 0U);
}

TEST_F(FetchTest, RefusesDecreasingInnerCuts) {
  create_runs(1, 100);
  const Server& server = start_server("holder");
  set_holders({server.holder});
  should_yield_ = [&] { return !unreachable_ids_.empty(); };
  std::vector<proto::Interval> windows = runs_->make_windows({0, 20, 50, 99});
  std::swap(windows[1], windows[2]);
  EXPECT_EQ(fetch_batch(windows), kYielded);
  EXPECT_EQ(server.source->access_count, 0U);
}

TEST_F(FetchTest, RefusesRequestWithoutAuthentication) {
  create_runs(1, 100);
  const Server& server = start_server("holder");
  for (const net::SocketAddress& address : {net::resolve_address(server.holder.address)->front(),
                                            get_endpoint(server.holder).address}) {
    for (const size_t token_size : {size_t{0}, sizeof(net::TlsContext::Key)}) {
      const FileDescriptor socket = send_plain_request(address, std::string(token_size, 'x'));
      EXPECT_TRUE(net::wait_for_socket(socket.get(), POLLRDHUP, Clock::now() + kTimeout));
    }
  }
  EXPECT_EQ(server.source->access_count, 0U);
}

TEST_F(FetchTest, ClosesStalledConnectionsAtTheLimit) {
  create_runs(1, 100'000);
  const Server& server = start_server("holder");
  const net::UnixEndpoint endpoint = get_endpoint(server.holder);
  std::vector<FileDescriptor> stalled(
      fetch::FetchLimits(kServingBytes, net::raise_open_file_limit())
          .get_transient_connection_count());
  for (FileDescriptor& socket : stalled) {
    socket = send_plain_request(endpoint.address, {endpoint.token.begin(), endpoint.token.end()});
    ASSERT_TRUE(net::wait_for_socket(socket.get(), POLLIN, Clock::now() + kTimeout));
  }
  set_holders({server.holder});
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_TRUE(std::ranges::any_of(stalled, [](const FileDescriptor& socket) {
    return net::wait_for_socket(socket.get(), POLLRDHUP, Clock::now());
  }));
}

TEST(FetchLimitsTest, DefaultMemoryKeepsConnectionsOfOneThousandWorkers) {
  const fetch::FetchLimits limits(compute_memory_layout(256 * kMiB, 1).serving_bytes, 8192);
  EXPECT_GE(limits.get_persistent_connection_count(), 1000U);
}

TEST(FetchLimitsTest, FiveReducersOfALargeWorkerCanWaitAtOneThousandHolders) {
  const fetch::FetchLimits limits(compute_memory_layout(24 * kGiB, 16).serving_bytes, 65'536);
  EXPECT_GE(limits.get_fan_out_permit_count() / 5 * limits.get_fan_out_count(), 1000U);
  EXPECT_GE(limits.get_persistent_connection_count(), 5 * 1000U);
}

using FetchDeathTest = FetchTest;

// Runs in a child process, because a lowered hard limit cannot be raised again.
TEST_F(FetchDeathTest, ServesMoreReducersThanTheOpenFileLimit) {
  const auto count_failed_fetches = [&] {
    const rlimit limit{256, 256};
    RS_CHECK(::setrlimit(RLIMIT_NOFILE, &limit) == 0);
    serving_bytes_ = kGiB;
    set_holders({start_server("holder").holder});
    should_yield_ = [&] { return !unreachable_ids_.empty(); };
    int failure_count = 0;
    for (auto& idle_client : std::vector<std::unique_ptr<fetch::FetchClient>>(1000)) {
      failure_count += fetch_window() != StatusCode::kOk;
      idle_client = std::move(client_);
      create_client(secret_);
    }
    return failure_count;
  };
  create_runs(2, 100);
  EXPECT_EXIT(::_exit(count_failed_fetches() > 0), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace rangesort::test_records
