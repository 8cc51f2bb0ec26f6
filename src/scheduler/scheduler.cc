// Answers clients, and hands every other event to the dispatcher.

#include "scheduler/scheduler.h"

#include <algorithm>

#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "proto/run_storage.h"
#include "scheduler/dispatcher.h"
#include "scheduler/jobs/job_admission.h"
#include "scheduler/jobs/job_migration.h"
#include "scheduler/jobs/status_builder.h"

namespace rangesort::scheduler {
namespace {

Context create_context(SchedulerOptions options, proto::PersistentState state, int64_t now_ms) {
  Context context(std::move(options), std::move(state), now_ms);
  migrate_jobs(context);
  return context;
}

}  // namespace

class Scheduler::Implementation {
 public:
  Implementation(SchedulerOptions options, proto::PersistentState state, int64_t now_ms)
      : context(create_context(std::move(options), std::move(state), now_ms)),
        cluster(context),
        registry(context, cluster),
        dispatcher(context, cluster, registry) {}

  // Returns an error unless the job exists durably.
  Result<const proto::JobRecord*> find_durable_job(const std::string& job_id) const {
    const proto::JobRecord* job = proto::find_job(context.get_state(), job_id);
    if (job != nullptr && registry.get_durable_state(*job)) return job;
    return make_error(StatusCode::kNotFound, "job_id={} is unknown to this coordinator", job_id);
  }

  // A client submits an unknown job again, which must not undo a cancellation.
  Status check_not_forgotten(const proto::ClientRequest::Wait& wait) const {
    const proto::PersistentState& state = context.get_state();
    if (wait.submit_unix_ms() == 0 || wait.submit_unix_ms() > state.forgotten_submit_unix_ms() ||
        proto::find_job(state, wait.job_id()) != nullptr) {
      return {};
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "job_id={} has left the coordinator's history, and may have been cancelled; "
                      "the same command reports its output, or starts a new job",
                      wait.job_id());
  }

  proto::JobStatus get_job_status(const proto::JobRecord& job) const {
    const int64_t now_ms = convert_to_unix_ms(context.get_now());
    proto::JobStatus status =
        build_job_status(job, registry.get_durable_state(job).value_or(proto::QUEUED), now_ms);
    status.mutable_workers()->set_alive(cluster.workers.get_connected_count());
    JobExecution* execution = dispatcher.get_execution();
    if (execution != nullptr && &execution->get_job() == &job) {
      execution->fill_status(status);
    } else if (execution != nullptr && job.state() == proto::QUEUED) {
      execution->get_statistics().fill_queued_status(job, status);
    }
    registry.fill_pending_end(job, status);
    return status;
  }

  void send_job_status(RequestId request_id, const proto::JobRecord& job) {
    SendReply effect{request_id};
    *effect.reply.add_jobs() = get_job_status(job);
    context.add_effect(std::move(effect));
  }

  Status cancel_job(const proto::JobRecord& job) {
    if (job.state() == proto::SUCCEEDED || job.commit_decided()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "job_id={} cannot be cancelled: its output {}", job.job_id(),
                        job.state() == proto::FAILED
                            ? "may be committed; `rangesort wait --resume-commit` publishes it"
                            : "is committed");
    }
    if (job.state() != proto::CANCELLED) dispatcher.end_job(job, proto::CANCELLED);
    return {};
  }

