#include "sync/compaction.h"

#include <algorithm>
#include <numeric>

#include "base/late_output.h"
#include "base/random_id.h"
#include "console/console.h"
#include "dataset/lease.h"
#include "dataset/name_patterns.h"
#include "dataset/snapshot.h"
#include "dataset/stale_outputs.h"
#include "dataset/transaction_recovery.h"
#include "proto/persistent_state.h"
#include "storage/url.h"
#include "sync/transaction_runner.h"

namespace rangesort::sync {
namespace {

using dataset::Changes;
using dataset::Log;

// Fewer outputs cost a reader little, and each merge costs a job.
constexpr size_t kMinMergedOutputCount = 8;
// `sync` waits for its merge, so that has at most this many records, or this part of the partition.
constexpr uint64_t kMaxSmallRecordCount = 10'000'000;
constexpr uint64_t kSmallPartDivisor = 10;
// The local processes of `compact` have their own directory, so that they never delay a `sync`.
constexpr std::string_view kWorkName = "_compaction";

// Takes a partition, and returns how many of its last outputs to merge.
using OutputCounter = std::function<size_t(const proto::Partition&)>;

bool is_unknown(const Status& status) {
  return console::get_exit_status(status) == console::ExitStatus::kUnknown;
}

class PartitionCompaction {
 public:
  PartitionCompaction(Log& log, JobCluster& cluster, std::string name, const MergeOptions& options)
      : log_(log), cluster_(cluster), name_(std::move(name)), options_(options) {}

  // The result is valid until the log is used.
  const proto::Transaction* find_open() const {
    return dataset::find_open_compaction(log_.get_snapshot(), name_);
  }

  // Requires: there is an open compaction.
  Result<bool> is_abandoned() {
    const proto::Transaction& open = *find_open();
    RS_ASSIGN_OR_RETURN(const bool has_expired,
                        dataset::has_lease_expired(log_.get_root_url(), open));
    if (!has_expired || cluster_.is_local()) return has_expired;
    RS_ASSIGN_OR_RETURN(const auto job, cluster_.find_open_job(get_output_url(open)));
    return !job || !proto::is_unfinished(job->state());
  }

  // Requires: there is an open compaction. Its job has no runs, and its ranges suit no other.
  Status abort_compaction() {
    const proto::Transaction open = *find_open();
    RS_RETURN_IF_ERROR(dataset::abort_transaction(log_, open.transaction_id()));
    return cancel_job(open);
  }

  // Returns whether it has begun a compaction.
  Result<bool> try_begin(const OutputCounter& count_outputs) {
    const auto needs_compaction = [&](const proto::DatasetSnapshot& head) {
      const proto::Partition* const partition = dataset::find_partition(head, name_);
      return partition != nullptr && dataset::find_open_compaction(head, name_) == nullptr &&
             count_outputs(*partition) > 0;
    };
    if (!needs_compaction(log_.get_snapshot())) return false;
    RS_RETURN_IF_ERROR(dataset::check_retraction_consent(log_.get_root_url(), log_.get_snapshot()));
    proto::DatasetChange change;
    proto::Transaction& transaction = *change.mutable_begin();
    transaction.set_transaction_id(generate_random_id());
    RS_ASSIGN_OR_RETURN(*transaction.mutable_cluster_id(), cluster_.get_cluster_id());
    transaction.set_partition(name_);
    transaction.set_is_compaction(true);
    RS_RETURN_IF_ERROR(log_.append([&](const proto::DatasetSnapshot& head) {
      if (!needs_compaction(head)) return Changes();
      const proto::Partition& partition = *dataset::find_partition(head, name_);
      transaction.clear_superseded_paths();
      for (size_t count = count_outputs(partition); count > 0; --count) {
        transaction.add_superseded_paths(
            partition.outputs(partition.outputs_size() - static_cast<int>(count)).path());
      }
      int number = 0;
      do {
        transaction.set_output_path(fmt::format("{}{}{}", name_, kRevisionInfix, ++number));
      } while (dataset::is_path_used(head, transaction.output_path()));
      return Changes{change};
    }));
    return dataset::find_transaction(log_.get_snapshot(), transaction.transaction_id()) != nullptr;
  }

