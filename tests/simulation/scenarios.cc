#include "scenarios.h"

#include "faults.h"
#include "model_client.h"
#include "model_task.h"
#include "scheduler/jobs/status_builder.h"
#include "seeded_run.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kTimeoutMs = 900'000;
constexpr int64_t kForeverMs = 2 * kTimeoutMs;
// Nearly fills the memory of a task.
constexpr int64_t kRecordsPerMap = 80;
// Above FailurePolicy::max_losses_per_run.
constexpr uint64_t kRunLossCount = 20;
constexpr const char* kVictimRunEvent = "victim_run";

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

WorldShape make_two_coordinator_shape() {
  WorldShape shape = make_shape(4, 40);
  shape.coordinator_count = 2;
  return shape;
}

WorldShape make_file_shape(int64_t worker_count, int64_t file_count, int64_t maps_per_file) {
  WorldShape shape = make_shape(worker_count, 0);
  shape.file_record_counts.assign(file_count, maps_per_file * kRecordsPerMap);
  return shape;
}

// Waits until the event has occurred `count` more times.
void wait_for_event(World& world, const std::string& name, uint64_t count = 1) {
  const uint64_t expected_count = world.event_counts[name] + count;
  while (world.event_counts[name] < expected_count) world.loop.sleep_for(1);
}

void check_event_count(World& world, const std::string& name, uint64_t expected_count) {
  world.checker.check_condition(
      world.event_counts[name] == expected_count, "an event has another count than expected:",
      fmt::format("{}={} expected_count={}", name, world.event_counts[name], expected_count));
}

uint64_t count_runs(Workers workers) {
  uint64_t run_count = 0;
  for (ModelWorker* worker : workers) {
    for (const auto& [run_set_id, runs] : worker->get_disk().runs) run_count += runs.size();
  }
  return run_count;
}

// Allows one rerun for each run that the worker holds now, and returns the worker.
ModelWorker& select_victim(World& world, Node node) {
  world.event_counts[kVictimRunEvent] += count_runs(std::array{world.workers[node].get()});
  return *world.workers[node];
}

bool is_any_task_running(const World& world, proto::TaskKind kind) {
  return std::ranges::any_of(world.workers, [&](const auto& worker) {
    return std::ranges::any_of(worker->get_tasks(), [&](const ModelTask& task) {
      return task.get_task().attempt().kind() == kind && !task.is_aborted();
    });
  });
}

// A read beside the last reduces counts against the limit of the rest of the job.
bool is_only_verifying(const World& world) {
  return is_any_task_running(world, proto::VERIFY_TASK) &&
         !is_any_task_running(world, proto::REDUCE_TASK);
}

// Allows 5% more than one read of the output takes at the speed of the store, or of the links of
// `verifier_count` workers if that is lower.
int64_t compute_max_verification_ms(const World& world, int64_t verifier_count) {
  const double store_bytes_per_ms =
      kStoreBytesPerMs * static_cast<double>(world.workers.size()) / world.store.get_slowdown();
  const double link_bytes_per_ms = kLinkBytesPerMs * static_cast<double>(verifier_count);
  return std::llround(1.05 * static_cast<double>(world.input.get_record_count() * kRecordSize) /
                      std::min(store_bytes_per_ms, link_bytes_per_ms));
}

void stall_disks_in_reduce(World& world, int64_t duration_ms) {
  wait_for_event(world, "REDUCE_TASK");
  stall_all_disks(world, duration_ms);
}

// One holder is left with a query, and the stall of the others has no symptom.
void stall_disks_in_last_query(World& world) {
  wait_for_event(world, "QUERY_TASK");
  world.workers[0]->get_hardware().disk.stall_for(500);
  world.loop.sleep_for(400);
  stall_all_disks(world, 100'000);
}

// The two holders alone would serve for over 30 s.
void grow_cluster_in_reduce(World& world) {
  const std::vector<ModelWorker*> workers = get_all_workers(world);
  for (ModelWorker* worker : std::span(workers).subspan(2)) worker->kill_process(false);
  for (Host& host : world.hosts) host.outbound_link.set_slowdown(4);
  wait_for_event(world, "REDUCE_TASK");
  for (ModelWorker* worker : workers) worker->start_process();
  select_victim(world, 0);
  select_victim(world, 1);
  wait_for_event(world, "runs_spread");
}

void slow_disks_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  slow_all_disks(world, 20);
}

void slow_most_disks_in_reduce(World& world) {
  slow_disks_in_reduce(world);
  for (const Node node : {0, 1}) world.workers[node]->get_hardware().disk.set_slowdown(1);
}

