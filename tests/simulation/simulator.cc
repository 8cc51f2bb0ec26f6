// Runs jobs under seeded faults or a named scenario, and checks the invariants. A failure prints
// its seed.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "dataset_run.h"
#include "preemption_run.h"
#include "scenarios.h"
#include "seeded_run.h"

namespace rangesort::simulation {
namespace {

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  std::string scenario_name;
  bool has_capacity_faults = false;
  bool has_dataset = false;
  bool has_long_streams = false;
  bool has_preemptions = false;
  bool has_sorted_files = false;
  bool is_traced = false;
};

std::string crash_message;

void print_crash_message(int signal_number) {
  std::ignore = write(STDOUT_FILENO, crash_message.data(), crash_message.size());
  _exit(128 + signal_number);
}

// Returns the number of failed seeds. `scenario` may be null.
uint64_t run_seeds(const Options& options, const Scenario* scenario) {
  std::map<std::string, uint64_t> event_counts;
  uint64_t failure_count = 0;
  for (uint64_t index = 0; index < options.seed_count; ++index) {
    const uint64_t seed = options.first_seed + index;
    crash_message = fmt::format("FAILED seed={}: crashed\n", seed);
    World world(seed, options.is_traced, [&](EventLoop& loop) {
      if (scenario != nullptr) return scenario->shape;
      if (options.has_preemptions) return draw_preemption_shape(loop);
      if (options.has_sorted_files) return draw_merge_shape(seed, loop);
      if (options.has_long_streams) return draw_stream_shape(seed, loop);
      return options.has_dataset ? draw_dataset_shape(loop) : draw_shape(seed, loop);
    });
    if (scenario != nullptr) {
      run_scenario(world, *scenario);
    } else if (options.has_preemptions) {
      run_with_preemptions(world);
    } else if (options.has_dataset) {
      run_dataset_with_random_faults(world);
    } else {
      run_with_random_faults(world, options.has_capacity_faults);
    }
    for (const auto& [name, count] : world.event_counts) event_counts[name] += count;
    if (world.checker.get_violation().empty()) continue;
    fmt::print("FAILED seed={}: {}\n", seed, world.checker.get_violation());
    ++failure_count;
  }
  if (scenario != nullptr) return failure_count;
  for (const auto& [name, count] : event_counts) fmt::print("{}={}, ", name, count);
  fmt::print(
      "\nseed_count={} large_seed_count={} overloaded_map_count={} overloaded_rerun_count={} "
      "failure_count={}\n",
      options.seed_count, event_counts["large_cluster"], event_counts["overloaded_maps"],
      event_counts["overloaded_map_reruns"], failure_count);
  return failure_count;
}

uint64_t run_simulations(const Options& options) {
  if (options.scenario_name.empty()) return run_seeds(options, nullptr);
  uint64_t failure_count = 0;
  for (const Scenario& scenario : get_scenarios()) {
    if (options.scenario_name == "all" || options.scenario_name == scenario.name) {
      failure_count += run_seeds(options, &scenario);
    }
  }
  return failure_count;
}

void add_options(CLI::App& app, Options& options) {
  std::vector<std::string> names = {"all"};
  std::string descriptions = "Scenarios:";
  for (const Scenario& scenario : get_scenarios()) {
    names.emplace_back(scenario.name);
    descriptions += fmt::format("\n  {:28}{}", scenario.name, scenario.description);
  }
  app.footer(descriptions);
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--scenario", options.scenario_name, "One of the scenarios below, or all")
      ->check(CLI::IsMember(names).description(""));
  app.add_flag("--capacity-faults", options.has_capacity_faults,
               "Also hang disks permanently, and drain the workers that can decode a file");
  app.add_flag("--streams", options.has_long_streams,
               "Sort a few compressed files of several runs each");
  app.add_flag("--merges", options.has_sorted_files, "Merge sorted files, also with unsorted ones");
  app.add_flag("--dataset", options.has_dataset, "Run the transactions of a dataset");
  app.add_flag("--preemptions", options.has_preemptions,
               "Keep replacing the workers of a job that has run storage");
  app.add_flag("--trace", options.is_traced, "Print every fault, task and event");
}

}  // namespace
}  // namespace rangesort::simulation

int main(int argc, char** argv) {
  rangesort::simulation::Options options;
  CLI::App app("Runs the coordinator against modelled workers, under faults");
  rangesort::simulation::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  setlinebuf(stdout);
  std::signal(SIGABRT, rangesort::simulation::print_crash_message);
  std::signal(SIGSEGV, rangesort::simulation::print_crash_message);
  return rangesort::simulation::run_simulations(options) == 0 ? 0 : 1;
}
