#pragma once

#include <cstdint>
#include <vector>

#include "scheduler/jobs/job_context.h"
#include "scheduler/tasks/task_set.h"

namespace rangesort::scheduler {

// Has workers find the decompressed sizes of the compressed input files, and logs the input with
// those sizes. The execution must then be replaced. See journal/compressed-input.md.
// Requires: the job has no plan, and its size is not known.
class MeasureStage {
 public:
  explicit MeasureStage(JobContext& job);

  TaskSet& get_tasks() { return tasks_; }
  bool is_finished() const { return is_finished_; }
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
};

// Takes the failure of a task that found a compressed file to differ from its measurement. Returns
// true if it has logged that the job must be measured and planned again.
bool try_distrust_sizes(JobContext& job, const proto::TaskFailure& failure);

}  // namespace rangesort::scheduler
