#include "worker/map_task.h"

#include <algorithm>
#include <utility>

#include "base/fault_injection.h"
#include "base/parallel.h"
#include "input/key_values.h"
#include "input/record_scanner.h"
#include "input/stored_checksums.h"
#include "proto/input_file.h"
#include "worker/input_memory.h"
#include "worker/range_sources.h"
#include "worker/run_sorter.h"
#include "worker/run_start_recorder.h"
#include "worker/split_writer.h"
#include "worker/text_mapper.h"

namespace rangesort::worker {
namespace {

// For the run starts of all maps of a worker, outside its arena: about 200 of gzip.
constexpr uint64_t kMaxRunStartBytes = 2 * kMiB;

// Each half is one read, which stays in the processor's last cache.
constexpr size_t kHashBufferBytes = 4 * kMiB;

// Leaves a file pinned if it is absent, or too short for its extent: the read reports that.
Status pin_current_versions(storage::ExtentList& extents) {
  return run_in_parallel(extents.size(), kStorageConcurrency, [&](size_t index, size_t) -> Status {
    proto::Extent& extent = extents[static_cast<int>(index)];
    proto::InputFile& file = *extent.mutable_file();
    RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(file.url()));
    const Result<storage::FileInfo> current = storage->get_file_info(file.url());
    if (!current.ok()) return keep_outage(current.status());
    if (proto::is_compressed(file)) {
      file.set_compressed_bytes(current->size_bytes);
    } else {
      const uint64_t skipped_bytes = file.header_bytes() + file.trailer_bytes();
      if (current->size_bytes < skipped_bytes + extent.offset_bytes() + extent.size_bytes())
        return {};
      file.set_size_bytes(current->size_bytes - skipped_bytes);
    }
    file.set_version(current->version);
    return {};
  });
}

// Reads a split of fixed-width records once.
class SplitMapper {
 public:
  SplitMapper(MapState& state, const InputMemory& memory, double end_fraction)
      : task_(state.task),
        context_(state.context),
        result_(state.result),
        record_size_(state.run_set.get_format().get_layout().get_record_size()),
        format_{record_size_, task_.record_terminator()},
        scanner_(task_.split_id(), state.extents.size(), format_, task_.first_run_index(),
                 task_.sample_rates()),
        filter_(state.extents, record_size_),
        run_starts_(kMaxRunStartBytes * memory.records.size() / state.resources.arena.get_size()),
        writer_(
            state, memory.records, scanner_.get_split(),
            RunSorter::count_passes(memory.records.size(), record_size_, task_.run_record_count()),
            end_fraction),
        sort_options_{state.run_set,
                      state.resources.scratch,
                      task_.scratch_load(),
                      writer_.get_file_options().on_written,
                      writer_.get_file_options().set_activity,
                      task_.min_key(),
                      task_.run_directory_url()},
        reader_(state.extents,
                {.format = format_,
                 .memory = memory.decompression,
                 .checks_headers = true,
                 .checks_hashes = state.checks_hashes,
                 .checkpoint_interval_bytes = choose_checkpoint_interval()},
                {std::bind_front(&SplitMapper::add_records, this),
                 std::bind_front(&SplitMapper::end_extent, this),
                 std::bind_front(&MapProgress::set_read_fraction, &writer_.get_progress()),
                 std::bind_front(&RunStartRecorder::add_checkpoint, &run_starts_)}) {}

  Status map_split() {
    context_.set_activity(Activity::kInputRead);
    Status status = attach_failure_cause(reader_.open_extents(), ErrorSource::kInput);
    while (status.ok() && !reader_.has_ended()) status = writer_.defer_shortage(map_next_run());
    RS_RETURN_IF_ERROR(writer_.finish_split(status));
    run_starts_.move_starts(result_);
    return {};
  }

 private:
  // The size of a segment is that of its runs, which lack the retracted records.
  bool records_run_starts() const {
    return !task_.writes_no_runs() && !proto::is_segment(task_) && !filter_.has_retractions();
  }
  uint64_t choose_checkpoint_interval() const {
    const uint64_t run_bytes = task_.run_record_count() * record_size_;
    return records_run_starts() ? RunStartRecorder::choose_checkpoint_interval(run_bytes) : 0;
  }

