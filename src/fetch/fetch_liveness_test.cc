// What reducers see of holders that are stalled, overloaded or cut off.
#include <future>

#include "fetch/fetch_limits.h"
#include "fetch/test_fixture.h"
#include "proto/fetch_timeouts.h"

namespace rangesort::test_records {
namespace {

constexpr auto kStallDuration = proto::kFetchTimeouts.get_isolation_report_delay();

class FetchLivenessTest : public FetchTest {
 protected:
  // Runs `reducer_count` fetches, which must outlast a stall of `server` after `access_count` more
  // reads without a report.
  void expect_no_report_during_stall(Server& server, int reducer_count, uint64_t access_count) {
    const uint64_t stall_index = server.source->access_count + access_count;
    server.source->stalled_access_index = stall_index;
    std::vector<std::future<StatusCode>> results(reducer_count);
    for (auto& result : results) {
      result = std::async(std::launch::async, [this] { return fetch_window(); });
    }
    wait_until([&] { return server.source->access_count >= stall_index; });
    EXPECT_EQ(results.front().wait_for(kStallDuration), std::future_status::timeout);
    server.source->stalled_access_index = UINT64_MAX;
    for (auto& result : results) EXPECT_EQ(result.get(), StatusCode::kOk);
    EXPECT_TRUE(unreachable_ids_.empty());
  }
};

class FetchTransportTest : public FetchLivenessTest, public testing::WithParamInterface<bool> {
 protected:
  void set_holder(const Server& server) {
    set_holders({GetParam() ? start_proxy(server) : server.holder});
  }
};
INSTANTIATE_TEST_SUITE_P(UseTls, FetchTransportTest, testing::Bool());

// The requests arrive on an idle connection and on new ones, behind the stalled read.
TEST_P(FetchTransportTest, HolderConfirmsRequestsThatWaitForItsDisk) {
  create_runs(2, 100);
  Server& server = start_server("holder");
  set_holder(server);
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  expect_no_report_during_stall(server, 6, 0);
}

TEST_P(FetchTransportTest, HolderConfirmsResponsesThatStallWithinASlice) {
  create_runs(1, 100'000);  // More than the socket buffers hold.
  Server& server = start_server("holder");
  set_holder(server);
  expect_no_report_during_stall(server, 3, 7);
}

TEST_P(FetchTransportTest, StalledHolderAnswersReducersBeyondItsConnectionLimit) {
  create_runs(1, 100);
  Server& server = start_server("holder");
  set_holder(server);
  const fetch::FetchLimits limits(kServingBytes, net::raise_open_file_limit());
  expect_no_report_during_stall(server, 3 * limits.get_transient_connection_count(), 0);
}

TEST_F(FetchLivenessTest, HolderConfirmsRequestOnIdleConnectionBehindAStalledRead) {
  create_runs(1, 100);
  Server& server = start_server("holder");
  set_holders({server.holder});
  ASSERT_EQ(fetch_window(), StatusCode::kOk);
  server.source->stalled_access_index = 1;
  const net::UnixEndpoint endpoint = get_endpoint(server.holder);
  const FileDescriptor socket =
      send_plain_request(endpoint.address, {endpoint.token.begin(), endpoint.token.end()});
  ASSERT_TRUE(net::wait_for_socket(socket.get(), POLLIN, Clock::now() + kTimeout));
  expect_no_report_during_stall(server, 1, 0);
}

// Opening a stored run takes as long as the store's retries. tests/known_bugs/test_known_storage.py
// runs this as an expected failure.
TEST_F(FetchLivenessTest, DISABLED_BlockedOpenOfARunDelaysNoOtherRequest) {
  create_runs(1, 100);
  Server& server = start_server("holder");
  set_holders({server.holder});
  const auto start_fetch = [this] {
    return std::async(std::launch::async, [this] { return fetch_window(); });
  };
  server.source->holds_next_access = true;
  std::future<StatusCode> blocked = start_fetch();
  wait_until([&] { return server.source->is_access_held.load(); });
  std::future<StatusCode> other = start_fetch();
  EXPECT_EQ(other.wait_for(kStallDuration), std::future_status::ready) << "known bug";
  server.source->is_access_held = false;
  server.source->is_access_held.notify_all();
  EXPECT_EQ(blocked.get(), StatusCode::kOk);
  EXPECT_EQ(other.get(), StatusCode::kOk);
}

TEST_F(FetchLivenessTest, ReducerYieldsOrMovesToAnotherCopyWhileHolderIsStalled) {
  create_runs(2, 100);
  const Server& stalled = start_server("stalled");
  const Server& healthy = start_server("healthy");
  stalled.source->stalled_access_index = 0;
  set_holders({stalled.holder});
  should_yield_ = [] { return true; };
  EXPECT_EQ(fetch_window(), kYielded);
  should_yield_ = [&] {
    set_holders({healthy.holder, stalled.holder});
    return false;
  };
  EXPECT_EQ(fetch_window(), StatusCode::kOk);
  EXPECT_EQ(healthy.source->access_count, 2U);
  stalled.source->stalled_access_index = UINT64_MAX;
}

// The parameters are the number of holders and the reducer's --memory.
class FanOutTest : public FetchTest,
                   public testing::WithParamInterface<std::pair<size_t, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(Permits, FanOutTest,
                         testing::Values(std::pair(250, kMinWorkerMemoryBytes),
                                         std::pair(500, 2 * kGiB)));

TEST_P(FanOutTest, IsolatedReducerReportsEveryHolder) {
  const size_t holder_count = GetParam().first;
  serving_bytes_ = compute_memory_layout(GetParam().second, 1).serving_bytes;
  create_runs(holder_count, 8);
  const FileDescriptor listener =
      net::open_listening_socket(net::resolve_address({"127.0.0.1", 0})->front()).value();
  std::vector<fetch::RunHolder> holders;
  proto::RunLocations update;
  update.set_seal_hash(locations_->get_seal_hash());
  for (uint32_t index = 0; index < holder_count; ++index) {
    holders.push_back({std::to_string(index), net::get_socket_address(listener.get())});
    proto::RunLocations::Location& location = *update.add_locations();
    location.set_run_id(index);
    location.add_holder_indexes(index);
  }
  set_holders(holders);
  ASSERT_EQ(locations_->apply_update(update), Status());
  should_yield_ = [&] { return unreachable_ids_.size() == holder_count; };
  EXPECT_EQ(fetch_window(), kYielded);
  EXPECT_LE(report_count_, 3);
}

TEST_F(FetchLivenessTest, BusyTimeCountsAStalledDiskButNotAReducerThatStopsReading) {
  create_runs(1, 100'000);
  const Server& server = start_server("holder");
  server.source->stalled_access_index = 0;
  const net::UnixEndpoint endpoint = get_endpoint(server.holder);
  const FileDescriptor socket =
      send_plain_request(endpoint.address, {endpoint.token.begin(), endpoint.token.end()});
  wait_until([&] { return server.server->get_totals().busy_time > 200ms; });
  EXPECT_EQ(server.server->get_totals().served_bytes, 0U);
  server.source->stalled_access_index = UINT64_MAX;
  wait_until([&] {
    const fetch::ServingTotals totals = server.server->get_totals();
    std::this_thread::sleep_for(50ms);
    return totals.served_bytes > 0 && server.server->get_totals().busy_time == totals.busy_time;
  });
  EXPECT_LT(server.server->get_totals().served_bytes, 100'000U * TestRuns::kRecordSize);
}

TEST(ServingMeterTest, CountsOverlappingWorkOnce) {
  const fetch::ServingMeter::Time start;
  fetch::ServingMeter meter;
  meter.begin_work(start + 1s);
  meter.begin_work(start + 2s);
  meter.end_work(start + 3s);
  meter.end_work(start + 4s);
  meter.begin_work(start + 10s);
  EXPECT_EQ(meter.get_totals(start + 15s).busy_time, 8s);
}

}  // namespace
}  // namespace rangesort::test_records
