#include "scheduler/jobs/status_builder.h"

#include <algorithm>

#include "proto/file_lists.h"
#include "proto/input_file.h"
#include "proto/persistent_state.h"
#include "proto/worker_state.h"
#include "scheduler/jobs/plan_stage.h"

namespace rangesort::scheduler {
namespace {

// Returns why no worker can take a task of the job, or an empty string.
std::string describe_missing_workers(const Cluster& cluster, const proto::Plan& plan,
                                     bool is_verifying) {
  const SlotAllocator slots(cluster, is_verifying ? proto::VERIFY_TASK : proto::BATCH_TASK, {});
  size_t suspect_count = 0;
  size_t draining_count = 0;
  size_t small_count = 0;
  const Worker* blocked_worker = nullptr;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (!worker.is_connected()) continue;
    if (!slots.accepts_tasks(worker)) {
      ++draining_count;
    } else if (slots.is_blocked(worker, kPolicy.progress_timeout)) {
      blocked_worker = &worker;
    } else if (!has_memory_for_plan(worker, plan)) {
      ++small_count;
    } else if (!cluster.is_responsive(worker.index)) {
      ++suspect_count;
    } else {
      return {};
    }
  }
  if (suspect_count > 0) {
    return fmt::format("no worker sends heartbeats: suspect_count={} may be paused or cut off",
                       suspect_count);
  }
  if (small_count > 0) {
    return fmt::format("no worker with at least memory={} bytes is available",
                       plan.min_worker_memory_bytes());
  }
  if (blocked_worker != nullptr) {
    return fmt::format("no worker has a free slot: the tasks of worker_id={} hang",
                       blocked_worker->get_id());
  }
  return draining_count > 0 ? "no worker is available: all are draining" : "no worker is available";
}

// Returns an empty string unless all tasks have been without progress for progress_timeout.
std::string describe_stalled_tasks(Instant now, const std::vector<TaskSet*>& task_sets) {
  for (const TaskSet* tasks : task_sets) {
    if (now - tasks->get_progress_time() <= kPolicy.progress_timeout) return {};
  }
  // The later stages wait for the earlier ones.
  const auto tasks = std::ranges::find_if(task_sets, &TaskSet::get_required_count);
  const std::string wait = tasks == task_sets.end() ? "" : (*tasks)->describe_wait();
  return wait.empty() ? "" : "no task makes progress: " + wait;
}

std::string format_input_warning(const proto::JobRecord& job) {
  if (!job.input_warning().empty() || job.changed_files().empty()) return job.input_warning();
  return fmt::format(
      "file_count={} changed after being read, first path={}; the output has the earlier content",
      job.changed_files_size(), job.changed_files(0));
}

}  // namespace

double compute_job_progress(const proto::JobRecord& job, const StageProgress& stages) {
  // The shares of a job's time, as measured on one machine and on clusters. That of the second read
  // is small, because most jobs skip it.
  constexpr double kMapShare = 0.35;
  constexpr double kSecondReadShare = 0.01;
  constexpr double kRebalanceShare = 0.025;
  constexpr double kReduceShare =
      1 - kMapShare - kSecondReadShare - kRebalanceShare - kVerificationShare;
  const auto get_fraction = [](double task_count, uint64_t total) {
    return total == 0 ? 0 : std::min(1.0, task_count / total);
  };
  const double map_count = job.maps().completed() + job.mapped_splits_size();
  const double reduce_count =
      job.reduces().completed() + job.accepted_files_size() + stages.running_reduce_count;
  const bool is_rebalanced = job.ranges_size() > 0 || job.reduces().completed() > 0;
  return kMapShare * stages.mapped_fraction.value_or(get_fraction(map_count, job.maps().total())) +
         kSecondReadShare * (is_rebalanced ? 1 : stages.reread_fraction) +
         kRebalanceShare * (is_rebalanced ? 1 : stages.rebalanced_fraction) +
         kReduceShare * get_fraction(reduce_count, job.reduces().total()) +
         kVerificationShare * get_fraction(stages.verified_range_count, job.reduces().total());
}

