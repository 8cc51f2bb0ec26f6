// Named faults on fixed clusters, each with the limits that recovery must keep.
#pragma once

#include <functional>
#include <span>

#include "world.h"

namespace rangesort::simulation {

struct Scenario {
  const char* name;
  const char* description;
  WorldShape shape;
  // Runs on a fiber from the start of the simulation.
  std::function<void(World&)> inject_faults;
  // From the start until the client learns of success, except during the verification.
  // About 1.3 times what recovery takes today, which is far less than a cascade or a needless
  // timeout would add.
  int64_t max_seconds;
  // Of the time in which a worker verifies a range and none reduces. About 1.3 times what it takes.
  int64_t max_verification_seconds = 0;
  // Besides one for each run of the faults' victims. Without it, at most 1% of the maps may rerun.
  std::optional<uint64_t> max_map_rerun_count;
  uint32_t range_count = 0;  // 0: the planner chooses.
  // By how much the whole job, with its verification, may exceed max_seconds.
  int64_t excess_seconds = 0;
  // Required with excess_seconds, and replaces max_verification_seconds: the verification may take
  // only the time that the store, or the links of this many workers, need for the output's bytes.
  int64_t verifier_count = 0;
  bool trusts_upload_checksums = false;
  bool has_run_storage = false;
};

std::span<const Scenario> get_scenarios();

// Runs one job, which must never fail, and prints its figures.
void run_scenario(World& world, const Scenario& scenario);

}  // namespace rangesort::simulation
