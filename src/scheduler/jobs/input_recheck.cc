#include "scheduler/jobs/input_recheck.h"

#include <algorithm>

#include "base/file_version.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "sort/extent_digester.h"

namespace rangesort::scheduler {
namespace {

bool has_version(const std::map<uint32_t, std::string>& versions, uint32_t file_index,
                 const std::string& version) {
  const auto entry = versions.find(file_index);
  return entry != versions.end() && entry->second == version;
}

}  // namespace

InputRecheck::InputRecheck(JobContext& job)
    : job_(job),
      inputs_(job.job),
      queued_versions_(job.job.resubmitted_versions().begin(),
                       job.job.resubmitted_versions().end()) {}

TaskSet::Policy InputRecheck::create_policy() {
  return {
      .job_id = job_.job.job_id(),
      .kind = proto::DIGEST_TASK,
      .memory = {job_.job.plan().slot_bytes()},
      .fill_task =
          [this](proto::Task& task) {
            proto::DigestTask& body = *task.mutable_digest();
            body.set_record_size(job_.job.request().record_size());
            *body.mutable_extents() = get_comparison(task.attempt().index()).extents;
            task.mutable_attempt()->set_task_hash(sort::compute_version_hash(body.extents()));
          },
      .rate_worker = [](const Worker&, uint32_t) { return Rating::kPreferred; },
      .handle_start =
          [this](Attempt& attempt, bool is_backup) {
            job_.statistics.record_start(attempt, /*is_rerun=*/true, is_backup);
            for (const proto::Extent& extent : get_comparison(attempt.identity.index()).extents) {
              attempt.repeated_bytes += extent.size_bytes();
            }
          },
      .try_charge_budget =
          [this](uint32_t run_id) {
            return job_.budget.try_charge(job_.input.get_split_record_count(run_id) *
                                          job_.job.request().record_size());
          }};
}

std::optional<uint32_t> InputRecheck::find_file_index(std::string_view url) {
  const std::hash<std::string_view> hash_url;
  if (url_hashes_.empty()) {
    for (const proto::InputFile& file : inputs_.get_files()) {
      url_hashes_.emplace_back(hash_url(file.url()), url_hashes_.size());
    }
    std::ranges::sort(url_hashes_);
  }
  const size_t hash = hash_url(url);
  for (auto entry = std::ranges::lower_bound(url_hashes_, std::pair(hash, uint32_t{0}));
       entry != url_hashes_.end() && entry->first == hash; ++entry) {
    if (inputs_.get_file(entry->second).url() == url) return entry->second;
  }
  return std::nullopt;
}

bool InputRecheck::try_add_file(const proto::InputFile& current) {
  const std::optional<uint32_t> index = find_file_index(current.url());
  if (!index) return false;
  const proto::InputFile& pinned = inputs_.get_file(*index);
  if (has_version(rejected_versions_, *index, current.version())) return false;
  if (has_version(compared_versions_, *index, current.version()) ||
      has_version(queued_versions_, *index, current.version())) {
    return true;
  }
  if (proto::get_stored_bytes(current) != proto::get_stored_bytes(pinned)) return false;
  if (is_same_version(pinned.version(), current.version())) return true;
  // The listing has read it.
  if (proto::is_empty_stream(pinned)) return false;
  if (++version_counts_[*index] > job_.context.get_policy().max_versions_per_file) return false;
  queued_versions_[*index] = current.version();
  return true;
}

bool InputRecheck::try_recover_task(const Attempt& attempt, const proto::TaskFailure& failure,
                                    proto::JobError& error) {
  // It may have met a version that is older than the pinned one. The next attempt will tell.
  if (attempt.start_time < last_pin_time_) return !failure.modified_files().empty();
  for (const proto::InputFile& file : failure.modified_files()) {
    if (try_add_file(file)) continue;
    const std::optional<uint32_t> index = find_file_index(file.url());
    if (index && different_files_.contains(*index)) {
      error = create_content_error(*index);
    } else if (file.url() != error.path()) {
      error.set_path(file.url());
      error.set_message(fmt::format("url={}: file changed: size_bytes={} version={}", file.url(),
                                    file.size_bytes(), file.version()));
    }
    return false;
  }
  return !failure.modified_files().empty();
}

proto::JobError InputRecheck::create_content_error(uint32_t file_index) const {
  const proto::InputFile& file = inputs_.get_file(file_index);
  proto::JobError error = proto::create_job_error(
      proto::ErrorCode::kInputChanged,
      fmt::format("input changed: path={} has other records at version={} than at version={}",
                  file.url(), rejected_versions_.at(file_index), file.version()),
      file.url());
  error.set_retryable(false);  // The runs hold the earlier records.
  return error;
}

InputRecheck::Comparison InputRecheck::get_comparison(uint32_t run_id) {
  partition::InputIndex::Extents extents;
  job_.input.append_split_extents(run_id, extents);
  Comparison comparison;
  for (int index = 0; index < extents.size(); ++index) {
    const std::optional<uint32_t> file_index = find_file_index(extents[index].file().url());
    const auto entry = file_index ? compared_versions_.find(*file_index) : compared_versions_.end();
    if (entry == compared_versions_.end()) continue;
    extents[index].mutable_file()->set_version(entry->second);
    *comparison.extents.Add() = std::move(extents[index]);
    comparison.extent_indexes.push_back(index);
    comparison.file_indexes.push_back(entry->first);
  }
  return comparison;
}

void InputRecheck::handle_digests(const proto::TaskResult& result) {
  const uint32_t run_id = result.attempt().index();
  const Comparison comparison = get_comparison(run_id);
  // One of its files has left the round, so the task is repeated without it.
  if (result.attempt().task_hash() != sort::compute_version_hash(comparison.extents) ||
      result.digests_size() != comparison.extents.size()) {
    return;
  }
  const sort::ContentDigests& recorded = job_.job.runs().at(run_id).extent_digests();
  for (int index = 0; index < result.digests_size(); ++index) {
    const int extent_index = comparison.extent_indexes[index];
    // rangesort 1.0 recorded no digests.
    if (extent_index < recorded.size() &&
        sort::is_same_content(recorded[extent_index], result.digests(index))) {
      continue;
    }
    const uint32_t file_index = comparison.file_indexes[index];
    rejected_versions_[file_index] = compared_versions_.at(file_index);
    different_files_.insert(file_index);
  }
  if (tasks_) tasks_->set_need(run_id, Need::kNone);
}

bool InputRecheck::try_recover_digest(uint32_t run_id, const proto::TaskFailure& failure) {
  for (const proto::InputFile& file : failure.modified_files()) {
    if (const auto file_index = find_file_index(file.url())) compared_versions_.erase(*file_index);
    try_add_file(file);
  }
  if (!failure.modified_files().empty()) return true;
  // A compressed file that no longer decompresses as it was measured.
  const std::optional<uint32_t> failed_index = find_file_index(failure.path());
  const bool is_different = failed_index && compared_versions_.contains(*failed_index) &&
                            (failure.cause() == proto::TaskFailure::INPUT_MALFORMED ||
                             failure.cause() == proto::TaskFailure::INPUT_MISSTATED);
  if (is_different) {
    rejected_versions_[*failed_index] = compared_versions_.at(*failed_index);
    different_files_.insert(*failed_index);
  }
  if (proto::get_phase(job_.job) != proto::COMMIT) {
    if (!is_different) return false;
    needs_new_plan_ |= job_.job.resubmitted_versions().contains(*failed_index);
    if (!needs_new_plan_) job_.error = create_content_error(*failed_index);
    return true;
  }
  // Once no map needs the files, the output is right without them, and reports them as changed.
  for (const uint32_t file_index : get_comparison(run_id).file_indexes) {
    rejected_versions_[file_index] = compared_versions_.at(file_index);
  }
  if (tasks_) tasks_->set_need(run_id, Need::kNone);
  return true;
}

// A map that read the pinned version may be recorded at any time before the new one is pinned.
bool InputRecheck::try_add_tasks(TaskSet& tasks) {
  bool has_added = false;
  for (const auto& [file_index, version] : compared_versions_) {
    for (const uint32_t run_id : job_.input.get_file_splits(file_index)) {
      if (!job_.job.runs().contains(run_id) || !compared_run_ids_.insert(run_id).second) continue;
      tasks.set_need(run_id, Need::kRequired);
      has_added = true;
    }
  }
  return has_added;
}

void InputRecheck::advance() {
  if (!tasks_ && !is_active()) return;
  if (!tasks_) {
    tasks_.emplace(job_.context, job_.cluster, job_.job.plan().split_ends_size(), create_policy());
  }
  while (is_active() && !job_.error && !needs_new_plan_ && tasks_->get_required_count() == 0) {
    if (compared_versions_.empty()) {
      compared_versions_.swap(queued_versions_);
      compared_run_ids_.clear();
    }
    if (!try_add_tasks(*tasks_)) finish_comparisons();
  }
  tasks_->assign_tasks();
}

void InputRecheck::finish_comparisons() {
  const proto::JobRecord& job = job_.job;
  proto::LogRecord record;
  record.mutable_job()->set_job_id(job.job_id());
  for (const auto& [file_index, version] : std::exchange(compared_versions_, {})) {
    if (has_version(rejected_versions_, file_index, version)) {
      needs_new_plan_ |=
          different_files_.contains(file_index) && job.resubmitted_versions().contains(file_index);
      continue;
    }
    (*record.mutable_pinned_versions())[file_index] = version;
    rejected_versions_.erase(file_index);
    different_files_.erase(file_index);
    for (const uint32_t run_id : job_.input.get_file_splits(file_index)) {
      if (!job.runs().contains(run_id)) record.mutable_job()->set_has_unverified_version(true);
    }
  }
  if (const size_t file_count = record.pinned_versions().size(); file_count > 0) {
    job_.context.append_record(std::move(record));
    last_pin_time_ = job_.context.get_now();
    job_.context.record_event(
        job, "input_repinned",
        fmt::format("file_count={} compared_run_count={}", file_count, compared_run_ids_.size()));
  }
  // The input may have been replaced as a whole, and the output would hold old and new files. A
  // change after the commit decision cannot have caused that, and must not keep the job from
  // ending.
  if (job.has_unverified_version() && !job.commit_decided() && !different_files_.empty() &&
      !needs_new_plan_) {
    job_.error = create_content_error(*different_files_.begin());
  }
}

}  // namespace rangesort::scheduler
