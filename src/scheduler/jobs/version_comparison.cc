#include "scheduler/jobs/version_comparison.h"

#include <algorithm>

#include "base/file_version.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "provenance/content_digest.h"
#include "scheduler/jobs/map_messages.h"

namespace rangesort::scheduler {

VersionComparison::VersionComparison(ExecutionContext& job,
                                     const std::vector<proto::InputFile>& modified_files)
    : job_(job),
      comparisons_(plan_comparisons(modified_files)),
      tasks_(job.context, job.cluster, comparisons_.size(), create_policy()) {
  require_tasks();
}

VersionComparison::VersionComparison(ExecutionContext& job)
    : job_(job),
      is_second_read_(true),
      comparisons_(plan_second_read()),
      tasks_(job.context, job.cluster, comparisons_.size(), create_policy()) {
  require_tasks();
}

void VersionComparison::require_tasks() {
  for (uint32_t index = 0; index < comparisons_.size(); ++index) {
    tasks_.set_need(index, Need::kRequired);
  }
}

std::vector<VersionComparison::Comparison> VersionComparison::plan_comparisons(
    const std::vector<proto::InputFile>& modified_files) {
  if (modified_files.empty()) return {};
  std::map<std::string_view, const proto::InputFile*> files_by_url;
  for (const proto::InputFile& file : modified_files) files_by_url[file.url()] = &file;
  const proto::PinnedInputs inputs(job_.job);
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    const proto::InputFile& pinned = inputs.get_file(index);
    const auto modified = files_by_url.find(pinned.url());
    if (modified == files_by_url.end()) continue;
    // A job that was migrated in its commit has no plan. An external run is not read again, so
    // only a new link or mode counts as equal.
    if (proto::get_stored_bytes(*modified->second) == proto::get_stored_bytes(pinned) &&
        job_.job.has_plan() &&
        (!pinned.has_sorted_range() ||
         is_same_version(remove_change_time(pinned.version()), modified->second->version()))) {
      versions_[index] = modified->second->version();
    } else {
      changed_indexes_.insert(index);
    }
  }
  return select_extents(inputs,
                        [this](const proto::Split&, uint32_t file_index, const proto::InputFile&) {
                          return versions_.contains(file_index);
                        });
}

// Selects the files whose last change may have continued while the job or one of its
// preparations read them, and those on a mount that hides writes. A range of an earlier output has
// a checksum instead.
std::vector<VersionComparison::Comparison> VersionComparison::plan_second_read() const {
  const proto::JobRecord& job = job_.job;
  const auto may_have_changed = [&](const proto::Split& split, uint32_t,
                                    const proto::InputFile& file) {
    int64_t start_unix_ms = job.submit_unix_ms() + job.stopped_ms();
    const auto mapped = job.mapped_splits().find(split.id());
    if (mapped != job.mapped_splits().end() && mapped->second.stage_start_unix_ms() > 0) {
      start_unix_ms = std::min(start_unix_ms, mapped->second.stage_start_unix_ms());
    }
    const int64_t seconds = get_change_unix_seconds(file.version());
    if (!file.sorted_output_url().empty()) return false;
    return (mapped != job.mapped_splits().end() && mapped->second.needs_second_read()) ||
           (seconds > 0 && convert_to_instant(1000 * seconds) >=
                               convert_to_instant(start_unix_ms) - kPolicy.max_write_duration);
  };
  std::vector<Comparison> comparisons = select_extents(proto::PinnedInputs(job), may_have_changed);
  for (Comparison& comparison : comparisons) {
    const proto::MappedSplit mapped = unpack_mapped_split(comparison);
    comparison.compares_stored_bytes = std::ranges::all_of(
        comparison.extent_indexes,
        [&](int index) { return mapped.contents(index).has_stored_checksum(); });
    if (!comparison.compares_stored_bytes) continue;
    // The checksum of raw text covers what its map has decoded, and the header of a first part.
    for (int index = 0; index < comparison.extents.size(); ++index) {
      proto::Extent& extent = comparison.extents[index];
      if (proto::is_compressed(extent.file())) continue;
      const proto::TextPart& part = mapped.contents(comparison.extent_indexes[index]).text_part();
      if (extent.offset_bytes() > 0) extent.set_offset_bytes(part.start_offset());
      extent.set_size_bytes(part.end_offset() - extent.offset_bytes());
    }
  }
  return comparisons;
}

