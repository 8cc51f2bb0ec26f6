#include "scheduler/jobs/reduce_stage.h"

#include "partition/mapped_input.h"
#include "proto/output_file.h"
#include "proto/record_sizes.h"

namespace rangesort::scheduler {

ReduceStage::ReduceStage(ExecutionContext& job)
    : job_(job), tasks_(job.context, job.cluster, job.job.ranges_size(), create_policy()) {
  if (const partition::RankedRuns runs = partition::rank_runs(job.job);
      !runs.external_runs.empty()) {
    external_files_.emplace(job.job, runs.external_runs);
    mapped_unit_count_ = runs.unit_count - partition::sum_unit_counts(runs.external_runs);
  }
  job.details.clear_range_size_bytes();
  for (int index = 0; index < job.job.ranges_size(); ++index) {
    uint64_t unit_count = 0;
    for (const proto::Window& window : job.job.ranges(index).windows()) {
      unit_count += window.unit_count();
    }
    job.details.add_range_size_bytes(unit_count * job.format.get_unit_size());
    run_bytes_ += get_range_bytes(index);
    job.budget.add_task(get_range_bytes(index));
    if (job.job.accepted_files().contains(index)) {
      handle_range_accepted(index);
    } else {
      tasks_.set_need(index, Need::kRequired);
    }
  }
}

// The windows' counts are estimates.
void ReduceStage::handle_range_accepted(uint32_t range_index) {
  tasks_.set_need(range_index, Need::kNone);
  job_.details.set_range_size_bytes(
      static_cast<int>(range_index),
      proto::get_record_bytes(job_.job.accepted_files().at(range_index),
                              job_.format.get_unit_size()));
}

std::optional<uint32_t> ReduceStage::find_task(const proto::Attempt& identity) const {
  const bool is_current =
      std::cmp_less(identity.index(), job_.job.ranges_size()) &&
      identity.task_hash() == partition::compute_range_hash(job_.job, identity.index());
  return is_current ? std::optional(identity.index()) : std::nullopt;
}

uint64_t ReduceStage::get_range_bytes(uint32_t range_index) const {
  return job_.details.range_size_bytes(static_cast<int>(range_index));
}

TaskSet::Policy ReduceStage::create_policy() {
  const proto::JobRecord& job = job_.job;
  return {
      .job_id = job.job_id(),
      .kind = proto::REDUCE_TASK,
      .memory = {job.plan().slot_bytes(), job.plan().output_buffer_bytes()},
      .fill_task =
          [this, &job](proto::Task& task) {
            const uint32_t index = task.attempt().index();
            task.mutable_attempt()->set_task_hash(partition::compute_range_hash(job, index));
            *task.mutable_reduce()->mutable_range() = job.ranges(static_cast<int>(index));
            task.mutable_reduce()->set_stored_fraction(
                static_cast<double>(job.shuffle_bytes()) /
                (job_.format.has_rows() ? std::max<uint64_t>(run_bytes_, 1) : job.input_bytes()));
            task.mutable_reduce()->set_output_url(fmt::format(
                "{}/part-{:05}-{}{}", job.staging_url(), index, task.attempt().attempt_id(),
                proto::get_output_extension(job.request().compression(),
                                            job.request().text_format().kind())));
            task.mutable_reduce()->set_header(job.request().text_format().header());
            task.mutable_reduce()->set_range_count(job.ranges_size());
            task.mutable_reduce()->set_compression(job.request().compression());
            if (external_files_) add_external_input(*task.mutable_reduce());
            if (job.request().has_deduplication()) {
              *task.mutable_reduce()->mutable_deduplication() = job.request().deduplication();
            }
            task.mutable_reduce()->set_samples_head(job.request().has_dataset());
            if (job.request().has_deduplication() || job.request().has_dataset()) {
              *task.mutable_reduce()->mutable_format() = proto::make_record_format(job.request());
            }
          },
      .rate_worker =
          [this](const Worker& worker, uint32_t) {
            return job_.cluster.health.get_health(worker.index).is_isolated ? Rating::kLastResort
                                                                            : Rating::kPreferred;
          },
      .occupies_host_cpus = [](const Worker&) { return true; },
      .handle_start =
          [this](Attempt& attempt, bool is_backup) {
            const uint32_t index = attempt.identity.index();
            job_.statistics.record_start(attempt, revoked_ranges_.contains(index), is_backup);
            if (!started_ranges_.insert(index).second) {
              attempt.repeated_bytes = get_range_bytes(index);
            }
          },
      .try_charge_budget =
          [this](uint32_t index, bool is_trial) {
            return job_.budget.try_charge(get_range_bytes(index), is_trial);
          },
      .balances_hosts = true};
}

void ReduceStage::add_external_input(proto::ReduceTask& task) const {
  const proto::JobRecord& job = job_.job;
  proto::ExternalInput& input = *task.mutable_external_input();
  *input.mutable_format() = proto::make_record_format(job.request());
  input.set_max_fetched_unit_count(std::min(mapped_unit_count_, job.plan().window_capacity()));
  proto::Interval interval = task.range().windows().rbegin()->interval();
  *interval.mutable_lower() = task.range().windows(0).interval().lower();
  external_files_->add_files(interval, input);
  task.set_stored_fraction(static_cast<double>(job.shuffle_bytes()) /
                           std::max<uint64_t>(mapped_unit_count_ * job_.format.get_unit_size(), 1));
}

void ReduceStage::rerun_range(uint32_t range_index) {
  revoked_ranges_.insert(range_index);
  tasks_.set_need(range_index, Need::kRequired);
}

std::optional<std::vector<bool>> ReduceStage::find_last_reducing_hosts() const {
  if (tasks_.get_running_count() < tasks_.get_required_count()) return std::nullopt;
  std::vector<bool> has_reduce(job_.cluster.workers.get_host_count());
  for (const auto& [index, attempts] : tasks_.get_running_attempts()) {
    bool has_progress = false;
    for (const Attempt* attempt : attempts) {
      has_reduce[job_.cluster.workers.get_worker(attempt->worker_index).host_index] = true;
      has_progress |= attempt->progress.fraction > 0;
    }
    if (!has_progress) return std::nullopt;
  }
  return has_reduce;
}

// The attempts are aborted once for each isolation: a later range has no better worker.
void ReduceStage::handle_worker_changed(WorkerIndex index) {
  const Health& health = job_.cluster.health.get_health(index);
  if (!health.is_partitioned) partitioned_workers_.erase(index);
  if (!health.is_isolated) isolated_workers_.erase(index);
  if (health.is_partitioned && partitioned_workers_.insert(index).second) {
    tasks_.abort_attempts_on(index, /*is_optional=*/false);
  }
  // The few holders that it cannot reach may be at fault instead, so its ranges are not lost.
  if (health.is_isolated && isolated_workers_.insert(index).second) {
    tasks_.abort_attempts_on(index, /*is_optional=*/true);
  }
}

}  // namespace rangesort::scheduler
