#include "model_client.h"

namespace rangesort::simulation {

void send_request(World& world, const proto::ClientRequest& request,
                  ModelCoordinator::ReplyHandler handle_reply) {
  ModelCoordinator* leader = nullptr;
  for (const auto& coordinator : world.coordinators) {
    if (coordinator->is_leader() && (leader == nullptr || world.loop.draw_percent(50))) {
      leader = coordinator.get();
    }
  }
  if (leader != nullptr) leader->handle_request(request, std::move(handle_reply));
}

ModelClient::ModelClient(World& world, const std::string& output_url) : world_(world) {
  request_.add_input_urls("/input");
  request_.set_output_url(output_url);
  request_.set_key(kKeySpecification);
  request_.set_record_size(kRecordSize);
  request_.set_stable(true);
  if (world.loop.draw_percent(50)) request_.set_range_count(world.loop.draw_integer(1, 24));
  world.loop.schedule_action(world.loop.draw_integer(100, 1000), [this] { handle_timer(); });
}

void ModelClient::handle_timer() {
  if (has_succeeded_) return;
  world_.loop.schedule_action(world_.loop.draw_integer(100, 1500), [this] { handle_timer(); });
  proto::ClientRequest request;
  if (job_id_.empty() || world_.loop.draw_percent(15)) {
    *request.mutable_submit() = request_;
  } else {
    request.mutable_wait()->set_job_id(job_id_);
    request.mutable_wait()->set_timeout_ms(world_.loop.draw_integer(0, 1500));
  }
  send_request(world_, request, [this](const proto::ClientReply& reply) { handle_reply(reply); });
}

void ModelClient::handle_reply(const proto::ClientReply& reply) {
  const auto code = static_cast<StatusCode>(reply.error_code());
  world_.checker.check_condition(
      code == StatusCode::kOk || code == StatusCode::kUnavailable || code == StatusCode::kNotFound,
      "a repeated submission was refused:", reply.error_message());
  job_id_.clear();
  if (reply.jobs().empty()) return;
  const proto::JobStatus& status = reply.jobs(0);
  has_succeeded_ = has_succeeded_ || status.state() == proto::SUCCEEDED;
  if (status.state() == proto::QUEUED || status.state() == proto::RUNNING)
    job_id_ = status.job_id();
  world_.checker.check_condition(status.state() != proto::FAILED ||
                                     status.error().message() == "injected task failure" ||
                                     world_.event_counts.contains("input_changed"),
                                 "P3: a recoverable fault failed a job:", status.error().message());
}

}  // namespace rangesort::simulation