std::vector<VersionComparison::Comparison> VersionComparison::select_extents(
    const proto::PinnedInputs& inputs, const FileSelector& select_file) const {
  std::vector<Comparison> comparisons;
  for (const proto::Split& split : job_.job.splits()) {
    bool has_selected_file = false;
    for (uint32_t offset = 0; offset < split.file_count() && !has_selected_file; ++offset) {
      const uint32_t index = split.first_file_index() + offset;
      has_selected_file = select_file(split, index, inputs.get_file(index));
    }
    if (!has_selected_file) continue;
    std::vector<uint32_t> file_indexes;
    partition::Extents extents = partition::get_split_extents(inputs, split, &file_indexes);
    Comparison comparison{&split};
    for (int index = 0; index < extents.size(); ++index) {
      if (!select_file(split, file_indexes[index], extents[index].file())) continue;
      if (const auto version = versions_.find(file_indexes[index]); version != versions_.end()) {
        extents[index].mutable_file()->set_version(version->second);
      }
      *comparison.extents.Add() = std::move(extents[index]);
      comparison.file_indexes.push_back(file_indexes[index]);
      comparison.extent_indexes.push_back(index);
    }
    if (!comparison.extents.empty()) comparisons.push_back(std::move(comparison));
  }
  return comparisons;
}

proto::MappedSplit VersionComparison::unpack_mapped_split(const Comparison& comparison) const {
  return proto::unpack_contents(job_.job.mapped_splits().at(comparison.split->id()));
}

uint64_t VersionComparison::get_size_bytes(uint32_t index) const {
  uint64_t sum = 0;
  for (const proto::Extent& extent : comparisons_[index].extents) {
    sum += partition::estimate_extent_bytes(extent);
  }
  return sum;
}

TaskSet::Policy VersionComparison::create_policy() {
  return {.job_id = job_.job.job_id(),
          .kind = proto::DIGEST_TASK,
          .memory = {},  // It sorts nothing, so an equal share of any worker suffices.
          .fill_task =
              [this](proto::Task& task) {
                const Comparison& comparison = comparisons_[task.attempt().index()];
                *task.mutable_map() =
                    create_map_task(job_.job, *comparison.split, comparison.extents);
                task.mutable_map()->set_writes_no_runs(true);
                task.mutable_map()->set_is_second_read(is_second_read_);
                task.mutable_map()->set_hashes_stored_bytes(comparison.compares_stored_bytes);
              },
          .handle_start =
              [this](Attempt& attempt, bool is_backup) {
                if (is_second_read_ && !is_backup) return;
                job_.statistics.record_start(attempt, /*is_rerun=*/true, is_backup);
                attempt.repeated_bytes = get_size_bytes(attempt.identity.index());
              },
          .try_charge_budget =
              [this](uint32_t index, bool is_trial) {
                return job_.budget.try_charge(get_size_bytes(index), is_trial);
              }};
}

void VersionComparison::handle_success(const Attempt& attempt, const proto::TaskResult& result) {
  const Comparison& comparison = comparisons_[attempt.identity.index()];
  const proto::MappedSplit sealed = unpack_mapped_split(comparison);
  for (int index = 0; index < comparison.extents.size(); ++index) {
    const proto::MappedSplit::Content& expected = sealed.contents(comparison.extent_indexes[index]);
    const proto::MappedSplit::Content& found = result.split().contents(index);
    const bool is_equal = comparison.compares_stored_bytes
                              ? found.stored_checksum() == expected.stored_checksum()
                              : found.size_bytes() == expected.size_bytes() &&
                                    provenance::is_same_content(found.digest(), expected.digest());
    if (!is_equal) changed_indexes_.insert(comparison.file_indexes[index]);
  }
  tasks_.set_need(attempt.identity.index(), Need::kNone);
}

bool VersionComparison::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                                       bool is_final) {
  has_failure_ |= failure.cause() != proto::TaskFailure::ABORTED;
  if (!is_final) return false;
  // A lack of memory says nothing about the file, and the manifest would call it changed for ever.
  if (failure.cause() == proto::TaskFailure::ARENA_TOO_SMALL) {
    job_.error = proto::create_job_error(proto::ErrorCode::kPlanImpossible, failure.message(),
                                         failure.path());
    return false;
  }
  const Comparison& comparison = comparisons_[attempt.identity.index()];
  changed_indexes_.insert(comparison.file_indexes.begin(), comparison.file_indexes.end());
  tasks_.set_need(attempt.identity.index(), Need::kNone);
  return false;
}

void VersionComparison::fill_results(proto::LateFiles& late_files,
                                     proto::CommitDecision& decision) const {
  const proto::PinnedInputs inputs(job_.job);
  for (const uint32_t index : changed_indexes_) {
    late_files.add_changed_files(inputs.get_file(index).url());
  }
  for (const auto& [index, version] : versions_) {
    if (!changed_indexes_.contains(index)) (*decision.mutable_equal_versions())[index] = version;
  }
}

}  // namespace rangesort::scheduler
