// Prints the CPU time, of reducer and holders together, that fetching costs with each connection
// strategy. Runs are in the page cache.
#include <ctime>

#include "base/memory_layout.h"
#include "fetch/fetch_client.h"
#include "fetch/fetch_server.h"
#include "fetch/test_runs.h"
#include "proto/fetch.pb.h"

namespace rangesort::test_records {
namespace {

constexpr uint32_t kHolderCount = 32;
constexpr uint32_t kRunCount = 4 * kHolderCount;
constexpr size_t kPartitionCount = 4;

struct Strategy {
  const char* name;
  bool use_unix_socket;
  bool keep_connections;
};

void measure_strategy(const TestRuns& runs, size_t slice_record_count, const Strategy& strategy) {
  const net::ClusterSecret secret = net::ClusterSecret::create("0123456789abcdef").value();
  const MemoryLayout layout = compute_memory_layout(256 * kMiB, 1);
  TestRunSource source(runs);
  std::vector<std::unique_ptr<fetch::FetchServer>> servers;
  proto::RunLocations update;
  update.set_seal_hash(TestRuns::kSealHash);
  for (uint32_t index = 0; index < kHolderCount; ++index) {
    const fetch::FetchServerOptions options{
        {"127.0.0.1", 0}, std::to_string(index), layout.serving_bytes, 1, strategy.use_unix_socket};
    servers.push_back(fetch::FetchServer::start(options, secret, source.get_sweep()).value());
    proto::RunLocations::Holder& holder = *update.add_holders();
    holder.set_holder_index(index);
    holder.set_worker_id(options.worker_id);
    holder.set_address(net::format_address(servers.back()->get_address()));
  }
  for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
    proto::RunLocations::Location& location = *update.add_locations();
    location.set_run_id(run_id);
    location.add_holder_indexes(run_id % kHolderCount);
  }
  fetch::RunLocationTable locations(update.seal_hash(), kRunCount);
  RS_CHECK(locations.apply_update(update).ok());

  const auto create_client = [&] {
    return std::make_unique<fetch::FetchClient>(
        fetch::FetchClientOptions{"reducer", layout.serving_bytes, 1, [](const auto&) {}}, secret,
        source.get_sweep());
  };
  std::unique_ptr<fetch::FetchClient> client = create_client();
  const proto::Interval interval = runs.make_interval(slice_record_count, 2 * slice_record_count);
  const uint64_t record_count = runs.count_records(interval);
  const auto window = AlignedBuffer::allocate(record_count * TestRuns::kRecordSize).value();
  const auto staging = AlignedBuffer::allocate(get_staging_bytes(layout.slot_bytes)).value();
  const auto return_false = [] { return false; };
  proto::FetchRequest cuts;
  *cuts.mutable_interval() = interval;
  const auto fetch_window = [&] {
    if (!strategy.keep_connections) client = create_client();
    const std::unique_ptr<fetch::Batch> batch = fetch::Batch::create(
        {update.seal_hash(), runs.get_run_names(), TestRuns::kRecordSize, {record_count}},
        window.get_span());
    RS_CHECK(client
                 ->fetch_batch({&locations, &cuts, batch.get(), 1, staging.get_span(), return_false,
                                return_false})
                 .ok());
    return batch->read_window(0, staging.get_span()).value();
  };

  const fetch::SliceList slices = fetch_window();
  for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
    RS_CHECK(std::ranges::equal(slices[run_id], runs.get_slice(run_id, interval)));
  }
  const std::clock_t start_time = std::clock();
  double window_count = 0;
  while (std::clock() - start_time < CLOCKS_PER_SEC / 2) {
    fetch_window();
    ++window_count;
  }
  const double seconds_per_window = (std::clock() - start_time) / window_count / CLOCKS_PER_SEC;
  fmt::print("{:>11} {:<17} {:>10.2f} {:>14.0f}\n", slice_record_count * TestRuns::kRecordSize,
             strategy.name, seconds_per_window / window.size() * 1e9,
             seconds_per_window / kHolderCount * 1e6);
}

}  // namespace
}  // namespace rangesort::test_records

int main() {
  using namespace rangesort::test_records;
  fmt::print("slice_bytes strategy            cpu_s/GB cpu_us/request\n");
  for (const size_t slice_record_count : {50, 300, 10'000}) {
    const TestRuns runs(kRunCount, slice_record_count * kPartitionCount, kPartitionCount,
                        rangesort::run::BlockCodec::kNone);
    for (const Strategy& strategy : {Strategy{"unix, persistent", true, true},
                                     {"unix, per request", true, false},
                                     {"tls, persistent", false, true},
                                     {"tls, per request", false, false}}) {
      measure_strategy(runs, slice_record_count, strategy);
    }
  }
}