  // Returns the one connected worker with this id or name, or null while a reconnecting one may
  // have it. A replaced worker may have had the same name.
  Result<Worker*> resolve_worker(const std::string& id_or_name) {
    WorkerTable& workers = cluster.workers;
    Worker* match = workers.find_by_id(id_or_name);
    if (match != nullptr && match->is_connected()) return match;
    if (std::ranges::any_of(context.get_state().worker_ids(), [&](const std::string& id) {
          return workers.is_awaited(id) && !workers.get_overdue_time(id);
        })) {
      return nullptr;
    }
    std::vector<std::string> ids;
    for (const Worker& worker : workers.get_workers()) {
      if (worker.is_connected() && !id_or_name.empty() && worker.hello.name() == id_or_name) {
        ids.push_back(worker.get_id());
      }
    }
    // The previous leader may have ended before it had logged the worker's arrival.
    if (match == nullptr && ids.empty() &&
        context.get_now() < start_time + kPolicy.work_loss_timeout) {
      return nullptr;
    }
    if (match != nullptr || ids.empty()) {
      return make_error(StatusCode::kNotFound, "worker_id={} is not connected", id_or_name);
    }
    if (ids.size() > 1) {
      return make_error(StatusCode::kInvalidArgument,
                        "worker_count={} have name={}; pass one of their ids: {}", ids.size(),
                        id_or_name, fmt::join(ids, " "));
    }
    return workers.find_by_id(ids.front());
  }

  // Returns false if the request must wait for workers that reconnect.
  bool try_answer_drain(RequestId request_id, const proto::ClientRequest& request) {
    const Result<Worker*> resolved = resolve_worker(request.drain_worker_id());
    if (!resolved.ok()) {
      context.send_error(request_id, resolved.status());
      return true;
    }
    if (*resolved == nullptr) return false;
    Worker& worker = **resolved;
    dispatcher.start_draining(worker, request.discards_runs());
    proto::LogRecord record;
    (*record.mutable_drained_incarnations())[worker.get_id()] = worker.hello.incarnation();
    if (worker.discards_runs) {
      *record.mutable_discarding_incarnations() = record.drained_incarnations();
    }
    context.append_record(std::move(record));
    SendReply effect{request_id};
    *effect.reply.add_workers() = get_worker_status(worker);
    context.run_when_durable([this, effect] { context.add_effect(effect); });
    return true;
  }

  void answer_pending_drains() {
    std::erase_if(pending_drains,
                  [&](const auto& entry) { return try_answer_drain(entry.first, entry.second); });
  }

  // Returns why the worker's drain waits and what ends that, or an empty string.
  std::string describe_drain_wait(const Worker& worker) const {
    JobExecution* execution = dispatcher.get_execution();
    const auto describe_failure = [](const proto::JobRecord& job, std::string_view cause) {
      return fmt::format(
          "it holds runs of job_id={} that cannot be moved: {}; `drain --discard-runs` or `cancel` "
          "deletes them",
          job.job_id(), cause);
    };
    const proto::JobRecord* job = dispatcher.find_job_to_relocate(worker);
    if (job != nullptr) {
      if (const auto failure = worker.failed_relocations.find(job->job_id());
          failure != worker.failed_relocations.end()) {
        return describe_failure(*job, failure->second.cause);
      }
    }
    if (execution == nullptr || !worker.draining || !worker.is_connected()) return "";
    const proto::JobRecord& running_job = execution->get_job();
    if (job != nullptr && job != &running_job) {
      return fmt::format(
          "it may hold runs of job_id={}, which move after the running job; `cancel` deletes them",
          job->job_id());
    }
    const bool needs_target =
        job != nullptr ||
        (running_job.phase() != proto::COMMIT && !worker.discards_runs &&
         !proto::has_run_storage(running_job) && execution->count_runs_on(worker.index) > 0);
    return needs_target && !has_target_worker(cluster, running_job)
               ? describe_failure(running_job, "no other worker can recompute them")
               : "";
  }

  proto::WorkerStatus get_worker_status(const Worker& worker) const {
    proto::WorkerStatus status = build_worker_status(cluster, worker);
    if (JobExecution* execution = dispatcher.get_execution()) {
      execution->fill_worker_status(worker, status);
    }
    if (status.problem().empty()) status.set_problem(describe_drain_wait(worker));
    return status;
  }

