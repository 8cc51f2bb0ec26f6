#pragma once

#include <cstdint>
#include <vector>

#include "scheduler/jobs/job_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Has workers find the decompressed sizes of the compressed input files, and logs the input with
// those sizes. The execution must then be replaced. See journal/compressed-input.md.
// If the job has a plan, a map has found more frames than a file's first header covers. The stage
// then measures only such files, and extends the plan, so that all runs are kept.
// Requires: the job's size is not known.
class MeasureStage {
 public:
  explicit MeasureStage(JobContext& job);

  TaskSet& get_tasks() { return tasks_; }
  bool is_finished() const { return is_finished_; }
  // Whether the sizes do not suit the plan. Nothing is logged then.
  bool needs_new_plan() const { return needs_new_plan_; }
  // Whether an attempt from an earlier session does the work of the task with its index.
  bool is_current(const proto::Attempt& attempt) const;
  void handle_result(const proto::TaskResult& result);
  void advance();

 private:
  struct FileGroup {
    std::vector<uint32_t> file_indexes;
    uint64_t compressed_bytes = 0;
  };

  std::vector<FileGroup> group_files();
  TaskSet::Policy create_policy();
  void fill_task(proto::Task& task) const;
  void log_sizes();

  JobContext& job_;
  const proto::PinnedInputs inputs_;
  uint64_t compressed_bytes_ = 0;        // Of all files.
  const std::vector<FileGroup> groups_;  // One for each task. They depend only on the job's record.
  TaskSet tasks_;
  bool is_finished_ = false;
  bool needs_new_plan_ = false;
};

enum class Remeasurement : uint8_t { kNone, kWithPlan, kWithoutPlan };

// Takes the final failure of a task. If a wrong measurement may explain it, logs that the job must
// be measured again.
Remeasurement request_remeasurement(JobContext& job, const proto::TaskFailure& failure);

}  // namespace rangesort::scheduler
