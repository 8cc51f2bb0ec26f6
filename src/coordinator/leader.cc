#include "coordinator/leader.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "base/logging.h"
#include "coordinator/output_operation.h"
#include "coordinator/recent_refusals.h"
#include "coordinator/submission.h"
#include "input/uncovered_directories.h"
#include "storage/retry_status.h"

namespace rangesort::coordinator {
namespace {

using scheduler::make_error_reply;

// An inspection may take 1 KiB of memory for each of 1.4 million files. More than one runs, so that
// a listing that hangs delays no other.
constexpr size_t kMaxInspectionCount = 4;

proto::ClientRequest make_probe_request(const scheduler::Submission& submission) {
  proto::ClientRequest request;
  request.mutable_batch()->set_on_every_worker(true);
  proto::ProbeTask& probe = *request.mutable_batch()->add_tasks()->mutable_probe();
  probe.set_output_url(submission.request.output_url());
  const auto file = std::ranges::find_if(*submission.inputs, &proto::InputFile::size_bytes);
  if (file != submission.inputs->end()) *probe.mutable_input() = *file;
  return request;
}

// As inspect_submission, but an absent mount is no change of the input that `open_job` has pinned.
Result<scheduler::Submission> inspect_continuation(const proto::JobRequest& request,
                                                   const proto::JobRecord& open_job,
                                                   const std::stop_token& stop_token) {
  Result<scheduler::Submission> submission = inspect_submission(request, stop_token, open_job);
  if (submission.ok() && submission->inputs.ok() && !submission->published_job) {
    RS_RETURN_IF_ERROR(input::check_uncovered_directories(open_job, request, *submission->inputs));
  }
  return submission;
}

}  // namespace

rpc::Frame make_reply_frame(proto::ClientReply reply, const Status& log_error) {
  reply.set_log_error_code(static_cast<int32_t>(log_error.code()));
  reply.set_log_error_message(get_message(log_error));
  return rpc::make_frame(reply);
}

Leader::Leader(Services services, const scheduler::SchedulerOptions& options,
               proto::PersistentState state, int64_t now_ms)
    : services_(services),
      epoch_(options.epoch),
      epoch_id_(options.epoch_id),
      cluster_id_(options.cluster_id),
      scheduler_(options, std::move(state), now_ms) {
  services_.mounts.expect_mounts(scheduler_.get_mounts());
  scheduler_.record_mounts(services_.mounts.list_mounts());
}

void Leader::handle_log_progress(const state_log::LogProgress& progress) {
  const bool has_recovered = progress.append_error.ok() && !log_error_.ok();
  if (progress.durable_sequence != durable_sequence_ || has_recovered) {
    durable_sequence_ = progress.durable_sequence;
    log_error_ = {};
    scheduler_.handle_log_durable(durable_sequence_);
  }
  if (progress.append_error != log_error_) {
    log_error_ = progress.append_error;
    scheduler_.handle_log_error(log_error_);
  }
  const bool is_newly_confirmed = progress.confirmation != completed_confirmation_;
  completed_confirmation_ = progress.confirmation;
  if (is_log_blocked()) fail_over_blocked_requests();
  if (is_log_blocked() || is_newly_confirmed) run_confirmed_steps();
}

void Leader::run_when_confirmed(scheduler::RequestId request_id, Continuation step) {
  const auto entry = pending_requests_.find(request_id);
  if (entry == pending_requests_.end()) return;
  if (entry->second.required_confirmation == 0 || is_log_blocked()) return step(*this);
  entry->second.deferred_step = std::move(step);
}

void Leader::run_confirmed_steps() {
  std::vector<std::pair<scheduler::RequestId, Continuation>> steps;
  for (auto& [request_id, pending] : pending_requests_) {
    if (pending.required_confirmation != 0 &&
        pending.required_confirmation <= completed_confirmation_) {
      pending.required_confirmation = 0;
      confirmed_sessions_.insert(pending.session_id);
    }
    if (pending.deferred_step) {
      steps.emplace_back(request_id, std::exchange(pending.deferred_step, nullptr));
    }
  }
  for (auto& [request_id, step] : steps) run_when_confirmed(request_id, std::move(step));
}

void Leader::fail_over_blocked_requests() {
  std::vector<scheduler::RequestId> request_ids;
  for (const auto& [request_id, pending] : pending_requests_) {
    if (pending.fails_over) request_ids.push_back(request_id);
  }
  for (const scheduler::RequestId request_id : request_ids) {
    scheduler_.handle_request_abandoned(request_id);
    send_reply(request_id, make_error_reply(make_blocked_log_error()));
  }
}

Status Leader::make_blocked_log_error() const {
  return make_error(StatusCode::kUnavailable, "the leader of epoch={} cannot write its log: {}",
                    epoch_, get_message(log_error_));
}

void Leader::handle_request(scheduler::SessionId session_id, const proto::ClientRequest& request) {
  const scheduler::RequestId request_id = ++last_request_id_;
  const bool waits_for_log = request.has_submit() || request.has_cancel_job_id();
  PendingRequest& pending = pending_requests_[request_id];
  pending = {session_id, waits_for_log && request.has_other_coordinators()};
  if (is_log_blocked() && pending.fails_over) return fail_over_blocked_requests();
  if (!confirmed_sessions_.contains(session_id) && !is_log_blocked()) {
    pending.required_confirmation = services_.log.request_confirmation();
  }
  run_when_confirmed(request_id,
                     [=](Leader& leader) { leader.start_request(request_id, request); });
}

void Leader::handle_worker_message(scheduler::SessionId session_id,
                                   const proto::WorkerMessage& message) {
  if (message.has_hello()) {
    const auto [entry, is_new] = required_confirmations_.emplace(message.hello().state_record(), 0);
    if (is_new && services_.mounts.try_expect_state(entry->first)) {
      entry->second = services_.log.request_confirmation();
    }
    if (entry->second > completed_confirmation_) return services_.server.close_session(session_id);
  }
  scheduler_.handle_worker_message(session_id, message);
}

void Leader::start_request(scheduler::RequestId request_id, const proto::ClientRequest& request) {
  if (request.has_confirm_leader()) {
    proto::ClientReply reply;
    reply.set_epoch(epoch_);
    send_reply(request_id, std::move(reply));
  } else if (request.has_submit() || request.has_dry_run()) {
    PendingRequest& pending = pending_requests_[request_id];
    pending.job_request = request.has_submit() ? request.submit() : request.dry_run();
    pending.is_dry_run = request.has_dry_run();
    if (request.has_submit() && !request.submit().prepare()) {
      pending.submission.emplace().set_output_url(request.submit().output_url());
      *pending.submission->mutable_dataset() = request.submit().dataset();
    }
    scheduler_.handle_inspection_start();
    start_inspections();
  } else if (request.has_cancel_job_id()) {
    start_cancellation(request_id, request);
  } else {
    scheduler_.handle_request(request_id, request);
  }
}

void Leader::start_cancellation(scheduler::RequestId request_id,
                                const proto::ClientRequest& request) {
  const auto job = scheduler_.find_cancellable_job(request.cancel_job_id());
  if (!job) return scheduler_.handle_request(request_id, request);
  run_in_background([=, job = *job]() -> Continuation {
    return [=, is_published = stop_job_publishers(job)](Leader& leader) {
      if (!leader.pending_requests_.contains(request_id)) return;
      if (!is_published.ok()) {
        return leader.send_reply(request_id, make_error_reply(is_published.status()));
      }
      // The cleanup of a published job records its success.
      leader.pending_requests_.at(request_id).cancels_published_job = *is_published;
      leader.scheduler_.handle_request(request_id, request);
    };
  });
}

void Leader::handle_client_closed(scheduler::SessionId session_id) {
  confirmed_sessions_.erase(session_id);
  std::erase_if(pending_requests_, [&](const auto& entry) {
    if (entry.second.session_id != session_id) return false;
    entry.second.inspection.request_stop();
    scheduler_.handle_request_abandoned(entry.first);
    return true;
  });
  start_inspections();
}

void Leader::apply_effects(std::vector<scheduler::Effect> effects) {
  for (scheduler::Effect& effect : effects) {
    std::visit([this](auto& alternative) { apply_effect(alternative); }, effect);
  }
  if (!record_batch_.empty()) {
    services_.log.append_records(epoch_, std::exchange(record_batch_, {}));
  }
}

void Leader::run_in_background(std::function<Continuation()> work) {
  services_.threads.start_thread(
      [&events = services_.events, weak_leader = weak_from_this(), work = std::move(work)] {
        release_free_memory();  // An earlier listing may have taken hundreds of megabytes.
        events.post_event([weak_leader, continuation = work()] {
          const std::shared_ptr<Leader> leader = weak_leader.lock();
          if (!leader) return;
          leader->scheduler_.record_mounts(leader->services_.mounts.list_mounts());
          continuation(*leader);
        });
      });
}

bool Leader::try_record_observation(const std::string& output_url, uint64_t observation_index) {
  uint64_t& newest_index = newest_observations_[output_url];
  newest_index = std::max(newest_index, observation_index);
  const bool is_newest = newest_index == observation_index;
  uint64_t oldest_index = UINT64_MAX;
  for (const auto& [request_id, pending] : pending_requests_) {
    oldest_index = std::min(oldest_index, pending.observation_index.value_or(UINT64_MAX));
  }
  std::erase_if(newest_observations_,
                [&](const auto& entry) { return entry.second < oldest_index; });
  return is_newest;
}

void Leader::start_inspections() {
  size_t running_count = std::ranges::count_if(pending_requests_, [](const auto& entry) {
    return entry.second.observation_index.has_value();
  });
  for (auto& [request_id, pending] : pending_requests_) {
    if (running_count == kMaxInspectionCount) return;
    if (!pending.job_request || pending.observation_index) continue;
    pending.observation_index = ++observation_count_;
    ++running_count;
    run_in_background([request_id = request_id, request = *pending.job_request,
                       is_dry_run = pending.is_dry_run,
                       open_job = scheduler_.copy_pinned_inputs(pending.job_request->output_url()),
                       stop_token = pending.inspection.get_token()]() -> Continuation {
      auto submission = std::make_shared<Result<scheduler::Submission>>(
          inspect_continuation(request, open_job, stop_token));
      Result<proto::DryRunReply> sample = proto::DryRunReply();
      if (submission->ok() && is_dry_run && !stop_token.stop_requested())
        sample = sample_dry_run_input(**submission);
      return [=](Leader& leader) {
        leader.finish_inspection(request_id, std::move(*submission), sample);
        leader.start_inspections();
      };
    });
  }
}

void Leader::finish_inspection(scheduler::RequestId request_id,
                               Result<scheduler::Submission> submission,
                               const Result<proto::DryRunReply>& sample) {
  if (!pending_requests_.contains(request_id)) return;
  PendingRequest& pending = pending_requests_.at(request_id);
  const uint64_t observation_index = std::exchange(pending.observation_index, {}).value();
  // An outdated inspection is repeated: the scheduler would pin its earlier input, or take its
  // "no manifest" for a deleted output.
  if (submission.ok() && !pending.is_dry_run &&
      !try_record_observation(submission->request.output_url(), observation_index))
    return;
  // So is one that missed the output's job, because the client could not resolve a symbolic link.
  if (submission.ok() && submission->request.output_url() != pending.job_request->output_url() &&
      scheduler_.copy_pinned_inputs(submission->request.output_url()).has_packed_inputs()) {
    return pending.job_request->set_output_url(submission->request.output_url());
  }
  pending.job_request.reset();
  const Status& error = submission.ok() ? submission->inputs.status() : submission.status();
  pending.storage_error = get_message(keep_outage(error));
  if (!submission.ok()) return send_reply(request_id, make_error_reply(submission.status()));
  if (!pending.is_dry_run) return scheduler_.handle_submission(request_id, *std::move(submission));
  const Status status = start_dry_run(request_id, *submission, sample);
  if (!status.ok()) send_reply(request_id, make_error_reply(status));
}

Status Leader::start_dry_run(scheduler::RequestId request_id,
                             const scheduler::Submission& submission,
                             const Result<proto::DryRunReply>& sample) {
  RS_RETURN_IF_ERROR(sample.status());
  proto::ClientReply& reply = pending_requests_.at(request_id).dry_run_reply;
  RS_ASSIGN_OR_RETURN(*reply.mutable_dry_run(), scheduler_.plan_dry_run(submission));
  reply.mutable_dry_run()->MergeFrom(*sample);
  for (const std::string& notice : submission.notices) reply.add_notices(notice);
  scheduler_.handle_request(request_id, make_probe_request(submission));
  return {};
}

void Leader::send_reply(scheduler::RequestId request_id, proto::ClientReply reply) {
  auto node = pending_requests_.extract(request_id);
  if (node.empty()) return;
  node.mapped().inspection.request_stop();
  proto::ClientReply& dry_run_reply = node.mapped().dry_run_reply;
  if (dry_run_reply.has_dry_run() && reply.error_code() == 0) {
    dry_run_reply.mutable_dry_run()->mutable_probes()->Swap(reply.mutable_batch());
    reply = std::move(dry_run_reply);
  }
  if (node.mapped().cancels_published_job && reply.jobs_size() == 1 &&
      reply.jobs(0).state() != proto::SUCCEEDED) {
    reply = make_error_reply(make_error(StatusCode::kFailedPrecondition,
                                        "job_id={} cannot be cancelled: its output is committed",
                                        reply.jobs(0).job_id()));
  }
  const scheduler::SessionId session_id = node.mapped().session_id;
  const bool may_be_stale = is_log_blocked() || !confirmed_sessions_.contains(session_id);
  if (may_be_stale && static_cast<StatusCode>(reply.error_code()) == StatusCode::kNotFound) {
    reply = make_error_reply(make_blocked_log_error());
  }
  if (reply.error_code() != 0) reply.set_storage_error(node.mapped().storage_error);
  if (const std::optional<proto::Refusal>& submission = node.mapped().submission) {
    auto change = find_refusal_change(*submission, reply, scheduler_.get_state());
    if (change) scheduler_.record_refusal(*std::move(change));
  }
  reply.set_cluster_id(cluster_id_);
  reply.set_may_be_stale(may_be_stale && !reply.has_batch());
  services_.server.send_frame(session_id, make_reply_frame(std::move(reply), log_error_));
}

void Leader::send_interim_replies() {
  for (const auto& [request_id, pending] : pending_requests_) {
    proto::ClientReply reply;
    reply.set_is_interim(true);
    reply.set_epoch(epoch_);
    if (pending.observation_index) reply.set_storage_error(storage::get_storage_retry_error());
    reply.set_batch_progress(scheduler_.compute_batch_progress(request_id));
    services_.server.send_frame(pending.session_id, make_reply_frame(std::move(reply), log_error_));
  }
}

void Leader::apply_effect(scheduler::SendMessage& effect) {
  if (effect.message != last_message_) {
    last_message_ = std::move(effect.message);
    last_frame_ = rpc::make_frame(*last_message_);
  }
  services_.server.send_frame(effect.session_id, last_frame_);
}

void Leader::apply_effect(scheduler::CloseSession& effect) {
  services_.server.close_session(effect.session_id);
}

void Leader::apply_effect(scheduler::SendReply& effect) {
  send_reply(effect.request_id, std::move(effect.reply));
}

void Leader::apply_effect(scheduler::AppendRecord& effect) {
  ++emitted_sequence_;
  RS_CHECK(effect.sequence == emitted_sequence_);
  record_batch_.push_back(std::move(effect.record));
}

void Leader::apply_effect(scheduler::RaiseEpoch& effect) {
  log_warning("worker has seen a higher epoch: epoch={} highest_epoch={}", epoch_,
              effect.highest_epoch);
  services_.log.raise_epoch(epoch_, effect.highest_epoch + 1);
}

void Leader::apply_effect(scheduler::OutputOperation& effect) {
  run_in_background([operation = std::make_shared<scheduler::OutputOperation>(std::move(effect)),
                     index = ++observation_count_, epoch_id = epoch_id_,
                     &threads = services_.threads]() -> Continuation {
    add_mapped_digests(*operation);
    return [result = run_output_operation(operation, epoch_id, threads), index,
            job_id = operation->job.job_id(),
            is_listing = operation->kind == scheduler::OutputOperation::Kind::kListInput,
            output_url = operation->job.request().output_url()](Leader& leader) mutable {
      if (result.manifest == scheduler::OutputResult::Manifest::kPublished) {
        // A publication may be as recent as its result.
        leader.try_record_observation(output_url, ++leader.observation_count_);
      } else if (is_listing) {
        leader.try_record_observation(output_url, index);
      }
      leader.scheduler_.handle_output_result(job_id, std::move(result));
    };
  });
}

void Leader::apply_effect(scheduler::WriteLogLine& effect) {
  write_log_line(LogLevel::kInfo, effect.line);
}

}  // namespace rangesort::coordinator
