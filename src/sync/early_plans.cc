#include "sync/early_plans.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/parallel.h"
#include "base/s3_url.h"
#include "dataset/snapshot.h"
#include "input/checksum_search.h"
#include "input/file_names.h"

namespace rangesort::sync {
namespace {

// A month takes one batch.
constexpr size_t kMaxBatchSize = 2 * kStorageConcurrency;
constexpr size_t kBatchGrowthFactor = 4;
// Of the recorded files of a batch, whose listings are in memory together.
constexpr uint64_t kMaxFileCount = 200'000;

}  // namespace

std::optional<Result<PartitionPlan>> EarlyPlans::take_plan(size_t index) {
  if (!is_s3_url(log_.get_root_url())) return std::nullopt;
  if (index >= end_index_ || version_ != log_.get_snapshot().version()) plan_batch(index);
  auto entry = plans_.extract(index);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void EarlyPlans::plan_batch(size_t first_index) {
  const proto::DatasetSnapshot& snapshot = log_.get_snapshot();
  // Each new entry voids the remaining plans. The first listing of a glob fills the search cache.
  if (version_ ? *version_ != snapshot.version()
               : std::ranges::any_of(targets_[first_index].request.input_urls(), input::is_glob)) {
    max_batch_size_ = 1;
  } else {
    max_batch_size_ =
        version_ ? std::min(max_batch_size_ * kBatchGrowthFactor, kMaxBatchSize) : kMaxBatchSize;
  }
  version_ = snapshot.version();
  plans_.clear();
  std::vector<size_t> indexes;
  uint64_t file_count = 0;
  for (end_index_ = first_index; end_index_ < targets_.size() && indexes.size() < max_batch_size_ &&
                                 file_count < kMaxFileCount;) {
    const PartitionTarget& target = targets_[end_index_++];
    if (dataset::find_open_transaction(snapshot, target.name) != nullptr) break;
    if (!target.refusal.ok()) continue;
    indexes.push_back(end_index_ - 1);
    const proto::Partition* const partition = dataset::find_partition(snapshot, target.name);
    if (partition == nullptr) break;  // It will be recorded.
    for (const proto::SourceTableInfo& table : partition->tables()) file_count += table.row_count();
  }
  if (indexes.size() < 2) return;
  std::vector<PartitionTarget> targets;
  for (const size_t index : indexes) {
    PartitionTarget& target = targets.emplace_back(targets_[index]);
    target.stops_at_late_files = true;
    if (target.search_cache) {
      target.search_cache = std::make_shared<input::ChecksumSearchCache>(*target.search_cache);
    }
  }
  std::vector<Result<PartitionPlan>> plans(targets.size());
  run_in_parallel(plans.size(), plans.size(), [&](size_t index, size_t) {
    plans[index] = make_plan_(targets[index]);
    return Status();
  }).IgnoreError();
  for (size_t index = 0; index < plans.size(); ++index) {
    if (const auto& cache = targets_[indexes[index]].search_cache) {
      cache->files_by_url.merge(targets[index].search_cache->files_by_url);
    }
    if (!absl::IsCancelled(plans[index].status())) plans_[indexes[index]] = std::move(plans[index]);
  }
}

}  // namespace rangesort::sync
