#include "coordinator/dataset_monitor.h"

#include <algorithm>

#include "base/units.h"
#include "dataset/lease.h"
#include "dataset/log.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_order.h"
#include "dataset/partition_status.h"
#include "dataset/pending_report.h"
#include "dataset/snapshot.h"
#include "proto/persistent_state.h"
#include "storage/url.h"

namespace rangesort::coordinator {
namespace {

using monitoring::DatasetSummary;
using std::chrono::milliseconds;

constexpr milliseconds kMinReadInterval = std::chrono::seconds(1);
// Reads take at most a tenth of the time.
constexpr int kIntervalToDurationRatio = 10;
constexpr std::chrono::seconds kReadTimeout{60};
// A request waits this long for the reads that replace summaries which are older than kMaxAge.
constexpr milliseconds kMaxWait = std::chrono::seconds(1);
constexpr milliseconds kMaxAge = std::chrono::seconds(5);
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

// Describes the series whose next date is due first, among those whose last date has not expired.
// Without one, it describes the newest output, since other names have no order in time.
void set_schedule(const proto::DatasetSettings& settings,
                  std::span<const proto::Partition* const> partitions, DatasetSummary& summary) {
  const auto apply_default = [](int64_t interval_ms) {
    return interval_ms > 0 ? interval_ms : kDefaultExpectedInterval.count();
  };
  summary.expected_interval_ms = apply_default(settings.expected_interval_ms());
  summary.last_partition_unix_ms = 0;
  int64_t due_unix_ms = INT64_MAX;
  std::set<std::string_view> seen_series;
  std::set<std::string_view> seen_templates;
  for (size_t index = partitions.size(); index-- > 0;) {
    const proto::Partition& partition = *partitions[index];
    const int64_t unix_ms = find_first_commit_unix_ms(partition);
    if (unix_ms == 0) continue;
    const bool is_new_series = seen_series.insert(partition.series()).second;
    const bool is_last = seen_templates.insert(partition.name_template()).second && is_new_series;
    const int64_t interval_ms =
        apply_default(dataset::find_expected_interval_ms(settings, partition.series()));
    if (is_last && dataset::is_date_key(partition.key()) && !partition.is_expired() &&
        unix_ms + interval_ms < due_unix_ms) {
      due_unix_ms = unix_ms + interval_ms;
      summary.last_partition_unix_ms = unix_ms;
      summary.expected_interval_ms = interval_ms;
    } else if (due_unix_ms == INT64_MAX) {
      summary.last_partition_unix_ms = std::max(summary.last_partition_unix_ms, unix_ms);
    }
  }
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
  summary.read_unix_ms = get_unix_ms();
  RS_ASSIGN_OR_RETURN(const dataset::Log log, dataset::Log::open(summary.url, summary.dataset_id));
  const proto::DatasetSnapshot& snapshot = log.get_snapshot();
  RS_ASSIGN_OR_RETURN(const auto partitions, dataset::select_partitions(snapshot, ""));
  RS_ASSIGN_OR_RETURN(auto statuses, dataset::inspect_partitions(summary.url, snapshot, partitions,
                                                                 /*checks_outputs=*/true));
  summary.version = snapshot.version();
  summary.version_unix_ms = snapshot.unix_ms();
  summary.partition_count = partitions.size();
  set_schedule(snapshot.settings(), partitions, summary);
  for (size_t index = partitions.size(); index-- > 0;) {
    const proto::Partition& partition = *partitions[index];
    RS_ASSIGN_OR_RETURN(const bool has_transaction, is_sorting(summary, snapshot, partition));
    const bool is_incomplete = !has_transaction && !statuses[index].problems.empty() &&
                               statuses[index].state != "given_up";
    const size_t pending_count = dataset::count_pending_files(partition);
    summary.pending_file_count += pending_count;
    if (pending_count == 0 && (partition.is_expired() || !partition.pending_files().empty()) &&
        dataset::find_open_transaction(snapshot, partition.name()) == nullptr) {
      summary.settled_urls.insert(storage::join_url(summary.url, partition.name()));
    }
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

void DatasetMonitor::update_snapshot(monitoring::ClusterSnapshot& snapshot) {
  std::vector<bool> is_awaited;
  for (const DatasetSummary& dataset : snapshot.datasets) {
    Entry& entry = entries_[{dataset.url, dataset.dataset_id}];
    finish_read(dataset, entry, milliseconds(0));
    const bool is_stale =
        !entry.summary || get_unix_ms() - entry.summary->read_unix_ms > kMaxAge.count();
    is_awaited.push_back(start_read_if_due(dataset, entry) && is_stale);
  }
  const SteadyTime deadline = get_steady_time() + kMaxWait;
  std::vector<DatasetSummary> summaries;
  for (size_t index = 0; index < snapshot.datasets.size(); ++index) {
    const DatasetSummary& dataset = snapshot.datasets[index];
    Entry& entry = entries_[{dataset.url, dataset.dataset_id}];
    if (is_awaited[index]) {
      const auto timeout = std::chrono::duration_cast<milliseconds>(deadline - get_steady_time());
      finish_read(dataset, entry, std::max(timeout, milliseconds(0)));
    }
    const bool is_recent =
        snapshot.unix_ms - dataset.last_job_unix_ms < kUnreadableRetention.count();
    if (entry.summary && (entry.summary->error.empty() || is_recent)) {
      summaries.push_back(*entry.summary);
    }
  }
  snapshot.datasets = std::move(summaries);
  std::erase_if(snapshot.refusals, [&](const monitoring::Refusal& refusal) {
    return monitoring::is_output_settled(snapshot.datasets, refusal.output_url);
  });
}

void DatasetMonitor::finish_read(const DatasetSummary& dataset, Entry& entry,
                                 milliseconds timeout) {
  if (!entry.running_read) return;
  const auto record_error = [&](std::string error) {
    if (!entry.summary) entry.summary = dataset;
    entry.summary->error = std::move(error);
    entry.summary->partitions.clear();
  };
  std::optional<Reading> reading = entry.running_read->take_value(timeout);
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

bool DatasetMonitor::start_read_if_due(const DatasetSummary& dataset, Entry& entry) {
  if (entry.running_read || get_steady_time() < entry.start_time) return false;
  entry.start_time = get_steady_time();
  threads_.start_thread(
      [dataset, start_time = entry.start_time, result = entry.running_read.emplace()] {
        Result<DatasetSummary> summary = read_summary(dataset);
        const auto interval = kIntervalToDurationRatio * (get_steady_time() - start_time);
        result.set_value({std::move(summary),
                          start_time + std::max<SteadyTime::duration>(interval, kMinReadInterval)});
      });
  return true;
}

}  // namespace rangesort::coordinator
