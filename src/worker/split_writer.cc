#include "worker/split_writer.h"

#include <utility>

#include "base/s3_url.h"
#include "base/threads.h"
#include "proto/job_error.h"
#include "proto/run_starts.h"
#include "storage/mount_table.h"

namespace rangesort::worker {
namespace {

using Failure = proto::TaskFailure;

// Sorting and writing take up to twice as long as decompression, so two threads keep up with one.
constexpr size_t kMaxBackgroundRunCount = 2;

// A store's index can keep an object that it does not serve.
bool is_listed_but_absent(const proto::InputFile& file) {
  const Result<storage::Storage*> storage = storage::get_storage(file.url());
  bool is_listed = false;
  const auto compare_first_key = [&](const storage::FileInfo& key) {
    is_listed = key.url == file.url();
    return false;
  };
  return storage.ok() && (*storage)->list_keys({file.url()}, compare_first_key).ok() && is_listed &&
         absl::IsNotFound(storage::check_readable(file));
}

}  // namespace

SplitWriter::SplitWriter(MapState& state, std::span<std::byte> memory, proto::MappedSplit& split,
                         uint32_t pass_count, double end_fraction)
    : state_(state),
      task_(state.task),
      context_(state.context),
      own_memory_(memory),
      split_(split),
      progress_(context_, task_.writes_no_runs() ? 0 : pass_count, end_fraction),
      file_options_{state.resources.scratch,
                    state.run_set.is_shuffle_local(),
                    task_.scratch_load(),
                    std::bind_front(&MapProgress::add_written_records, &progress_),
                    std::bind_front(&SplitWriter::set_sorter_activity, this),
                    task_.run_directory_url()} {
  split_.set_version_hash(task_.ignores_versions() ? 0 : task_.version_hash());
}

// The time of background runs overlaps the task's own, and is not reported.
void SplitWriter::set_sorter_activity(Activity activity) {
  if (std::this_thread::get_id() == task_thread_id_) context_.set_activity(activity);
}

Status SplitWriter::end_extent(int extent_index, const Status& status) {
  const proto::InputFile& file = state_.extents[extent_index].file();
  if (status.ok()) {
    if (!state_.confirms_hashes(state_.extents[extent_index])) return {};
    proto::ContentDigest& digest = *split_.mutable_contents(extent_index)->mutable_digest();
    digest.set_verified_checksum(state_.verified_checksum.value_or(digest.ordered_checksum()));
    return {};
  }
  const Failure failure = make_task_failure(attach_failure_cause(status, ErrorSource::kInput));
  if (failure.cause() == Failure::INPUT_CHANGED) return status;
  // An absent object is no bad file: the seal's listing lacks it, or it has been sent again.
  if (!absl::IsNotFound(status) || !is_s3_url(file.url()) || is_listed_but_absent(file)) {
    proto::BadFile& bad_file = *file_failure_.add_bad_files();
    bad_file.set_url(file.url());
    bad_file.set_code(proto::convert_to_job_error(failure, "").code());
    bad_file.set_message(failure.message());
    bad_file.set_may_be_outage(failure.cause() == Failure::INPUT_UNREADABLE &&
                               state_.outage_detector.may_be_outage(file.url(), status));
  }
  if (!has_bad_file() || (failure.cause() == Failure::INPUT_UNREADABLE &&
                          file_failure_.cause() != Failure::INPUT_UNREADABLE)) {
    first_file_error_ = status;
    file_failure_.set_cause(failure.cause());
  }
  return {};
}

Result<std::span<std::byte>> SplitWriter::start_run() {
  borrowed_memory_.reset();
  while (std::ranges::any_of(background_runs_, &BackgroundRun::uses_own_memory)) {
    const bool has_finished =
        background_runs_.front().run.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    if (!has_finished && background_runs_.size() <= kMaxBackgroundRunCount) {
      RS_ASSIGN_OR_RETURN(borrowed_memory_,
                          state_.resources.arena.try_acquire_memory(own_memory_.size()));
      if (borrowed_memory_) return borrowed_memory_->get_span().first(own_memory_.size());
    }
    RS_RETURN_IF_ERROR(finish_background_run());
  }
  return own_memory_;
}

Status SplitWriter::finish_run(std::unique_ptr<RunBuilder> sorter, const proto::RunSummary& run,
                               bool is_last) {
  if (proto::is_segment(task_) && !has_bad_file()) RS_RETURN_IF_ERROR(check_segment(is_last));
  const uint64_t unit_count = run.row_bytes() > 0 ? run.row_bytes() : run.record_count();
  if (!is_sorting() || state_.finished_runs.contains(run.name())) {
    return progress_.skip_records(unit_count);
  }
  if (!state_.try_update_plan()) {
    sorter->start_sort();
    RS_RETURN_IF_ERROR(state_.wait_for_plan());
  }

  proto::StoredRun annotation = describe_run(run.name());
  if (is_last) {
    while (!background_runs_.empty()) RS_RETURN_IF_ERROR(finish_background_run());
    // A worker keeps the annotations of its runs in memory.
    if (split_.rejected_count() == 0 && !proto::is_segment(task_))
      *annotation.mutable_split() = describe_split();
  }
  run::RunSummary expected = {run.name(), run.record_count(), run.checksum(), 0,
                              annotation.SerializeAsString()};
  if (is_last) return record_run(store_run(*sorter, *state_.plan, expected));
  const bool uses_own_memory = borrowed_memory_ == nullptr;
  auto store = [this, sorter = std::move(sorter), memory = std::move(borrowed_memory_),
                plan = state_.plan, expected = std::move(expected)]() mutable {
    Result<proto::StoredRun> stored = store_run(*sorter, *plan, expected);
    sorter.reset();
    memory.reset();
    return stored;
  };
  background_runs_.push_back({uses_own_memory, start_async(std::move(store))});
  return {};
}

Status SplitWriter::defer_shortage(Status status) {
  if (status.ok()) return status;
  borrowed_memory_.reset();
  while (!background_runs_.empty()) finish_background_run().IgnoreError();
  if (!task_.checks_input_if_full() || make_task_failure(status).cause() != Failure::SCRATCH_FULL) {
    return status;
  }
  shortage_ = std::move(status);
  return {};
}

Status SplitWriter::finish_split(Status status) {
  borrowed_memory_.reset();
  while (!background_runs_.empty()) status.Update(finish_background_run());
  RS_RETURN_IF_ERROR(defer_shortage(status));
  if (has_bad_file()) return attach_failure(first_file_error_, file_failure_);
  RS_RETURN_IF_ERROR(shortage_);
  if (proto::is_segment(task_)) return check_segment(/*has_ended=*/true);
  *state_.result.mutable_split() = describe_split();
  return {};
}

Status SplitWriter::check_segment(bool has_ended) const {
  if (proto::has_expected_runs(task_, split_, has_ended)) return {};
  Failure failure;
  failure.set_cause(Failure::INPUT_CHANGED);
  return attach_failure(
      make_error(StatusCode::kDataLoss,
                 "the segment from offset_bytes={} of path={} does not reproduce its runs",
                 state_.extents[0].offset_bytes(), state_.extents[0].file().url()),
      failure);
}

// Thread-safe.
Result<proto::StoredRun> SplitWriter::store_run(RunBuilder& sorter, const run::RunPlan& plan,
                                                const run::RunSummary& expected) const {
  RS_ASSIGN_OR_RETURN(SortedFile sorted, sorter.write_run(plan, expected));
  proto::StoredRun run = describe_run(sorted.summary.name);
  run.set_stored_bytes(sorted.summary.stored_bytes);
  run.set_min_key(sorted.summary.omitted.min_key);
  if (sorted.object) *run.mutable_object() = *sorted.object;
  RunStore& runs = state_.resources.runs;
  const uint64_t run_set_id = state_.run_set.get_id();
  RS_RETURN_IF_ERROR(attach_failure_cause(
      sorted.object ? runs.attach_run(run_set_id, run)
                    : runs.add_run(run_set_id, sorted.summary, std::move(sorted.file)),
      ErrorSource::kScratch));
  return run;
}

Status SplitWriter::finish_background_run() {
  context_.set_activity(Activity::kSort);
  const Result<proto::StoredRun> run = background_runs_.front().run.get();
  background_runs_.pop_front();
  return record_run(run);
}

Status SplitWriter::record_run(const Result<proto::StoredRun>& run) {
  RS_RETURN_IF_ERROR(run.status());
  state_.finished_runs[run->name()] = run->stored_bytes();
  *state_.result.add_stored_runs() = *run;
  return {};
}

proto::StoredRun SplitWriter::describe_run(uint64_t name) const {
  proto::StoredRun run;
  run.set_name(name);
  run.set_split_id(task_.split_id());
  return run;
}

proto::MappedSplit SplitWriter::describe_split() {
  for (proto::RunSummary& run : *split_.mutable_runs()) {
    const auto finished = state_.finished_runs.find(run.name());
    if (finished != state_.finished_runs.end()) run.set_stored_bytes(finished->second);
  }
  // After the read, the paths are in the kernel's cache.
  if (!needs_second_read_) {
    needs_second_read_ = std::ranges::any_of(state_.extents, [](const proto::Extent& extent) {
      const proto::InputFile& file = extent.file();
      return !is_s3_url(file.url()) && storage::may_change_without_version(file.url());
    });
  }
  split_.set_needs_second_read(*needs_second_read_);
  return split_;
}

}  // namespace rangesort::worker