void slow_store_in_map(World& world) {
  wait_for_event(world, "MAP_TASK");
  world.loop.sleep_for(2000);
  world.store.set_slowdown(30);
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

// Checks that each of the host's runs, and no other, is computed exactly once more.
void destroy_host(World& world, const Host& host) {
  const uint64_t run_count = count_runs(host.workers);
  for (ModelWorker* worker : host.workers) worker->kill_process(/*is_silent=*/true);
  wait_for_event(world, "commit_started");
  const uint64_t rerun_count = world.waste.compute_totals().map_rerun_count;
  world.checker.check_condition(
      run_count > 0 && rerun_count == run_count, "other maps than the lost ones reran:",
      fmt::format("map_rerun_count={} lost_run_count={}", rerun_count, run_count));
}

void destroy_host_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  world.loop.sleep_for(500);
  destroy_host(world, world.hosts[1]);
}

// Each step takes 10 of 125 hosts. The third shows a rate that takes half of all, so no later
// silence gets the 6 s of a possible pause.
void destroy_hosts_in_steps(World& world) {
  constexpr size_t kHostsPerStep = 10;
  constexpr int64_t kMaxLateReactionMs = 2000;
  // As on two-core machines with a store server, where a task takes several seconds.
  for (const auto& worker : world.workers) worker->get_hardware().processor.set_slowdown(12);
  wait_for_event(world, "MAP_TASK");
  const std::string job_id = world.clients.front()->get_job_id();
  for (size_t step = 0; step < 6; ++step) {
    while (scheduler::compute_job_progress(*world.checker.find_logged_job(job_id)) <
           0.2 + 0.12 * static_cast<double>(step)) {
      world.loop.sleep_for(10);
    }
    for (size_t index = step * kHostsPerStep; index < (step + 1) * kHostsPerStep; ++index) {
      for (ModelWorker* worker : world.hosts[index].workers) {
        world.event_counts[kVictimRunEvent] +=
            std::ranges::count(worker->get_attempts(), proto::MAP_TASK, &proto::Attempt::kind);
        select_victim(world, worker->get_node()).kill_process(/*is_silent=*/true);
      }
    }
    const int64_t loss_ms = world.loop.get_time();
    wait_for_event(world, "MAP_TASK");
    const int64_t reaction_ms = world.loop.get_time() - loss_ms;
    world.checker.check_condition(step < 3 || reaction_ms <= kMaxLateReactionMs,
                                  "reruns started late, after ms:", std::to_string(reaction_ms));
  }
  wait_for_event(world, "commit_started");
  check_event_count(world, "worker_avoided", 0);
}

// Twelve holders serve far slower than the others, as if only their runs were not cached. They are
// always busy, but the processors limit the job.
void destroy_one_of_unequal_hosts(World& world) {
  for (const auto& worker : world.workers) {
    Hardware& hardware = worker->get_hardware();
    hardware.processor.set_slowdown(static_cast<double>(world.loop.draw_integer(40, 80)) / 10);
    hardware.max_scheduling_delay_ms = 300;
  }
  wait_for_event(world, "REDUCE_TASK");
  for (Node node = 2; node < 14; ++node) world.workers[node]->get_hardware().disk.set_slowdown(20);
  wait_for_event(world, "REDUCE_TASK", 1200);
  destroy_host(world, world.hosts[1]);
}

void kill_worker_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  select_victim(world, 1).kill_process(/*is_silent=*/false);
}

void slow_one_disk_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  select_victim(world, 1).get_hardware().disk.set_slowdown(50);
}

void run_worker_briefly(World& world, ModelWorker& worker) {
  world.loop.pause_process(worker.get_process(), 4990);
  world.loop.schedule_action(5000, [&] {
    if (!world.has_commit_started) run_worker_briefly(world, worker);
  });
}

void starve_worker_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  run_worker_briefly(world, select_victim(world, 1));
}

constexpr int64_t kShortPauseMs = 3000;

