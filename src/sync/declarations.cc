#include "sync/declarations.h"

#include <algorithm>

#include "dataset/snapshot.h"
#include "sync/input_roots.h"
#include "sync/partition_request.h"

namespace rangesort::sync {
namespace {

bool has_same_exclusions(const proto::JobRequest& left, const proto::JobRequest& right) {
  return std::ranges::equal(left.input_options().exclude_patterns(),
                            right.input_options().exclude_patterns());
}

bool has_same_declarations(const proto::JobRequest& left, const proto::JobRequest& right) {
  const proto::InputOptions& left_options = left.input_options();
  const proto::InputOptions& right_options = right.input_options();
  return has_same_exclusions(left, right) &&
         std::ranges::equal(left.input_urls(), right.input_urls()) &&
         std::ranges::equal(left_options.include_patterns(), right_options.include_patterns()) &&
         std::ranges::equal(left_options.overlap_patterns(), right_options.overlap_patterns()) &&
         left.has_expected_record_count() == right.has_expected_record_count() &&
         left.expected_record_count() == right.expected_record_count();
}

// Whether the command says that the partition exists, even if it has no files.
bool declares_partition(const PartitionTarget& target) {
  return target.is_primary && !target.request.input_urls().empty() &&
         (target.is_nightly || target.request.has_expected_record_count() ||
          (target.is_named && !target.request.input_options().exclude_patterns().empty()));
}

}  // namespace

std::optional<proto::DatasetChange> make_declaration(const proto::DatasetSnapshot& snapshot,
                                                     const PartitionTarget& target,
                                                     const proto::JobRequest& options) {
  const proto::Partition* const recorded = dataset::find_partition(snapshot, target.name);
  const proto::Partition& partition = recorded ? *recorded : proto::Partition::default_instance();
  proto::DatasetChange change = dataset::make_options_change(partition);
  proto::PartitionOptions& declared = *change.mutable_options();
  declared.set_partition(target.name);
  const size_t unchanged_bytes = declared.ByteSizeLong();
  if (!target.key.empty() && target.key != partition.key()) {
    declared.set_key(target.key);
    declared.set_name_template(target.name_template);
  }
  const bool is_open = dataset::find_open_transaction(snapshot, target.name) != nullptr;
  if (!is_open && partition.tables().empty() && target.series != partition.series()) {
    declared.set_series(target.series);
  }
  if (recorded == nullptr && target.precedes_start) declared.set_precedes_start(true);
  bool is_needed = declared.ByteSizeLong() != unchanged_bytes;
  if (!partition.outputs().empty() && !has_same_exclusions(partition.request(), options)) {
    *declared.mutable_request()->mutable_input_options()->mutable_exclude_patterns() =
        options.input_options().exclude_patterns();
    is_needed = true;
  } else if (partition.outputs().empty() && !partition.is_expired() &&
             target.missed_reason.empty() && !has_same_declarations(partition.request(), options)) {
    *declared.mutable_request() = options;
    is_needed = true;
  }
  if (!is_needed) return std::nullopt;
  if (!is_open) return change;
  proto::DatasetChange wrapper;
  wrapper.mutable_pending()->set_partition(target.name);
  *wrapper.mutable_pending()->mutable_options() = std::move(declared);
  return wrapper;
}

Status record_declarations(dataset::Log& log, std::span<const PartitionTarget> targets) {
  std::vector<const PartitionTarget*> own_targets;
  for (const PartitionTarget& target : targets) {
    if ((target.is_named || declares_partition(target)) && !target.is_preparation &&
        target.refusal.ok() && check_target_mounts(target, log.get_snapshot()).ok()) {
      own_targets.push_back(&target);
    }
  }
  if (own_targets.empty()) return {};
  return log.append([&](const proto::DatasetSnapshot& head) {
    dataset::Changes changes;
    for (const PartitionTarget* target : own_targets) {
      const proto::Partition* const partition = dataset::find_partition(head, target->name);
      if (partition == nullptr && !declares_partition(*target)) continue;
      const proto::JobRequest options =
          merge_requests(*target, partition ? *partition : proto::Partition::default_instance(),
                         /*keeps_format=*/false);
      if (auto change = make_declaration(head, *target, options)) changes.push_back(*change);
    }
    return changes;
  });
}

}  // namespace rangesort::sync
