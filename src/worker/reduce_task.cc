#include "worker/reduce_task.h"

#include <algorithm>
#include <numeric>
#include <optional>

#include "base/fault_injection.h"
#include "base/logging.h"
#include "base/memory_layout.h"
#include "base/parallel.h"
#include "base/s3_limits.h"
#include "base/zstd_limits.h"
#include "fetch/fetch_protocol.h"
#include "output/range_writer.h"
#include "proto/fetch.pb.h"
#include "sort/byte_hash.h"
#include "sort/record_merger.h"
#include "sort/source_merger.h"
#include "storage/storage.h"
#include "text/text_schema.h"
#include "worker/batch_planner.h"
#include "worker/external_window.h"
#include "worker/range_checker.h"
#include "worker/range_deduplicator.h"
#include "worker/row_batch_writer.h"

namespace rangesort::worker {
namespace {

// Merged records are checked in parts of this size, while they are in the processor's cache.
constexpr size_t kMergeStepBytes = 128 * kKiB;

using Merger = std::unique_ptr<sort::RecordSource>;

// Returns at least 1.
uint32_t measure_longest_cut_key(const proto::Range& range) {
  size_t size = 1;
  for (const proto::Window& window : range.windows()) {
    size = std::max(size, window.interval().lower().key().size());
  }
  return size;
}

class RangeMerger {
 public:
  RangeMerger(const proto::ReduceTask& task, const ActiveJob& job, const WorkerResources& resources,
              TaskContext& context, output::RangeWriter& writer, output::SourceColumnWriter* column,
              const std::optional<output::DuplicateRule>& duplicate_rule)
      : task_(task),
        job_(job),
        resources_(resources),
        context_(context),
        writer_(writer),
        unit_size_(job.format.get_unit_size()),
        window_unit_size_(job.format.get_window_unit_size()),
        keeps_source_offsets_(column != nullptr && !job.format.has_rows()),
        checker_(job.format, task.range_count(), column) {
    if (task.samples_head()) {
      const Result<text::RecordSyntax> syntax = text::RecordSyntax::parse(task.format());
      checker_.sample_head(syntax.ok() && syntax->format.has_quoted_fields());
    }
    if (duplicate_rule) {
      deduplicator_ = std::make_unique<RangeDeduplicator>(*duplicate_rule, job.format, checker_,
                                                          resources.scratch, context);
    }
    if (job.format.has_rows()) {
      row_writer_.emplace(resources.scratch, context, checker_, writer, job.first_source_indexes,
                          deduplicator_.get());
    }
    const uint32_t key_size = job.format.get_key_size();
    const uint32_t run_count = job.locations->get_run_count();
    const uint64_t capacity = get_window_capacity(context.get_memory().memory_bytes,
                                                  window_unit_size_, key_size, run_count);
    memory_bytes_ = capacity * window_unit_size_;
    limits_ = {
        .memory_bytes = unit_size_ * (capacity - task.range().max_count_error()),
        .run_count = run_count,
        .max_window_count = fetch::get_max_window_count(measure_longest_cut_key(task.range())),
        .stored_fraction = task.stored_fraction() > 0 ? task.stored_fraction() : 1};
    for (const proto::Window& window : task.range().windows()) {
      window_sizes_bytes_.push_back(window.unit_count() * unit_size_);
      unwritten_bytes_ += window_sizes_bytes_.back();
    }
  }

  Status write_windows(uint32_t range_index) {
    if (row_writer_ && !task_.header().empty()) {
      RS_RETURN_IF_ERROR(row_writer_->write_header(std::as_bytes(std::span(task_.header()))));
    }
    if (task_.has_external_input()) return write_external_windows(range_index);
    size_t begin_index = 0;
    size_t started_count = 0;
    while (begin_index < window_sizes_bytes_.size()) {
      for (const size_t window_count :
           plan_batches(std::span(window_sizes_bytes_).subspan(begin_index), limits_)) {
        const size_t end_index = begin_index + window_count;
        for (; started_count < end_index; ++started_count) {
          RS_RETURN_IF_ERROR(inject_fault("reduce.window", task_.output_url()));
        }
        RS_ASSIGN_OR_RETURN(const fetch::FetchResult result,
                            try_write_batch(begin_index, end_index));
        if (result == fetch::FetchResult::kComplete) {
          begin_index = end_index;
          continue;
        }
        log_info("{} range_index={} window_count={}",
                 result == fetch::FetchResult::kYielded ? "memory_yielded" : "batch_overflowed",
                 range_index, window_count);
        break;
      }
    }
    return {};
  }

