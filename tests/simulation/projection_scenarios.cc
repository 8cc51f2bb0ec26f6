#include "projection_scenarios.h"

namespace rangesort::simulation {
namespace {

// What cluster_floor measured for one VM, in bytes per second. Each kind of transfer ran alone.
constexpr double kFloorGetRate = 158e6;
constexpr double kFloorPutRate = 97e6;
constexpr double kFloorExchangeRate = 167e6;
constexpr double kFloorRequestBytes = 64 * kMiB;
// The busy share of the CPUs at those rates. Fitted, within the observed 0.75 to 0.98.
constexpr double kFloorCpuUtilization = 0.8;

// 125 VMs that also run the store, and whose network tunnels use their CPUs.
Scenario create_vm_scenario() {
  Scenario scenario{.input_bytes = 500e9, .input_file_count = 3907};
  CostModel& costs = scenario.costs;
  costs.host_count = 125;
  costs.workers_per_host = 8;
  costs.memory_bytes = 256 * kMiB;
  costs.thread_count = 1;
  costs.cpu_count = 2;
  costs.host_speed_ratio = 2;
  costs.page_cache_bytes = 4e9;
  costs.stored_fraction = 92e9 / scenario.input_bytes;
  costs.disk_count = 1;
  costs.disk_rate = 2e9;
  costs.seek_seconds = 0;
  const double request_overhead = 1 + costs.store_request_bytes / kFloorRequestBytes;
  costs.get_rate = kFloorGetRate * request_overhead;
  costs.put_rate = kFloorPutRate * request_overhead;
  const double busy_cpu_count = kFloorCpuUtilization * costs.cpu_count;
  costs.get_cpu_cost = busy_cpu_count / costs.get_rate;
  costs.put_cpu_cost = busy_cpu_count / costs.put_rate;
  costs.exchange_cpu_cost = busy_cpu_count / kFloorExchangeRate;
  costs.fetch_request_cpu_seconds = 2.8e-3;  // Includes the slices.
  costs.slice_cpu_seconds = 0;
  return scenario;
}

}  // namespace

std::map<std::string, Scenario> create_measured_scenarios() {
  Scenario small_workers = create_vm_scenario();
  small_workers.measured_seconds = 76;

  Scenario large_workers = create_vm_scenario();
  large_workers.costs.workers_per_host = 1;
  large_workers.costs.memory_bytes = 2 * kGiB;
  large_workers.costs.thread_count = 2;
  large_workers.costs.stored_fraction = 82e9 / large_workers.input_bytes;
  large_workers.measured_seconds = 74.6;

  Scenario capped_cache = create_vm_scenario();
  capped_cache.costs.page_cache_bytes = 128 * kMiB;
  capped_cache.costs.max_reads_per_second = 150;
  capped_cache.measured_seconds = 84.3;

  // Compressible records, with zstd at both ends, so that the store and the links are idle. The CPU
  // costs are from the task times of rangesort 1.1, whose plan and rebalancing differed.
  Scenario full_size = create_vm_scenario();
  full_size.input_bytes = 40e12;
  full_size.input_file_count = 16'000;
  full_size.death_progress = {0.7};
  full_size.costs = {.host_count = 250,
                     .memory_bytes = 12 * kGiB,
                     .thread_count = 4,
                     .cpu_count = 4,
                     .host_speed_ratio = 2,
                     .page_cache_bytes = 4e9,
                     .link_rate = 50 * kFloorExchangeRate,
                     .stored_fraction = 0.023,
                     .disk_count = 1,
                     .disk_rate = 2e9,
                     .seek_seconds = 0,
                     .store_request_bytes = 0,
                     .sort_cpu_cost = 3.1e-9,
                     .merge_cpu_cost = 2.2e-9,
                     .get_cpu_cost = 0,
                     .put_cpu_cost = 0,
                     .exchange_cpu_cost = full_size.costs.exchange_cpu_cost,
                     .fetch_request_cpu_seconds = full_size.costs.fetch_request_cpu_seconds,
                     .slice_cpu_seconds = 30e-6};

  return {{"full-size", full_size},
          {"small-workers", small_workers},
          {"large-workers", large_workers},
          {"capped-cache", capped_cache}};
}

}  // namespace rangesort::simulation
