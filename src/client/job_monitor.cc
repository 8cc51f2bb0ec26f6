#include "client/job_monitor.h"

#include <chrono>

namespace rangesort::client {
namespace {

constexpr uint32_t kProgressIntervalMs = 200;
// The outcome of a job does not depend on its cleanup, which a storage outage can delay.
constexpr auto kCleanupTimeout = std::chrono::seconds(60);

}  // namespace

bool has_ended(const proto::JobStatus& job) {
  return job.state() != proto::QUEUED && job.state() != proto::RUNNING;
}

JobMonitor::JobMonitor(CoordinatorClient& client, JobObserver& observer)
    : client_(client), observer_(observer) {
  client_.set_outage_callback([this](const Status& cause) {
    if (has_job()) observer_.handle_warning(get_message(cause));
  });
}

JobMonitor::~JobMonitor() { client_.set_outage_callback({}); }

Status JobMonitor::submit_job(const proto::JobRequest& request) {
  proto::ClientRequest& submission = submission_.emplace();
  *submission.mutable_submit() = request;
  return update_job(submission);
}

Status JobMonitor::attach_to_job(const std::string& job_id) {
  proto::ClientRequest request;
  request.set_status_job_id(job_id);
  return update_job(request);
}

Status JobMonitor::wait_for_end() {
  auto cleanup_deadline = std::chrono::steady_clock::now() + kCleanupTimeout;
  Status status;
  while (status.ok() && job_.state() != proto::FAILED && job_.state() != proto::PREPARED &&
         !job_.cleaned_up()) {
    const auto now = std::chrono::steady_clock::now();
    if (!has_ended(job_)) {
      cleanup_deadline = now + kCleanupTimeout;
      observer_.handle_progress(job_);
    } else if (now > cleanup_deadline) {
      observer_.handle_warning("the job's temporary files are not deleted yet");
      break;
    }
    proto::ClientRequest request;
    request.mutable_wait()->set_job_id(job_.job_id());
    request.mutable_wait()->set_timeout_ms(kProgressIntervalMs);
    status = update_job(request);
    if (absl::IsNotFound(status) && submission_ && !has_ended(job_)) {
      observer_.handle_warning("the coordinator lost the job; submitting it again");
      status = update_job(*submission_);
    }
  }
  observer_.handle_wait_ended();
  return has_ended(job_) ? Status() : status;
}

Status JobMonitor::update_job(const proto::ClientRequest& request) {
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, client_.send_request(request));
  if (reply.jobs_size() != 1) {
    return make_error(StatusCode::kInternal, "the coordinator's reply has {} jobs instead of 1",
                      reply.jobs_size());
  }
  job_ = reply.jobs(0);
  for (const std::string& notice : reply.notices()) observer_.handle_notice(notice);
  observer_.handle_status(job_);
  return {};
}

}  // namespace rangesort::client
