#include "scenarios.h"

#include "faults.h"
#include "model_client.h"
#include "seeded_run.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kTimeoutMs = 900'000;
constexpr int64_t kForeverMs = 2 * kTimeoutMs;
// Nearly fills the memory of a task.
constexpr int64_t kRecordsPerMap = 80;

WorldShape make_shape(int64_t worker_count, int64_t map_count, int64_t workers_per_host = 1) {
  return {.worker_count = worker_count,
          .workers_per_host = workers_per_host,
          .file_record_counts = {map_count * kRecordsPerMap}};
}

WorldShape make_small_file_shape() {
  WorldShape shape = make_shape(4, 7);
  shape.file_record_counts.insert(shape.file_record_counts.end(), kRecordsPerMap, 1);
  return shape;
}

void wait_for_event(World& world, std::string_view name) {
  while (!world.event_counts.contains(name)) world.loop.sleep_for(1);
}

void stall_disks_in_reduce(World& world, int64_t duration_ms) {
  wait_for_event(world, "REDUCE_TASK");
  stall_all_disks(world, duration_ms);
}

void slow_disks_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  slow_all_disks(world, 20);
}

void block_one_reducer(World& world) {
  block_outbound_fetches(world, *world.workers[1], kForeverMs);
}

void pause_worker_with_tight_scratch(World& world) {
  for (const auto& worker : world.workers) {
    worker->get_hardware().scratch_bytes =
        world.input.get_record_count() * kRecordSize * 12 / 10 / world.workers.size();
  }
  wait_for_event(world, "REDUCE_TASK");
  world.loop.pause_process(world.workers[0]->get_process(), 4000);
}

void restart_all_but_full_worker(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  world.workers[0]->get_hardware().scratch_full_until_ms = world.loop.get_time() + kForeverMs;
  const std::vector<ModelWorker*> workers = get_all_workers(world);
  for (ModelWorker* worker : Workers(workers).subspan(1)) worker->kill_process(/*is_silent=*/false);
  world.loop.sleep_for(8000);
  for (ModelWorker* worker : workers) worker->start_process();
}

void destroy_host_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  world.loop.sleep_for(500);
  for (ModelWorker* worker : world.hosts[1].workers) worker->kill_process(/*is_silent=*/true);
}

}  // namespace

std::span<const Scenario> get_scenarios() {
  static const std::vector<Scenario> scenarios = {
      {"no-fault", "A reference for the others", make_shape(100, 200, 2), [](World&) {}, 900},
      {"stalled-disks", "All 16 scratch disks stall for 8 s in the reduce phase",
       make_shape(16, 32), [](World& world) { stall_disks_in_reduce(world, 8000); }, 900},
      {"stalled-disks-large", "All 100 scratch disks stall for 40 s in the reduce phase",
       make_shape(100, 200), [](World& world) { stall_disks_in_reduce(world, 40'000); }, 900},
      {"slow-disks", "All 16 scratch disks are 20 times slower in the reduce phase",
       make_shape(16, 224), slow_disks_in_reduce, 900},
      {"slow-disks-large", "All 128 scratch disks are 20 times slower in the reduce phase",
       make_shape(128, 640), slow_disks_in_reduce, 900},
      {"slow-links", "The links of all 16 hosts are 20 times slower", make_shape(64, 256, 4),
       [](World& world) { slow_all_links(world, 20); }, 900},
      {"slow-store", "The store becomes 30 times slower in the map phase", make_shape(32, 256, 2),
       [](World& world) {
         wait_for_event(world, "MAP_TASK");
         world.loop.sleep_for(2000);
         world.store.set_slowdown(30);
       },
       900},
      {"saturated-cpus", "All processors are 20 times slower, and heartbeats up to 3 s late",
       make_shape(32, 256, 2), [](World& world) { saturate_all_processors(world, 20); }, 900},
      {"isolated-reducer", "One of 40 workers cannot connect to its peers", make_shape(40, 400),
       block_one_reducer, 900, 0},
      {"isolated-reducer-large", "One of 150 workers cannot connect to its peers",
       make_shape(150, 900), block_one_reducer, 900, 0},
      {"pause-with-full-scratch",
       "Scratch is 1.2 times the input, and one of 4 workers pauses for 4 s", make_shape(4, 16),
       pause_worker_with_tight_scratch, 900, 16},
      {"restart-with-full-scratch", "One of 4 workers is full while the others restart",
       make_shape(4, 16), restart_all_but_full_worker, 900, 16},
      {"slow-map", "One map reads 80 small files, and each request takes 600 ms",
       make_small_file_shape(), [](World& world) { world.store_latency_ms = 600; }, 900},
      {"lost-host", "One of 32 hosts with 4 workers loses power in the reduce phase",
       make_shape(128, 512, 4), destroy_host_in_reduce, 900, 16},
  };
  return scenarios;
}

void run_scenario(World& world, const Scenario& scenario) {
  EventLoop& loop = world.loop;
  InvariantChecker& checker = world.checker;
  const ModelClient& client =
      *world.clients.emplace_back(std::make_unique<ModelClient>(world, "/simulated/output", 0));
  bool has_injected_faults = false;
  loop.start_fiber(std::make_shared<Process>(), [&] {
    scenario.inject_faults(world);
    has_injected_faults = true;
  });
  loop.run_until(loop.get_time() + kTimeoutMs, [&] {
    return checker.has_violation() || client.has_succeeded() || world.has_job_failed;
  });
  const int64_t elapsed_ms = loop.get_time() - world.start_ms;
  const WasteChecker::Totals totals = world.waste.compute_totals();
  fmt::print(
      "scenario={} state={} seconds={:.1f} maps={} map_attempts={} map_reruns={} reduces={} "
      "reduce_attempts={} reexecuted_bytes={} optional_bytes={}\n",
      scenario.name,
      world.has_job_failed ? "FAILED" : proto::JobState_Name(client.get_status().state()),
      static_cast<double>(elapsed_ms) / 1000, totals.map_count, totals.map_attempt_count,
      totals.map_rerun_count, totals.reduce_count, totals.reduce_attempt_count,
      totals.reexecuted_bytes, totals.optional_bytes);
  if (!world.waste.is_enforced()) return;

  checker.check_condition(client.has_succeeded(), "the job did not succeed");
  checker.check_condition(has_injected_faults, "the job ended before its faults");
  checker.check_condition(
      elapsed_ms <= 1000 * scenario.max_seconds,
      "the job took longer than max_seconds:", std::to_string(scenario.max_seconds));
  if (scenario.max_map_rerun_count) {
    checker.check_condition(
        totals.map_rerun_count <= *scenario.max_map_rerun_count,
        "more maps reran than max_map_rerun_count:", std::to_string(*scenario.max_map_rerun_count));
  } else {
    check_few_reruns(world);
  }
  check_cleanup(world);
}

}  // namespace rangesort::simulation
