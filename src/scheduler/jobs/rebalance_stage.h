#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "partition/external_cuts.h"
#include "partition/rebalancer.h"
#include "scheduler/jobs/external_search.h"
#include "scheduler/jobs/map_stage.h"

namespace rangesort::scheduler {

// Runs a Rebalancer's rounds on the holders. In each round, a task queries the
// runs of one holder, and every run is answered exactly once. Requires: the runs have their ranks.
class RebalanceStage final : public Stage {
 public:
  RebalanceStage(ExecutionContext& job, MapStage& maps, const proto::Plan& plan,
                 const partition::RankedRuns& runs);

  TaskSet* find_tasks() override { return tasks_ ? &*tasks_ : nullptr; }
  // Returns the round's stage for the external runs, or null.
  Stage* find_search() { return search_ ? &*search_ : nullptr; }
  // Returns a fraction that never decreases. The number of rounds is not known in advance.
  double get_progress() const;

  // Sends queries. Returns true, and sets `ranges`, once they are known.
  bool try_finish(google::protobuf::RepeatedPtrField<proto::Range>& ranges);
  void handle_tick() override;
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;
  // If a query cannot succeed on its holder, the runs are recomputed.
  bool handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                      bool is_final) override;

 private:
  struct RunGroup {
    WorkerIndex holder = 0;
    std::vector<uint32_t> run_ids;
  };

  void start_round();
  void create_groups();
  bool has_moved_run(const RunGroup& group) const;
  void dissolve_group(uint32_t task_index);
  void report_late_holder(const Attempt& attempt);
  void report_lost_runs(uint32_t task_index, const std::string& reason);
  std::optional<WorkerIndex> find_holder(uint32_t run_id) const;

  ExecutionContext& job_;
  MapStage& maps_;
  const partition::Rebalancer::Parameters parameters_;
  const std::vector<partition::ExternalRun> external_runs_;
  partition::ExternalCuts external_cuts_;
  partition::Rebalancer rebalancer_;
  uint32_t finished_round_count_ = 0;

  // Of the current round.
  std::optional<TaskSet> tasks_;
  std::optional<ExternalSearch> search_;
  std::map<uint32_t, RunGroup> groups_;  // Unanswered. The task index is the first run id.
  std::set<uint32_t> ungrouped_run_ids_;
  // By holder: the runs whose query waits for the answers of other groups.
  std::map<WorkerIndex, std::vector<uint32_t>> waiting_run_ids_;
  uint32_t answered_run_count_ = 0;
  uint32_t answer_count_ = 0;
};

}  // namespace rangesort::scheduler
