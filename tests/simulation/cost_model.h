// The hardware and the unit costs of a projection. Sources of the values: journal/projection.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "base/memory_layout.h"
#include "event_loop.h"
#include "fetch/fetch_limits.h"

namespace rangesort::simulation {

// Of the coordinator's requests. The defaults are those of the slower of two clusters of VMs.
struct RequestLatencies {
  double read_seconds = 0.1;
  double write_seconds = 0.2;
  double list_seconds = 0.27;       // Of a few keys.
  double page_seconds = 0.43;       // Of up to 1,000 keys.
  double max_page_concurrency = 3;  // Further concurrent pages only slow each other down.
};

// The defaults describe a server with hard disks, and incompressible records. Rates are in bytes
// per second, for one host of mean speed.
struct CostModel {
  static constexpr uint32_t kRecordSize = 100;
  static constexpr uint32_t kKeySize = 28;

  uint32_t host_count = 250;
  uint32_t workers_per_host = 1;
  uint64_t memory_bytes = 24 * kGiB;  // Of one worker.
  uint32_t thread_count = 16;         // Of one worker.
  uint32_t cpu_count = 16;
  double host_speed_ratio = 1;        // The fastest host's speed, divided by the slowest's.
  double background_cpu_share = 0;    // What a host uses without a job.
  uint64_t open_file_limit = 65'536;  // As in deploy/rangesort-worker.service.
  double page_cache_bytes = 5e9;      // What 32 GB leave after the worker and the kernel.
  double link_rate = 1e9;             // In each direction.
  double stored_fraction = 1;         // The size of runs, divided by that of their records.
  double input_fraction = 1;          // The same for the input files,
  double output_fraction = 1;         // and for the output files.
  // Keys are uneven in a way that the sample misses: it sees only the lower half of the order.
  bool has_biased_sample = false;
  // Blocks that a merge reads to locate a cut within a file. Clustered keys need up to the binary
  // logarithm of the file's block count.
  double probes_per_cut = 3;
  // The source files of each merged output, if one was withdrawn and its source column is read.
  uint32_t source_count = 0;
  bool has_read_back = true;  // False only for a measured job whose commit did not read its output.

  uint32_t disk_count = 4;
  double disk_rate = 150e6;  // Of one disk.
  double seek_seconds = 0.008;
  double max_reads_per_second = INFINITY;

  double get_rate = INFINITY;  // The store's limits, without the cost of requests.
  double put_rate = INFINITY;
  double store_request_bytes = 6e6;     // A request costs as much CPU and store time as this data.
  double store_latency_seconds = 0.03;  // Of a worker's request.
  bool hosts_run_store = false;
  double store_stall_seconds = 0;  // After the loss of a host, if hosts also run the store.
  RequestLatencies request_latencies;

  // CPU seconds per byte. Sorting and merging each use one thread.
  double sort_cpu_cost = 1.95e-9;
  double merge_cpu_cost = 1.95e-9;
  double verify_cpu_cost = 0.6e-9;         // Of the read-back, per stored byte.
  double external_read_cpu_cost = 0.9e-9;  // To decode and check a sorted output's blocks.
  double get_cpu_cost = 0.6e-9;
  double put_cpu_cost = 0.6e-9;
  double exchange_cpu_cost = 1.2e-9;  // Per stored byte, at both ends together.
  double fetch_request_cpu_seconds = 0.35e-3;
  double slice_cpu_seconds = 25e-6;         // On the reducer's thread.
  double served_slice_cpu_seconds = 15e-6;  // On the holder, as is the next.
  double edge_cpu_seconds = 25e-6;          // For each cut that is no hint, and so divides a block.
  double query_step_cpu_seconds = 15e-9;    // For each cut and each indexed key of a run.

  // Constants of src/fetch and src/run. They vary only to evaluate a change to those.
  uint64_t max_read_bytes = 2 * kMiB;
  std::optional<uint64_t> sweep_thread_count;
  uint64_t max_load_bytes = 8 * kMiB;
  uint32_t max_load_range_count = 128;

  // Fetches are simulated in detail at the holders of this many hosts, which represent all.
  uint32_t sampled_host_count = 32;

  fetch::FetchLimits get_fetch_limits() const {
    return {compute_memory_layout(memory_bytes, thread_count).serving_bytes, open_file_limit};
  }

  // Returns the mean number of busy servers in a closed network: each thread of the sweep reads
  // from a random disk.
  double compute_busy_disk_count() const {
    const auto reader_count = static_cast<double>(
        sweep_thread_count.value_or(get_fetch_limits().get_sweep_thread_count(thread_count)));
    return disk_count * reader_count / (disk_count + reader_count - 1);
  }

  // Returns the time of one disk for reading `size_bytes` in pieces of `read_bytes`.
  double compute_read_seconds(double size_bytes, double read_bytes) const {
    return size_bytes / read_bytes *
           std::max(seek_seconds + read_bytes / disk_rate, disk_count / max_reads_per_second);
  }
};

// Serves requests in arrival order.
class SharedResource {
 public:
  // Returns the time at which the request is complete, in milliseconds.
  double reserve_time(const EventLoop& loop, double seconds) {
    busy_seconds_ += seconds;
    return free_ms_ = std::max(free_ms_, static_cast<double>(loop.get_time())) + 1000 * seconds;
  }
  double get_busy_seconds() const { return busy_seconds_; }

 private:
  double free_ms_ = 0;
  double busy_seconds_ = 0;
};

inline int64_t compute_delay_ms(const EventLoop& loop, double end_time_ms) {
  return std::max<int64_t>(0, std::llround(end_time_ms) - loop.get_time());
}

}  // namespace rangesort::simulation
