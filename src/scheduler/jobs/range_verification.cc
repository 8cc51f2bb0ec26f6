#include "scheduler/jobs/range_verification.h"

#include <algorithm>

#include "proto/record_sizes.h"

namespace rangesort::scheduler {

// A job that was migrated in its commit has accepted files, but no ranges.
RangeVerification::RangeVerification(ExecutionContext& job, std::set<std::string>& verified_urls,
                                     RangeDamage& damage, Options options)
    : job_(job),
      verified_urls_(verified_urls),
      damage_(damage),
      options_(options),
      tasks_(job.context, job.cluster,
             std::max(job.job.accepted_files_size(), job.job.ranges_size()), create_policy()) {}

// The tasks take a worker's default share of memory, so any worker can run them. Their backups
// repeat no sorting, so they are outside the job's budget.
TaskSet::Policy RangeVerification::create_policy() {
  const proto::JobRecord& job = job_.job;
  return {.job_id = job.job_id(),
          .kind = proto::VERIFY_TASK,
          .fill_task =
              [&job](proto::Task& task) {
                proto::VerifyTask& verify = *task.mutable_verify();
                *verify.mutable_file() = job.accepted_files().at(task.attempt().index());
                *verify.mutable_format() = proto::make_record_format(job.request());
                verify.set_compression(job.request().compression());
              },
          .rate_worker =
              [this](const Worker& worker, uint32_t) {
                const bool is_busy = worker.host_index < is_busy_by_host_.size() &&
                                     is_busy_by_host_[worker.host_index];
                return is_busy ? Rating::kSuspended : Rating::kPreferred;
              },
          .occupies_host_cpus = [](const Worker&) { return true; },
          .handle_start =
              [this](Attempt& attempt, bool is_backup) {
                if (!start_time_) mark_host_busy(attempt);
                job_.statistics.record_start(attempt, /*is_rerun=*/false, is_backup);
              },
          .balances_hosts = true};
}

bool RangeVerification::needs_read(const proto::RangeFile& file) const {
  return file.record_count() > 0 && !(options_.trusts_uploads && file.has_stored_checksum()) &&
         !verified_urls_.contains(file.url());
}

void RangeVerification::mark_host_busy(const Attempt& attempt) {
  is_busy_by_host_.at(job_.cluster.workers.get_worker(attempt.worker_index).host_index) = true;
}

void RangeVerification::read_early(std::vector<bool> has_reduce_by_host) {
  is_busy_by_host_ = std::move(has_reduce_by_host);
  // More than one read for each host would take a slow store's bandwidth from the reduces.
  for (const auto& [index, attempts] : tasks_.get_running_attempts()) {
    for (const Attempt* attempt : attempts) mark_host_busy(*attempt);
  }
  // A large job does not visit all its files for each new one.
  const size_t accepted_count = job_.job.accepted_files().size();
  if (early_indexes_.size() + accepted_count / 1024 < accepted_count) {
    for (const auto& [index, file] : job_.job.accepted_files()) {
      if (early_indexes_.insert(index).second && needs_read(file)) {
        tasks_.set_need(index, Need::kRequired);
      }
    }
  }
  if (!early_end_time_ && tasks_.get_required_count() == 0)
    early_end_time_ = job_.context.get_now();
  tasks_.assign_tasks();
}

void RangeVerification::require_all_files() {
  start_time_ = job_.context.get_now();
  is_busy_by_host_.clear();
  if (*start_time_ - early_end_time_.value_or(tasks_.get_progress_time()) <=
      kPolicy.max_early_read_age) {
    verified_urls_.insert(early_urls_.begin(), early_urls_.end());
  }
  for (const auto& [index, file] : job_.job.accepted_files()) {
    if (needs_read(file)) tasks_.set_need(index, Need::kRequired);
  }
}

void RangeVerification::handle_success(const Attempt& attempt, const proto::TaskResult&) {
  const std::string& url = job_.job.accepted_files().at(attempt.identity.index()).url();
  if (start_time_) {
    verified_urls_.insert(url);
  } else {
    early_urls_.push_back(url);
  }
  tasks_.set_need(attempt.identity.index(), Need::kNone);
}

bool RangeVerification::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                                       bool is_final) {
  if (start_time_) {
    if (!is_final || failure.cause() != proto::TaskFailure::INPUT_UNREADABLE) return is_final;
    if (options_.may_miss_staging && failure.path() == job_.job.staging_url()) {
      has_missed_staging_ = true;
    } else {
      damage_[attempt.identity.index()] = "its accepted file is damaged: " + failure.message();
    }
  }
  tasks_.set_need(attempt.identity.index(), Need::kNone);
  return false;
}

}  // namespace rangesort::scheduler
