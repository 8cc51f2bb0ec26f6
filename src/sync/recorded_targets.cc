#include "sync/recorded_targets.h"

#include <algorithm>
#include <set>

#include "base/s3_url.h"
#include "client/input_paths.h"
#include "dataset/input_owner.h"
#include "dataset/name_patterns.h"
#include "dataset/partition_order.h"

namespace rangesort::sync {
namespace {

using Strings = google::protobuf::RepeatedPtrField<std::string>;

void erase_absolute_patterns(Strings& patterns) {
  const auto is_absolute = [](const std::string& pattern) {
    return pattern.starts_with('/') || is_s3_url(pattern);
  };
  patterns.erase(std::remove_if(patterns.begin(), patterns.end(), is_absolute), patterns.end());
}

// A partition that was only reported as missed has the format of the newest other of its series.
proto::JobRequest make_missed_request(const proto::DatasetSnapshot& snapshot,
                                      const proto::Partition& partition) {
  proto::JobRequest request;
  for (const proto::Partition* const other : dataset::list_ordered_partitions(snapshot)) {
    if (other->series() == partition.series() && other->request().record_size() != 0 &&
        (request.record_size() == 0 || !other->outputs().empty())) {
      request = other->request();
    }
  }
  request.clear_input_urls();
  request.clear_prefix_urls();
  request.clear_expected_record_count();
  request.mutable_input_options()->clear_overlap_patterns();
  erase_absolute_patterns(*request.mutable_input_options()->mutable_exclude_patterns());
  for (const proto::PendingFile& entry : partition.pending_files()) {
    if (entry.reason() == proto::PendingFile::MISSED) request.add_input_urls(entry.file().url());
  }
  return request;
}

Status add_declarations(const SyncOptions& options, PartitionTarget& target) {
  const client::JobOptions& job = options.job;
  proto::JobRequest& request = target.request;
  proto::InputOptions& input = *request.mutable_input_options();
  RS_ASSIGN_OR_RETURN(const client::InputPaths paths, client::InputPaths::create({}));
  const auto add_patterns = [&](std::string_view option_name, const std::vector<std::string>& texts,
                                Strings& patterns) -> Status {
    RS_ASSIGN_OR_RETURN(const auto resolved, paths.resolve_patterns(option_name, texts));
    for (const std::string& pattern : resolved) {
      if (std::ranges::count(patterns, pattern) == 0) *patterns.Add() = pattern;
    }
    return {};
  };
  RS_RETURN_IF_ERROR(
      add_patterns("--exclude", job.exclude_patterns, *input.mutable_exclude_patterns()));
  RS_RETURN_IF_ERROR(
      add_patterns("--include", job.include_patterns, *input.mutable_include_patterns()));
  RS_RETURN_IF_ERROR(
      add_patterns("--allow-overlap", job.overlap_patterns, *input.mutable_overlap_patterns()));
  RS_ASSIGN_OR_RETURN(target.ended_exclusions,
                      paths.resolve_patterns("--end-exclusion", options.ended_exclusions));
  if (job.duplicate_files != proto::DUPLICATES_REFUSE) {
    input.set_duplicate_files(job.duplicate_files);
  }
  if (job.max_bad_file_count > 0) input.set_max_bad_file_count(job.max_bad_file_count);
  if (job.requires_checksums) input.set_requires_checksums(true);
  // The plan adds the recorded count, unless this command changes it.
  request.clear_expected_record_count();
  if (job.expected_record_count) request.set_expected_record_count(*job.expected_record_count);
  request.set_allow_empty(job.allow_empty);
  request.set_priority(job.priority);
  request.set_deadline_unix_ms(job.deadline_unix_ms);
  target.replaces_changed_files = options.replaces_changed_files;
  return {};
}

Result<std::set<std::string>> match_partitions(const proto::DatasetSnapshot& snapshot,
                                               const std::vector<std::string>& globs) {
  std::set<std::string> names;
  for (const std::string& glob : globs) {
    RS_ASSIGN_OR_RETURN(const auto partitions, dataset::select_partitions(snapshot, glob));
    for (const proto::Partition* const partition : partitions) names.insert(partition->name());
  }
  return names;
}

}  // namespace

PartitionTarget make_recorded_target(const proto::DatasetSnapshot& snapshot,
                                     const proto::Partition& partition) {
  PartitionTarget target{.name = partition.name(),
                         .series = partition.series(),
                         .has_own_sources = partition.has_own_sources(),
                         .request = partition.request()};
  if (target.request.record_size() == 0) target.request = make_missed_request(snapshot, partition);
  erase_absolute_patterns(*target.request.mutable_input_options()->mutable_overlap_patterns());
  target.key = partition.key();
  target.name_template = partition.name_template();
  target.foreign_input_urls = dataset::list_foreign_inputs(snapshot, partition);
  return target;
}

Result<PartitionSelection> select_recorded_targets(const SyncOptions& options,
                                                   const proto::DatasetSnapshot& snapshot) {
  if (!options.last_partition.empty()) return absl::InvalidArgumentError("--through needs --input");
  RS_ASSIGN_OR_RETURN(const auto names, match_partitions(snapshot, options.partition_globs));
  RS_ASSIGN_OR_RETURN(const auto rebuilt_names,
                      match_partitions(snapshot, options.rebuilt_partitions));
  PartitionSelection selection;
  for (const proto::Partition* const partition : dataset::list_ordered_partitions(snapshot)) {
    const bool is_rebuilt = rebuilt_names.contains(partition->name());
    if (!is_rebuilt && !names.contains(partition->name())) continue;
    PartitionTarget& target =
        selection.targets.emplace_back(make_recorded_target(snapshot, *partition));
    target.is_named = true;
    target.rebuilds_deleted_outputs = is_rebuilt;
    RS_RETURN_IF_ERROR(add_declarations(options, target));
  }
  return selection;
}

}  // namespace rangesort::sync
