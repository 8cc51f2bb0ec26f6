#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "scheduler/jobs/run_catalog.h"
#include "scheduler/jobs/run_spreader.h"
#include "scheduler/jobs/run_storage.h"
#include "scheduler/jobs/split_segments.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Decides which runs need a new copy, and which maps make it. A copy is required if a run has only
// lost ones. It is a relocation if the holder drains, is slow or has too many, and optional if the
// run's one copy is at risk. RunStorage may make the copy instead.
//
// While runs of a split with run starts need copies, each segment of it is a task, with an index
// after those of the splits. A segment that fails, for whatever reason, is no evidence about the
// input: the task of its whole split takes over. See journal/run-recovery.md.
class RunRecovery {
 public:
  // What some runs of one split need.
  struct Demand {
    Need need = Need::kNone;
    std::vector<RunName> missing_names;  // Increasing: the known runs that their map must store.
    bool has_lost_run = false;
    bool delays_reducers = false;  // A run is lost, or its holder does not answer.
  };

  struct SegmentTask {
    uint32_t split_index = 0;
    uint64_t task_hash = 0;
    Segment segment;  // Its run starts are valid while the task is needed.
    std::vector<RunName> missing_names;
  };

  // The arguments must outlive this object. `maps` has a task for each split of `catalog`.
  RunRecovery(ExecutionContext& job, const RunTable& runs, const RunCatalog& catalog,
              const RunStorage& storage, const RunSpreader& spreader, TaskSet& maps)
      : job_(job),
        runs_(runs),
        catalog_(catalog),
        storage_(storage),
        spreader_(spreader),
        maps_(maps) {}

  // Returns true if the job has entered or left the commit, which changes the need of every run.
  bool follow_phase();
  // Whether `worker` holds the best copy of a run that reducers may still read.
  bool needs_holder(const Worker& worker) const;
  // Counts the loss of a copy by a holder that remains. Too many fail the job.
  void record_lost_copy(const Worker& holder, RunName name, const std::string& reason);

  Demand assess_split(uint32_t split_index);
  // Makes the segments of a mapped split tasks, if it has any, and none has failed.
  void try_divide_split(uint32_t split_index);
  // Sets the needs of the split's segments. Returns false, and ends the division, if there is none.
  bool update_segments(uint32_t split_index);
  bool has_running_segment(uint32_t split_index) const;
  // Aborts the split's segments.
  void end_division(uint32_t split_index);
  // Likewise, for the rest of this execution.
  void forbid_division(uint32_t split_index);

  // Returns null for the task of a whole split.
  const SegmentTask* find_segment_task(uint32_t task_index) const;
  std::optional<uint32_t> find_task_by_hash(uint64_t task_hash) const;
  // Returns the task of the run's segment, if its split is divided.
  std::optional<uint32_t> find_task_of_run(uint32_t split_index, RunName name) const;

 private:
  struct Division {
    std::shared_ptr<const proto::RunStarts> starts;
    std::vector<uint32_t> task_indexes;
  };

  SegmentTask& get_segment_task(uint32_t task_index) {
    return segment_tasks_[task_index - catalog_.get_split_count()];
  }
  std::span<const uint32_t> list_segment_tasks(uint32_t split_index) const;
  Demand assess_runs(std::span<const RunName> names, bool is_mapped, bool is_running);
  bool has_available_copy(RunName name) const;
  bool is_rerun_faster_than_waiting(WorkerIndex holder);
  Need compute_run_need(RunName name, bool is_running);

  ExecutionContext& job_;
  const RunTable& runs_;
  const RunCatalog& catalog_;
  const RunStorage& storage_;
  const RunSpreader& spreader_;
  TaskSet& maps_;
  bool are_runs_required_ = job_.job.phase() != proto::COMMIT;
  std::map<RunName, uint32_t> loss_counts_;  // Since a range was last accepted.
  int last_accepted_count_ = 0;
  std::map<uint32_t, Division> divisions_;  // By split index.
  std::set<uint32_t> indivisible_indexes_;
  // A segment keeps its task from one division to the next, and so its one optional attempt.
  std::vector<SegmentTask> segment_tasks_;
  std::map<uint64_t, uint32_t> task_indexes_by_hash_;
};

}  // namespace rangesort::scheduler