  Status add_records(const input::RecordBlock& block) {
    context_.set_activity(Activity::kSort);
    const uint64_t record_count = block.records.size() / record_size_;
    Status status = scanner_.add_records(block);
    if (status.ok())
      status = input::check_key_values(sort_options_.run_set.get_format().get_layout(), block);
    if (records_run_starts()) run_starts_.add_records(block, scanner_.get_split().runs_size());
    if (filter_.has_retractions()) {
      filter_.add_block(block);
    } else if (writer_.is_sorting() && record_count > 0) {
      if (run_extent_index_.value_or(block.extent_index) != block.extent_index)
        sorter_->start_source();
      run_extent_index_ = block.extent_index;
      sorter_->add_records(record_count);
    }
    writer_.get_progress().add_read_records(record_count);
    context_.set_activity(Activity::kInputRead);
    return status;
  }

  Status end_extent(int extent_index, const proto::InputFile& file, const Status& status) {
    scanner_.end_extent(extent_index, file);
    return writer_.end_extent(extent_index, status);
  }

  Status map_next_run() {
    RS_ASSIGN_OR_RETURN(const std::span<std::byte> memory, writer_.start_run());
    // The sorter's chunks are deleted whenever this run ends.
    auto sorter = std::make_unique<RunSorter>(sort_options_, memory);
    sorter_ = sorter.get();
    run_extent_index_.reset();
    RS_RETURN_IF_ERROR(read_run(memory.size()));
    if (filter_.has_retractions() && !scanner_.has_run_records()) return {};
    return writer_.finish_run(std::move(sorter), scanner_.finish_run(), reader_.has_ended());
  }

  Status read_run(uint64_t memory_bytes) {
    const uint64_t max_digested_count =
        input::get_stream_buffer_bytes(memory_bytes, record_size_) / record_size_;
    for (uint64_t count = task_.run_record_count(); count > 0 && !reader_.has_ended();) {
      if (writer_.has_bad_file()) sorter_->discard_records();
      RS_ASSIGN_OR_RETURN(
          const std::span<std::byte> buffer,
          sorter_->start_load(writer_.is_sorting() ? count : std::min(count, max_digested_count)));
      context_.set_activity(Activity::kInputRead);
      RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                          attach_failure_cause(reader_.read_records(buffer), ErrorSource::kInput));
      count -= size_bytes / record_size_;
      if (filter_.has_retractions() && !writer_.has_bad_file()) {
        RS_RETURN_IF_ERROR(add_live_records(buffer.first(size_bytes)));
      }
    }
    return {};
  }

  Status add_live_records(std::span<std::byte> load) {
    RS_ASSIGN_OR_RETURN(const RetractionFilter::Omission omission,
                        attach_failure_cause(filter_.omit_records(load), ErrorSource::kInput));
    context_.set_activity(Activity::kSort);
    scanner_.omit_records(omission.record_count, omission.checksum);
    if (writer_.is_sorting())
      sorter_->add_records(load.size() / record_size_ - omission.record_count);
    return writer_.get_progress().skip_records(omission.record_count);
  }

  const proto::MapTask& task_;
  TaskContext& context_;
  proto::TaskResult& result_;
  const uint32_t record_size_;
  const input::RecordFormat format_;
  input::RecordScanner scanner_;
  RetractionFilter filter_;
  RunStartRecorder run_starts_;
  SplitWriter writer_;
  const RunSorter::Options sort_options_;
  input::InputReader reader_;
  RunSorter* sorter_ = nullptr;          // Of the run that is being read.
  std::optional<int> run_extent_index_;  // Of its last record.
};

Status map_split(MapState& state, const InputMemory& memory, double end_fraction) {
  if (state.run_set.get_format().has_rows()) return map_text_split(state, memory, end_fraction);
  return SplitMapper(state, memory, end_fraction).map_split();
}

// A hash cannot be divided, so the map of a file's first part reads all of the file beforehand. The
// seal compares the checksum of that read with those of all parts.
Status verify_divided_file(MapState& state, const InputMemory& memory) {
  const proto::Extent& extent = state.extents[0];
  if (!state.confirms_hashes(extent) || storage::is_whole_file(extent) || state.verified_checksum) {
    return {};
  }
  proto::MapTask task = state.task;
  task.set_writes_no_runs(true);
  proto::TaskResult result;
  MapState whole_state{task,          {},     state.run_set,        state.resources,
                       state.context, result, state.outage_detector};
  whole_state.checks_hashes = true;
  *whole_state.extents.Add() = storage::make_whole_extent(extent.file());
  const auto file_bytes = static_cast<double>(extent.file().size_bytes());
  const double end_fraction = file_bytes / (file_bytes + static_cast<double>(extent.size_bytes()));
  RS_RETURN_IF_ERROR(map_split(whole_state, memory, end_fraction));
  state.verified_checksum = result.split().contents(0).digest().verified_checksum();
  return {};
}

