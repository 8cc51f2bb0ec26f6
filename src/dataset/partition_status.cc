#include "dataset/partition_status.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/shell_quoting.h"
#include "dataset/pending_report.h"
#include "storage/output_storage.h"
#include "storage/url.h"

namespace rangesort::dataset {
namespace {

Status add_deleted_outputs(const std::string& root_url, const proto::Partition& partition,
                           std::vector<std::string>& problems) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(root_url));
  for (const proto::DatasetOutput& output : partition.outputs()) {
    const std::string output_url = storage::join_url(root_url, output.path());
    const Status status =
        storage->get_file_info(storage::join_url(output_url, storage::kManifestName)).status();
    if (status.ok()) continue;
    problems.push_back(
        absl::IsNotFound(status)
            ? fmt::format("deleted: output={} has no manifest; run `dataset sync --rebuild {}` or "
                          "`dataset expire`",
                          output.path(), quote_argument(escape_glob(partition.name())))
            : "unreadable: " + get_message(status));
  }
  return {};
}

}  // namespace

Result<std::vector<PartitionStatus>> inspect_partitions(
    const std::string& root_url, const proto::DatasetSnapshot& snapshot,
    std::span<const proto::Partition* const> partitions, bool checks_outputs) {
  std::vector<PartitionStatus> statuses(partitions.size());
  const auto inspect_partition = [&](size_t index, size_t) -> Status {
    const proto::Partition& partition = *partitions[index];
    PartitionStatus& status = statuses[index];
    status.problems = describe_problems(root_url, snapshot, partition);
    if (checks_outputs)
      RS_RETURN_IF_ERROR(add_deleted_outputs(root_url, partition, status.problems));
    status.state = status.problems.empty() ? "complete" : "incomplete";
    if (is_given_up(partition)) status.state = "given_up";
    if (partition.is_expired()) status.state = "expired";
    return {};
  };
  RS_RETURN_IF_ERROR(run_in_parallel(partitions.size(), kStorageConcurrency, inspect_partition));
  return statuses;
}

int64_t find_expected_interval_ms(const proto::DatasetSettings& settings,
                                  const std::string& series) {
  const auto& intervals = settings.series_intervals();
  const auto own = std::ranges::find(intervals, series, &proto::SeriesInterval::series);
  if (own != intervals.end()) return own->interval_ms();
  return intervals.empty() ? settings.expected_interval_ms() : settings.default_interval_ms();
}

}  // namespace rangesort::dataset
