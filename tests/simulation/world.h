// What all models share: time, the network, durable storage and the checker.
#pragma once

#include <cstdio>
#include <map>
#include <string>

#include "event_loop.h"
#include "invariant_checker.h"
#include "model_input.h"
#include "model_network.h"
#include "storage/memory_storage.h"

namespace rangesort::simulation {

class ModelCoordinator;
class ModelWorker;

struct World {
  World(uint64_t seed, bool prints_trace) : loop(seed), is_traced(prints_trace) {}

  std::string draw_id() { return fmt::format("{:016x}", loop.draw_bits()); }

  // Counts an occurrence of `name`, and prints it in a traced run.
  void record_event(std::string_view name, std::string_view details = {}) {
    ++event_counts[std::string(name)];
    if (is_traced) fmt::print("{:7} {} {}\n", loop.get_time() - start_ms, name, details);
  }

  EventLoop loop;
  bool is_traced;
  int64_t start_ms = loop.get_time();
  ModelInput input{loop};
  ModelNetwork network{loop};
  storage::MemoryStorage storage;
  InvariantChecker checker{storage, input};
  std::vector<std::shared_ptr<ModelCoordinator>> coordinators;
  std::vector<std::shared_ptr<ModelWorker>> workers;  // A worker's node is its index.
  std::map<std::string, uint64_t> event_counts;

  // Rates of the faults that models draw themselves.
  struct FaultRates {
    int64_t storage_error_percent = 0;
    int64_t task_failure_percent = 0;
    int64_t duplicate_percent = 0;
    int64_t input_change_percent = 0;
  } fault_rates;
  // Whether the only faults are crashes, which never justify a second copy of a run.
  bool has_only_crashes = false;
  uint64_t state_restore_count = 0;  // A restore takes longer than any request in transit.
};

}  // namespace rangesort::simulation
