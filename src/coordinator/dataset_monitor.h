// Reads the logs of the cluster's datasets for the status page and the metrics.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/background_threads.h"
#include "monitoring/cluster_snapshot.h"
#include "proto/state.pb.h"

namespace rangesort::coordinator {

// Returns the members of each dataset that the state has, up to `running_transaction_ids`.
std::vector<monitoring::DatasetSummary> list_known_datasets(const proto::PersistentState& state);

// Waits for storage at most a second at a time. Not thread-safe. Requires: wait_for_threads
// returned true before destruction.
class DatasetMonitor {
 public:
  // Completes `snapshot.datasets`, a result of list_known_datasets, from the last read of each log,
  // and starts the reads that are due. Removes a dataset whose first read is under way, and the
  // refusals that a log has settled.
  void update_snapshot(monitoring::ClusterSnapshot& snapshot);

  bool wait_for_threads(std::chrono::milliseconds timeout) {
    return threads_.wait_for_threads(timeout);
  }

 private:
  struct Reading {
    Result<monitoring::DatasetSummary> summary;
    SteadyTime next_start_time;
  };

  struct Entry {
    std::optional<monitoring::DatasetSummary> summary;
    std::optional<AsyncValue<Reading>> running_read;
    SteadyTime start_time;  // Of the running read, or else of the next.
  };

  // Returns whether it has started one.
  bool start_read_if_due(const monitoring::DatasetSummary& dataset, Entry& entry);
  static void finish_read(const monitoring::DatasetSummary& dataset, Entry& entry,
                          std::chrono::milliseconds timeout);

  BackgroundThreads threads_;
  std::map<std::pair<std::string, std::string>, Entry> entries_;  // By URL and dataset id.
};

}  // namespace rangesort::coordinator
