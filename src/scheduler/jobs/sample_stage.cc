#include "scheduler/jobs/sample_stage.h"

#include <algorithm>

#include "proto/job_error.h"
#include "scheduler/jobs/plan_stage.h"

namespace rangesort::scheduler {

SampleStage::SampleStage(JobContext& job)
    : job_(job),
      sample_(job.job, job.layout, job.input),
      tasks_(job.context, job.cluster, job.job.plan().sample_task_count(), create_policy()) {
  for (uint32_t index = 0; index < job.job.plan().sample_task_count(); ++index) {
    tasks_.set_need(index, Need::kRequired);
  }
}

// A sample task reads a few megabytes at most, so its one backup is not charged to the budget.
TaskSet::Policy SampleStage::create_policy() {
  return {.job_id = job_.job.job_id(),
          .kind = proto::SAMPLE_TASK,
          .memory = {job_.job.plan().slot_bytes()},
          .fill_task =
              [this](proto::Task& task) {
                proto::SampleTask& body = *task.mutable_sample();
                body.set_key(job_.job.request().key());
                body.set_record_size(job_.job.request().record_size());
                sample_.append_task_extents(task.attempt().index(), *body.mutable_extents());
              },
          .rate_worker = [](const Worker&, uint32_t) { return Rating::kPreferred; },
          .handle_start =
              [this](Attempt& attempt, bool is_backup) {
                job_.statistics.record_start(attempt, /*is_rerun=*/false, is_backup);
              }};
}

void SampleStage::handle_result(const proto::TaskResult& result) {
  if (!job_.context.get_options().discard_sample) {
    sample_.store_task_keys(result.attempt().index(), result.sampled_keys());
  }
  stored_fraction_sum_ +=
      result.stored_fraction() > 0 ? std::min(result.stored_fraction(), 1.0) : 1;
  tasks_.set_need(result.attempt().index(), Need::kNone);
}

uint64_t SampleStage::estimate_scratch_bytes() const {
  const uint32_t task_count = job_.job.plan().sample_task_count();
  return job_.job.input_bytes() * (task_count == 0 ? 1 : stored_fraction_sum_ / task_count);
}

void SampleStage::advance() {
  const proto::JobRecord& job = job_.job;
  const WorkerTable& workers = job_.cluster.workers;
  tasks_.assign_tasks();
  if (tasks_.get_required_count() > 0) return;

  if (const uint64_t free_bytes = sum_scratch_bytes(workers, job.plan());
      free_bytes < estimate_scratch_bytes()) {
    const auto worker = std::ranges::find_if(workers.get_workers(), [&](const Worker& worker) {
      return worker.is_connected() && !worker.draining && has_memory_for_plan(worker, job.plan());
    });
    if (worker == workers.get_workers().end()) return;
    const std::string& path = worker->hello.scratch_path();
    return job_.report_shortage(proto::create_job_error(
        proto::ErrorCode::kScratchExhausted,
        fmt::format("No space left for scratch: the job needs scratch_bytes={}, but its workers "
                    "have scratch_free_bytes={} in path={} and elsewhere",
                    estimate_scratch_bytes(), free_bytes, path),
        path));
  }
  job_.shortage.clear();
  proto::JobRecord update;
  proto::Partitioning& partitioning = *update.mutable_partitioning();
  partitioning = sample_.choose_partitioning();
  partitioning.set_plan_hash(partition::compute_plan_hash(job, partitioning));
  job_.context.update_job(job, std::move(update));
}

}  // namespace rangesort::scheduler