void combine_faults_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  select_victim(world, 1).get_hardware().disk.set_slowdown(20);
  world.loop.sleep_for(10'000);
  block_inbound_fetches(world, select_victim(world, 2), kForeverMs);
  world.loop.sleep_for(15'000);
  for (const auto& worker : world.workers)
    world.loop.pause_process(worker->get_process(), kShortPauseMs);
}

// The workers notice only after their silence timeout, long after the successor has started.
void cut_power_of_leader_in_reduce(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  world.workers[0]->close_session();
  world.coordinators[0]->kill_process(/*is_silent=*/true);
  world.coordinators[0]->start_process(/*standby=*/false);
}

void delete_run_repeatedly(World& world) {
  std::optional<uint64_t> name;
  for (uint64_t count = 0; count < kRunLossCount; ++count) {
    // More than there are slots, so some range was completed with the current copy.
    wait_for_event(world, "REDUCE_TASK", 6);
    for (const auto& worker : world.workers) {
      for (auto& [run_set_id, runs] : worker->get_disk().runs) {
        if (!name && !runs.empty()) name = runs.begin()->first;
        if (runs.erase(name.value_or(0)) > 0) world.waste.record_run_losses(run_set_id, {*name});
      }
    }
    wait_for_event(world, "run_lost");
  }
}

// The first leader misses the holders, which have joined the second, and has an idle worker.
void replace_leader_unnoticed(World& world) {
  constexpr int64_t kCutMs = 8000;
  ModelWorker& idle_worker = *world.workers[0];
  ModelCoordinator& first = *world.coordinators[0];
  ModelCoordinator& second = *world.coordinators[1];
  idle_worker.kill_process(/*is_silent=*/false);
  wait_for_event(world, "REDUCE_TASK");
  for (const auto& coordinator : world.coordinators) coordinator->kill_process(/*is_silent=*/false);
  for (const auto& worker : world.workers) {
    const ModelCoordinator& other = worker.get() == &idle_worker ? second : first;
    cut_link(world, worker->get_node(), other.get_node(), kCutMs);
  }
  idle_worker.start_process();
  first.start_process(/*standby=*/false);
  wait_for_event(world, "worker_joined");
  world.loop.sleep_for(200);
  cut_link(world, first.get_node(), kStorageNode, kCutMs);
  second.start_process(/*standby=*/false);
  stall_all_disks(world, 4000);  // The job outlasts the first leader's wait for the holders.
  wait_for_event(world, "worker_lost");
}

void check_single_leader(World& world) {
  world.loop.sleep_for(5000);
  world.checker.check_condition(world.event_counts["became leader"] == 1,
                                "a standby replaced a leader that kept renewing its lease");
}

void pause_holder_at_takeover(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  ModelCoordinator& coordinator = *world.coordinators[0];
  coordinator.kill_process(/*is_silent=*/false);
  coordinator.start_process(/*standby=*/false);
  // Its Hello is on the way, and it has yet to be asked for its runs.
  while (world.workers[0]->has_session()) world.loop.sleep_for(1);
  while (!world.workers[0]->has_session()) world.loop.sleep_for(1);
  world.loop.pause_process(world.workers[0]->get_process(), 4000);
}

// Each pause makes the leader spend the budget, but the first leader cannot log that.
void pause_workers_across_takeover(World& world) {
  constexpr int64_t kPauseMs = 3000;
  ModelCoordinator& coordinator = *world.coordinators[0];
  wait_for_event(world, "REDUCE_TASK");
  world.coordinator_storage.fill_state_volume(kPauseMs + 100);
  world.loop.pause_process(world.workers[0]->get_process(), kPauseMs);
  world.loop.sleep_for(kPauseMs);
  coordinator.kill_process(/*is_silent=*/false);
  coordinator.start_process(/*standby=*/false);
  world.loop.sleep_for(1000);
  world.loop.pause_process(world.workers[1]->get_process(), kPauseMs);
  wait_for_event(world, "repeated_without_loss");
}

// The reports of the second version arrive one by one after the third is pinned.
void resend_input_twice(World& world) {
  wait_for_event(world, "MAP_TASK");
  world.input.replace_file(/*keeps_content=*/true);
  for (Node node = 1; node < world.workers.size(); ++node) {
    cut_link(world, node, world.coordinators[0]->get_node(),
             1000 + 400 * static_cast<int64_t>(node));
  }
  world.loop.sleep_for(800);
  world.input.replace_file(/*keeps_content=*/true);
}

void rename_files(World& world, size_t file_count) {
  const ModelInput::Versions files = world.input.get_versions();
  for (const auto& [url, version] :
       std::vector(files.begin(), std::next(files.begin(), file_count))) {
    world.input.rename_file(url, url.substr(0, url.rfind('/')) + "/renamed" + version + ".dat");
  }
}

void rename_all_files_in_map(World& world) {
  wait_for_event(world, "MAP_TASK", 10);
  rename_files(world, world.input.get_versions().size());
}

void request_drain(World& world, ModelWorker& worker) {
  proto::ClientRequest request;
  request.set_drain_worker_id(worker.get_disk().worker_id);
  world.clients.front()->send_request(request);
}

// The maps that would move the runs fail, and have lower indexes than those that have not run.
void drain_holder_of_renamed_file(World& world) {
  wait_for_event(world, "MAP_TASK", 16);
  rename_files(world, 1);
  request_drain(world, *world.workers[1]);
}

void write_large_stream(World& world, int64_t map_count = 10) {
  world.input.write_file(fmt::format("{}/stream.dat.zst", kInputUrl),
                         {world.input.draw_records(map_count * kRecordsPerMap)});
}

void add_large_stream(World& world) {
  write_large_stream(world);
  wait_for_event(world, "commit_started");
  const WasteChecker::Totals totals = world.waste.compute_totals();
  world.checker.check_condition(totals.map_attempt_count == totals.map_count,
                                "a stream was read twice");
}

// The record count gives the stream checkpoints; see ModelSplitReader::record_run_start.
void kill_holder_of_stream(World& world) {
  world.input.write_file(fmt::format("{}/stream.dat.zst", kInputUrl),
                         {world.input.draw_records(6 * kRecordsPerMap + 1)});
  wait_for_event(world, "REDUCE_TASK");
  const auto& holder = *std::ranges::max_element(
      world.workers, {}, [](const auto& worker) { return worker->get_disk().get_used_bytes(); });
  select_victim(world, holder->get_node()).kill_process(/*is_silent=*/false);
  wait_for_event(world, "segment_recomputed", 3);
}

std::vector<ModelWorker*> find_mappers(World& world) {
  std::vector<ModelWorker*> workers = get_all_workers(world);
  std::erase_if(workers, [](ModelWorker* worker) {
    return std::ranges::none_of(worker->get_tasks(),
                                [](const ModelTask& task) { return task.get_task().has_map(); });
  });
  return workers;
}

bool is_any_map_running(World& world) { return !find_mappers(world).empty(); }

// No other map shows how long the stream should take.
void slow_mapper_of_sole_stream(World& world) {
  write_large_stream(world, 20);
  wait_for_event(world, "MAP_TASK");
  world.loop.sleep_for(100);
  find_mappers(world).at(0)->get_hardware().processor.set_slowdown(50);
  wait_for_event(world, "input_sealed");
  check_event_count(world, "MAP_TASK", 2);
}

void slow_all_processors_under_sole_stream(World& world) {
  write_large_stream(world, 20);
  for (const auto& worker : world.workers) worker->get_hardware().processor.set_slowdown(20);
  wait_for_event(world, "MAP_TASK", 2);
  world.loop.sleep_for(11'000);
  world.checker.check_condition(find_mappers(world).size() == 1, "the trial was not aborted");
  wait_for_event(world, "input_sealed");
  check_event_count(world, "MAP_TASK", 2);
}

// The slow workers store the fewest runs, and so would be the first to get any other map.
void slow_most_workers_under_stream(World& world) {
  write_large_stream(world, 60);
  for (const auto& worker : world.workers) worker->get_hardware().processor.set_slowdown(20);
  wait_for_event(world, "MAP_TASK", 2 * world.workers.size());
  world.loop.sleep_for(100);
  const auto is_stream_map = [](const ModelTask& task) {
    return task.get_task().has_map() && task.get_task().attempt().index() == 0;
  };
  const auto maps_stream = [&](const auto& worker) {
    return std::ranges::any_of(worker->get_tasks(), is_stream_map);
  };
  const auto& fast_worker = *std::ranges::find_if_not(world.workers, maps_stream);
  fast_worker->get_hardware().processor.set_slowdown(1);
  while (std::ranges::count_if(world.workers, maps_stream) < 2) world.loop.sleep_for(100);
  world.checker.check_condition(maps_stream(fast_worker), "the backup runs on a slow worker");
}

// The holder of the stream answers its query last, because it has far more to write.
void slow_disks_under_large_stream(World& world) {
  write_large_stream(world);
  slow_all_disks(world, 10);
  wait_for_event(world, "QUERY_TASK");
  const int64_t start_ms = world.loop.get_time();
  wait_for_event(world, "input_sealed");
  world.checker.check_condition(world.loop.get_time() - start_ms > 10'000, "no query was late");
}

void stall_one_disk_in_query(World& world) {
  wait_for_event(world, "QUERY_TASK");
  select_victim(world, 1).get_hardware().disk.stall_for(kForeverMs);
  wait_for_event(world, "worker_avoided");
}

// The reruns of the lost maps are running when one of them finds that its file has changed.
void shorten_file_and_kill_its_holder(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  for (const auto& [name, run] : world.workers[1]->get_disk().runs.begin()->second) {
    for (const auto& [url, version] : ModelInput::Versions(world.input.get_versions())) {
      FileContent content = world.input.get_content(version);
      if (std::ranges::count(content.records, run->records.front()) == 0) continue;
      content.records.resize(1);
      world.input.write_file(url, std::move(content));
      world.workers[1]->kill_process(/*is_silent=*/false);
      wait_for_event(world, "job_unsealed");
      world.checker.check_condition(is_any_map_running(world), "no other map was running");
      wait_for_event(world, "commit_started");
      return check_event_count(world, "repeated_without_loss", 0);
    }
  }
}

void break_link(World& world, Node first, Node second, int64_t duration_ms) {
  cut_link(world, first, second, duration_ms);
  cut_link(world, second, first, duration_ms);
}

void break_link_among_three_workers(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  break_link(world, 0, 1, kForeverMs);
  wait_for_event(world, "commit_started");
  check_event_count(world, "worker_isolated", 2);
}

void partition_workers_briefly(World& world) {
  wait_for_event(world, "REDUCE_TASK");
  const std::vector<ModelWorker*> workers = get_all_workers(world);
  const uint64_t first_run_count = count_runs(Workers(workers).first(2));
  const uint64_t second_run_count = count_runs(Workers(workers).last(2));
  isolate_workers(world, Workers(workers).first(2), 22'000, /*cuts_coordinators=*/false);
  wait_for_event(world, "commit_started");
  const uint64_t rerun_count = world.waste.compute_totals().map_rerun_count;
  world.checker.check_condition(
      rerun_count == first_run_count || rerun_count == second_run_count,
      "the reruns are not those of one side:",
      fmt::format("map_rerun_count={} first_run_count={} second_run_count={}", rerun_count,
                  first_run_count, second_run_count));
  world.event_counts[kVictimRunEvent] = rerun_count;
}

// Other reducers read from worker 0 between the two faults.
void break_two_links_in_turn(World& world) {
  constexpr int64_t kCutMs = 15'000;
  wait_for_event(world, "REDUCE_TASK");
  break_link(world, 0, 1, kCutMs);
  world.loop.sleep_for(2 * kCutMs);
  check_event_count(world, "worker_isolated", 2);
  break_link(world, 0, 2, kCutMs);
  wait_for_event(world, "commit_started");
  check_event_count(world, "worker_isolated", 3);
}

// The map that moves the stream's runs outlasts the reduce phase.
void revoke_range_during_drain(World& world) {
  write_large_stream(world);
  wait_for_event(world, "REDUCE_TASK");
  const auto& holder = *std::ranges::max_element(
      world.workers, {}, [](const auto& worker) { return worker->get_disk().get_used_bytes(); });
  std::set<uint64_t> split_ids;
  for (const auto& [name, run] : holder->get_disk().runs.begin()->second)
    split_ids.insert(run->description.split_id());
  request_drain(world, *holder);
  const proto::JobRecord* job = nullptr;
  while (job == nullptr || job->accepted_files().empty()) {
    world.loop.sleep_for(1);
    job = world.checker.find_logged_job(world.clients.front()->get_job_id());
  }
  RS_CHECK(world.storage.delete_file(job->accepted_files().begin()->second.url()).ok());
  // The map gains no time from the read-back, which lies between the reduce phase and the commit.
  while (!world.has_commit_started) {
    if (is_only_verifying(world)) {
      for (ModelWorker* worker : find_mappers(world)) worker->get_hardware().processor.stall_for(1);
    }
    world.loop.sleep_for(1);
  }
  world.checker.check_condition(is_any_map_running(world), "the drain ended before the commit");
  wait_for_event(world, "REDUCE_TASK");
  wait_for_event(world, "commit_started");
  world.checker.check_condition(world.waste.compute_totals().map_rerun_count == split_ids.size(),
                                "the drained worker's maps did not rerun once each");
}

}  // namespace

std::span<const Scenario> get_scenarios() {
  static const std::vector<Scenario> scenarios = {
      {.name = "no-fault",
       .description = "A reference for the others",
       .shape = make_shape(100, 200, 2),
       .inject_faults = [](World&) {},
       .max_seconds = 7,
       .max_verification_seconds = 1},
      {.name = "trusted-uploads",
       .description = "The job of no-fault reads no range back",
       .shape = make_shape(100, 200, 2),
       .inject_faults = [](World&) {},
       .max_seconds = 7,
       .max_verification_seconds = 0,
       .trusts_upload_checksums = true},
      {.name = "stalled-disks",
       .description = "All 16 scratch disks stall for 8 s in the reduce phase",
       .shape = make_shape(16, 32),
       .inject_faults = [](World& world) { stall_disks_in_reduce(world, 8000); },
       .max_seconds = 16,
       .max_verification_seconds = 1},
      {.name = "stalled-disks-large",
       .description = "All 100 scratch disks stall for 40 s in the reduce phase",
       .shape = make_shape(100, 200),
       .inject_faults = [](World& world) { stall_disks_in_reduce(world, 40'000); },
       .max_seconds = 58,
       .max_verification_seconds = 1},
      {.name = "stalled-query",
       .description = "All 16 scratch disks stall for 100 s while one holder has a query",
       .shape = make_shape(16, 32),
       .inject_faults = stall_disks_in_last_query,
       .max_seconds = 135,
       .max_verification_seconds = 1},
      {.name = "slow-disks",
       .description = "All 16 scratch disks are 20 times slower in the reduce phase",
       .shape = make_shape(16, 224),
       .inject_faults = slow_disks_in_reduce,
       .max_seconds = 100,
       .max_verification_seconds = 5},
      {.name = "slow-disks-large",
       .description = "All 128 scratch disks are 20 times slower in the reduce phase",
       .shape = make_shape(128, 640),
       .inject_faults = slow_disks_in_reduce,
       .max_seconds = 62,
       .max_verification_seconds = 2},
      {.name = "slow-links",
       .description = "The links of all 16 hosts are 20 times slower",
       .shape = make_shape(64, 256, 4),
       .inject_faults = [](World& world) { slow_all_links(world, 20); },
       .max_seconds = 62,
       .max_verification_seconds = 20},
      {.name = "slow-store",
       .description = "The store becomes 30 times slower in the map phase",
       .shape = make_shape(32, 256, 2),
       .inject_faults = slow_store_in_map,
       .max_seconds = 120,
       .excess_seconds = 64,
       .verifier_count = 32},
      {.name = "saturated-cpus",
       .description = "All processors are 20 times slower, and heartbeats up to 3 s late",
       .shape = make_shape(32, 256, 2),
       .inject_faults = [](World& world) { saturate_all_processors(world, 20); },
       .max_seconds = 140,
       .max_verification_seconds = 3},
      {.name = "isolated-reducer",
       .description = "One of 40 workers cannot connect to its peers",
       .shape = make_shape(40, 400),
       .inject_faults = block_one_reducer,
       .max_seconds = 20,
       .max_verification_seconds = 5,
       .max_map_rerun_count = 0},
      {.name = "isolated-reducer-large",
       .description = "One of 150 workers cannot connect to its peers",
       .shape = make_shape(150, 900),
       .inject_faults = block_one_reducer,
       .max_seconds = 16,
       .max_verification_seconds = 3,
       .max_map_rerun_count = 0},
      {.name = "pause-with-full-scratch",
       .description = "Scratch is 1.2 times the input, and one of 4 workers pauses for 4 s",
       .shape = make_shape(4, 16),
       .inject_faults = pause_worker_with_tight_scratch,
       .max_seconds = 13,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 4},
      {.name = "restart-with-full-scratch",
       .description = "One of 4 workers is full while the others restart",
       .shape = make_shape(4, 16),
       .inject_faults = restart_all_but_full_worker,
       .max_seconds = 18,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 16},
      {.name = "slow-map",
       .description = "One map reads 80 small files, and each request takes 600 ms",
       .shape = make_small_file_shape(),
       .inject_faults = [](World& world) { world.store_latency_ms = 600; },
       .max_seconds = 68,
       .max_verification_seconds = 3},
      {.name = "lost-host",
       .description = "One of 32 hosts with 4 workers loses power in the reduce phase",
       .shape = make_shape(128, 512, 4),
       .inject_faults = destroy_host_in_reduce,
       .max_seconds = 17,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 17},  // The most runs on a host; the average is 16.
      {.name = "mass-loss",
       .description = "48% of 1,000 workers lose power in six steps, in a job with run storage",
       .shape = make_shape(1000, 1000, 8),
       .inject_faults = destroy_hosts_in_steps,
       .max_seconds = 77,
       .max_verification_seconds = 1,
       .max_map_rerun_count = 0,
       .range_count = 3000,
       .has_run_storage = true},
      {.name = "unequal-hosts",
       .description =
           "One of 250 busy hosts loses power. Processors differ twofold, and 12 disks more",
       .shape = make_shape(250, 1000),
       .inject_faults = destroy_one_of_unequal_hosts,
       .max_seconds = 70,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 3,
       .range_count = 2000},
      {.name = "killed-worker",
       .description =
           "One of 4 workers is killed in the reduce phase; a reference for the next two",
       .shape = make_shape(4, 64),
       .inject_faults = kill_worker_in_reduce,
       .max_seconds = 24,
       .max_verification_seconds = 6,
       .max_map_rerun_count = 0,
       .range_count = 80},
      {.name = "slow-disk",
       .description = "One of 4 scratch disks is 50 times slower in the reduce phase",
       .shape = make_shape(4, 64),
       .inject_faults = slow_one_disk_in_reduce,
       .max_seconds = 31,
       .max_verification_seconds = 6,
       .max_map_rerun_count = 0,
       .range_count = 80},
      {.name = "starved-worker",
       .description = "One of 4 workers runs for 10 ms in every 5 s of the reduce phase",
       .shape = make_shape(4, 64),
       .inject_faults = starve_worker_in_reduce,
       .max_seconds = 33,
       .max_verification_seconds = 6,
       .max_map_rerun_count = 0,
       .range_count = 80},
      {.name = "long-job",
       .description = "A reference for the next",
       .shape = make_shape(16, 1600),
       .inject_faults = [](World&) {},
       .max_seconds = 107,
       .range_count = 320,
       .excess_seconds = 27,
       .verifier_count = 16},
      {.name = "combined-faults",
       .description =
           "Of 16 workers, one has a slow disk, one accepts no fetch, and all pause for 3 s",
       .shape = make_shape(16, 1600),
       .inject_faults = combine_faults_in_reduce,
       .max_seconds = 130,
       .max_map_rerun_count = 0,
       .range_count = 320,
       .excess_seconds = 27,
       .verifier_count = 16},
      {.name = "leader-power-loss",
       .description = "The leader of 40 workers loses power, and its successor starts at once",
       .shape = make_shape(40, 160),
       .inject_faults = cut_power_of_leader_in_reduce,
       .max_seconds = 15,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 0},
      {.name = "repeated-run-loss",
       .description = "One run is deleted 20 times while the job advances",
       .shape = make_shape(2, 20),
       .inject_faults = delete_run_repeatedly,
       .max_seconds = 29,
       .max_verification_seconds = 4,
       .max_map_rerun_count = kRunLossCount,
       .range_count = 200},
      {.name = "slow-majority",
       .description = "5 of 7 scratch disks are 20 times slower in the reduce phase",
       .shape = make_shape(7, 42),
       .inject_faults = slow_most_disks_in_reduce,
       .max_seconds = 35,
       .max_verification_seconds = 3,
       .max_map_rerun_count = 8},
      {.name = "idle-standby",
       .description = "A standby watches a healthy leader for longer than the takeover timeout",
       .shape = make_two_coordinator_shape(),
       .inject_faults = check_single_leader,
       .max_seconds = 13,
       .max_verification_seconds = 4},
      {.name = "replaced-leader",
       .description = "A leader that cannot learn of its successor has one of 4 workers",
       .shape = make_two_coordinator_shape(),
       .inject_faults = replace_leader_unnoticed,
       .max_seconds = 19,
       .max_verification_seconds = 4,
       .max_map_rerun_count = 0},
      {.name = "paused-inventory",
       .description = "One of 4 holders pauses for 4 s before it lists its runs to a new leader",
       .shape = make_shape(4, 40),
       .inject_faults = pause_holder_at_takeover,
       .max_seconds = 18,
       .max_verification_seconds = 4,
       .max_map_rerun_count = 0},
      {.name = "budget-across-takeover",
       .description = "Workers pause before and after the crash of a leader that cannot log",
       .shape = make_shape(4, 40),
       .inject_faults = pause_workers_across_takeover,
       .max_seconds = 26,
       .max_verification_seconds = 4,
       .max_map_rerun_count = 10,
       .range_count = 40},
      {.name = "input-resent-twice",
       .description = "The input is sent twice more, and workers report the versions out of order",
       .shape = make_shape(12, 240),
       .inject_faults = resend_input_twice,
       .max_seconds = 30,
       .max_verification_seconds = 7},
      {.name = "large-stream",
       .description = "One compressed file is as large as ten maps",
       .shape = make_shape(16, 32),
       .inject_faults = add_large_stream,
       .max_seconds = 12,
       .max_verification_seconds = 1},
      {.name = "slow-sole-stream",
       .description = "The input is one stream, and its worker's processor is 50 times slower",
       .shape = make_shape(4, 0),
       .inject_faults = slow_mapper_of_sole_stream,
       .max_seconds = 58,
       .max_verification_seconds = 2},
      {.name = "long-sole-stream",
       .description = "The input is one stream, and all 4 processors are 20 times slower",
       .shape = make_shape(4, 0),
       .inject_faults = slow_all_processors_under_sole_stream,
       .max_seconds = 166,
       .max_verification_seconds = 2},
      {.name = "stream-on-slow-majority",
       .description = "3 of 4 processors are 20 times slower, and one of them maps a stream",
       .shape = make_shape(4, 30),
       .inject_faults = slow_most_workers_under_stream,
       .max_seconds = 175,
       .max_verification_seconds = 21},
      {.name = "renamed-input",
       .description = "All 60 files are renamed in the map phase",
       .shape = make_file_shape(4, 60, 1),
       .inject_faults = rename_all_files_in_map,
       .max_seconds = 23,
       .max_verification_seconds = 6},
      {.name = "drain-with-renamed-file",
       .description = "One of 2 workers drains after a file whose runs it holds was renamed",
       .shape = make_file_shape(2, 4, 8),
       .inject_faults = drain_holder_of_renamed_file,
       .max_seconds = 33,
       .max_verification_seconds = 8,
       .max_map_rerun_count = 8},
      {.name = "unsealed-during-reruns",
       .description = "One of 4 workers is killed after the file of one of its runs has changed",
       .shape = make_file_shape(4, 20, 1),
       .inject_faults = shorten_file_and_kill_its_holder,
       .max_seconds = 11,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 7},
      {.name = "slow-disks-with-stream",
       .description = "All 16 scratch disks are 10 times slower, and one holds a large stream",
       .shape = make_shape(16, 32),
       .inject_faults = slow_disks_under_large_stream,
       .max_seconds = 60,
       .max_verification_seconds = 1},
      {.name = "stalled-disk-in-query",
       .description = "One of 4 scratch disks stalls for good during the rebalancing",
       .shape = make_shape(4, 64),
       .inject_faults = stall_one_disk_in_query,
       .max_seconds = 31,
       .max_verification_seconds = 6,
       .max_map_rerun_count = 0,
       .range_count = 80},
      {.name = "broken-link",
       .description = "Two of 3 workers cannot reach each other",
       .shape = make_shape(3, 30),
       .inject_faults = break_link_among_three_workers,
       .max_seconds = 48,
       .max_verification_seconds = 7,
       .range_count = 30},
      {.name = "ending-partition",
       .description = "Two of 4 workers cannot reach the other two for 22 s",
       .shape = make_shape(4, 64),
       .inject_faults = partition_workers_briefly,
       .max_seconds = 69,
       .max_verification_seconds = 15,
       .max_map_rerun_count = 0,
       .range_count = 80},
      {.name = "links-broken-in-turn",
       .description = "One of 6 workers loses its link to a peer, and 30 s later to another",
       .shape = make_shape(6, 600),
       .inject_faults = break_two_links_in_turn,
       .max_seconds = 119,
       .range_count = 200,
       .excess_seconds = 33,
       .verifier_count = 3},  // The other three are isolated.
      {.name = "lost-stream",
       .description = "The holder of a stream with checkpoints is killed as the reduces start",
       .shape = make_shape(16, 32),
       .inject_faults = kill_holder_of_stream,
       .max_seconds = 9,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 0},
      {.name = "growth",
       .description = "2 workers with slow links become 16 as the reduces start",
       .shape = make_shape(16, 96),
       .inject_faults = grow_cluster_in_reduce,
       .max_seconds = 50,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 0,
       .range_count = 640},
      {.name = "revocation-during-drain",
       .description = "The commit revokes a range while a drained worker's stream is mapped again",
       .shape = make_shape(16, 32),
       .inject_faults = revoke_range_during_drain,
       .max_seconds = 17,
       .max_verification_seconds = 2,
       .max_map_rerun_count = 5},
  };
  return scenarios;
}

void run_scenario(World& world, const Scenario& scenario) {
  EventLoop& loop = world.loop;
  InvariantChecker& checker = world.checker;
  if (scenario.has_run_storage) world.losses.record_run_storage();
  const ModelClient& client = *world.clients.emplace_back(std::make_unique<ModelClient>(
      world,
      ModelClient::Options{.output_url = "/simulated/output",
                           .range_count = scenario.range_count,
                           .trusts_upload_checksums = scenario.trusts_upload_checksums,
                           .run_storage_url = scenario.has_run_storage ? kRunStorageUrl : ""}));
  bool has_injected_faults = false;
  loop.start_fiber(std::make_shared<Process>(), [&] {
    scenario.inject_faults(world);
    has_injected_faults = true;
  });
  int64_t verification_ms = 0;
  int64_t last_event_ms = loop.get_time();
  bool is_verifying = false;
  // The model client pauses at random between requests. The pause during which the job succeeds
  // is not the system's time, whereas all later time is.
  std::optional<uint64_t> success_timer_count;
  int64_t client_pause_ms = 0;
  bool is_client_pausing = false;
  loop.run_until(loop.get_time() + kTimeoutMs, [&] {
    if (is_verifying) verification_ms += loop.get_time() - last_event_ms;
    if (is_client_pausing) client_pause_ms += loop.get_time() - last_event_ms;
    last_event_ms = loop.get_time();
    if (!success_timer_count && world.event_counts.contains("job_succeeded")) {
      success_timer_count = client.get_timer_count();
    }
    is_client_pausing =
        success_timer_count == client.get_timer_count() && !client.is_awaiting_reply();
    is_verifying = is_only_verifying(world);
    return checker.has_violation() || client.has_succeeded() || world.has_job_failed;
  });
  const int64_t elapsed_ms = loop.get_time() - world.start_ms - client_pause_ms;
  const WasteChecker::Totals totals = world.waste.compute_totals();
  const uint64_t victim_run_count = world.event_counts[kVictimRunEvent];
  fmt::print(
      "scenario={} state={} seconds={:.1f} maps={} map_attempts={} map_reruns={} reduces={} "
      "reduce_attempts={} reexecuted_bytes={} optional_bytes={} victim_runs={} "
      "verification_ms={}\n",
      scenario.name,
      world.has_job_failed ? "FAILED" : proto::JobState_Name(client.get_status().state()),
      static_cast<double>(elapsed_ms) / 1000, totals.map_count, totals.map_attempt_count,
      totals.map_rerun_count, totals.reduce_count, totals.reduce_attempt_count,
      totals.reexecuted_bytes, totals.optional_bytes, victim_run_count, verification_ms);

  checker.check_condition(client.has_succeeded(), "the job did not succeed");
  checker.check_condition(has_injected_faults, "the job ended before its faults");
  checker.check_condition(
      elapsed_ms - verification_ms <= 1000 * scenario.max_seconds,
      "the job took longer than max_seconds:", std::to_string(scenario.max_seconds));
  const int64_t max_total_seconds = scenario.max_seconds + scenario.excess_seconds;
  checker.check_condition(
      elapsed_ms <= 1000 * max_total_seconds,
      "the job with its verification took longer than seconds:", std::to_string(max_total_seconds));
  const int64_t max_verification_ms =
      scenario.verifier_count > 0 ? compute_max_verification_ms(world, scenario.verifier_count)
                                  : 1000 * scenario.max_verification_seconds;
  checker.check_condition(verification_ms <= max_verification_ms, "the verification took too long:",
                          fmt::format("verification_ms={} max_verification_ms={}", verification_ms,
                                      max_verification_ms));
  checker.check_condition(2 * verification_ms <= elapsed_ms,
                          "most of the job was verification_ms:", std::to_string(verification_ms));
  if (scenario.max_map_rerun_count) {
    checker.check_condition(
        totals.map_rerun_count <= victim_run_count + *scenario.max_map_rerun_count,
        "too many maps reran:",
        fmt::format("victim_run_count={} max_map_rerun_count={}", victim_run_count,
                    *scenario.max_map_rerun_count));
  } else {
    check_rerun_limit(world, totals.map_rerun_count);
  }
  check_cleanup(world);
}

}  // namespace rangesort::simulation