  void add_waiter(RequestId request_id, const proto::JobRecord& job,
                  const proto::ClientRequest::Wait& request) {
    const Waiter waiter{job.job_id(), context.get_now() + Duration(request.timeout_ms())};
    const auto add_entry = [this, request_id, waiter] { waiters[request_id] = waiter; };
    if (!request.resumes_commit()) return add_entry();
    if (job.state() == proto::FAILED && job.commit_decided() && !job.released()) {
      dispatcher.queue_job(job);
    }
    context.run_when_durable(add_entry);  // The status shows the failure until then.
  }

  void answer_waiters() {
    std::erase_if(waiters, [&](const auto& entry) {
      const proto::JobRecord* job = proto::find_job(context.get_state(), entry.second.job_id);
      if (job == nullptr) {
        context.send_error(entry.first, find_durable_job(entry.second.job_id).status());
      } else if (registry.is_final_state_durable(*job) ||
                 context.get_now() >= entry.second.deadline) {
        send_job_status(entry.first, *job);
      } else {
        return false;
      }
      return true;
    });
  }

  struct Waiter {
    std::string job_id;
    Instant deadline;
  };

  Context context;
  Cluster cluster;
  JobRegistry registry;
  Dispatcher dispatcher;
  std::map<RequestId, Waiter> waiters;
  std::map<RequestId, proto::ClientRequest> pending_drains;
  const Instant start_time = context.get_now();
};

Scheduler::Scheduler(SchedulerOptions options, proto::PersistentState state, int64_t now_ms)
    : implementation_(
          std::make_unique<Implementation>(std::move(options), std::move(state), now_ms)) {}

Scheduler::~Scheduler() = default;

void Scheduler::set_time(int64_t now_ms) { implementation_->context.set_time(now_ms); }

void Scheduler::handle_tick() { implementation_->dispatcher.handle_tick(); }

void Scheduler::handle_worker_message(SessionId session_id, const proto::WorkerMessage& message) {
  implementation_->dispatcher.handle_worker_message(session_id, message);
}

void Scheduler::handle_session_closed(SessionId session_id) {
  implementation_->dispatcher.handle_session_closed(session_id);
}

void Scheduler::handle_inspection_start() { implementation_->context.record_inspection(); }

void Scheduler::handle_submission(RequestId request_id, Submission submission) {
  Implementation& self = *implementation_;
  const Result<const proto::JobRecord*> job =
      JobAdmission(self.context, self.registry, self.dispatcher).admit_submission(submission);
  if (!job.ok()) return self.context.send_error(request_id, job.status());
  self.context.record_long_step(**job);
  self.dispatcher.apply_priorities();
  self.context.record_client();
  SendReply effect{request_id};
  effect.reply.mutable_notices()->Add(submission.notices.begin(), submission.notices.end());
  effect.reply.set_needs_confirmation(submission.needs_confirmation);
  effect.reply.set_has_other_selection(submission.has_other_selection);
  self.context.run_when_durable([&self, effect, job_id = (*job)->job_id(),
                                 output_url = submission.request.output_url()]() mutable {
    const Result<const proto::JobRecord*> admitted = self.find_durable_job(job_id);
    if (!admitted.ok()) return self.context.send_error(effect.request_id, admitted.status());
    // The output may have been moved or copied since the job wrote it.
    (*effect.reply.add_jobs() = self.get_job_status(**admitted)).set_output(output_url);
    self.context.add_effect(std::move(effect));
  });
}

