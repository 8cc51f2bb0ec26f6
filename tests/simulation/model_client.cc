#include "model_client.h"

#include <absl/strings/match.h>

#include "proto/job_error.h"
#include "storage/url.h"

namespace rangesort::simulation {
namespace {

// Long enough for a submission on the slowest store. Some requests are abandoned sooner.
constexpr int64_t kMaxRequestTimeoutMs = 60'000;

}  // namespace

ModelClient::ModelClient(World& world, Options options)
    : world_(world), options_(std::move(options)) {
  request_.add_input_urls(kInputUrl);
  request_.set_output_url(options_.output_url);
  request_.set_key(kKeySpecification);
  request_.set_record_size(kRecordSize);
  request_.set_stable(true);
  request_.set_allow_empty(true);
  request_.set_range_count(options_.range_count);
  request_.set_compression(options_.compression);
  request_.set_trusts_upload_checksums(options_.trusts_upload_checksums);
  request_.set_run_storage_url(options_.run_storage_url);
  request_.set_priority(options_.priority);
  world.loop.schedule_action(options_.delay_ms + world.loop.draw_integer(100, 1000),
                             [this] { handle_timer(); });
}

bool ModelClient::is_awaiting_reply() const {
  return !std::ranges::all_of(pending_requests_, &PendingRequest::has_reply);
}

void ModelClient::handle_timer() {
  ++timer_count_;
  EventLoop& loop = world_.loop;
  std::erase_if(pending_requests_, [&](const PendingRequest& pending) {
    if (!pending.has_reply && pending.session->is_open && loop.get_time() < pending.deadline_ms) {
      return false;
    }
    pending.session->coordinator->disconnect_peer(*pending.session);
    return true;
  });
  if (has_succeeded()) return;
  loop.schedule_action(loop.draw_integer(100, 1500), [this] { handle_timer(); });
  proto::ClientRequest request;
  if (job_id_.empty() || loop.draw_percent(15)) {
    std::optional<proto::JobRequest> submission = make_submission();
    if (!submission) return;
    *request.mutable_submit() = *std::move(submission);
  } else {
    request.mutable_wait()->set_job_id(job_id_);
    request.mutable_wait()->set_timeout_ms(loop.draw_integer(0, 1500));
  }
  send_request(std::move(request));
}

std::optional<proto::JobRequest> ModelClient::make_submission() {
  if (options_.excludes_files && world_.loop.draw_percent(5)) {
    exclude_named_files(world_.input.draw_url());
  }
  proto::JobRequest request = request_;
  *request.mutable_input_options() = *options_.input_options;
  request.set_prepare(options_.preparation_count-- > 0);
  return request;
}

void ModelClient::send_request(proto::ClientRequest request) {
  EventLoop& loop = world_.loop;
  ModelCoordinator* chosen = nullptr;
  for (const auto& coordinator : world_.coordinators) {
    const bool is_candidate = coordinator->get_process()->is_alive &&
                              (coordinator->get_epoch() != 0 || loop.draw_percent(10));
    if (is_candidate && (chosen == nullptr || loop.draw_percent(50))) chosen = coordinator.get();
  }
  if (chosen == nullptr) return;
  request.set_has_other_coordinators(world_.coordinators.size() > 1);
  PendingRequest& pending = pending_requests_.emplace_back();
  pending.deadline_ms = loop.get_time() + loop.draw_choice<int64_t>({1000, kMaxRequestTimeoutMs});
  pending.session = chosen->connect_peer(
      process_, net::PeerRole::kClient, [this, &pending, request](const rpc::Frame& frame) {
        const auto reply = parse_frame<proto::ClientReply>(frame);
        world_.checker.check_condition(!pending.has_reply, "a request got a second reply");
        pending.has_reply = !reply.is_interim();
        if (pending.has_reply && (request.has_submit() || request.has_wait()))
          handle_job_reply(request, reply);
      });
  chosen->send_from_peer(*pending.session, request);
}

void ModelClient::handle_job_reply(const proto::ClientRequest& /*request*/,
                                   const proto::ClientReply& reply) {
  const auto code = static_cast<StatusCode>(reply.error_code());
  if (code != StatusCode::kOk && code != StatusCode::kUnavailable &&
      code != StatusCode::kNotFound) {
    return handle_refusal(reply.error_message());
  }
  job_id_.clear();
  if (reply.jobs().empty()) return;
  const proto::JobStatus& status = reply.jobs(0);
  if (!has_succeeded()) status_ = status;
  if (status.state() == proto::QUEUED || status.state() == proto::RUNNING) {
    job_id_ = status.job_id();
  }
  if (status.state() != proto::FAILED) return;
  const proto::JobError& error = status.error();
  world_.checker.check_condition(
      absl::StrContains(error.message(), kInjectedFailure) ||
          world_.checker.has_failed_on_unlogged_manifest(status) ||
          world_.input_checker.explains_error(error, *options_.input_options) ||
          (proto::has_code(error, proto::ErrorCode::kScratchExhausted) &&
           (world_.event_counts.contains("fill_scratch") ||
            (world_.event_counts.contains("small_scratch") &&
             world_.event_counts.contains("run_storage_full")))) ||
          (proto::has_code(error, proto::ErrorCode::kPlanImpossible) &&
           world_.large_window_urls.contains(error.path()) &&
           world_.losses.has_failed_without_large_worker(status.job_id())),
      "I8: a recoverable fault failed a job:", error.message());
  if (!error.bad_files().empty()) exclude_named_files(error.message());
}

void ModelClient::handle_refusal(const std::string& message) {
  const bool has_exclusions = !options_.input_options->exclude_patterns().empty();
  // The output is published and checked.
  if ((absl::StrContains(message, "whose input changed") &&
       world_.input.get_history().size() > 1) ||
      (absl::StrContains(message, "holds the result of") && has_exclusions)) {
    return status_.set_state(proto::SUCCEEDED);
  }
  // A file changed again during its comparison. The repeated command gets one of the other replies.
  if (absl::StrContains(message, "whose input may have changed") &&
      message.ends_with("the file has another version") && world_.input.get_history().size() > 1) {
    return;
  }
  world_.checker.check_condition(
      world_.input_checker.explains_refusal(message) ||
          (absl::StrContains(message, "other exclusions") && has_exclusions),
      "a repeated submission was refused:", message);
  exclude_named_files(message);
}

void ModelClient::exclude_named_files(const std::string& message) {
  if (!options_.excludes_files) return;
  for (const auto& [url, version] : world_.input.get_versions()) {
    if (!absl::StrContains(message, url)) continue;
    world_.record_event("file_excluded", url);
    options_.input_options->add_exclude_patterns(std::string(storage::get_base_name(url)));
  }
}

}  // namespace rangesort::simulation
