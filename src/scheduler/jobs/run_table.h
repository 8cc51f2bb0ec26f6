#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "partition/mapped_input.h"
#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

using RunName = uint64_t;

// Which connected workers hold a copy of each run, and the distribution of that to reducers.
class RunTable {
 public:
  RunTable(Context& context, const Cluster& cluster) : context_(context), cluster_(cluster) {}

  void add_copy(RunName name, WorkerIndex holder);
  // Returns false if there was no such copy.
  bool remove_copy(RunName name, WorkerIndex holder);
  // Drops the worker's copies, and its subscription.
  void remove_worker(WorkerIndex holder);
  // Call when a holder's health changes or it starts draining.
  void handle_holder_changed(WorkerIndex holder);

  // Returns the holders of a run, newest copy first.
  const std::vector<WorkerIndex>& get_holders(RunName name) const;
  const std::set<RunName>& get_runs_on(WorkerIndex holder) const;
  // Returns the holder that reducers try first, if there is any.
  std::optional<WorkerIndex> find_best_holder(RunName name) const;
  // Returns that of the run's best copy, or kLost if it has none.
  Availability get_availability(RunName name) const;

  void mark_changed(RunName name);
  // Returns the runs that were marked, or whose copies or holders changed, since the last call.
  std::set<RunName> take_changed_runs() { return std::exchange(changed_runs_, {}); }

  // Gives each run its id. Call it once.
  void set_ranks(const partition::RankedRuns& runs);
  bool has_ranks() const { return ranks_message_ != nullptr; }
  RunName get_name(uint32_t run_id) const {
    return ranks_message_->run_ranks().run_names(static_cast<int>(run_id));
  }

  // A subscriber gets the ranks, all locations from the next send_locations, and changes from later
  // calls. One that precedes set_ranks and holds no run gets the ranks only with the locations: all
  // workers' copies would delay the queries.
  void subscribe_worker(WorkerIndex index);
  // Requires: has_ranks().
  void send_locations();

 private:
  // Lower is better.
  std::pair<Availability, bool> rank_holder(WorkerIndex holder) const;
  void send_ranks(WorkerIndex index);
  void send_update(const std::set<uint32_t>& run_ids, const std::set<WorkerIndex>& recipients);

  Context& context_;
  const Cluster& cluster_;
  absl::node_hash_map<RunName, std::vector<WorkerIndex>> holders_;
  std::map<WorkerIndex, std::set<RunName>> runs_by_holder_;
  std::set<RunName> changed_runs_;
  std::shared_ptr<const proto::CoordinatorMessage> ranks_message_;
  absl::flat_hash_map<RunName, uint32_t> run_ids_;
  std::set<uint32_t> unsent_run_ids_;
  std::set<WorkerIndex> subscribers_;
  std::set<WorkerIndex> new_subscribers_;
  std::set<WorkerIndex> subscribers_without_ranks_;
  Instant next_update_time_;
};

}  // namespace rangesort::scheduler