void Scheduler::handle_request(RequestId request_id, const proto::ClientRequest& request) {
  using Request = proto::ClientRequest;
  Implementation& self = *implementation_;
  SendReply effect{request_id};
  // Returns false if the reply is sent elsewhere.
  const auto build_reply = [&]() -> Result<bool> {
    switch (request.body_case()) {
      case Request::kStatusJobId: {
        RS_ASSIGN_OR_RETURN(const auto* job, self.find_durable_job(request.status_job_id()));
        *effect.reply.add_jobs() = self.get_job_status(*job);
        return true;
      }
      case Request::kListJobs:
        for (auto& status : get_job_statuses()) *effect.reply.add_jobs() = std::move(status);
        return true;
      case Request::kWait: {
        RS_RETURN_IF_ERROR(self.check_not_forgotten(request.wait()));
        RS_ASSIGN_OR_RETURN(const auto* job, self.find_durable_job(request.wait().job_id()));
        self.context.record_client();
        self.add_waiter(request_id, *job, request.wait());
        return false;
      }
      case Request::kEventsJobId: {
        RS_ASSIGN_OR_RETURN(const auto* job, self.find_durable_job(request.events_job_id()));
        *effect.reply.mutable_events() = self.registry.list_durable_events(*job);
        return true;
      }
      case Request::kDrainWorkerId:
        if (!self.try_answer_drain(request_id, request)) self.pending_drains[request_id] = request;
        return false;
      case Request::kListWorkers:
        for (auto& status : get_worker_statuses()) *effect.reply.add_workers() = std::move(status);
        return true;
      case Request::kCancelJobId: {
        RS_ASSIGN_OR_RETURN(const auto* job, self.find_durable_job(request.cancel_job_id()));
        RS_RETURN_IF_ERROR(self.cancel_job(*job));
        self.waiters[request_id] = {job->job_id(), Instant::max()};
        return false;
      }
      case Request::kBatch:
        self.dispatcher.start_batch(request_id, request.batch());
        return false;
      default:
        return make_error(StatusCode::kInvalidArgument, "request type={} is not supported",
                          static_cast<int>(request.body_case()));
    }
  };
  const Result<bool> is_ready = build_reply();
  if (!is_ready.ok()) return self.context.send_error(request_id, is_ready.status());
  if (*is_ready) self.context.add_effect(std::move(effect));
}

void Scheduler::handle_request_abandoned(RequestId request_id) {
  implementation_->waiters.erase(request_id);
  implementation_->pending_drains.erase(request_id);
  implementation_->dispatcher.abandon_batch(request_id);
}

void Scheduler::handle_log_durable(uint64_t sequence) {
  implementation_->context.handle_log_durable(sequence);
}

void Scheduler::handle_log_error(const Status& status) {
  implementation_->context.set_log_error(status);
}

void Scheduler::handle_output_result(const std::string& job_id, OutputResult result) {
  implementation_->context.handle_output_result(job_id, std::move(result));
}

const proto::MountPointList& Scheduler::get_mounts() const {
  return implementation_->context.get_state().mounts();
}

void Scheduler::record_mounts(proto::MountPointList mounts) {
  if (mounts.SerializeAsString() == get_mounts().SerializeAsString()) return;
  proto::LogRecord record;
  *record.mutable_mounts() = std::move(mounts);
  implementation_->context.append_record(std::move(record));
}

void Scheduler::record_refusal(proto::Refusal refusal) {
  proto::LogRecord record;
  *record.mutable_refusal() = std::move(refusal);
  record.mutable_refusal()->set_unix_ms(convert_to_unix_ms(implementation_->context.get_now()));
  implementation_->context.append_record(std::move(record));
}

std::vector<Effect> Scheduler::take_effects() {
  implementation_->answer_pending_drains();
  implementation_->dispatcher.dispatch_work();
  implementation_->answer_waiters();
  return implementation_->context.take_effects();
}

proto::JobRecord Scheduler::copy_pinned_inputs(const std::string& output_url) const {
  proto::JobRecord copy;
  const proto::JobRecord* job = implementation_->context.find_latest_job(output_url);
  if (job == nullptr || job->released()) return copy;
  *copy.mutable_packed_inputs() = job->packed_inputs();
  if (job->request().has_text_format()) {
    *copy.mutable_request()->mutable_text_format() = job->request().text_format();
    *copy.mutable_provenance()->mutable_bad_files() = job->provenance().bad_files();
  }
  copy.set_state(job->state());
  copy.set_end_unix_ms(job->end_unix_ms());
  return copy;
}

