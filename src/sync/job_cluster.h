// The cluster on which a command runs its jobs: a given one, or else processes on this machine.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "client/coordinator_client.h"
#include "launcher/temporary_cluster.h"

namespace rangesort::sync {

struct ClusterOptions {
  // Whether neither --coordinator nor $RANGESORT_COORDINATOR names a cluster.
  bool is_local() const;

  client::ClientOptions client;
  launcher::TemporaryClusterOptions local;
};

// Connects, or starts its processes, on first use. Not thread-safe.
class JobCluster {
 public:
  // `stop` outlives the cluster. Local processes have their state beside `work_url`, by default the
  // dataset's log. Commands with the same one run one at a time.
  JobCluster(ClusterOptions options, std::string root_url, client::SignalStopSource& stop,
             std::string work_url = {})
      : options_(std::move(options)),
        root_url_(std::move(root_url)),
        work_url_(std::move(work_url)),
        stop_(stop) {}
  JobCluster(const JobCluster&) = delete;
  JobCluster& operator=(const JobCluster&) = delete;
  // Deletes the directories of local processes, unless they have an unfinished job or transaction.
  ~JobCluster();

  bool is_local() const { return options_.is_local(); }

  // Waits while another command runs the dataset's local processes.
  Result<client::CoordinatorClient*> get_client();
  Result<std::string> get_cluster_id();

  // Returns the newest job for `output_url` that is queued, running, prepared or failed.
  Result<std::optional<proto::JobStatus>> find_open_job(const std::string& output_url);
  Status cancel_job(const std::string& job_id);

  // Returns kUnavailable if the cluster's jobs have used the root on a mount that is now absent.
  Status check_root_is_available();

  // Sets the fields that depend on the cluster.
  void complete_request(proto::JobRequest& request) const;

 private:
  Status start_processes();
  bool may_have_open_transaction() const;
  Result<proto::ClientReply> send_request(const proto::ClientRequest& request);

  const ClusterOptions options_;
  const std::string root_url_;
  const std::string work_url_;
  client::SignalStopSource& stop_;
  std::optional<launcher::SortDirectories> directories_;
  std::unique_ptr<launcher::TemporaryCluster> processes_;
  std::optional<client::CoordinatorClient> client_;
  std::string cluster_id_;  // Empty until get_cluster_id has returned it.
};

}  // namespace rangesort::sync
