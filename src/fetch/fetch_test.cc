#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "base/memory_layout.h"
#include "fetch/fetch_client.h"
#include "fetch/fetch_limits.h"
#include "fetch/fetch_protocol.h"
#include "fetch/fetch_response.h"
#include "fetch/fetch_server.h"
#include "fetch/test_runs.h"
#include "net/test_proxy.h"
#include "net/unix_stream.h"
#include "proto/fetch.pb.h"
#include "rpc/frame.h"

namespace rangesort::test_records {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kTimeout = 120s;
constexpr uint64_t kServingBytes = compute_memory_layout(kMinWorkerMemoryBytes, 1).serving_bytes;

// Each server has every run; the location table decides which one is asked.
class FetchTest : public testing::Test {
 protected:
  struct Server {
    std::unique_ptr<TestRunSource> source;
    std::unique_ptr<fetch::FetchServer> server;
    fetch::RunHolder holder;
  };

  void create_runs(uint32_t run_count, size_t record_count,
                   run::BlockCodec codec = run::BlockCodec::kNone) {
    runs_ = std::make_unique<TestRuns>(run_count, record_count, 4, codec);
    local_source_ = std::make_unique<TestRunSource>(*runs_);
    locations_ = std::make_unique<fetch::RunLocationTable>(runs_->get_plan().plan_hash, run_count);
    create_client(secret_);
  }

  void create_client(const net::ClusterSecret& secret) {
    const auto record_problem = [this](const proto::FetchProblem& problem) {
      const std::lock_guard lock(mutex_);
      unreachable_ids_.insert(problem.unreachable_worker_ids().begin(),
                              problem.unreachable_worker_ids().end());
    };
    client_ = fetch::FetchClient::create({"reducer", serving_bytes_, 4, record_problem}, secret,
                                         *local_source_);
  }

  Server& start_server(const std::string& worker_id, uint16_t port = 0) {
    Server& server = servers_.emplace_back(Server{std::make_unique<TestRunSource>(*runs_)});
    server.server = fetch::FetchServer::start({{"127.0.0.1", port}, worker_id, serving_bytes_},
                                              secret_, *server.source)
                        .value();
    server.holder = {worker_id, server.server->get_address()};
    return server;
  }

  // A holder behind a proxy is reached over TLS.
  fetch::RunHolder start_proxy(const Server& server, size_t corrupt_offset = SIZE_MAX) {
    return {server.holder.worker_id,
            proxies_.emplace_back(server.holder.address, corrupt_offset).get_address()};
  }

  // Gives each run all of `holders`, rotated by its run id if `rotate_by_run`.
  void set_holders(const std::vector<fetch::RunHolder>& holders, bool rotate_by_run = false) {
    proto::RunLocations update;
    update.set_plan_hash(locations_->get_plan_hash());
    for (const fetch::RunHolder& holder : holders) {
      proto::RunLocations::Holder& entry = *update.add_holders();
      entry.set_holder_index(update.holders_size() - 1);
      entry.set_worker_id(holder.worker_id);
      entry.set_address(net::format_address(holder.address));
    }
    for (uint32_t run_id = 0; run_id < runs_->get_run_count(); ++run_id) {
      proto::RunLocations::Location& location = *update.add_locations();
      location.set_run_id(run_id);
      for (size_t index = 0; index < holders.size(); ++index) {
        location.add_holder_indexes((index + (rotate_by_run ? run_id : 0)) % holders.size());
      }
    }
    ASSERT_EQ(locations_->apply_update(update), Status());
  }

  // Fetches a window and, on success, compares it with the runs' records.
  StatusCode fetch_window(const proto::Interval& interval = {}, int extra_record_count = 0) {
    const uint64_t record_count = runs_->count_records(interval) + extra_record_count;
    Bytes window(record_count * TestRuns::kRecordSize);
    const AlignedBuffer staging = AlignedBuffer::allocate(kMiB).value();
    const Clock::time_point deadline = Clock::now() + kTimeout;
    const auto slices = client_->fetch_window(
        {locations_.get(), &interval, record_count, TestRuns::kRecordSize, window,
         staging.get_span(), [&] { return is_cancelled_ || Clock::now() > deadline; },
         should_yield_});
    for (uint32_t run_id = 0; slices.ok() && run_id < runs_->get_run_count(); ++run_id) {
      EXPECT_TRUE(std::ranges::equal(slices->at(run_id), runs_->get_slice(run_id, interval)))
          << "run_id=" << run_id;
    }
    return slices.status().code();
  }

