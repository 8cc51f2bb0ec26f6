// Plays one holder's side of a large reduce phase: reducers take ranges in key order, fetch their
// slices and sleep for the upload. bench/sweep.py runs it with a limited disk and page cache.
#include <fcntl.h>

#include "base/memory_layout.h"
#include "fetch/fetch_client.h"
#include "fetch/fetch_server.h"
#include "fetch/test_runs.h"
#include "proto/fetch.pb.h"

namespace rangesort::test_records {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr uint32_t kRunCount = 14;
constexpr size_t kReducerCount = 500;

struct Workload {
  size_t range_count;
  size_t batches_per_range;
  size_t slice_record_count;  // Of one run in one batch.
  Seconds upload_time;        // The mean of one batch; each varies by up to a quarter.
  Seconds request_spread;     // A reducer's requests to its holders are spread over this time.
  uint64_t read_cache_bytes;
};

void measure_workload(const Workload& workload) {
  const size_t batch_count = workload.range_count * workload.batches_per_range;
  const size_t record_count = batch_count * workload.slice_record_count;
  TestRuns runs(kRunCount, record_count, batch_count, run::BlockCodec::kNone);
  runs.read_cache_bytes = workload.read_cache_bytes;
  TestRunSource source(runs);
  const net::ClusterSecret secret = net::ClusterSecret::create("0123456789abcdef").value();
  const uint64_t serving_bytes = compute_memory_layout(256 * kMiB, 1).serving_bytes;
  const net::Address address = {"127.0.0.1", 0};
  const fetch::FetchServerOptions options = {address, "holder", serving_bytes, 1, false};
  const auto server = fetch::FetchServer::start(options, secret, source.get_sweep()).value();
  proto::RunLocations update;
  update.set_seal_hash(TestRuns::kSealHash);
  update.add_holders()->set_worker_id("holder");
  update.mutable_holders(0)->set_address(net::format_address(server->get_address()));
  for (uint32_t run_id = 0; run_id < kRunCount; ++run_id) {
    update.add_locations()->set_run_id(run_id);
    update.mutable_locations()->rbegin()->add_holder_indexes(0);
    const run::RunReader& reader = *runs.get_reader(run_id);
    RS_CHECK(reader.load_cut_index().ok());
    RS_CHECK(::fsync(reader.get_file_descriptor()) == 0);
    ::posix_fadvise(reader.get_file_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  }
  fetch::RunLocationTable locations(update.seal_hash(), kRunCount);
  RS_CHECK(locations.apply_update(update).ok());

  const auto fetch_batch = [&](fetch::FetchClient& client, size_t batch_index) {
    proto::FetchRequest cuts;
    *cuts.mutable_interval() = runs.make_interval(
        batch_index * workload.slice_record_count,
        std::min((batch_index + 1) * workload.slice_record_count, record_count - 1));
    const uint64_t count = runs.count_records(cuts.interval());
    const auto memory = AlignedBuffer::allocate(kMiB + count * TestRuns::kRecordSize).value();
    const auto batch = fetch::Batch::create(
        {update.seal_hash(), runs.get_run_names(), TestRuns::kRecordSize, {count}},
        memory.get_span().subspan(kMiB));
    const auto return_false = [] { return false; };
    RS_CHECK(client
                 .fetch_batch({&locations, &cuts, batch.get(), 1, memory.get_span().first(kMiB),
                               return_false, return_false})
                 .ok());
  };
  fmt::print("started\n");
  std::fflush(stdout);
  const auto start_time = std::chrono::steady_clock::now();
  std::atomic<size_t> next_range_index = 0;
  const auto reduce_ranges = [&] {
    const auto client = std::make_unique<fetch::FetchClient>(
        fetch::FetchClientOptions{"reducer", serving_bytes, 1, [](const auto&) {}}, secret,
        source.get_sweep());
    for (size_t index = 0; (index = next_range_index++) < workload.range_count;) {
      Random random(index);
      std::uniform_real_distribution fraction;
      for (size_t count = 0; count < workload.batches_per_range; ++count) {
        std::this_thread::sleep_for(workload.request_spread * fraction(random));
        fetch_batch(*client, index * workload.batches_per_range + count);
        std::this_thread::sleep_for(workload.upload_time * (0.75 + fraction(random) / 2));
      }
    }
  };
  std::vector<std::jthread> reducers(kReducerCount);
  for (std::jthread& reducer : reducers) reducer = std::jthread(reduce_ranges);
  reducers.clear();
  fmt::print("seconds={:.1f} run_bytes={}\n",
             Seconds(std::chrono::steady_clock::now() - start_time).count(),
             kRunCount * record_count * TestRuns::kRecordSize);
}

}  // namespace
}  // namespace rangesort::test_records

int main(int argument_count, char** arguments) {
  if (argument_count != 7) {
    fmt::print(stderr,
               "Usage: {} RANGES BATCHES_PER_RANGE SLICE_RECORDS UPLOAD_SECONDS "
               "SPREAD_SECONDS CACHE_MIB\n",
               arguments[0]);
    return 2;
  }
  rangesort::test_records::measure_workload(
      {std::stoul(arguments[1]), std::stoul(arguments[2]), std::stoul(arguments[3]),
       rangesort::test_records::Seconds(std::stod(arguments[4])),
       rangesort::test_records::Seconds(std::stod(arguments[5])),
       std::stoul(arguments[6]) * rangesort::kMiB});
}
