#include "scheduler/jobs/sample_stage.h"

#include <algorithm>

#include "base/fault_injection.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/record_sizes.h"
#include "proto/run_storage.h"
#include "scheduler/jobs/plan_stage.h"
#include "scheduler/jobs/run_eviction.h"

namespace rangesort::scheduler {
namespace {

// Once half of the tasks have ended, the others get as long again, and at least this long. That is
// several times the latency of an object store.
constexpr Duration kMinLagTimeout = std::chrono::seconds(1);

// Returns the size of the raw records that have no run. A compressed file's size is too uncertain
// for a refusal.
uint64_t sum_unmapped_raw_bytes(const proto::JobRecord& job) {
  const proto::PinnedInputs inputs(job);
  uint64_t sum = 0;
  for (const proto::Split& split : job.splits()) {
    if (job.mapped_splits().contains(split.id())) continue;
    for (const proto::Extent& extent : partition::get_split_extents(inputs, split)) {
      if (!proto::is_compressed(extent.file())) sum += extent.size_bytes();
    }
  }
  return sum;
}

}  // namespace

SampleStage::SampleStage(ExecutionContext& job)
    : job_(job),
      sample_(job.job, job.format, job.cluster.workers.get_connected_count(), job.first_field),
      tasks_(job.context, job.cluster, sample_.get_task_count(), create_policy()) {
  for (uint32_t index = 0; index < sample_.get_task_count(); ++index) {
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
                *body.mutable_format() = proto::make_record_format(job_.job.request());
                *body.mutable_extents() = sample_.get_task_extents(task.attempt().index());
              },
          .handle_start =
              [this](Attempt& attempt, bool is_backup) {
                job_.statistics.record_start(attempt, /*is_rerun=*/false, is_backup);
              }};
}

void SampleStage::handle_success(const Attempt& attempt, const proto::TaskResult& result) {
  if (inject_fault("coordinator.sample").ok()) sample_.add_keys(result.sampled_keys());
  if (result.stored_fraction() > 0 && !result.sampled_keys().empty()) {
    stored_fraction_sum_ += std::min(result.stored_fraction(), 1.0);
    ++stored_fraction_count_;
  }
  finish_task(attempt.identity.index());
}

bool SampleStage::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                                 bool is_final) {
  if (is_final) finish_task(attempt.identity.index());
  return is_final && failure.cause() == proto::TaskFailure::STORAGE_UNAVAILABLE;
}

void SampleStage::handle_map_adopted() {
  allows_maps_ = true;
  if (!start_time_) start_time_ = job_.context.get_now();
}

void SampleStage::finish_task(uint32_t index) {
  // The tasks are so short that a late one shows a passing delay, and not a slow worker.
  tasks_.get_stragglers().restart_clock();
  tasks_.set_need(index, Need::kNone);
  if (!half_time_ && 2 * tasks_.get_required_count() <= sample_.get_task_count()) {
    half_time_ = job_.context.get_now();
  }
}

bool SampleStage::is_awaiting_tasks() const {
  if (tasks_.get_required_count() == 0) return false;
  if (!start_time_) return true;
  const Instant now = job_.context.get_now();
  // Maps that wait for the cuts may hold the slot that a repeated task needs.
  if (!half_time_) {
    return !allows_maps_ || !tasks_.has_queued_tasks() || now - *start_time_ < kMinLagTimeout;
  }
  return now - *half_time_ < std::max(kMinLagTimeout, *half_time_ - *start_time_);
}

bool SampleStage::check_scratch_space() {
  const proto::JobRecord& job = job_.job;
  if (proto::has_run_storage(job)) return true;
  const WorkerTable& workers = job_.cluster.workers;
  const double stored_fraction =
      stored_fraction_count_ == 0 ? 1 : stored_fraction_sum_ / stored_fraction_count_;
  const uint64_t required_bytes =
      job.shuffle_bytes() + static_cast<uint64_t>(sum_unmapped_raw_bytes(job) * stored_fraction);
  const uint64_t free_bytes = sum_scratch_bytes(job_.context, job_.cluster, job);
  if (free_bytes >= required_bytes) return true;
  const auto worker = std::ranges::find_if(workers.get_workers(), [&](const Worker& worker) {
    return is_usable_worker(job_.cluster, worker) && has_memory_for_plan(worker, job.plan());
  });
  if (worker == workers.get_workers().end()) return false;
  uint64_t failed_job_bytes = 0;
  for (const proto::JobRecord& other : job_.context.get_state().jobs()) {
    if (other.state() == proto::FAILED && !other.released())
      failed_job_bytes += other.shuffle_bytes();
  }
  if (try_await_deletions(job_, job_.context.get_now()) || try_delete_unknown_runs(job_) ||
      (free_bytes + failed_job_bytes >= required_bytes && try_delete_failed_runs(job_))) {
    return false;
  }
  const std::string& path = worker->hello.scratch_path();
  job_.report_shortage(
      proto::create_job_error(
          proto::ErrorCode::kScratchExhausted,
          fmt::format("No space left for scratch: the job needs scratch_bytes={}, but its workers "
                      "have scratch_free_bytes={} in path={} and elsewhere",
                      required_bytes, free_bytes, path),
          path),
      scratch_timer_);
  return false;
}

void SampleStage::advance() {
  tasks_.assign_tasks();
  if (!start_time_ && !tasks_.has_queued_tasks()) {
    start_time_ = job_.context.get_now();
    allows_maps_ =
        sum_scratch_bytes(job_.context, job_.cluster, job_.job) >= job_.job.input_bytes();
  }
  if (is_awaiting_tasks() || !(allows_maps_ || check_scratch_space())) return;
  job_.shortage.clear();
  proto::LogRecord record;
  *record.mutable_partitioning() = sample_.choose_partitioning();
  job_.context.update_job(job_.job, std::move(record));
}

}  // namespace rangesort::scheduler