proto::JobStatus build_job_status(const proto::JobRecord& job, proto::JobState durable_state,
                                  int64_t now_ms) {
  proto::JobStatus status;
  status.set_job_id(job.job_id());
  status.set_output(job.request().output_url());
  status.set_dataset_url(job.request().dataset().root_url());
  status.set_request_tag(job.request_tag());
  // A start or a resumption promises nothing, so it need not be durable to be shown.
  const proto::JobState state = proto::is_unfinished(job.state()) ? job.state() : durable_state;
  status.set_state(state);
  // A job that is cancelled by a user may still hold the error of an earlier failure.
  const bool has_cancelled_itself = state == proto::CANCELLED && !job.error().reason().empty();
  if ((state == proto::FAILED && job.has_error()) || has_cancelled_itself) {
    *status.mutable_error() = job.error();
  }
  const proto::Phase phase = job.phase();
  status.set_phase(phase == proto::DONE && proto::is_unfinished(state) ? proto::COMMIT : phase);
  const int64_t end_ms = proto::is_unfinished(job.state()) ? now_ms : job.end_unix_ms();
  status.set_elapsed_seconds(
      std::max<int64_t>(end_ms - job.submit_unix_ms() - job.stopped_ms(), 0) / 1000.0);
  status.set_stopped_seconds(job.stopped_ms() / 1000.0);
  status.set_submit_unix_ms(job.submit_unix_ms());
  status.set_input_bytes(job.input_bytes());
  status.set_is_size_estimated(job.is_size_estimated());
  if (job.has_record_counts()) {
    status.set_record_count(job.record_counts().record_count());
    status.set_rejected_record_count(job.record_counts().rejected_count());
  }
  if (job.request().has_deduplication() && state == proto::SUCCEEDED) {
    status.set_dropped_record_count(proto::count_dropped_records(job));
  }
  if (job.has_stored_input_bytes()) {
    status.set_stored_input_bytes(job.stored_input_bytes());
    status.set_stored_output_bytes(proto::sum_stored_output_bytes(job));
  }
  status.set_progress(job.state() == proto::SUCCEEDED ? 1 : compute_job_progress(job));
  if (job.state() == proto::SUCCEEDED) status.set_estimated_finish_unix_ms(end_ms);
  if (job.deadline_unix_ms() != 0) {
    status.set_deadline_unix_ms(job.deadline_unix_ms());
    status.set_deadline_at_risk(
        (proto::is_unfinished(job.state()) || job.state() == proto::SUCCEEDED) &&
        end_ms > job.deadline_unix_ms());
  }

  *status.mutable_maps() = job.maps();
  *status.mutable_reduces() = job.reduces();
  if (!job.released()) {
    status.mutable_maps()->set_completed(job.mapped_splits_size());
    status.mutable_reduces()->set_completed(job.accepted_files_size());
  }
  status.mutable_workers()->set_lost(job.lost_worker_count());
  status.set_coordinator_restarts(
      std::ranges::count(job.events(), "coordinator_started", &proto::JobEvent::type));
  status.set_rejected_stale_commits(job.rejected_attempt_ids_size());
  *status.mutable_late_files() = job.late_files();
  *status.mutable_changed_files() = job.changed_files();
  const proto::Provenance& provenance = job.provenance();
  const bool has_failed_on_files = state == proto::FAILED && job.error().bad_files_size() > 0;
  *status.mutable_bad_files() =
      has_failed_on_files ? job.error().bad_files() : provenance.bad_files();
  // Until the seal, a bad file may yet be repaired, and a removed one appear under another name.
  const bool is_input_final = proto::is_sealed(job) || job.state() == proto::SUCCEEDED;
  status.set_input_warning(format_input_warning(job));
  if (is_input_final) {
    const proto::FileLists lists = proto::get_file_lists(job, status.input_warning());
    *status.mutable_late_files() = lists.late_files();
    *status.mutable_changed_files() = lists.changed_files();
    *status.mutable_omitted_files() = lists.omitted_files();
    for (const proto::SourceFile& file : lists.removed_sources()) {
      status.add_removed_sources(file.url());
    }
    status.set_input_warning(lists.input_warning());
  }
  status.set_reexecuted_bytes(job.reexecuted_bytes());
  status.set_shuffle_bytes(job.shuffle_bytes());
  status.set_min_worker_memory_bytes(job.plan().min_worker_memory_bytes());
  status.set_cleaned_up(job.cleaned_up());

  for (const auto& [phase_number, duration_ms] : job.phase_ms()) {
    const std::string name = proto::get_phase_name(static_cast<proto::Phase>(phase_number));
    (*status.mutable_phase_seconds())[name] = duration_ms / 1000.0;
  }
  // Rebalancing that needs no query ends at once, and is never logged as a phase.
  if (job.phase_ms().contains(proto::REDUCE)) {
    status.mutable_phase_seconds()->insert({proto::get_phase_name(proto::REBALANCE), 0});
  }
  *status.mutable_activity_seconds() = job.task_seconds();
  std::pair<double, std::string> longest;
  for (const auto& [activity, seconds] : job.task_seconds()) {
    longest = std::max(longest, std::pair(seconds, activity));
  }
  status.set_bottleneck(longest.second);
  return status;
}