  const RangeChecker& get_checker() const { return checker_; }
  const RangeDeduplicator* find_deduplicator() const { return deduplicator_.get(); }

 private:
  // Windows whose records fit in memory together are fetched and merged as one window.
  fetch::Batch::Shape describe_batch(size_t begin_index, size_t end_index,
                                     proto::FetchRequest& cuts) const {
    const auto sizes_bytes = std::span(window_sizes_bytes_).first(end_index).subspan(begin_index);
    const bool is_one_window =
        std::reduce(sizes_bytes.begin(), sizes_bytes.end()) <= limits_.memory_bytes;
    fetch::Batch::Shape shape{
        job_.ranks->seal_hash,           job_.ranks->names,    unit_size_, {0},
        task_.range().max_count_error(), keeps_source_offsets_};
    proto::Interval& interval = *cuts.mutable_interval();
    for (size_t index = begin_index; index < end_index; ++index) {
      const proto::Window& window = task_.range().windows(static_cast<int>(index));
      if (index == begin_index) {
        interval = window.interval();
      } else if (!is_one_window) {
        *cuts.add_inner_cuts() = window.interval().lower();
        shape.record_counts.push_back(0);
      }
      shape.record_counts.back() += window.unit_count();
      interval.clear_upper();
      if (window.interval().has_upper()) *interval.mutable_upper() = window.interval().upper();
    }
    return shape;
  }

  Result<TaskArena::Lease> acquire_memory() {
    context_.set_activity(Activity::kOther);
    return resources_.arena.acquire_memory(context_.get_memory().memory_bytes,
                                           TaskArena::Priority::kLow, context_.get_stop_token());
  }

  Result<fetch::FetchResult> fetch_batch(const proto::FetchRequest& cuts, fetch::Batch& batch,
                                         std::span<std::byte> staging) {
    context_.set_activity(Activity::kFetch);
    const fetch::BatchRequest request = {
        .locations = job_.locations.get(),
        .cuts = &cuts,
        .batch = &batch,
        .stored_fraction = limits_.stored_fraction,
        .staging = staging,
        .is_cancelled = [&] { return context_.get_stop_token().stop_requested(); },
        .should_yield = [&] { return resources_.arena.is_high_priority_blocked(); },
        .on_progress =
            [&](uint64_t count) { context_.add_progress(count * unit_size_).IgnoreError(); }};
    return resources_.fetch_client.fetch_batch(request);
  }

  // Writes nothing unless it returns kComplete.
  Result<fetch::FetchResult> try_write_batch(size_t begin_index, size_t end_index) {
    RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease, acquire_memory());
    std::span<std::byte> memory = lease->get_span();
    const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(memory.size()));
    proto::FetchRequest cuts;
    fetch::Batch::Shape shape = describe_batch(begin_index, end_index, cuts);
    if (shape.record_counts.size() > 1) memory = memory.first(memory_bytes_);
    const std::unique_ptr<fetch::Batch> batch = fetch::Batch::create(std::move(shape), memory);
    context_.set_remaining_bytes(2 * unwritten_bytes_);  // The passes are fetch and merge.
    RS_ASSIGN_OR_RETURN(const fetch::FetchResult result, fetch_batch(cuts, *batch, staging));
    if (const std::optional<double> fraction = batch->get_overflow_fraction()) {
      limits_.stored_fraction = std::max(limits_.stored_fraction, *fraction);
    }
    if (result != fetch::FetchResult::kComplete) return result;
    unwritten_bytes_ -= batch->get_record_count() * unit_size_;
    const bool is_last = end_index == window_sizes_bytes_.size();
    RS_RETURN_IF_ERROR(row_writer_ ? row_writer_->write_batch(*batch, cuts, is_last,
                                                              unwritten_bytes_, lease->get_span())
                                   : merge_records(*batch, is_last, staging));
    return result;
  }

