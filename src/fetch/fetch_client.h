#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <semaphore>
#include <span>
#include <string>

#include "base/status.h"
#include "fetch/batch.h"
#include "fetch/disk_sweep.h"
#include "fetch/fetch_connection_pool.h"
#include "fetch/fetch_limits.h"
#include "fetch/run_location_table.h"
#include "net/cluster_secret.h"
#include "proto/fetch.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::fetch {

struct FetchClientOptions {
  std::string worker_id;         // Runs that this worker holds are read without a socket.
  uint64_t serving_bytes = 0;    // As in FetchServerOptions.
  uint32_t max_batch_count = 1;  // The largest number of concurrent fetch_batch calls.
  // Called on a thread inside fetch_batch, about once a second while a holder is unreachable.
  std::function<void(const proto::FetchProblem&)> report_problem;
};

struct BatchRequest {
  const RunLocationTable* locations = nullptr;
  // Has the batch's interval and inner cuts.
  const proto::FetchRequest* cuts = nullptr;
  Batch* batch = nullptr;
  double stored_fraction = 1;    // The expected size of blocks, divided by that of their records.
  std::span<std::byte> staging;  // At least 640 KiB; free again once fetch_batch returns.
  // Both are polled on the calling thread about every 100 ms. should_yield is polled only while
  // some run has no holder that sends data.
  std::function<bool()> is_cancelled;
  std::function<bool()> should_yield;
  // Gets the number of newly received records. These add up to at most those of the batch.
  std::function<void(uint64_t record_count)> on_progress = [](uint64_t) {};
};

enum class FetchResult {
  kComplete,
  kYielded,     // should_yield returned true.
  kOverflowed,  // See Batch::get_overflow_fraction.
};

// Fetches batches for all reducers of one worker, which share its connections. Thread-safe.
class FetchClient {
 public:
  // `local_sweep` has the runs of this worker, and must outlive the client.
  FetchClient(FetchClientOptions options, const net::ClusterSecret& secret, DiskSweep& local_sweep);

  // Fills `request.batch` with the checksum-verified slices of all runs. Works on the calling
  // thread. Retries every fetch failure for as long as it takes, so the only errors are:
  //   kCancelled  is_cancelled returned true
  //   kDataLoss   the slices do not add up to the record counts of the windows
  Result<FetchResult> fetch_batch(const BatchRequest& request);

 private:
  class BatchFetch;

  const FetchClientOptions options_;
  DiskSweep& local_sweep_;
  const FetchLimits limits_;
  const size_t max_transfer_count_ = limits_.get_transfer_count(options_.max_batch_count);
  const size_t fan_out_count_ = limits_.get_fan_out_count();
  FetchConnectionPool pool_;
  std::counting_semaphore<> fan_out_permits_;  // Each allows fan_out_count_ requests.
  std::atomic<uint64_t> batch_count_ = 0;
};

}  // namespace rangesort::fetch
