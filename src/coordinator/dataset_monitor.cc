#include "coordinator/dataset_monitor.h"

#include <algorithm>

#include "dataset/lease.h"
#include "dataset/log.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_status.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "proto/persistent_state.h"

namespace rangesort::coordinator {
namespace {

using monitoring::DatasetSummary;
using std::chrono::milliseconds;

constexpr milliseconds kMinReadInterval = std::chrono::seconds(1);
// Reads take at most a tenth of the time.
constexpr int kIntervalToDurationRatio = 10;
constexpr std::chrono::seconds kReadTimeout{60};
// Until an unreadable dataset counts as deleted for good.
constexpr milliseconds kUnreadableRetention = std::chrono::days(7);
constexpr milliseconds kDefaultExpectedInterval = std::chrono::days(1);
constexpr size_t kShownPartitionCount = 62;  // Two months of nights.

// Returns 0 if the partition has never had an output.
int64_t find_first_commit_unix_ms(const proto::Partition& partition) {
  int64_t unix_ms = INT64_MAX;
  for (const proto::DatasetOutput& output : partition.outputs()) {
    unix_ms = std::min(unix_ms, output.commit_unix_ms());
  }
  for (const proto::RetiredOutput& retired : partition.retired_outputs()) {
    unix_ms = std::min(unix_ms, retired.output().commit_unix_ms());
  }
  return unix_ms == INT64_MAX ? 0 : unix_ms;
}

// Whether it lacks only what its open transaction sorts, and a job or a command works on that.
Result<bool> is_sorting(const DatasetSummary& summary, const proto::DatasetSnapshot& snapshot,
                        const proto::Partition& partition) {
  const proto::Transaction* const open = dataset::find_open_transaction(snapshot, partition.name());
  const auto is_sorted = [&](const proto::PendingFile& file) {
    return file.is_acknowledged() || file.reason() == proto::PendingFile::LATE;
  };
  if (open == nullptr || !std::ranges::all_of(partition.pending_files(), is_sorted)) return false;
  if (summary.running_transaction_ids.contains(open->transaction_id())) return true;
  RS_ASSIGN_OR_RETURN(const bool has_expired, dataset::has_lease_expired(summary.url, *open));
  return !has_expired;
}

std::vector<std::string> list_causes(const proto::Partition& partition) {
  std::vector<std::string> causes;
  for (const proto::PendingFile* file : dataset::list_explained_files(partition)) {
    causes.push_back(file->message());
  }
  return causes;
}

Result<DatasetSummary> read_summary(DatasetSummary summary) {
  RS_ASSIGN_OR_RETURN(const dataset::Log log, dataset::Log::open(summary.url, summary.dataset_id));
  const proto::DatasetSnapshot& snapshot = log.get_snapshot();
  RS_ASSIGN_OR_RETURN(const auto partitions, dataset::select_partitions(snapshot, ""));
  RS_ASSIGN_OR_RETURN(auto statuses, dataset::inspect_partitions(summary.url, snapshot, partitions,
                                                                 /*checks_outputs=*/true));
  summary.version = snapshot.version();
  summary.version_unix_ms = snapshot.unix_ms();
  summary.partition_count = partitions.size();
  const int64_t interval_ms = snapshot.settings().expected_interval_ms();
  summary.expected_interval_ms = interval_ms > 0 ? interval_ms : kDefaultExpectedInterval.count();
  for (size_t index = partitions.size(); index-- > 0;) {
    const proto::Partition& partition = *partitions[index];
    if (summary.last_partition_unix_ms == 0) {
      summary.last_partition_unix_ms = find_first_commit_unix_ms(partition);
    }
    RS_ASSIGN_OR_RETURN(const bool has_transaction, is_sorting(summary, snapshot, partition));
    const bool is_incomplete = !has_transaction && !statuses[index].problems.empty();
    const size_t pending_count = dataset::count_pending_files(partition);
    summary.pending_file_count += pending_count;
    summary.incomplete_partition_count += is_incomplete;
    if (summary.partitions.size() >= (is_incomplete ? 2 : 1) * kShownPartitionCount) continue;
    summary.partitions.push_back(
        {.name = partition.name(),
         .state = has_transaction ? "sorting" : statuses[index].state,
         .record_count = dataset::sum_live_totals(partition).record_count(),
         .pending_file_count = pending_count,
         .problems = std::move(statuses[index].problems),
         .causes = list_causes(partition)});
  }
  std::ranges::reverse(summary.partitions);
  return summary;
}

}  // namespace

std::vector<DatasetSummary> list_known_datasets(const proto::PersistentState& state) {
  std::set<std::string> transaction_ids;
  for (const proto::JobRecord& job : state.jobs()) {
    if (!proto::is_unfinished(job.state())) continue;
    transaction_ids.insert(job.request().dataset().transaction_id());
  }
  std::vector<DatasetSummary> datasets;
  for (const proto::KnownDataset& dataset : state.datasets()) {
    datasets.push_back({.url = dataset.root_url(),
                        .dataset_id = dataset.dataset_id(),
                        .last_job_unix_ms = dataset.submit_unix_ms(),
                        .running_transaction_ids = transaction_ids});
  }
  std::ranges::sort(datasets, {}, &DatasetSummary::url);
  return datasets;
}

void DatasetMonitor::update_summaries(std::vector<DatasetSummary>& datasets, int64_t now_unix_ms) {
  std::vector<DatasetSummary> summaries;
  for (const DatasetSummary& dataset : datasets) {
    Entry& entry = entries_[{dataset.url, dataset.dataset_id}];
    update_entry(dataset, entry);
    const bool is_recent = now_unix_ms - dataset.last_job_unix_ms < kUnreadableRetention.count();
    if (entry.summary && (entry.summary->error.empty() || is_recent)) {
      summaries.push_back(*entry.summary);
    }
  }
  datasets = std::move(summaries);
}

void DatasetMonitor::update_entry(const DatasetSummary& dataset, Entry& entry) {
  const auto record_error = [&](std::string error) {
    if (!entry.summary) entry.summary = dataset;
    entry.summary->error = std::move(error);
  };
  if (entry.running_read) {
    std::optional<Reading> reading = entry.running_read->take_value(milliseconds(0));
    if (!reading) {
      if (get_steady_time() - entry.start_time < kReadTimeout) return;
      return record_error(
          fmt::format("its storage has not answered after seconds={}", kReadTimeout.count()));
    }
    if (reading->summary.ok()) {
      entry.summary = *std::move(reading->summary);
    } else {
      record_error(get_message(reading->summary.status()));
    }
    entry.running_read.reset();
    entry.start_time = reading->next_start_time;
  }
  if (get_steady_time() < entry.start_time) return;
  entry.start_time = get_steady_time();
  threads_.start_thread(
      [dataset, start_time = entry.start_time, result = entry.running_read.emplace()] {
        Result<DatasetSummary> summary = read_summary(dataset);
        const auto interval = kIntervalToDurationRatio * (get_steady_time() - start_time);
        result.set_value({std::move(summary),
                          start_time + std::max<SteadyTime::duration>(interval, kMinReadInterval)});
      });
}

}  // namespace rangesort::coordinator