  // Requires: there is an open compaction. Ends it, unless the outcome is unknown, another
  // command's job runs, or `keeps_failed_job` and a repeat can continue the job.
  Status run_compaction(bool keeps_failed_job = true) {
    const proto::Transaction open = *find_open();
    const Result<proto::JobRequest> request = make_request(open);
    console::print_notice(fmt::format("partition={}: merging output_count={} into output={}", name_,
                                      open.superseded_paths_size(), get_output_url(open)));
    JobOutcome outcome;
    outcome.status = request.status();
    if (request.ok()) outcome = run_job(cluster_, *request);
    const Status& status = outcome.status;
    if (is_unknown(status)) {
      // Local processes end with this command.
      if (cluster_.is_local())
        dataset::release_lease(log_.get_root_url(), open.transaction_id()).IgnoreError();
      return status;
    }
    if (!status.ok() && outcome.job.job_id().empty()) {
      RS_ASSIGN_OR_RETURN(const auto job, cluster_.find_open_job(get_output_url(open)));
      if (job && proto::is_unfinished(job->state())) return status;
    }
    if (keeps_failed_job && outcome.job.state() == proto::FAILED &&
        outcome.job.error().retryable() && has_live_inputs(open)) {
      RS_RETURN_IF_ERROR(dataset::release_lease(log_.get_root_url(), open.transaction_id()));
      return status;
    }
    RS_RETURN_IF_ERROR(dataset::abort_transaction(log_, open.transaction_id()));
    dataset::delete_ended_leases(log_).IgnoreError();
    if (!status.ok()) RS_RETURN_IF_ERROR(cancel_job(open));
    return status;
  }

 private:
  std::string get_output_url(const proto::Transaction& open) const {
    return storage::join_url(log_.get_root_url(), open.output_path());
  }

  bool has_live_inputs(const proto::Transaction& open) {
    return log_.refresh().ok() &&
           std::ranges::all_of(open.superseded_paths(), [&](const std::string& path) {
             return dataset::find_live_output(*dataset::find_partition(log_.get_snapshot(), name_),
                                              path) != nullptr;
           });
  }

  Status cancel_job(const proto::Transaction& open) {
    RS_ASSIGN_OR_RETURN(const auto job, cluster_.find_open_job(get_output_url(open)));
    RS_RETURN_IF_ERROR(log_.refresh());
    // Another transaction may have taken the path since.
    if (!job || dataset::is_path_used(log_.get_snapshot(), open.output_path())) return {};
    return keep_outage(cluster_.cancel_job(job->job_id()));
  }

  // The version of its `begin` has the retractions that the output must omit.
  Result<proto::JobRequest> make_request(const proto::Transaction& open) const {
    RS_ASSIGN_OR_RETURN(auto selection,
                        dataset::OutputSelection::open(log_.get_root_url(), open.begin_version()));
    dataset::SelectedOutputs outputs;
    for (const std::string& path : open.superseded_paths()) {
      RS_ASSIGN_OR_RETURN(const auto selected, selection.select_path(path));
      outputs.push_back(selected.value().at(0));
    }
    RS_ASSIGN_OR_RETURN(proto::JobRequest request,
                        make_merge_request(selection, outputs, options_));
    request.set_output_url(get_output_url(open));
    request.set_stores_sources(true);
    request.mutable_input_options()->set_duplicate_files(proto::DUPLICATES_KEEP);
    proto::DatasetBinding& binding = *request.mutable_dataset();
    binding.set_root_url(log_.get_root_url());
    binding.set_dataset_id(log_.get_snapshot().settings().dataset_id());
    binding.set_transaction_id(open.transaction_id());
    binding.set_partition(name_);
    binding.set_supersedes_outputs(true);
    cluster_.complete_request(request);
    return request;
  }

