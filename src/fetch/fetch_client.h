#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"
#include "fetch/batch.h"
#include "fetch/disk_sweep.h"
#include "fetch/run_location_table.h"
#include "net/cluster_secret.h"

namespace rangesort::proto {
class FetchProblem;
class FetchRequest;
}  // namespace rangesort::proto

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
  static std::unique_ptr<FetchClient> create(const FetchClientOptions& options,
                                             const net::ClusterSecret& secret,
                                             DiskSweep& local_sweep);

  virtual ~FetchClient() = default;

  // Fills `request.batch` with the checksum-verified slices of all runs. Works on the calling
  // thread. Retries every fetch failure for as long as it takes, so the only errors are:
  //   kCancelled  is_cancelled returned true
  //   kDataLoss   the slices do not add up to the record counts of the windows
  virtual Result<FetchResult> fetch_batch(const BatchRequest& request) = 0;
};

}  // namespace rangesort::fetch
