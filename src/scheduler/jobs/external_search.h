#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "partition/external_runs.h"
#include "partition/rebalancer.h"
#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/stage.h"

namespace rangesort::scheduler {

// Returns about the largest part of the units of `runs` that one task searches.
uint64_t estimate_search_task_units(const Cluster& cluster,
                                    std::span<const partition::ExternalRun> runs);

// Answers one round of a Rebalancer for the external runs. Their files are divided among tasks,
// which any worker can run. It has ended once no task is required.
class ExternalSearch final : public Stage {
 public:
  // All arguments must outlive this object.
  ExternalSearch(ExecutionContext& job, std::span<const partition::ExternalRun> runs,
                 partition::Rebalancer& rebalancer, uint32_t round_index);

  TaskSet* find_tasks() override { return &tasks_; }
  void handle_success(const Attempt& attempt, const proto::TaskResult& result) override;

 private:
  void fill_task(proto::Task& task) const;

  ExecutionContext& job_;
  const std::span<const partition::ExternalRun> runs_;
  partition::Rebalancer& rebalancer_;
  const uint32_t round_index_;
  const uint64_t file_count_;
  const uint32_t task_count_;
  const std::string key_alphabet_;
  TaskSet tasks_;
};

}  // namespace rangesort::scheduler