std::string describe_blocked_job(const ExecutionContext& job,
                                 const std::vector<TaskSet*>& task_sets) {
  const Cluster& cluster = job.cluster;
  if (const Status error = job.context.get_storage_error(job.job.job_id()); !error.ok()) {
    if (!job.context.has_failed_storage_request(job.job.job_id())) {
      return "waiting for storage: " + get_message(error);
    }
    return fmt::format("{}storage is unavailable: {}", job.context.is_log_blocked() ? "state " : "",
                       get_message(error));
  }
  if (job.job.phase() == proto::COMMIT &&
      std::ranges::none_of(task_sets, &TaskSet::get_required_count)) {
    return {};
  }
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (cluster.is_responsive(worker.index) && !worker.heartbeat.storage_error().empty()) {
      return "storage is unavailable: " + worker.heartbeat.storage_error();
    }
  }
  // The tasks of a commit fit every worker.
  const proto::Plan& plan =
      job.job.phase() == proto::COMMIT ? proto::Plan::default_instance() : job.job.plan();
  const bool is_verifying =
      job.job.phase() == proto::COMMIT &&
      std::ranges::count(task_sets, proto::VERIFY_TASK, &TaskSet::get_kind) > 0;
  if (std::string reason = describe_missing_workers(cluster, plan, is_verifying); !reason.empty()) {
    return reason;
  }
  for (const TaskSet* tasks : task_sets) {
    if (!tasks->get_outage_message().empty()) {
      return "storage is unavailable: " + tasks->get_outage_message();
    }
  }
  if (cluster.health.get_links().is_failure_widespread()) {
    return "most workers cannot reach each other at their advertised addresses";
  }
  if (!job.shortage.empty() || job.needs_restart) return job.shortage;
  if (std::string reason = job.statistics.describe_churn(); !reason.empty()) return reason;
  return describe_stalled_tasks(job.context.get_now(), task_sets);
}

proto::WorkerStatus build_worker_status(const Cluster& cluster, const Worker& worker) {
  proto::WorkerStatus status;
  status.set_worker_id(worker.get_id());
  status.set_name(worker.hello.name());
  status.set_address(worker.hello.address());
  status.set_host(worker.hello.host());
  status.set_process_id(worker.hello.process_id());
  status.set_version(worker.hello.program_version());
  status.set_cpu_count(worker.hello.host_cpu_count());
  if (!worker.is_connected()) {
    status.set_state(worker.is_drained() ? proto::kWorkerDrained : proto::kWorkerLost);
  } else if (!cluster.is_responsive(worker.index)) {
    status.set_state(proto::kWorkerSuspect);
  } else {
    status.set_state(worker.draining ? proto::kWorkerDraining : proto::kWorkerAlive);
  }
  status.set_problem(worker.drain_result ? worker.drain_result->error()
                                         : worker.heartbeat.storage_error());
  if (status.problem().empty()) status.set_problem(cluster.health.describe_problem(worker.index));
  const AttemptTable::AttemptList& attempts = cluster.attempts.get_attempts_on(worker.index);
  const auto hung_count = std::ranges::count_if(
      attempts, [&](const Attempt* attempt) { return cluster.attempts.is_hung(*attempt); });
  if (status.problem().empty() && hung_count > 0) {
    status.set_problem(
        fmt::format("task_count={} neither progress nor end; its scratch disk or a mount may hang",
                    hung_count));
  }
  status.set_memory_bytes(worker.hello.memory_bytes());
  status.set_thread_count(worker.hello.thread_count());
  status.set_running_task_count(attempts.size());
  status.set_scratch_free_bytes(worker.heartbeat.scratch_free_bytes());
  status.set_scratch_used_bytes(worker.heartbeat.scratch_used_bytes());
  status.set_peak_rss_bytes(worker.heartbeat.peak_rss_bytes());
  status.set_heartbeat_age_seconds(
      std::chrono::duration<double>(cluster.health.get_silence(worker.index)).count());
  return status;
}

void add_earlier_lost_workers(const Context& context, WorkerTable& workers,
                              std::vector<proto::WorkerStatus>& statuses) {
  for (const auto& [worker_id, worker] : context.get_state().known_workers()) {
    const std::optional<Instant> loss_time = worker.loss_unix_ms() != 0
                                                 ? convert_to_instant(worker.loss_unix_ms())
                                                 : workers.get_overdue_time(worker_id);
    if (!loss_time || workers.find_by_id(worker_id) != nullptr) continue;
    const Duration age = context.get_now() - *loss_time;
    if (age > proto::kLostWorkerRetention) continue;
    proto::WorkerStatus& status = statuses.emplace_back();
    status.set_worker_id(worker_id);
    status.set_address(worker.address());
    status.set_state(proto::kWorkerLost);
    status.set_problem("it has not connected to this coordinator");
    status.set_heartbeat_age_seconds(std::chrono::duration<double>(age).count());
  }
}

}  // namespace rangesort::scheduler
