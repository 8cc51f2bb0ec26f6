// Fetch servers and a client on loopback.
#pragma once

#include <gtest/gtest.h>

#include <list>

#include "base/memory_layout.h"
#include "base/mutex.h"
#include "fetch/fetch_client.h"
#include "fetch/fetch_protocol.h"
#include "fetch/fetch_server.h"
#include "fetch/test_runs.h"
#include "net/test_proxy.h"
#include "net/unix_stream.h"
#include "proto/fetch.pb.h"
#include "rpc/frame.h"

namespace rangesort::test_records {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

inline constexpr auto kTimeout = 120s;
// What the fixture returns for a window that was given up after should_yield.
inline constexpr StatusCode kYielded = StatusCode::kAborted;
inline constexpr StatusCode kOverflowed = StatusCode::kResourceExhausted;
inline constexpr uint64_t kServingBytes =
    compute_memory_layout(kMinWorkerMemoryBytes, 1).serving_bytes;

inline void wait_until(const std::function<bool()>& is_true) {
  const Clock::time_point deadline = Clock::now() + kTimeout;
  while (!is_true()) {
    ASSERT_TRUE(Clock::now() < deadline) << "the condition is still false after kTimeout";
    std::this_thread::sleep_for(1ms);
  }
}

// Each server has every run; the location table decides which one is asked.
class FetchTest : public testing::Test {
 protected:
  struct Server {
    std::unique_ptr<TestRunSource> source;
    std::unique_ptr<fetch::FetchServer> server;
    fetch::RunHolder holder;
  };

  void create_runs(uint32_t run_count, size_t record_count,
                   run::BlockCodec codec = run::BlockCodec::kNone, size_t partition_count = 4) {
    runs_ = std::make_unique<TestRuns>(run_count, record_count, partition_count, codec);
    local_source_ = std::make_unique<TestRunSource>(*runs_);
    locations_ = std::make_unique<fetch::RunLocationTable>(TestRuns::kSealHash, run_count);
    create_client(secret_);
  }

  void create_client(const net::ClusterSecret& secret) {
    const auto record_problem = [this](const proto::FetchProblem& problem) {
      const MutexLock lock(&mutex_);
      ++report_count_;
      unreachable_ids_.insert(problem.unreachable_worker_ids().begin(),
                              problem.unreachable_worker_ids().end());
    };
    client_ = std::make_unique<fetch::FetchClient>(
        fetch::FetchClientOptions{"reducer", serving_bytes_, 4, record_problem}, secret,
        local_source_->get_sweep());
  }

  Server& start_server(const std::string& worker_id, uint16_t port = 0) {
    Server& server = servers_.emplace_back(Server{std::make_unique<TestRunSource>(*runs_)});
    server.server = fetch::FetchServer::start({{"127.0.0.1", port}, worker_id, serving_bytes_},
                                              secret_, server.source->get_sweep())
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
    update.set_seal_hash(locations_->get_seal_hash());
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

  StatusCode fetch_window(const proto::Interval& interval = {}, int extra_record_count = 0) {
    return fetch_batch({interval}, extra_record_count);
  }

  // Fetches adjacent windows and, on success, compares them with the runs' records.
  // `extra_record_count` is added to the record count of the first.
  StatusCode fetch_batch(const std::vector<proto::Interval>& windows, int extra_record_count = 0,
                         size_t block_capacity_bytes = 16 * kMiB) {
    fetch::Batch::Shape shape{locations_->get_seal_hash(), runs_->get_run_names(),
                              TestRuns::kRecordSize};
    proto::FetchRequest cuts;
    *cuts.mutable_interval() = windows.back();
    cuts.mutable_interval()->clear_lower();
    for (const proto::Interval& window : windows) {
      const bool is_first = shape.record_counts.empty();
      shape.record_counts.push_back(runs_->count_records(window) +
                                    (is_first ? extra_record_count : 0));
      if (!window.has_lower()) continue;
      *(is_first ? cuts.mutable_interval()->mutable_lower() : cuts.add_inner_cuts()) =
          window.lower();
    }
    const AlignedBuffer memory =
        AlignedBuffer::allocate(std::ranges::max(shape.record_counts) * TestRuns::kRecordSize +
                                block_capacity_bytes)
            .value();
    const std::unique_ptr<fetch::Batch> batch = fetch::Batch::create(shape, memory.get_span());
    const AlignedBuffer staging = AlignedBuffer::allocate(kMiB).value();
    const Clock::time_point deadline = Clock::now() + kTimeout;
    const Result<fetch::FetchResult> result = client_->fetch_batch(
        {locations_.get(), &cuts, batch.get(), 1, staging.get_span(),
         [&] { return is_cancelled_ || Clock::now() > deadline; }, should_yield_, on_progress_});
    if (!result.ok()) return result.status().code();
    if (*result == fetch::FetchResult::kYielded) return kYielded;
    if (*result == fetch::FetchResult::kOverflowed) return kOverflowed;
    // The first window is read again at the end, as after a failed upload.
    for (size_t count = 0; count <= windows.size(); ++count) {
      const size_t index = count % windows.size();
      const fetch::SliceList slices = batch->read_window(index, staging.get_span()).value();
      for (uint32_t run_id = 0; run_id < runs_->get_run_count(); ++run_id) {
        EXPECT_TRUE(std::ranges::equal(slices.at(run_id), runs_->get_slice(run_id, windows[index])))
            << "run_id=" << run_id << " window_index=" << index;
      }
    }
    return StatusCode::kOk;
  }

  void expect_unreachable(const fetch::RunHolder& holder) {
    set_holders({holder});
    should_yield_ = [&] { return !unreachable_ids_.empty(); };
    EXPECT_EQ(fetch_window(), kYielded);
    EXPECT_EQ(unreachable_ids_, std::set{holder.worker_id});
  }

  void expect_lost_run(const fetch::RunHolder& holder, const TestRunSource& source,
                       uint32_t run_id) {
    set_holders({holder});
    should_yield_ = [&] { return !source.get_lost_run_ids().empty(); };
    EXPECT_EQ(fetch_window(), kYielded);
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
    request.set_seal_hash(locations_->get_seal_hash());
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
  std::function<void(uint64_t)> on_progress_ = [](uint64_t) {};
  bool is_cancelled_ = false;
  Mutex mutex_;
  std::set<std::string> unreachable_ids_;
  int report_count_ = 0;
};

}  // namespace rangesort::test_records
