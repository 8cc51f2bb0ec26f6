#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "fetch/run_location_table.h"
#include "fetch/run_source.h"
#include "net/cluster_secret.h"

namespace rangesort::proto {
class FetchProblem;
class Interval;
}  // namespace rangesort::proto

namespace rangesort::fetch {

struct FetchClientOptions {
  std::string worker_id;          // Runs that this worker holds are read without a socket.
  uint64_t serving_bytes = 0;     // As in FetchServerOptions.
  uint32_t max_window_count = 1;  // The largest number of concurrent fetch_window calls.
  // Called on a thread inside fetch_window, about once a second while a holder is unreachable.
  std::function<void(const proto::FetchProblem&)> report_problem;
};

struct WindowRequest {
  const RunLocationTable* locations = nullptr;
  const proto::Interval* interval = nullptr;
  uint64_t record_count = 0;
  uint32_t record_size = 0;
  std::span<std::byte> window;   // At least record_count * record_size bytes.
  std::span<std::byte> staging;  // At least 640 KiB; free again once fetch_window returns.
  // Both are polled on the calling thread about every 100 ms. should_yield is polled only while
  // some run has no holder that sends data.
  std::function<bool()> is_cancelled;
  std::function<bool()> should_yield;
  // Gets the number of newly decoded records. These add up to at most record_count.
  std::function<void(uint64_t record_count)> on_progress = [](uint64_t) {};
};

// By run id: each run's records in the interval of a window.
using SliceList = std::vector<std::span<const std::byte>>;

// Fetches windows for all reducers of one worker, which share its connections. Thread-safe.
class FetchClient {
 public:
  // `local_runs` must outlive the client.
  static std::unique_ptr<FetchClient> create(const FetchClientOptions& options,
                                             const net::ClusterSecret& secret,
                                             RunSource& local_runs);

  virtual ~FetchClient() = default;

  // Returns the slices, decoded, checksum-verified and stored in `request.window`; or nothing if
  // should_yield returned true. Works on the calling thread. Retries every fetch failure for as
  // long as it takes, so the only errors are:
  //   kCancelled  is_cancelled returned true
  //   kDataLoss   the slices do not add up to `request.record_count`
  virtual Result<std::optional<SliceList>> fetch_window(const WindowRequest& request) = 0;
};

}  // namespace rangesort::fetch
