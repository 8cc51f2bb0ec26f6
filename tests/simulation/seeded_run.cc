#include "seeded_run.h"

#include "fault_injector.h"
#include "input_injector.h"
#include "model_client.h"
#include "partition/rebalancer.h"

namespace rangesort::simulation {
namespace {

// These residues fix the share of each size among consecutive seeds.
constexpr uint64_t kLargeSeedPeriod = 19;
constexpr uint64_t kMediumSeedPeriod = 7;
constexpr uint64_t kLargeInputSeedPeriod = 199;
constexpr uint64_t kCompressedSeedPeriod = 11;
constexpr uint64_t kChangingInputSeedPeriod = 3;
constexpr int64_t kCompressedOutputPeriod = 4;  // Of record counts.
constexpr int64_t kMinLargeWorkerCount = 64;
constexpr uint32_t kUnlimitedBadFileCount = 1000;

constexpr int64_t kCompletionTimeoutMs = 900'000;
// A job that exceeds its time limit runs for up to this multiple of it.
constexpr int64_t kLateCompletionFactor = 10;
constexpr double kMaxDiskSlowdown = 20;
constexpr int64_t kCleanupTimeoutMs = 120'000;
// Exceeds the delays of a late write and of the cleanup that is repeated for it.
constexpr int64_t kSettlingTimeMs = 6000;

// Returns a file or a run that should have been deleted, or an empty string.
std::string find_leaked_data(World& world) {
  for (const auto& worker : world.workers) {
    if (worker->get_process()->is_alive && !worker->get_disk().runs.empty()) {
      return "runs on worker " + worker->get_disk().worker_id;
    }
  }
  return world.checker.find_unlisted_file();
}

// One disk may have to seek for every slice of the largest plan, as for a stream of many runs. The
// limit grows by that time on the slowest disk, but not beyond that time at kMaxDiskSlowdown.
int64_t compute_time_limit_ms(const World& world) {
  double slowdown = 1;
  for (const auto& worker : world.workers) {
    if (worker->get_process()->is_alive)
      slowdown = std::max(slowdown, worker->get_hardware().disk.get_slowdown());
  }
  const double seek_ms = kDiskSeekMs * static_cast<double>(world.max_slice_count);
  return std::clamp<int64_t>(seek_ms * kMaxDiskSlowdown, kCompletionTimeoutMs,
                             kCompletionTimeoutMs + seek_ms * slowdown);
}

// Returns whether all clients succeed however many files stay bad.
bool start_clients(World& world) {
  EventLoop& loop = world.loop;
  const std::string root = loop.draw_percent(40) ? "s3://bucket" : "/simulated";
  const auto record_count = static_cast<int64_t>(world.input.get_record_count());
  const proto::Compression compression = record_count % kCompressedOutputPeriod == 1
                                             ? proto::COMPRESSION_ZSTD
                                             : proto::COMPRESSION_NONE;
  bool accepts_bad_files = true;
  const auto add_client = [&](const char* name) {
    // A small worker uploads objects of limited size, so the planner must choose the count for S3.
    int64_t range_count = 0;
    if (root.starts_with('/') && loop.draw_percent(50)) {
      range_count = loop.draw_integer(1, 24) + world.shape.worker_count / 2;
    }
    if (root.starts_with('/') && world.shape.worker_count < kMinLargeWorkerCount) {
      if (record_count >= 2 * static_cast<int64_t>(partition::kMinBalancedRecordCount)) {
        range_count = record_count / static_cast<int64_t>(partition::kMinBalancedRecordCount);
      }
    }
    ModelClient::Options options = {root + name, static_cast<uint32_t>(range_count), compression};
    if (world.shape.has_changing_input) {
      options.delay_ms = world.clients.empty() ? 0 : loop.draw_integer(0, 6000);
      options.preparation_count = loop.draw_choice({0, 0, 1, 2, 6});
      options.priority = loop.draw_choice({-1, 0, 1});
      options.input_options->set_max_bad_file_count(
          loop.draw_choice({0U, 0U, 1U, kUnlimitedBadFileCount}));
      options.input_options->set_duplicate_files(proto::DUPLICATES_SKIP);
      options.excludes_files = loop.draw_percent(30);
    }
    // Clients of one output would otherwise refuse each other's input.
    if (!world.clients.empty() && world.clients[0]->get_options().output_url == options.output_url)
      options.input_options = world.clients[0]->get_options().input_options;
    accepts_bad_files &= options.input_options->max_bad_file_count() == kUnlimitedBadFileCount;
    world.clients.push_back(std::make_unique<ModelClient>(world, std::move(options)));
  };
  add_client("/output");
  if (loop.draw_percent(25)) add_client("/output");
  if (loop.draw_percent(25) && record_count <= 2000) add_client("/second_output");
  return accepts_bad_files;
}

}  // namespace

WorldShape draw_shape(uint64_t seed, EventLoop& loop) {
  WorldShape shape{.worker_count = loop.draw_integer(1, 7),
                   .workers_per_host = loop.draw_choice({1, 2, 2, 3}),
                   .large_worker_percent = 20,
                   .coordinator_count = loop.draw_integer(1, 3),
                   .is_skewed = true,
                   .has_compressed_input = seed % kCompressedSeedPeriod == 0,
                   .has_changing_input = seed % kChangingInputSeedPeriod == 0,
                   .has_write_cache = loop.draw_percent(50)};
  int64_t record_count = loop.draw_integer(0, loop.draw_percent(10) ? 20 : 2000);
  if (seed % kLargeSeedPeriod == 0) {
    shape.worker_count = loop.draw_integer(kMinLargeWorkerCount, loop.draw_choice({80, 130, 300}));
    shape.workers_per_host = loop.draw_choice({1, 2, 4, 8});
    record_count = shape.worker_count * loop.draw_integer(20, 120);
  } else if (seed % kMediumSeedPeriod == 0) {
    shape.worker_count = loop.draw_integer(8, 40);
    shape.workers_per_host = loop.draw_choice({1, 2, 4});
    record_count = shape.worker_count * loop.draw_integer(20, 200);
  } else if (seed % kLargeInputSeedPeriod == 0) {
    // Enough records for the balance limit of 1.1.
    shape.worker_count += 3;
    record_count =
        loop.draw_integer(2, 4) * static_cast<int64_t>(partition::kMinBalancedRecordCount);
  }
  if (shape.has_changing_input && loop.draw_percent(70)) shape.has_compressed_input = true;
  // Small files share a split.
  const int64_t small_file_percent = shape.has_changing_input ? loop.draw_choice({0, 60, 90}) : 0;
  for (int64_t remaining_count = record_count;
       shape.file_record_counts.empty() || remaining_count > 0;) {
    const int64_t max_count = loop.draw_percent(small_file_percent) ? 20 : record_count;
    shape.file_record_counts.push_back(std::min(loop.draw_integer(0, max_count), remaining_count));
    remaining_count -= shape.file_record_counts.back();
  }
  return shape;
}

WorldShape draw_merge_shape(uint64_t seed, EventLoop& loop) {
  WorldShape shape = draw_shape(seed, loop);
  shape.has_changing_input = false;
  shape.has_sorted_files = true;
  return shape;
}

WorldShape draw_stream_shape(uint64_t seed, EventLoop& loop) {
  WorldShape shape = draw_shape(seed, loop);
  shape.worker_count = loop.draw_integer(3, 12);
  shape.has_compressed_input = true;
  shape.file_record_counts.resize(loop.draw_integer(1, 5));
  for (int64_t& record_count : shape.file_record_counts) record_count = loop.draw_integer(0, 700);
  return shape;
}

void run_with_random_faults(World& world, bool has_capacity_faults) {
  EventLoop& loop = world.loop;
  InvariantChecker& checker = world.checker;
  if (world.shape.worker_count >= kMinLargeWorkerCount) world.record_event("large_cluster");
  const bool accepts_bad_files = start_clients(world);
  const auto is_finished = [&] {
    return checker.has_violation() ||
           std::ranges::all_of(world.clients, &ModelClient::has_succeeded);
  };

  FaultInjector injector(world, has_capacity_faults);
  std::optional<InputInjector> input_injector;
  if (world.shape.has_changing_input) {
    input_injector.emplace(world);
    world.has_only_input_changes = !has_capacity_faults && loop.draw_percent(25);
    if (world.has_only_input_changes) injector.stop_faults();
  }
  const int64_t fault_end_ms = loop.get_time() + loop.draw_integer(2000, 60'000);
  // The commit is brief, so it gets faults of its own.
  if (loop.run_until(fault_end_ms, [&] { return world.has_commit_started || is_finished(); })) {
    injector.inject_burst();
  }
  if (loop.run_until(fault_end_ms, is_finished)) {
    loop.run_until(loop.get_time() + 1000, [&] { return checker.has_violation(); });
  }
  world.record_event("faults_stopped");
  injector.stop_faults();
  if (input_injector) input_injector->stop_changes(/*repairs_files=*/!accepts_bad_files);
  check_completion(world, is_finished);
  checker.check_condition(
      !injector.has_only_overloads() || world.event_counts["became leader"] == 1,
      "a standby replaced a leader that kept renewing its lease");
  if (injector.has_only_overloads()) {
    const WasteChecker::Totals totals = world.waste.compute_totals();
    world.event_counts["overloaded_maps"] = totals.map_count;
    world.event_counts["overloaded_map_reruns"] = totals.unexplained_rerun_count;
    check_rerun_limit(world, totals.unexplained_rerun_count);
  }
  check_cleanup(world);
}

void check_completion(World& world, absl::FunctionRef<bool()> is_finished) {
  EventLoop& loop = world.loop;
  const int64_t start_ms = loop.get_time();
  if (loop.run_until(start_ms + kCompletionTimeoutMs, is_finished)) return;
  world.record_event("long_job", fmt::format("slice_count={}", world.max_slice_count));
  const int64_t limit_ms = compute_time_limit_ms(world);
  if (loop.run_until(start_ms + limit_ms, is_finished)) return;
  world.checker.check_condition(
      loop.run_until(start_ms + kLateCompletionFactor * limit_ms, is_finished),
      "I8: a job did not finish after the faults stopped");
  world.checker.check_limit(
      false, "I8: a job finished late after the faults stopped:",
      fmt::format("elapsed_ms={} limit_ms={}", loop.get_time() - start_ms, limit_ms));
}

void check_cleanup(World& world) {
  EventLoop& loop = world.loop;
  InvariantChecker& checker = world.checker;
  const auto has_paused_process = [](const auto& models) {
    return std::ranges::any_of(models,
                               [](const auto& model) { return model->get_process()->is_paused; });
  };
  std::string leaked_data;
  const int64_t cleanup_end_ms = loop.get_time() + kCleanupTimeoutMs;
  for (bool is_final = false;
       !is_final && !checker.has_violation() && loop.get_time() < cleanup_end_ms;) {
    // Paused processes and late writes get their chance to damage the published output.
    is_final = !has_paused_process(world.workers) && !has_paused_process(world.coordinators);
    loop.run_until(loop.get_time() + kSettlingTimeMs, [&] { return checker.has_violation(); });
    // A rolled-back log has forgotten jobs, and nothing that is merely unknown is deleted.
    if (!checker.has_state_rollback()) leaked_data = find_leaked_data(world);
    is_final = is_final && leaked_data.empty();
  }
  checker.check_condition(leaked_data.empty(), "cleanup left", leaked_data);
}

void check_rerun_limit(World& world, uint64_t rerun_count) {
  const WasteChecker::Totals totals = world.waste.compute_totals();
  world.checker.check_limit(
      100 * rerun_count <= totals.map_count,
      "I6: more than 1% of the maps reran although no worker was lost:",
      fmt::format("map_rerun_count={} map_count={}", rerun_count, totals.map_count));
}

}  // namespace rangesort::simulation
