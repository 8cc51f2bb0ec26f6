#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "scheduler/jobs/cut_distribution.h"
#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/read_timeout_monitor.h"
#include "scheduler/jobs/run_catalog.h"
#include "scheduler/jobs/run_recovery.h"
#include "scheduler/jobs/run_storage.h"
#include "scheduler/jobs/run_table.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// Gets a result for every split, and keeps every run available until all ranges are accepted. A map
// is required while its split has no result; RunRecovery decides about later ones. An `index` is
// that of a split and of its task, or where a segment can have the task, that of any task.
// Requires: the job has a plan, and its splits stay the same.
class MapStage final : public Stage {
 public:
  // The final failure of each map whose files have changed or are bad. It does not run again.
  using InputFailures = std::map<uint32_t, proto::TaskFailure>;
  using FailuresByTaskHash = std::map<uint64_t, proto::TaskFailure>;

  // For `has_new_cuts`, see CutDistribution.
  MapStage(ExecutionContext& job, const FailuresByTaskHash& input_failures,
           bool has_new_cuts = false);

  TaskSet& get_tasks() { return tasks_; }
  TaskSet* find_tasks() override { return &tasks_; }
  void handle_tick() override;
  std::optional<uint32_t> find_task(const proto::Attempt& identity) const override;
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                      bool is_final) override;

  RunTable& get_runs() { return runs_; }
  const InputFailures& get_input_failures() const { return input_failures_; }
  FailuresByTaskHash export_input_failures() const;
  const proto::Split& get_split(uint32_t index) const { return catalog_.get_entry(index).split; }
  uint32_t get_unmapped_count() const { return catalog_.get_unmapped_count(); }
  bool is_mapped(uint64_t split_id) const {
    return catalog_.get_entry(catalog_.find_split(split_id).value()).is_mapped;
  }
  // Whether every split has a result or an input failure.
  bool has_read_all_splits() const;
  uint64_t get_task_bytes(uint32_t task_index) const;
  // Returns the share of the input's bytes that have been mapped.
  double compute_progress() const;
  // Returns the share of the maps that need not run, or run again.
  double compute_net_progress() const;

  // Gives `failure` to the maps of a divided file that have no result, so that none of them runs.
  void fail_file(uint32_t file_index, const proto::TaskFailure& failure);

  // Call once the job has its cuts, for which maps wait before their first write.
  void send_cuts() { cuts_.start_distribution(); }
  void handle_worker_joined(Worker& worker);
  // Call when the worker's health changes or it starts draining.
  void handle_worker_changed(const Worker& worker);
  void handle_worker_lost(const Worker& worker);
  // Takes map results, whoever started the attempt, inventories, lost runs and reports of run
  // storage.
  void handle_worker_message(const Worker& worker, const proto::WorkerMessage& message);
  // Takes results that arrived before this stage existed, like those in an inventory.
  void add_results(const std::vector<proto::MappedSplit>& results);
  void handle_run_lost(const Worker& worker, RunName name, const std::string& reason);
  // The holder has failed to read the run, but may recover.
  void handle_run_timeout(const Worker& worker, RunName name, const std::string& reason);

  void handle_ranges_revoked() { catalog_.delete_insufficient_copies(); }

  // Call before adopting a map. That of a whole split precedes segments that have not started. A
  // rerun from an earlier epoch continues although its runs seem available, because this epoch has
  // yet to find out which holders are slow or unreachable.
  void prepare_adoption(uint32_t index, bool is_of_earlier_epoch);
  // Decides which maps are needed.
  void update_needs();
  // Starts maps, uploads and attachments.
  void assign_tasks();
  // True while a worker that may hold runs has not listed them.
  bool is_awaiting_runs() const;
  // Whether some run is missing, or only on a holder that does not answer.
  bool is_delaying_reducers() const { return !delayed_indexes_.empty(); }
  bool needs_holder(const Worker& worker) const { return recovery_.needs_holder(worker); }

 private:
  struct Shortage {
    WorkerIndex worker_index;
    proto::JobError error;
  };
  struct Task {
    std::vector<RunName> missing_names;  // As in RunRecovery::Demand.
    std::set<uint32_t> unreadable_host_indexes;
    std::vector<std::string> reference_urls;    // For the last file that was unreadable.
    std::optional<Instant> first_timeout_time;  // Of its scratch, since it was last not needed.
    std::optional<Shortage> last_shortage;      // Of scratch.
  };

  TaskSet::Policy create_policy();
  void fill_task(proto::Task& task) const;
  uint32_t get_split_index(uint32_t task_index) const;
  const RunCatalog::Entry& get_entry(uint32_t task_index) const {
    return catalog_.get_entry(get_split_index(task_index));
  }
  const std::vector<RunName>& get_missing_names(uint32_t task_index) const;
  uint64_t compute_task_hash(uint32_t index) const;
  Rating rate_worker(const Worker& worker, uint32_t index) const;
  bool is_long_stream(uint32_t index) const;
  uint64_t get_run_bytes(uint32_t index) const;
  bool must_wait_for_scratch(const Worker& worker, uint32_t index) const;
  bool is_awaiting_departed_worker(uint32_t index) const;
  void record_insufficient_scratch(WorkerIndex index);
  void update_compression();
  void handle_result(const Worker& worker, const proto::TaskResult& result);
  void handle_inventory(const Worker& worker, const proto::RunInventory& inventory);
  bool is_awaiting_scratch() const;
  bool has_other_host(uint32_t index) const;
  void handle_input_failure(uint32_t index, const proto::TaskFailure& failure);
  bool checks_input_if_full(uint32_t index) const;
  bool try_delete_bad_runs();
  bool try_halve_splits();
  bool is_checking_input() const;
  bool try_await_scratch(uint32_t index, const proto::TaskFailure& failure);
  void check_arena_sizes();
  void clear_shortage();
  void update_need(uint32_t index, bool may_divide = true);

  ExecutionContext& job_;
  RunTable runs_;
  RunCatalog catalog_;
  RunStorage storage_{job_, runs_, catalog_};
  RunSpreader spreader_{job_, runs_, catalog_};
  TaskSet tasks_;
  RunRecovery recovery_;
  std::vector<Task> task_states_;  // By split.
  CutDistribution cuts_;
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_task_hash_;
  InputFailures input_failures_;
  std::set<uint32_t> delayed_indexes_;
  std::set<uint32_t> inherited_rerun_indexes_;
  ReadTimeoutMonitor read_timeouts_{job_.context, job_.cluster.workers};
  std::optional<Instant> read_timeout_time_;  // The last that has set the shortage.
  ShortageTimer arena_timer_;
  ShortageTimer scratch_timer_;
  // For each worker whose last map failed for lack of scratch, the most that it has since reported
  // free at the start or the end of a map.
  std::map<WorkerIndex, uint64_t> insufficient_free_bytes_;
  std::set<WorkerIndex>
      failed_disk_indexes_;     // The workers whose last map had an error of scratch.
  Instant scratch_retry_time_;  // Set while a map fits nowhere.
  float scratch_load_ = 0;
  std::map<WorkerIndex, Instant> inventory_deadlines_;
  std::set<WorkerIndex> split_request_indexes_;            // The workers whose reply to one is due.
  std::map<WorkerIndex, Instant> incomplete_inventories_;  // With the time of their arrival.
  std::string inventory_error_;                            // Of the last of those.
};

}  // namespace rangesort::scheduler