std::optional<proto::JobRecord> Scheduler::find_cancellable_job(const std::string& job_id) const {
  const Result<const proto::JobRecord*> job = implementation_->find_durable_job(job_id);
  if (!job.ok() || (*job)->commit_decided() || (*job)->state() == proto::SUCCEEDED ||
      (*job)->state() == proto::CANCELLED) {
    return std::nullopt;
  }
  proto::JobRecord copy;
  copy.set_job_id(job_id);
  copy.set_staging_url((*job)->staging_url());
  copy.mutable_request()->set_output_url((*job)->request().output_url());
  return copy;
}

Result<proto::DryRunReply> Scheduler::plan_dry_run(const Submission& submission) const {
  RS_RETURN_IF_ERROR(submission.inputs.status());
  RS_RETURN_IF_ERROR(submission.output_status);
  const proto::JobRequest& request = submission.request;
  RS_ASSIGN_OR_RETURN(const sort::RecordFormat format,
                      sort::RecordFormat::parse(proto::make_run_format(request)));
  const std::vector<partition::WorkerCapacity> capacities =
      get_worker_capacities(implementation_->cluster);
  if (capacities.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "no worker is connected to plan for");
  }
  proto::JobRecord job;
  *job.mutable_request() = request;
  proto::set_pinned_inputs(job, *submission.inputs);
  RS_ASSIGN_OR_RETURN(const proto::PlanChange change, partition::plan_job(job, format, capacities));
  *job.mutable_plan() = change.plan();
  proto::DryRunReply reply;
  *reply.mutable_plan() = change.plan();
  *reply.mutable_format() = proto::make_record_format(request);
  reply.set_map_count(change.added_splits_size());
  reply.set_is_size_estimated(job.is_size_estimated());
  reply.set_input_file_count(submission.inputs->size());
  reply.set_input_bytes(job.input_bytes());
  reply.set_scratch_needed_bytes(job.input_bytes());
  reply.set_scratch_free_bytes(
      sum_scratch_bytes(implementation_->context, implementation_->cluster, job));
  reply.set_worker_count(capacities.size());
  return reply;
}

double Scheduler::compute_batch_progress(RequestId request_id) const {
  return implementation_->dispatcher.compute_batch_progress(request_id);
}

const proto::PersistentState& Scheduler::get_state() const {
  return implementation_->context.get_state();
}

std::vector<proto::JobStatus> Scheduler::get_job_statuses() const {
  std::vector<proto::JobStatus> statuses;
  for (const proto::JobRecord& job : implementation_->context.get_state().jobs()) {
    if (implementation_->registry.get_durable_state(job)) {
      statuses.push_back(implementation_->get_job_status(job));
    }
  }
  return statuses;
}

std::vector<proto::WorkerStatus> Scheduler::get_worker_statuses() const {
  const Cluster& cluster = implementation_->cluster;
  std::vector<proto::WorkerStatus> statuses;
  for (const Worker& worker : cluster.workers.get_workers()) {
    if (cluster.health.get_silence(worker.index) > proto::kLostWorkerRetention) continue;
    statuses.push_back(implementation_->get_worker_status(worker));
  }
  add_earlier_lost_workers(implementation_->context, implementation_->cluster.workers, statuses);
  return statuses;
}

std::optional<proto::JobDetails> Scheduler::get_job_details(const std::string& job_id) const {
  const Result<const proto::JobRecord*> job = implementation_->find_durable_job(job_id);
  if (!job.ok()) return std::nullopt;
  const proto::JobDetails* recent = implementation_->dispatcher.find_details(job_id);
  proto::JobDetails details = recent == nullptr ? proto::JobDetails() : *recent;
  *details.mutable_events() = implementation_->registry.list_durable_events(**job);
  return details;
}

void Scheduler::check_invariants() const {
  implementation_->cluster.attempts.check_invariants();
  if (JobExecution* execution = implementation_->dispatcher.get_execution()) {
    execution->check_invariants();
  }
}

}  // namespace rangesort::scheduler