  Status write_external_windows(uint32_t range_index) {
    RS_ASSIGN_OR_RETURN(const auto format,
                        output::OutputFormat::parse(task_.external_input().format()));
    for (size_t index = 0; index < window_sizes_bytes_.size(); ++index) {
      RS_RETURN_IF_ERROR(inject_fault("reduce.window", task_.output_url()));
      while (true) {
        RS_ASSIGN_OR_RETURN(const fetch::FetchResult result,
                            try_write_external_window(format, index));
        if (result == fetch::FetchResult::kComplete) break;
        log_info("memory_yielded range_index={} window_count=1", range_index);
      }
    }
    return {};
  }

  // As try_write_batch. Only an upper bound of the size of the fetched slices is known.
  Result<fetch::FetchResult> try_write_external_window(const output::OutputFormat& format,
                                                       size_t index) {
    const proto::ExternalInput& input = task_.external_input();
    RS_ASSIGN_OR_RETURN(const TaskArena::Lease lease, acquire_memory());
    std::span<std::byte> memory = lease->get_span();
    const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(memory.size()));
    proto::FetchRequest cuts;
    fetch::Batch::Shape shape = describe_batch(index, index + 1, cuts);
    const uint64_t max_count =
        std::min(input.max_fetched_unit_count(), shape.record_counts[0] + shape.max_count_error);
    shape.record_counts = {max_count / 2};
    shape.max_count_error = max_count - max_count / 2;
    const auto batch = fetch::Batch::create(std::move(shape), memory);
    for (const proto::ExternalFiles& run : input.runs())
      batch->get_delivered_runs().complete_slice(run.run_id());
    context_.set_remaining_bytes(unwritten_bytes_ + max_count * unit_size_);
    RS_ASSIGN_OR_RETURN(const fetch::FetchResult result, fetch_batch(cuts, *batch, staging));
    if (result != fetch::FetchResult::kComplete) return result;
    RS_ASSIGN_OR_RETURN(fetch::SliceList slices, batch->read_window(0, staging));
    ExternalWindow window(
        format, input, cuts.interval(), std::move(slices),
        job_.source_count > 1 ? job_.first_source_indexes : std::span<const uint32_t>(),
        batch->get_unused_memory(), context_);
    const bool is_last = index + 1 == window_sizes_bytes_.size();
    RS_RETURN_IF_ERROR(row_writer_
                           ? row_writer_->write_steps(window, cuts, is_last, lease->get_span())
                           : merge_steps(window, is_last, staging));
    unwritten_bytes_ -= window_sizes_bytes_[index];
    return result;
  }

  Status merge_steps(ExternalWindow& window, bool is_last, std::span<std::byte> workspace) {
    for (ExternalWindow::Step step; !step.is_last;) {
      RS_ASSIGN_OR_RETURN(step, window.read_step());
      const auto merge_step = [&](size_t) -> Merger {
        const sort::RecordLayout& layout = job_.format.get_layout();
        if (step.sources.empty()) return sort::make_record_merger(layout, step.slices, workspace);
        return sort::make_source_merger(layout, step.slices, step.sources, workspace);
      };
      const bool ends_range = is_last && step.is_last;
      RS_RETURN_IF_ERROR(append_segment({step.size_bytes}, merge_step, ends_range, {}));
    }
    return {};
  }

  Status merge_records(fetch::Batch& batch, bool is_last, std::span<std::byte> workspace) {
    std::vector<uint64_t> sizes_bytes;
    for (size_t index = 0; index < batch.get_shape().record_counts.size(); ++index) {
      sizes_bytes.push_back(batch.count_records(index) * unit_size_);
    }
    const auto merge_window = [&](size_t index) -> Result<Merger> {
      if (index == 0)
        context_.set_remaining_bytes(2 * unwritten_bytes_ +
                                     std::reduce(sizes_bytes.begin(), sizes_bytes.end()));
      RS_ASSIGN_OR_RETURN(const fetch::SliceList slices, batch.read_window(index, workspace));
      const sort::RecordLayout& layout = job_.format.get_layout();
      if (!keeps_source_offsets_) return sort::make_record_merger(layout, slices, workspace);
      std::vector<sort::SliceSources> sources(slices.size());
      for (uint32_t run_id = 0; run_id < sources.size(); ++run_id) {
        sources[run_id] = {job_.first_source_indexes[run_id], batch.get_source_offsets(run_id)};
      }
      return sort::make_source_merger(layout, slices, sources, workspace);
    };
    return append_segment(sizes_bytes, merge_window, is_last, batch.get_unused_memory());
  }

  // Merges windows of these sizes into one segment, which the storage can have produced again.
  Status append_segment(const std::vector<uint64_t>& sizes_bytes,
                        const std::function<Result<Merger>(size_t index)>& merge_window,
                        bool is_last, std::span<std::byte> spare_memory) {
    if (deduplicator_) return append_deduplicated_windows(sizes_bytes, merge_window, is_last);
    const uint64_t size_bytes = std::reduce(sizes_bytes.begin(), sizes_bytes.end());
    const RangeChecker::State initial_state = checker_.get_state();
    Merger merger;
    size_t window_index = 0;
    uint64_t window_end_bytes = 0;
    const auto produce_records = [&](uint64_t offset_bytes,
                                     std::span<std::byte> space) -> Result<size_t> {
      context_.set_activity(Activity::kMerge);
      if (offset_bytes == 0) {
        window_index = window_end_bytes = 0;
        checker_.restore_state(initial_state);
      }
      for (; offset_bytes == window_end_bytes; ++window_index) {
        merger.reset();
        RS_ASSIGN_OR_RETURN(merger, merge_window(window_index));
        window_end_bytes += sizes_bytes[window_index];
      }
      RS_ASSIGN_OR_RETURN(
          const size_t record_count,
          merger->read_records(space.first(std::min(space.size(), kMergeStepBytes))));
      const std::span<const std::byte> records = space.first(record_count * unit_size_);
      RS_CHECK(!records.empty() && offset_bytes + records.size() <= window_end_bytes);
      RS_RETURN_IF_ERROR(checker_.add_records(records, merger->get_sources()));
      context_.set_activity(Activity::kOutputWrite);
      RS_RETURN_IF_ERROR(context_.add_progress(records.size()));
      return records.size();
    };
    context_.set_activity(Activity::kOutputWrite);
    // The storage may wrap an error of the merge in one of its own.
    Status merge_status;
    const auto produce_bytes = [&](uint64_t offset_bytes, std::span<std::byte> space) {
      Result<size_t> size = produce_records(offset_bytes, space);
      merge_status = size.status();
      return size;
    };
    const Status write_status = writer_.append_records(
        {size_bytes, produce_bytes, context_.get_stop_token(), is_last}, spare_memory);
    RS_RETURN_IF_ERROR(merge_status);
    return attach_failure_cause(write_status, ErrorSource::kOutput);
  }

  // Their size in the file is unknown, so they are no segment that can be produced again.
  Status append_deduplicated_windows(
      const std::vector<uint64_t>& sizes_bytes,
      const std::function<Result<Merger>(size_t index)>& merge_window, bool is_last) {
    for (size_t index = 0; index < sizes_bytes.size(); ++index) {
      RS_ASSIGN_OR_RETURN(const Merger merger, merge_window(index));
      RS_RETURN_IF_ERROR(deduplicator_->write_records(
          *merger, sizes_bytes[index], is_last && index + 1 == sizes_bytes.size(), writer_));
    }
    return {};
  }

  const proto::ReduceTask& task_;
  const ActiveJob& job_;
  const WorkerResources& resources_;
  TaskContext& context_;
  output::RangeWriter& writer_;
  const uint32_t unit_size_;
  const uint32_t window_unit_size_;
  const bool keeps_source_offsets_;
  std::vector<uint64_t> window_sizes_bytes_;
  uint64_t memory_bytes_ = 0;  // For the records and blocks of a batch.
  BatchLimits limits_;
  uint64_t unwritten_bytes_ = 0;  // Of the batches that have not been fetched.
  RangeChecker checker_;
  std::unique_ptr<RangeDeduplicator> deduplicator_;  // Only if the job drops duplicates.
  std::optional<RowBatchWriter> row_writer_;         // Only for rows.
};

