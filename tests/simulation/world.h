// What all models share: time, the hardware, durable storage and the checkers.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/memory_layout.h"
#include "dataset/log_cache.h"
#include "dataset_checker.h"
#include "event_loop.h"
#include "input_checker.h"
#include "invariant_checker.h"
#include "loss_monitor.h"
#include "model_input.h"
#include "model_network.h"
#include "model_resource.h"
#include "model_run_storage.h"
#include "model_storage.h"
#include "waste_checker.h"

namespace rangesort::simulation {

class ModelClient;
class ModelCoordinator;
class ModelWorker;

// Rates per worker. A run has about 6 MB, so they give a task about a second, as real ones take.
inline constexpr double kLinkBytesPerMs = 30'000;
inline constexpr double kStoreBytesPerMs = 20'000;
inline constexpr double kProcessorBytesPerMs = 25'000;
inline constexpr double kDiskBytesPerMs = 30'000;
inline constexpr double kDiskSeekMs = 0.2;

inline constexpr uint64_t kLargeWorkerMemoryBytes = kMinWorkerMemoryBytes / 4 * 5;

inline constexpr const char* kInjectedFailure = "injected task failure";

struct WorldShape {
  int64_t worker_count = 1;
  int64_t workers_per_host = 2;
  int64_t large_worker_percent = 0;  // Of workers with a quarter more memory; then worker 0 has.
  int64_t coordinator_count = 1;
  std::vector<int64_t> file_record_counts;
  bool is_skewed = false;
  bool has_compressed_input = false;
  bool has_changing_input = false;
  bool has_write_cache = true;  // A write to scratch loads the disk, but does not wait for it.
  bool has_dataset = false;
  bool has_sorted_files = false;  // Which jobs take as the ranges of sorted outputs.
};

// The workers of a host share its links.
struct Host {
  ModelResource inbound_link;
  ModelResource outbound_link;
  std::vector<ModelWorker*> workers;
};

struct World {
  // `draw_shape` may use the loop's random numbers. Starts all processes but the clients.
  World(uint64_t seed, bool prints_trace, absl::FunctionRef<WorldShape(EventLoop&)> draw_shape);
  ~World();

  std::string draw_id() { return fmt::format("{:016x}", loop.draw_bits()); }
  // Counts an occurrence of `name`, and prints it in a traced run.
  void record_event(std::string_view name, std::string_view details = {});

  static World* current;  // For simulated_runtime.cc. One World exists at a time.

  EventLoop loop;
  bool is_traced;
  int64_t start_ms = loop.get_time();
  WorldShape shape;
  ModelNetwork network{loop};
  storage::MemoryStorage storage;
  ModelStorage coordinator_storage{*this};
  dataset::LogCache log_cache;  // Of all coordinators.
  ModelRunStorage run_storage{*this};
  ModelResource store{loop, kStoreBytesPerMs* static_cast<double>(shape.worker_count)};
  int64_t store_latency_ms = 10;  // Of a worker's request, before the store's slowdown.
  ModelInput input{loop,
                   storage,
                   shape.file_record_counts,
                   shape.is_skewed,
                   shape.has_compressed_input,
                   shape.has_sorted_files};
  InputChecker input_checker{*this};
  DatasetChecker dataset_checker{*this};
  InvariantChecker checker{storage, input, input_checker,
                           shape.has_dataset ? &dataset_checker : nullptr};
  WasteChecker waste{*this};
  LossMonitor losses{*this};
  std::deque<Host> hosts;
  std::vector<std::unique_ptr<ModelCoordinator>> coordinators;
  std::vector<std::unique_ptr<ModelWorker>> workers;  // A worker's node is its index.
  std::vector<std::unique_ptr<ModelClient>> clients;
  std::map<std::string, uint64_t, std::less<>> event_counts;
  std::function<void(std::string_view)> handle_event;  // Gets each event's name, unless it is null.

  // Rates of the faults that models draw themselves.
  struct FaultRates {
    int64_t storage_error_percent = 0;
    int64_t task_failure_percent = 0;
    int64_t duplicate_percent = 0;
    int64_t input_change_percent = 0;
    int64_t late_inspection_percent = 0;
    int64_t late_upload_percent = 0;
    int64_t protocol_pause_percent = 0;  // Before a step of a publication or of a transaction.
    int64_t late_manifest_percent = 0;
  } fault_rates;
  // Whether the only faults are crashes, which never justify a second copy of a run.
  bool has_only_crashes = false;
  bool has_only_input_changes = false;
  bool has_only_preemptions = false;  // Then no run with an object needs a map.
  bool discards_sample = false;
  bool has_commit_started = false;
  bool has_job_failed = false;
  // Files with a zstd window that only a large worker can decode.
  std::set<std::string> large_window_urls;
  std::string blocked_reason;        // Of the running job, as a leader last reported it.
  int64_t task_progress_ms = 0;      // When an attempt last progressed or succeeded.
  uint64_t max_slice_count = 0;      // Runs times ranges, of any seal.
  uint64_t state_restore_count = 0;  // A restore takes longer than any request in transit.
};

}  // namespace rangesort::simulation
