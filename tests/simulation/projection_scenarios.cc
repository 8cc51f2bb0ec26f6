#include "projection_scenarios.h"

namespace rangesort::simulation {
namespace {

constexpr double kFloorRequestBytes = 64 * kMiB;
// The busy share of the CPUs at those rates. Fitted, within the observed 0.75 to 0.98.
constexpr double kFloorCpuUtilization = 0.83;

// The default latencies are those of VMs with this floor. They were 2.5 times shorter at 161 MB/s.
constexpr double kDefaultLatencyGetRate = 103e6;

RequestLatencies estimate_latencies(const FloorRates& floor) {
  const double factor = std::pow(kDefaultLatencyGetRate / floor.get_rate, 2);
  RequestLatencies latencies;
  for (double* seconds : {&latencies.read_seconds, &latencies.write_seconds,
                          &latencies.list_seconds, &latencies.page_seconds}) {
    *seconds *= factor;
  }
  return latencies;
}

// VMs that also run the store, and whose network tunnels use their CPUs.
CostModel create_vm_costs(uint32_t host_count, uint32_t cpu_count, const FloorRates& floor) {
  CostModel costs = {.host_count = host_count,
                     .cpu_count = cpu_count,
                     .host_speed_ratio = 2,
                     .background_cpu_share = 0.1,
                     .page_cache_bytes = 4e9,
                     .has_read_back = false,
                     .disk_count = 1,
                     .disk_rate = 2e9,
                     .seek_seconds = 0,
                     .hosts_run_store = true,
                     .store_stall_seconds = 28,
                     .request_latencies = estimate_latencies(floor),
                     .fetch_request_cpu_seconds = 2e-3};
  // A busy store takes twice as long as the one that answers the coordinator between phases.
  costs.store_latency_seconds = 2 * costs.request_latencies.read_seconds;
  const double request_overhead = 1 + costs.store_request_bytes / kFloorRequestBytes;
  costs.get_rate = floor.get_rate * request_overhead;
  costs.put_rate = floor.put_rate * request_overhead;
  const double busy_cpu_count = (kFloorCpuUtilization - costs.background_cpu_share) * cpu_count;
  costs.get_cpu_cost = busy_cpu_count / costs.get_rate;
  costs.put_cpu_cost = busy_cpu_count / costs.put_rate;
  costs.exchange_cpu_cost = busy_cpu_count / floor.exchange_rate;
  return costs;
}

// 4 GB of raw scan events for each VM of 2 cores and 8 workers.
Scenario create_scan_event_job(uint32_t host_count, const FloorRates& floor,
                               std::optional<double> seconds) {
  Scenario scenario = {.input_bytes = host_count * 4e9,
                       .input_file_count = host_count * 3907 / 125,
                       .costs = create_vm_costs(host_count, 2, floor),
                       .measured_seconds = seconds};
  scenario.costs.workers_per_host = 8;
  scenario.costs.memory_bytes = 256 * kMiB;
  scenario.costs.thread_count = 1;
  scenario.costs.stored_fraction = 0.184;
  return scenario;
}

// From gzip to zstd. The CPU costs are those of the job on 32 VMs.
Scenario compress_job(Scenario scenario, double seconds) {
  scenario.costs.input_fraction = 0.235;
  scenario.costs.output_fraction = 0.099;
  scenario.costs.sort_cpu_cost += 4.3e-9;
  scenario.costs.merge_cpu_cost += 2.8e-9;
  scenario.costs.has_biased_sample = true;  // Only the heads of the files are sampled.
  scenario.measured_seconds = seconds;
  return scenario;
}

// 160 GB of counter-ids, from zstd to zstd, for each VM of 4 cores. One VM is destroyed. All costs,
// and the size of a run, are those of the job on 64 VMs.
Scenario create_counter_id_job(double input_bytes, uint32_t host_count, uint32_t range_count,
                               double seconds) {
  constexpr double kRunBytes = 1.817e9;
  Scenario scenario = {.input_bytes = input_bytes,
                       .input_file_count = static_cast<uint32_t>(input_bytes / kRunBytes),
                       .range_count = range_count,
                       .death_progress = {0.68},
                       .costs = create_vm_costs(host_count, 4, {213e6, 154e6, 210e6}),
                       .measured_seconds = seconds};
  CostModel& costs = scenario.costs;
  costs.memory_bytes = 12 * kGiB;
  costs.thread_count = 4;
  costs.page_cache_bytes = 0.8e9;
  costs.stored_fraction = 0.0215;
  costs.input_fraction = 0.02;
  costs.output_fraction = 0.0193;
  costs.has_biased_sample = true;
  costs.sort_cpu_cost = 2.0e-9;
  costs.merge_cpu_cost = 1.75e-9;
  return scenario;
}

}  // namespace

Scenario create_export_job(const FloorRates& floor, std::optional<double> seconds) {
  Scenario scenario = create_scan_event_job(125, floor, seconds);
  scenario.input_file_count = 2004;
  scenario.sorted_output_count = 1;
  CostModel& costs = scenario.costs;
  costs.input_fraction = costs.output_fraction = 0.097;
  costs.source_count = 2000;
  costs.has_read_back = true;
  // The reducers of an earlier export took 1.9 s/GB. Decoding is a third of that.
  costs.external_read_cpu_cost = 0.6e-9;
  costs.merge_cpu_cost = 1.3e-9;
  return scenario;
}

std::map<std::string, Scenario> create_measured_scenarios() {
  const Scenario small_workers = create_scan_event_job(125, {158e6, 97e6, 167e6}, 76);

  Scenario large_workers = small_workers;
  large_workers.costs.workers_per_host = 1;
  large_workers.costs.memory_bytes = 2 * kGiB;
  large_workers.costs.thread_count = 2;
  large_workers.costs.stored_fraction = 0.164;
  large_workers.measured_seconds = 74.6;

  Scenario capped_cache = small_workers;
  capped_cache.costs.page_cache_bytes = 128 * kMiB;
  capped_cache.costs.max_reads_per_second = 150;
  capped_cache.measured_seconds = 84.3;

  // The rates of 32 VMs of the same kind, scaled to the floor of 93 s that was recorded.
  const Scenario raw_depot_files = create_scan_event_job(125, {107e6, 77e6, 194e6}, 118.1);

  const Scenario few_hosts = create_scan_event_job(32, {119e6, 85e6, 215e6}, 94.5);

  // The log of this job shows that the runs of nine more holders were recomputed, after verdicts
  // that they were slow or unreachable. Like the destroyed VM, that is an input and not a
  // prediction.
  Scenario full_size = create_counter_id_job(40e12, 250, 17'000, 399.1);
  full_size.holder_loss_progress = {0.5, 0.55, 0.6, 0.65, 0.75, 0.8, 0.85, 0.9, 0.95};

  Scenario first_export = create_export_job({103e6, 81e6, 163e6}, 46.3);
  first_export.relists_sorted_outputs = true;

  // Parameters have their values from the calibration jobs only. The time of 10 TB lacks the
  // 65 s of listing, commit and cleanup that the next build no longer had.
  return {{"calibration-small-workers", small_workers},
          {"calibration-large-workers", large_workers},
          {"calibration-capped-cache", capped_cache},
          {"calibration-raw", few_hosts},
          {"calibration-gzip", compress_job(few_hosts, 49.2)},
          {"calibration-10tb", create_counter_id_job(10e12, 64, 4608, 277)},
          {"calibration-export", first_export},
          {"validation-raw", raw_depot_files},
          {"validation-gzip", compress_job(raw_depot_files, 64.5)},
          {"validation-40tb", full_size}};
}

}  // namespace rangesort::simulation
