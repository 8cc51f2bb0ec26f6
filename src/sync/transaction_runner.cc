#include "sync/transaction_runner.h"

#include <functional>

#include "base/refusal_reason.h"
#include "base/threads.h"
#include "console/job_monitor.h"
#include "dataset/lease.h"
#include "dataset/range_samples.h"
#include "dataset/source_lookup.h"

namespace rangesort::sync {
namespace {

// A lease that is not renewed costs time only if another cluster wants the partition.
Result<std::jthread> start_lease_renewal(const proto::DatasetBinding& binding) {
  if (binding.transaction_id().empty()) return std::jthread();
  RS_ASSIGN_OR_RETURN(const std::chrono::milliseconds timeout, dataset::get_lease_timeout());
  return start_thread([binding, timeout](const std::stop_token& stop_token) {
    client::StopSource stop;
    const std::stop_callback callback(stop_token,
                                      [&] { stop.request_stop(absl::CancelledError()); });
    do {
      dataset::renew_lease(binding.root_url(), binding.transaction_id()).IgnoreError();
    } while (stop.wait_for_stop(timeout / 3).ok());
  });
}

Status wait_for_job(JobCluster& cluster, const proto::DatasetBinding& binding,
                    const std::function<Status(console::JobMonitor&)>& start_job,
                    proto::JobStatus& job) {
  RS_ASSIGN_OR_RETURN(client::CoordinatorClient* const client, cluster.get_client());
  RS_ASSIGN_OR_RETURN(const std::jthread renewal, start_lease_renewal(binding));
  console::JobMonitor monitor(*client);
  RS_RETURN_IF_ERROR(start_job(monitor));
  client->retry_without_limit();
  Status status = monitor.wait_for_end();
  job = monitor.get_job();
  if (job.state() == proto::CANCELLED && job.error().reason() == kReasonAllSorted) return {};
  const console::ExitStatus exit_status =
      monitor.report_outcome(status, /*json=*/false, "The same command continues it.");
  if (exit_status == console::ExitStatus::kSuccess) return {};
  if (console::get_exit_status(status) == console::ExitStatus::kUnknown) return status;
  return make_error(exit_status == console::ExitStatus::kUnknown ? StatusCode::kUnavailable
                                                                 : StatusCode::kAborted,
                    "job_id={} for output={} has not succeeded", job.job_id(), job.output());
}

}  // namespace

JobOutcome run_job(JobCluster& cluster, const proto::JobRequest& request) {
  JobOutcome outcome;
  outcome.status = wait_for_job(
      cluster, request.dataset(),
      [&](console::JobMonitor& monitor) { return monitor.submit_job(request); }, outcome.job);
  return outcome;
}

JobOutcome follow_job(JobCluster& cluster, const proto::DatasetBinding& binding,
                      const std::string& job_id) {
  JobOutcome outcome;
  outcome.status = wait_for_job(
      cluster, binding,
      [&](console::JobMonitor& monitor) {
        return monitor.attach_to_job(job_id, /*resumes_commit=*/true);
      },
      outcome.job);
  return outcome;
}

std::jthread start_range_sampling(const dataset::Log& log, const std::string& partition_name) {
  const dataset::PartitionView view(log.get_root_url(), log.get_snapshot(), partition_name);
  std::vector<proto::DatasetOutput> outputs;
  for (const proto::Partition* const partition : dataset::list_near_partitions(view)) {
    outputs.insert(outputs.end(), partition->outputs().begin(), partition->outputs().end());
  }
  if (outputs.empty()) return {};
  return start_thread(
      [root_url = view.root_url, outputs = std::move(outputs)](const std::stop_token& stop_token) {
        // Only the newest lacks them after release 2.0.
        for (auto output = outputs.rbegin();
             output != outputs.rend() && !stop_token.stop_requested(); ++output) {
          dataset::complete_range_samples(root_url, *output, stop_token).IgnoreError();
        }
      });
}

}  // namespace rangesort::sync