// Returns nothing unless the job has several sources. Takes the column's buffer from `buffer`.
Result<std::optional<output::SourceColumnWriter>> create_source_column(
    const proto::ReduceTask& task, const ActiveJob& job, storage::Storage& storage,
    const TaskContext& context, std::span<std::byte>& buffer) {
  if (job.source_count <= 1) return std::nullopt;
  uint64_t unit_count = 0;
  for (const proto::Window& window : task.range().windows()) {
    unit_count += window.unit_count() + task.range().max_count_error();
  }
  // The units of an external run are bytes of text, without the headers of rows.
  const bool has_row_headers = job.format.has_rows() && !task.has_external_input();
  const uint64_t max_bytes = output::get_source_column_bytes(
      has_row_headers ? unit_count / sort::kRowHeaderBytes : unit_count, job.source_count);
  const uint64_t encoder_bytes =
      task.compression() == proto::COMPRESSION_NONE ? 0 : kEncoderWorkspaceBytes;
  const uint64_t buffer_bytes =
      std::min(get_source_buffer_bytes(buffer.size() - encoder_bytes),
               std::max(round_up(max_bytes + kMinUploadSpanBytes, kPageBytes), 512 * kKiB));
  proto::SourceColumnFile column;
  column.set_url(task.output_url() + ".sources");
  column.set_source_count(job.source_count);
  const std::string range = task.range().SerializeAsString();
  column.set_seed(sort::hash_bytes(std::as_bytes(std::span(range)), job.ranks->seal_hash));
  return output::SourceColumnWriter::create(
      storage, std::move(column), take_prefix(buffer, buffer_bytes), context.get_stop_token());
}

}  // namespace

