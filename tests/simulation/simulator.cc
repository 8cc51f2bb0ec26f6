// Runs jobs under seeded faults and checks the invariants. A failure prints its seed.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "fault_injector.h"

namespace rangesort::simulation {
namespace {

constexpr int64_t kCompletionTimeoutMs = 900'000;
constexpr int64_t kCleanupTimeoutMs = 120'000;

std::string crash_message;

void print_crash_message(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  _exit(128 + signal_number);
}

void start_cluster(World& world) {
  constexpr uint64_t kMemoryBytes = 16 << 20;
  const int64_t worker_count = world.loop.draw_integer(1, 7);
  for (Node node = 0; std::ssize(world.workers) < worker_count; ++node) {
    const bool is_large = node == 0 || world.loop.draw_percent(20);
    world.workers.push_back(std::make_shared<ModelWorker>(
        world, node, kMemoryBytes + (is_large ? kMemoryBytes / 4 : 0)));
  }
  const int64_t coordinator_count = world.loop.draw_integer(1, 3);
  for (int64_t index = 0; index < coordinator_count; ++index) {
    world.coordinators.push_back(std::make_shared<ModelCoordinator>(world, worker_count + index));
    world.coordinators.back()->start_process(/*standby=*/index > 0);
  }
  for (const auto& worker : world.workers) worker->start_process();
}

// Returns a file or a run that should have been deleted, or an empty string.
std::string find_leaked_data(World& world) {
  for (const auto& worker : world.workers) {
    if (worker->get_process()->is_alive && !worker->get_disk().runs.empty()) {
      return "runs on worker " + worker->get_disk().worker_id;
    }
  }
  return world.checker.find_unlisted_file();
}

void run_jobs(World& world) {
  EventLoop& loop = world.loop;
  InvariantChecker& checker = world.checker;
  start_cluster(world);
  std::deque<ModelClient> clients;
  clients.emplace_back(world, "/output");
  if (loop.draw_percent(25)) clients.emplace_back(world, "/output");
  if (loop.draw_percent(25)) clients.emplace_back(world, "/second_output");
  const auto has_violation = [&] { return !checker.get_violation().empty(); };
  const auto is_finished = [&] {
    return has_violation() || std::ranges::all_of(clients, &ModelClient::has_succeeded);
  };

  FaultInjector injector(world, clients);
  const int64_t fault_end_ms = loop.get_time() + loop.draw_integer(2000, 60'000);
  // The commit is brief, so it gets faults of its own.
  if (loop.run_until(fault_end_ms, [&] {
        return is_finished() || world.event_counts.contains("commit_started");
      })) {
    injector.inject_burst();
  }
  if (loop.run_until(fault_end_ms, is_finished))
    loop.run_until(loop.get_time() + 1000, has_violation);
  world.record_event("faults_stopped");
  injector.stop_faults();
  checker.check_condition(loop.run_until(loop.get_time() + kCompletionTimeoutMs, is_finished),
                          "I8: a job did not finish after the faults stopped");

  // Paused processes and late writes get their chance to damage the published output.
  const auto has_paused_process = [](const auto& models) {
    return std::ranges::any_of(models,
                               [](const auto& model) { return model->get_process()->is_paused; });
  };
  std::string leaked_data;
  const int64_t cleanup_end_ms = loop.get_time() + kCleanupTimeoutMs;
  for (bool is_settled = false;
       !is_settled && !has_violation() && loop.get_time() < cleanup_end_ms;) {
    is_settled = !has_paused_process(world.workers) && !has_paused_process(world.coordinators);
    loop.run_until(loop.get_time() + 3000, has_violation);
    // A rolled-back log has forgotten jobs, and nothing that is merely unknown is deleted.
    if (!checker.has_state_rollback()) leaked_data = find_leaked_data(world);
    is_settled = is_settled && leaked_data.empty();
  }
  checker.check_condition(leaked_data.empty(), "cleanup left", leaked_data);
  for (const auto& coordinator : world.coordinators) coordinator->kill_process();
}

int run_seeds(uint64_t first_seed, uint64_t seed_count, bool is_traced) {
  std::map<std::string, uint64_t> event_counts;
  uint64_t failure_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    crash_message = fmt::format("FAILED seed={}: crashed\n", seed);
    World world(seed, is_traced);
    run_jobs(world);
    for (const auto& [name, count] : world.event_counts) event_counts[name] += count;
    if (world.checker.get_violation().empty()) continue;
    fmt::print("FAILED seed={}: {}\n", seed, world.checker.get_violation());
    ++failure_count;
  }
  for (const auto& [name, count] : event_counts) fmt::print("{}={} ", name, count);
  fmt::print("\nseed_count={} failure_count={}\n", seed_count, failure_count);
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace rangesort::simulation

int main(int argc, char** argv) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  bool is_traced = false;
  CLI::App app("Runs the scheduler and the state log against modelled workers, under faults");
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_flag("--trace", is_traced, "Print every fault, task and event");
  CLI11_PARSE(app, argc, argv);
  setlinebuf(stdout);
  std::signal(SIGABRT, rangesort::simulation::print_crash_message);
  std::signal(SIGSEGV, rangesort::simulation::print_crash_message);
  return rangesort::simulation::run_seeds(first_seed, seed_count, is_traced);
}