Status hash_stored_bytes(MapState& state, const InputMemory& memory) {
  const std::span<std::byte> buffer =
      memory.decompression.buffer.empty()
          ? memory.records.first(std::min(memory.records.size(), kHashBufferBytes))
          : memory.decompression.buffer;
  state.context.set_activity(Activity::kInputRead);
  RS_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> checksums,
      attach_failure_cause(
          input::compute_stored_checksums(
              state.extents, buffer, std::bind_front(&TaskContext::set_progress, &state.context)),
          ErrorSource::kInput));
  for (const uint64_t checksum : checksums) {
    state.result.mutable_split()->add_contents()->set_stored_checksum(checksum);
  }
  return {};
}

// A map takes more than its share only after the sample, which may need that memory.
Status read_split(MapState& state) {
  return execute_with_input_memory(
      state.extents, state.resources.arena, state.context,
      [&](const InputMemory& memory) {
        if (state.task.hashes_stored_bytes()) return hash_stored_bytes(state, memory);
        if (!state.extents.empty()) RS_RETURN_IF_ERROR(verify_divided_file(state, memory));
        return map_split(state, memory, /*end_fraction=*/1);
      },
      [&] { return state.wait_for_plan(); });
}

bool may_have_new_version(const Status& status) {
  if (status.ok()) return false;
  const proto::TaskFailure::Cause cause = make_task_failure(status).cause();
  return cause == proto::TaskFailure::INPUT_CHANGED ||
         cause == proto::TaskFailure::INPUT_UNREADABLE;
}

const std::string& get_version(const proto::Extent& extent) { return extent.file().version(); }

}  // namespace

Status execute_map_task(const proto::MapTask& task, const ActiveRunSet& run_set,
                        const WorkerResources& resources, TaskContext& context,
                        proto::TaskResult& result) {
  RS_RETURN_IF_ERROR(inject_fault(task.is_second_read()   ? "second_read.start"
                                  : task.writes_no_runs() ? "digest.start"
                                                          : "map.start"));
  if (task.run_record_count() == 0) {
    return make_error(StatusCode::kInvalidArgument, "run_record_count=0 in a map task");
  }
  MapState state{task, task.extents(), run_set, resources, context, result};
  for (const uint64_t name : task.skipped_run_names()) state.finished_runs[name] = 0;
  const std::vector<std::string> urls(task.reference_urls().begin(), task.reference_urls().end());
  RS_ASSIGN_OR_RETURN(
      state.outage_detector,
      attach_failure_cause(storage::OutageDetector::create(urls), ErrorSource::kInput));
  // The other tasks only compare the records with those of a map that has confirmed the hashes.
  state.checks_hashes =
      !task.ignores_versions() && !task.writes_no_runs() && !proto::is_segment(task);
  Status status = read_split(state);
  // Reducers wait for such a map, and its files rarely have new versions, so it does not ask first.
  if (task.ignores_versions() && may_have_new_version(status)) {
    RS_RETURN_IF_ERROR(
        attach_failure_cause(pin_current_versions(state.extents), ErrorSource::kInput));
    if (!std::ranges::equal(state.extents, task.extents(), {}, get_version, get_version))
      status = read_split(state);
  }
  RS_RETURN_IF_ERROR(status);
  return task.writes_no_runs() ? Status() : inject_fault("map.done");
}

proto::StoredRun describe_stored_run(const run::RunSummary& summary) {
  proto::StoredRun run;
  if (!run.ParseFromString(summary.annotation)) run.Clear();
  run.set_name(summary.name);
  run.set_stored_bytes(summary.stored_bytes);
  run.set_min_key(summary.omitted.min_key);
  if (!run.split().runs().empty()) {
    run.mutable_split()->mutable_runs()->rbegin()->set_stored_bytes(summary.stored_bytes);
  }
  return run;
}

}  // namespace rangesort::worker