Status execute_reduce_task(const proto::ReduceTask& task, const ActiveJob& job,
                           const WorkerResources& resources, TaskContext& context,
                           proto::TaskResult& result) {
  const std::string& url = task.output_url();
  RS_RETURN_IF_ERROR(inject_fault("reduce.start", url));
  RS_ASSIGN_OR_RETURN(
      const TaskArena::Lease output_buffer,
      resources.arena.acquire_output_buffer(context.get_memory(), context.get_stop_token()));
  context.set_activity(Activity::kOutputWrite);
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage,
                      attach_failure_cause(storage::get_storage(url), ErrorSource::kOutput));
  std::span<std::byte> buffer = output_buffer->get_span();
  RS_ASSIGN_OR_RETURN(
      std::optional<output::SourceColumnWriter> column,
      attach_failure_cause(create_source_column(task, job, *storage, context, buffer),
                           ErrorSource::kOutput));
  RS_ASSIGN_OR_RETURN(
      const std::unique_ptr<output::RangeWriter> writer,
      attach_failure_cause(
          output::RangeWriter::create(
              *storage, {url, task.compression(), job.format.get_unit_size()}, buffer),
          ErrorSource::kOutput));

  std::optional<output::DuplicateRule> duplicate_rule;
  if (task.has_deduplication()) {
    RS_ASSIGN_OR_RETURN(duplicate_rule,
                        output::DuplicateRule::parse(task.deduplication(), task.format()));
  }
  RangeMerger merger(task, job, resources, context, *writer, column ? &*column : nullptr,
                     duplicate_rule);
  RS_RETURN_IF_ERROR(merger.write_windows(result.attempt().index()));
  context.set_activity(Activity::kOutputWrite);
  proto::SourceColumnFile column_file;
  const auto finish_file = [&](size_t index, size_t) -> Status {
    if (index == 0) return writer->finish();
    RS_ASSIGN_OR_RETURN(column_file, column->finish());
    column_file.set_checksum(merger.get_checker().get_state().source_checksum);
    return {};
  };
  RS_RETURN_IF_ERROR(
      attach_failure_cause(run_in_parallel(column ? 2 : 1, 2, finish_file), ErrorSource::kOutput));
  RS_ASSIGN_OR_RETURN(
      *result.mutable_range_file(),
      attach_failure_cause(merger.get_checker().describe_file(*storage, url, task.range_count()),
                           ErrorSource::kOutput));
  proto::RangeFile& file = *result.mutable_range_file();
  file.set_version(writer->get_version());
  file.set_stored_bytes(writer->get_stored_bytes());
  if (const std::optional<uint64_t> checksum = writer->get_stored_checksum(file.block_digest())) {
    file.set_stored_checksum(*checksum);
  }
  if (const RangeDeduplicator* const deduplicator = merger.find_deduplicator()) {
    *file.mutable_duplicate_audit() = deduplicator->get_audit();
  }
  if (column) *file.mutable_sources() = std::move(column_file);
  if (job.source_count > 0) file.mutable_sources()->set_source_count(job.source_count);
  return inject_fault("reduce.done", url);
}

}  // namespace rangesort::worker
