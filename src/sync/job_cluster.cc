#include "sync/job_cluster.h"

#include <algorithm>
#include <cstdlib>

#include "console/console.h"
#include "console/progress_display.h"
#include "dataset/log.h"
#include "proto/persistent_state.h"
#include "storage/storage.h"
#include "storage/url.h"
#include "sync/root_mounts.h"

namespace rangesort::sync {
namespace {

constexpr std::chrono::milliseconds kLockRetryDelay{100};

}  // namespace

bool ClusterOptions::is_local() const {
  const char* const variable = std::getenv("RANGESORT_COORDINATOR");
  return client.coordinator_addresses.empty() && (variable == nullptr || *variable == '\0');
}

JobCluster::~JobCluster() {
  if (!directories_) return;
  bool is_resumable = directories_->has_earlier_state();
  if (client_) {
    const auto job_ids = launcher::list_unfinished_jobs(*client_);
    is_resumable = !job_ids.ok() || !job_ids->empty();
  }
  processes_.reset();
  if (is_resumable || may_have_open_transaction()) {
    console::print_notice("state and logs are kept in " + directories_->get_work_directory());
  } else if (const Status status = directories_->delete_all(); !status.ok()) {
    console::print_warning(get_message(status));
  }
}

// Without the state, the next command would have another cluster id, and wait for the lease.
bool JobCluster::may_have_open_transaction() const {
  if (cluster_id_.empty()) return false;
  const Result<dataset::Log> log = dataset::Log::open(root_url_);
  if (!log.ok()) return !absl::IsNotFound(log.status());
  return std::ranges::count(log->get_snapshot().transactions(), cluster_id_,
                            &proto::Transaction::cluster_id) > 0;
}

Result<client::CoordinatorClient*> JobCluster::get_client() {
  if (client_) return &*client_;
  if (options_.is_local()) {
    RS_RETURN_IF_ERROR(start_processes());
  } else {
    RS_ASSIGN_OR_RETURN(client_, client::CoordinatorClient::create(options_.client, stop_));
  }
  return &*client_;
}

Status JobCluster::start_processes() {
  processes_.reset();
  RS_RETURN_IF_ERROR(record_root_mounts(root_url_));
  // The work directory is a hidden sibling of this one, and so on the dataset's storage.
  RS_ASSIGN_OR_RETURN(
      directories_,
      launcher::SortDirectories::locate(
          work_url_.empty() ? storage::join_url(root_url_, storage::kDatasetDirectoryName)
                            : work_url_,
          options_.local.worker.scratch_directories,
          /*is_dry_run=*/false));
  Status status = directories_->create_and_lock();
  if (absl::IsAlreadyExists(status)) {
    console::print_notice("waiting for the command that uses " +
                          directories_->get_work_directory());
  }
  for (std::chrono::milliseconds delay{}; absl::IsAlreadyExists(status); delay += kLockRetryDelay) {
    if (options_.client.timeout && delay >= *options_.client.timeout) {
      return absl::DeadlineExceededError("--timeout has expired while another command runs");
    }
    RS_RETURN_IF_ERROR(stop_.wait_for_stop(kLockRetryDelay));
    status = directories_->create_and_lock();
  }
  RS_RETURN_IF_ERROR(status);
  processes_ = std::make_unique<launcher::TemporaryCluster>(*directories_, options_.local, stop_);
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient client, processes_->start_coordinator());
  RS_RETURN_IF_ERROR(processes_->start_workers());
  client_ = std::move(client);
  return {};
}

Result<proto::ClientReply> JobCluster::send_request(const proto::ClientRequest& request) {
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient* const client, get_client());
  return client->send_request(request);
}

Result<std::string> JobCluster::get_cluster_id() {
  proto::ClientRequest request;
  request.set_confirm_leader(true);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_request(request));
  return cluster_id_ = reply.cluster_id();
}

Result<std::optional<proto::JobStatus>> JobCluster::find_open_job(const std::string& output_url) {
  proto::ClientRequest request;
  request.set_list_jobs(true);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, send_request(request));
  const std::string real_url = storage::normalize_url(output_url).value_or(output_url);
  const proto::JobStatus* newest = nullptr;
  for (const proto::JobStatus& job : reply.jobs()) {
    if (job.output() != real_url) continue;
    if (newest == nullptr || job.submit_unix_ms() >= newest->submit_unix_ms()) newest = &job;
  }
  if (newest == nullptr || newest->cleaned_up() ||
      !(proto::is_unfinished(newest->state()) || proto::is_stopped(newest->state()))) {
    return std::nullopt;
  }
  return *newest;
}

Status JobCluster::cancel_job(const std::string& job_id) {
  proto::ClientRequest request;
  request.set_cancel_job_id(job_id);
  return send_request(request).status();
}

Status JobCluster::check_root_is_available() {
  if (is_local()) return check_root_mounts(root_url_);
  // The coordinator inspects the output first, and then refuses this input.
  proto::ClientRequest request;
  proto::JobRequest& job = *request.mutable_dry_run();
  job.set_output_url(storage::join_url(root_url_, storage::kDatasetDirectoryName));
  job.add_input_urls(job.output_url());
  job.set_record_size(1);
  job.set_key("0:1");
  const Status status = send_request(request).status();
  return absl::IsInvalidArgument(status) ? Status() : status;
}

void JobCluster::complete_request(proto::JobRequest& request) const {
  if (!options_.is_local()) return;
  request.set_expected_worker_count(options_.local.worker_count);
  request.set_stops_with_client(true);
}

}  // namespace rangesort::sync