  Log& log_;
  JobCluster& cluster_;
  const std::string name_;
  const MergeOptions& options_;
};

size_t count_all_outputs(const proto::Partition& partition) {
  const bool is_compact =
      partition.outputs_size() == 1 && partition.outputs(0).retracted_sources().empty();
  return is_compact ? 0 : partition.outputs_size();
}

// Returns whether it has run a job.
Result<bool> compact_partition(Log& log, JobCluster& cluster, const std::string& name,
                               const MergeOptions& options) {
  PartitionCompaction compaction(log, cluster, name, options);
  bool has_run_job = false;
  while (true) {
    if (compaction.find_open() != nullptr) {
      // The first use of a local cluster may wait for another command.
      RS_RETURN_IF_ERROR(cluster.get_client().status());
      RS_RETURN_IF_ERROR(dataset::commit_published_transactions(log));
    }
    if (const proto::Transaction* const open = compaction.find_open()) {
      RS_ASSIGN_OR_RETURN(const std::string cluster_id, cluster.get_cluster_id());
      if (open->cluster_id() == cluster_id) {
        RS_RETURN_IF_ERROR(compaction.run_compaction());
        has_run_job = true;
      } else {
        RS_ASSIGN_OR_RETURN(const bool is_abandoned, compaction.is_abandoned());
        if (!is_abandoned) {
          return make_error(
              StatusCode::kUnavailable,
              "cluster_id={} is compacting partition={}; repeat the command once that "
              "has ended or its lease has expired, or end it with `dataset abort`",
              open->cluster_id(), name);
        }
        RS_RETURN_IF_ERROR(compaction.abort_compaction());
      }
    }
    RS_ASSIGN_OR_RETURN(const bool has_begun, compaction.try_begin(count_all_outputs));
    if (has_begun) RS_RETURN_IF_ERROR(compaction.run_compaction());
    if (has_begun || compaction.find_open() == nullptr) return has_begun || has_run_job;
  }
}

}  // namespace

Result<CompactionResult> compact_partitions(const std::string& root_url,
                                            const std::string& partition_glob,
                                            const MergeOptions& options,
                                            const ClusterOptions& cluster_options,
                                            client::SignalStopSource& stop) {
  RS_ASSIGN_OR_RETURN(Log log, Log::open(root_url));
  const proto::DatasetSnapshot snapshot = log.get_snapshot();
  RS_ASSIGN_OR_RETURN(const auto partitions, dataset::select_partitions(snapshot, partition_glob));
  JobCluster cluster(cluster_options, root_url, stop, storage::join_url(root_url, kWorkName));
  CompactionResult result;
  for (const proto::Partition* partition : partitions) {
    RS_ASSIGN_OR_RETURN(const bool has_run_job,
                        compact_partition(log, cluster, partition->name(), options));
    if (has_run_job) result.partition_names.push_back(partition->name());
  }
  result.version = log.get_snapshot().version();
  return result;
}

size_t count_mergeable_outputs(std::span<const uint64_t> record_counts) {
  uint64_t later_count = std::reduce(record_counts.begin(), record_counts.end());
  const uint64_t max_count = std::max(kMaxSmallRecordCount, later_count / kSmallPartDivisor);
  // The first output stays, since it decides the boundaries of shards.
  for (size_t index = 0; index + kMinMergedOutputCount <= record_counts.size(); ++index) {
    const bool is_small = later_count <= max_count;
    later_count -= record_counts[index];
    if (index > 0 && is_small && record_counts[index] <= later_count)
      return record_counts.size() - index;
  }
  return 0;
}

Status compact_late_outputs(Log& log, JobCluster& cluster, const std::string& partition_name,
                            int32_t priority) {
  const MergeOptions options = {.priority = priority};
  PartitionCompaction compaction(log, cluster, partition_name, options);
  if (compaction.find_open() != nullptr) {
    RS_ASSIGN_OR_RETURN(const bool is_abandoned, compaction.is_abandoned());
    if (!is_abandoned) return {};
    RS_RETURN_IF_ERROR(compaction.abort_compaction());
  }
  const auto count_outputs = [](const proto::Partition& partition) {
    std::vector<uint64_t> record_counts;
    for (const proto::DatasetOutput& output : partition.outputs()) {
      record_counts.push_back(output.totals().record_count());
    }
    return count_mergeable_outputs(record_counts);
  };
  RS_ASSIGN_OR_RETURN(const bool has_begun, compaction.try_begin(count_outputs));
  return has_begun ? compaction.run_compaction(/*keeps_failed_job=*/false) : Status();
}

}  // namespace rangesort::sync
