#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cost_model.h"

namespace rangesort::simulation {

struct Scenario {
  double input_bytes = 40e12;
  uint32_t input_file_count = 40'000;
  uint32_t range_count = 0;            // 0: the planner chooses.
  std::vector<double> death_progress;  // A worker dies with its disk at each of these fractions.
  CostModel costs;
  std::optional<double> measured_seconds;
};

// Returns the jobs of the cluster benchmark, by name. All have the same unit costs.
std::map<std::string, Scenario> create_measured_scenarios();

}  // namespace rangesort::simulation
