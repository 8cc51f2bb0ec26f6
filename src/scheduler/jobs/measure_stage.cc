#include "scheduler/jobs/measure_stage.h"

#include <algorithm>
#include <optional>

#include "base/sizes.h"
#include "partition/compressed_splits.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "sort/extent_digester.h"

namespace rangesort::scheduler {
namespace {

// Several tasks for each core of a large cluster, each worth a message and a log record.
constexpr uint64_t kTargetTaskCount = 2048;
constexpr uint64_t kMinTaskBytes = kMiB;
constexpr size_t kMaxFilesPerTask = 256;
// Decompressed in about a second, so its one backup is not charged to the budget.
constexpr uint64_t kMaxBackupBytes = 64 * kMiB;
// Entry points take about 1 MiB of the job's record at most, and a split still has dozens.
constexpr uint64_t kMaxEntryPointCount = 131'072;
constexpr uint64_t kMinEntrySpacingBytes = 16 * kKiB;

// Whether all maps read the file from its start, so that their runs do not depend on its size.
bool has_only_stated_end(const proto::JobRecord& job, uint32_t file_index,
                         const proto::InputFile& file) {
  return file.size_state() == proto::SIZE_STATED && !job.entry_points().contains(file_index);
}

}  // namespace

MeasureStage::MeasureStage(JobContext& job)
    : job_(job),
      inputs_(job.job),
      groups_(group_files()),
      tasks_(job.context, job.cluster, groups_.size(), create_policy()) {
  for (uint32_t index = 0; index < groups_.size(); ++index) {
    if (!job.job.measurements().contains(index)) tasks_.set_need(index, Need::kRequired);
  }
}

std::vector<MeasureStage::FileGroup> MeasureStage::group_files() {
  for (uint32_t index = 0; index < inputs_.get_count(); ++index) {
    compressed_bytes_ += inputs_.get_file(index).compressed_bytes();
  }
  const uint64_t task_bytes = std::max(kMinTaskBytes, compressed_bytes_ / kTargetTaskCount);
  std::vector<FileGroup> groups;
  for (uint32_t index = 0; index < inputs_.get_count(); ++index) {
    const proto::InputFile& file = inputs_.get_file(index);
    if (job_.job.has_plan() ? !has_only_stated_end(job_.job, index, file)
                            : !proto::is_compressed(file)) {
      continue;
    }
    if (groups.empty() || groups.back().file_indexes.size() == kMaxFilesPerTask ||
        groups.back().compressed_bytes + file.compressed_bytes() > task_bytes) {
      groups.emplace_back();
    }
    groups.back().file_indexes.push_back(index);
    groups.back().compressed_bytes += file.compressed_bytes();
  }
  return groups;
}

TaskSet::Policy MeasureStage::create_policy() {
  return {
      .job_id = job_.job.job_id(),
      .kind = proto::MEASURE_TASK,
      .fill_task = [this](proto::Task& task) { fill_task(task); },
      .rate_worker = [](const Worker&, uint32_t) { return Rating::kPreferred; },
      .handle_start =
          [this](Attempt& attempt, bool is_backup) {
            job_.statistics.record_start(attempt, /*is_rerun=*/false, is_backup);
          },
      .try_charge_budget =
          [this](uint32_t index) { return groups_[index].compressed_bytes <= kMaxBackupBytes; }};
}

void MeasureStage::fill_task(proto::Task& task) const {
  const proto::JobRequest& request = job_.job.request();
  proto::MeasureTask& body = *task.mutable_measure();
  body.set_record_size(request.record_size());
  body.set_record_terminator(request.input_options().record_terminator());
  body.set_uses_stated_sizes(job_.job.size_state() == proto::SIZE_UNKNOWN);
  body.set_entry_spacing_bytes(
      std::max(kMinEntrySpacingBytes, compressed_bytes_ / kMaxEntryPointCount));
  for (const uint32_t file_index : groups_[task.attempt().index()].file_indexes) {
    proto::InputFile& file = *body.add_extents()->mutable_file();
    file = inputs_.get_file(file_index);
    file.clear_decoder_bytes();
  }
  task.mutable_attempt()->set_task_hash(sort::compute_version_hash(body.extents()) +
                                        job_.job.size_state());
}

bool MeasureStage::is_current(const proto::Attempt& attempt) const {
  proto::Task task;
  *task.mutable_attempt() = attempt;
  fill_task(task);
  return task.attempt().task_hash() == attempt.task_hash();
}

void MeasureStage::handle_result(const proto::TaskResult& result) {
  const uint32_t index = result.attempt().index();
  if (result.measurements().files_size() != std::ssize(groups_[index].file_indexes)) return;
  proto::JobRecord update;
  (*update.mutable_measurements())[index] = result.measurements();
  job_.context.update_job(job_.job, std::move(update));
  tasks_.set_need(index, Need::kNone);
}

void MeasureStage::advance() {
  tasks_.assign_tasks();
  if (tasks_.get_required_count() == 0 && !is_finished_ && !needs_new_plan_) log_sizes();
}

void MeasureStage::log_sizes() {
  const proto::JobRecord& job = job_.job;
  proto::LogRecord record;
  proto::JobRecord& update = *record.mutable_job();
  std::vector<proto::InputFile> files;
  files.reserve(inputs_.get_count());
  for (uint32_t index = 0; index < inputs_.get_count(); ++index) {
    files.push_back(inputs_.get_file(index));
  }
  for (uint32_t task_index = 0; task_index < groups_.size(); ++task_index) {
    auto measurement = job.measurements().at(task_index).files().begin();
    for (const uint32_t file_index : groups_[task_index].file_indexes) {
      proto::apply_measurement(*measurement, files[file_index]);
      if (measurement->has_entry_points() || job.entry_points().contains(file_index)) {
        (*update.mutable_entry_points())[file_index] = measurement->entry_points();
      }
      ++measurement;
    }
  }
  uint64_t input_bytes = 0;
  for (const proto::InputFile& file : files) input_bytes += file.size_bytes();
  const auto stated_count =
      std::ranges::count(files, proto::SIZE_STATED, &proto::InputFile::size_state);
  update.set_size_state(stated_count > 0 ? proto::SIZE_STATED : proto::SIZE_EXACT);
  if (const std::optional<std::string> message =
          proto::check_measured_count(job.request(), input_bytes / job.request().record_size())) {
    if (stated_count == 0) {
      job_.error = proto::create_job_error(proto::ErrorCode::kRecordCountMismatch, *message,
                                           job.request().input_urls(0));
      return;
    }
    update.set_size_state(proto::SIZE_MISSTATED);
  }
  if (job.has_plan()) {
    const auto split_ends = partition::extend_splits(job, files);
    needs_new_plan_ = !split_ends || !proto::is_size_known(update.size_state());
    if (needs_new_plan_) return;
    record.set_replaces_split_ends(true);
    update.mutable_plan()->mutable_split_ends()->Add(split_ends->begin(), split_ends->end());
  }
  record.set_replaces_inputs(true);
  update.set_job_id(job.job_id());
  update.set_input_bytes(input_bytes);
  proto::set_pinned_inputs(update, std::move(files));
  job_.context.append_record(std::move(record));
  job_.context.record_event(job, "measured",
                            fmt::format("compressed_bytes={} input_bytes={} stated_file_count={}",
                                        compressed_bytes_, input_bytes, stated_count));
  is_finished_ = true;
}

Remeasurement request_remeasurement(JobContext& job, const proto::TaskFailure& failure) {
  const proto::JobRecord& record = job.job;
  const bool is_misstated = failure.cause() == proto::TaskFailure::INPUT_MISSTATED;
  // Once all runs are recorded, the maps have confirmed every measurement. Before the plan, both
  // counts are 0.
  if (!(is_misstated || failure.cause() == proto::TaskFailure::INPUT_MALFORMED) ||
      !proto::is_size_known(record.size_state()) ||
      record.runs_size() == record.plan().split_ends_size()) {
    return Remeasurement::kNone;
  }
  const proto::PinnedInputs inputs(record);
  uint32_t index = 0;
  while (index < inputs.get_count() && inputs.get_file(index).url() != failure.path()) ++index;
  if (index == inputs.get_count()) return Remeasurement::kNone;
  const proto::InputFile& file = inputs.get_file(index);
  // The size and the entry points of a file that was pinned again may be those of other content.
  const bool may_be_stale = record.repinned_versions().contains(index);
  if (is_misstated ? !may_be_stale && file.size_state() != proto::SIZE_STATED
                   : !may_be_stale || !record.entry_points().contains(index)) {
    return Remeasurement::kNone;
  }
  const bool keeps_plan = has_only_stated_end(record, index, file);
  proto::JobRecord update;
  update.set_size_state(proto::SIZE_MISSTATED);
  job.context.update_job(record, std::move(update));
  job.context.record_event(record, "size_misstated", failure.message());
  return keeps_plan ? Remeasurement::kWithPlan : Remeasurement::kWithoutPlan;
}

}  // namespace rangesort::scheduler
