#include "dataset/input_owner.h"

#include <algorithm>
#include <tuple>

#include "dataset/partition_order.h"
#include "dataset/snapshot.h"

namespace rangesort::dataset {
namespace {

// Each night whose name has no date is a series of its own, but they take turns in one input.
std::string_view get_owning_series(const proto::Partition& partition) {
  constexpr std::string_view kUndatedNights = "/";
  return partition.has_own_sources() && partition.series() == partition.name()
             ? kUndatedNights
             : std::string_view(partition.series());
}

bool is_later(const proto::Partition& left, const proto::Partition& right) {
  const auto get_position = [](const proto::Partition& partition) {
    return std::tuple(
        is_date_key(partition.key()) ? std::string_view(partition.key()) : std::string_view(),
        partition.tables().empty() ? 0 : partition.tables(0).commit_version());
  };
  const auto order = get_position(left) <=> get_position(right);
  return std::is_gt(std::is_neq(order) ? order : compare_partitions(left, right));
}

// A partition that is only prepared takes no input from the one that is sorted before it.
bool has_started(const proto::DatasetSnapshot& snapshot, const proto::Partition& partition) {
  return has_had_files(partition) || find_open_transaction(snapshot, partition.name()) != nullptr;
}

}  // namespace

bool has_had_files(const proto::Partition& partition) {
  const auto is_absence = [](const proto::PendingFile& entry) {
    return entry.reason() == proto::PendingFile::MISSED && entry.is_absent();
  };
  return !partition.outputs().empty() || !partition.tables().empty() ||
         !std::ranges::all_of(partition.pending_files(), is_absence);
}

InputOwners::InputOwners(const proto::DatasetSnapshot& snapshot) {
  for (const proto::Partition& partition : snapshot.partitions()) {
    if (!has_started(snapshot, partition)) continue;
    for (const std::string& url : partition.request().input_urls()) {
      const proto::Partition*& owner = owners_[{get_owning_series(partition), url}];
      if (owner == nullptr || is_later(partition, *owner)) owner = &partition;
    }
  }
}

const proto::Partition& InputOwners::find_input_owner(const proto::Partition& partition,
                                                      std::string_view url) const {
  const auto owner = owners_.find(std::pair(get_owning_series(partition), url));
  return owner != owners_.end() && is_later(*owner->second, partition) ? *owner->second : partition;
}

std::vector<std::string> list_foreign_inputs(const proto::DatasetSnapshot& snapshot,
                                             const proto::Partition& partition) {
  const InputOwners owners(snapshot);
  std::vector<std::string> urls;
  for (const std::string& url : partition.request().input_urls()) {
    if (owners.find_input_owner(partition, url).name() != partition.name()) urls.push_back(url);
  }
  return urls;
}

}  // namespace rangesort::dataset