  void expect_unreachable(const fetch::RunHolder& holder) {
    set_holders({holder});
    should_yield_ = [&] { return !unreachable_ids_.empty(); };
    EXPECT_EQ(fetch_window(), StatusCode::kAborted);
    EXPECT_EQ(unreachable_ids_, std::set{holder.worker_id});
  }

  void expect_lost_run(const fetch::RunHolder& holder, const TestRunSource& source,
                       uint32_t run_id) {
    set_holders({holder});
    should_yield_ = [&] { return !source.get_lost_run_ids().empty(); };
    EXPECT_EQ(fetch_window(), StatusCode::kAborted);
    EXPECT_EQ(source.get_lost_run_ids(), std::set{run_id});
    EXPECT_TRUE(unreachable_ids_.empty());
  }

  void expect_lost_run_on_every_transport(uint32_t run_id) {
    expect_lost_run(local_holder_, *local_source_, run_id);
    const Server& unix_server = start_server("unix");
    expect_lost_run(unix_server.holder, *unix_server.source, run_id);
    const Server& tls_server = start_server("tls");
    expect_lost_run(start_proxy(tls_server), *tls_server.source, run_id);
  }

  proto::FetchRequest make_request(const std::string& worker_id) const {
    proto::FetchRequest request;
    request.set_worker_id(worker_id);
    request.set_plan_hash(locations_->get_plan_hash());
    for (uint32_t run_id = 0; run_id < runs_->get_run_count(); ++run_id) {
      request.add_run_ids(run_id);
    }
    return request;
  }

  net::UnixEndpoint get_endpoint(const fetch::RunHolder& holder) const {
    return net::make_unix_endpoint(
        secret_.get_tls_context(),
        fetch::format_endpoint_name(holder.worker_id, holder.address.port));
  }

  // Sends `prefix` and a request for all runs, without a handshake.
  FileDescriptor send_plain_request(const net::SocketAddress& address, std::string prefix) const {
    FileDescriptor socket = net::open_connecting_socket(address).value();
    const std::string bytes = std::move(prefix) + *rpc::make_frame(make_request("holder"));
    EXPECT_TRUE(net::wait_for_socket(socket.get(), POLLOUT, Clock::now() + kTimeout));
    EXPECT_EQ(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
    return socket;
  }

  const net::ClusterSecret secret_ = *net::ClusterSecret::create("0123456789abcdef");
  const fetch::RunHolder local_holder_{"reducer", {"127.0.0.1", 0}};
  uint64_t serving_bytes_ = kServingBytes;
  std::unique_ptr<TestRuns> runs_;
  std::unique_ptr<TestRunSource> local_source_;
  std::unique_ptr<fetch::RunLocationTable> locations_;
  std::list<Server> servers_;
  std::list<net::TestProxy> proxies_;
  std::unique_ptr<fetch::FetchClient> client_;
  std::function<bool()> should_yield_ = [] { return false; };
  bool is_cancelled_ = false;
  std::mutex mutex_;
  std::set<std::string> unreachable_ids_;
};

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

TEST_P(FetchCodecTest, ResponseIsIndependentOfHowItIsConsumed) {
  create_runs(70, 1500, GetParam());
  const AlignedBuffer workspace = AlignedBuffer::allocate(run::kRunWorkspaceBytes).value();
  Bytes buffer(fetch::kSendBufferBytes);
  Random random(1);
  const auto read_response = [&](const proto::FetchRequest& request, size_t max_step) {
    fetch::FetchResponse response(request, *local_source_);
    Bytes bytes;
    for (size_t unconsumed_bytes = 0; !response.is_complete();) {
      const size_t size = response.peek_chunk(buffer, workspace.get_span(), false)->buffered_bytes;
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
  EXPECT_EQ(fetch_window(), StatusCode::kAborted);
  should_yield_ = [&] { return std::exchange(is_cancelled_, true); };
  EXPECT_EQ(fetch_window(), StatusCode::kCancelled);
}

TEST_F(FetchTest, RefusesWindowWithOtherRecordCount) {
  create_runs(3, 100);
  set_holders({start_server("holder").holder});
  EXPECT_EQ(fetch_window({}, 1), StatusCode::kDataLoss);
  EXPECT_EQ(fetch_window({}, -1), StatusCode::kDataLoss);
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
