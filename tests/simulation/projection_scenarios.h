#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cost_model.h"
#include "scheduler/scheduler.h"

namespace rangesort::simulation {

struct Scenario {
  double input_bytes = 40e12;
  uint32_t input_file_count = 40'000;
  uint32_t sorted_output_count = 0;          // If not 0, the files are the ranges of these.
  uint32_t range_count = 0;                  // 0: the planner chooses.
  std::vector<double> death_progress;        // A host falls silent at each of these fractions.
  std::vector<double> holder_loss_progress;  // Likewise, but its store server stays.
  int64_t tick_interval_ms = scheduler::kTickIntervalMs;
  bool relists_sorted_outputs = false;  // True only for a measured build that did so.
  CostModel costs;
  std::optional<double> measured_seconds;
};

// What cluster_floor measured for one VM, in bytes per second. Each kind of transfer ran alone.
struct FloorRates {
  double get_rate;
  double put_rate;
  double exchange_rate;
};

// Returns the export of one night of 500 GB with a withdrawn file, on 125 VMs.
Scenario create_export_job(const FloorRates& floor, std::optional<double> seconds = std::nullopt);

// Returns jobs of the cluster benchmark, by name.
std::map<std::string, Scenario> create_measured_scenarios();

}  // namespace rangesort::simulation
