#include "worker/row_batch_writer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "base/aligned_buffer.h"
#include "base/memory_layout.h"
#include "sort/cut_message.h"
#include "sort/row_merger.h"

namespace rangesort::worker {
namespace {

// Records are hashed and written in parts of this size, while they are in the processor's cache.
constexpr size_t kWriteStepBytes = 128 * kKiB;

bool divides_truncated_key(const proto::Cut& cut) {
  return sort::divides_truncated_key(sort::read_cut_message(cut));
}

// Turns sorted rows into the concatenation of their records.
class RecordExtractor {
 public:
  // If `key_buffer` is empty, the rows of `source` must stay valid. Otherwise it holds any key.
  RecordExtractor(sort::RowSource& source, RangeChecker& checker, std::span<std::byte> key_buffer,
                  std::optional<std::string_view> previous_key, RangeDeduplicator* deduplicator,
                  bool ends_range)
      : source_(source),
        checker_(checker),
        key_buffer_(key_buffer),
        previous_key_(previous_key),
        deduplicator_(deduplicator),
        ends_range_(ends_range) {}

  // Fills `space`, or a prefix of it at the end, and returns that size.
  Result<size_t> read_bytes(std::span<std::byte> space) {
    size_t size_bytes = 0;
    while (size_bytes < space.size()) {
      if (record_.empty()) {
        while (unread_rows_.empty() && !has_ended_) RS_RETURN_IF_ERROR(read_rows());
        if (unread_rows_.empty()) break;
        record_ = unread_rows_.front().get_record();
        unread_rows_ = unread_rows_.subspan(1);
      }
      const size_t part_bytes = std::min(record_.size(), space.size() - size_bytes);
      std::copy_n(record_.data(), part_bytes, space.data() + size_bytes);
      record_ = record_.subspan(part_bytes);
      size_bytes += part_bytes;
    }
    checker_.add_record_bytes(space.first(size_bytes));
    return size_bytes;
  }

 private:
  Status read_rows() {
    if (deduplicator_ != nullptr) deduplicator_->copy_pending_row();
    RS_ASSIGN_OR_RETURN(const size_t row_count, source_.read_rows(rows_));
    has_ended_ = row_count == 0;
    if (has_ended_) {
      if (deduplicator_ == nullptr || !ends_range_) return {};
      RS_ASSIGN_OR_RETURN(unread_rows_, deduplicator_->finish_rows(rows_));
      return {};
    }
    const std::span<sort::Row> rows = std::span(rows_).first(row_count);
    const std::string_view last_key = rows.back().get_key();
    if (deduplicator_ == nullptr) {
      RS_RETURN_IF_ERROR(checker_.add_rows(rows, previous_key_));
      unread_rows_ = rows;
    } else {
      RS_ASSIGN_OR_RETURN(unread_rows_, deduplicator_->filter_rows(rows, previous_key_));
    }
    previous_key_ = last_key;
    if (key_buffer_.empty()) return {};
    auto* const copy = reinterpret_cast<char*>(key_buffer_.data());
    previous_key_ = std::string_view(copy, previous_key_->copy(copy, key_buffer_.size()));
    return {};
  }

  sort::RowSource& source_;
  RangeChecker& checker_;
  const std::span<std::byte> key_buffer_;
  std::array<sort::Row, sort::kRowsPerRead> rows_;
  std::span<const sort::Row> unread_rows_;
  std::span<const std::byte> record_;  // The unread part of the current one.
  std::optional<std::string_view> previous_key_;
  RangeDeduplicator* const deduplicator_;
  const bool ends_range_;
  bool has_ended_ = false;
};

// Block checksums do not cover the slice headers, which say where slices and windows end.
Result<fetch::SliceList> read_checked_window(fetch::Batch& batch, size_t window_index,
                                             std::span<const uint32_t> first_source_indexes,
                                             std::span<std::byte> workspace) {
  RS_ASSIGN_OR_RETURN(fetch::SliceList slices, batch.read_window(window_index, workspace));
  for (size_t run_id = 0; run_id < slices.size(); ++run_id) {
    const std::span<const std::byte> rows = slices[run_id];
    if (!sort::has_whole_rows(rows)) {
      return make_error(StatusCode::kDataLoss, "the slice of run_id={} ends within a row", run_id);
    }
    // The rows are in the task's memory, and a window of rows is read once.
    if (first_source_indexes.empty() || first_source_indexes[run_id] == 0) continue;
    sort::add_to_sources({const_cast<std::byte*>(rows.data()), rows.size()},
                         first_source_indexes[run_id]);
  }
  return slices;
}

}  // namespace

RowBatchWriter::RowBatchWriter(ScratchSpace& scratch, TaskContext& context, RangeChecker& checker,
                               output::RangeWriter& writer,
                               std::span<const uint32_t> first_source_indexes,
                               RangeDeduplicator* deduplicator)
    : first_source_indexes_(first_source_indexes),
      context_(context),
      checker_(checker),
      writer_(writer),
      deduplicator_(deduplicator),
      chunk_options_{scratch, /*is_shuffle_local=*/true, /*scratch_load=*/0,
                     std::bind_front(&TaskContext::add_progress, &context),
                     std::bind_front(&TaskContext::set_activity, &context)} {}

Status RowBatchWriter::write_header(std::span<const std::byte> header) {
  checker_.add_header(header);
  const auto copy_bytes = [&](uint64_t offset_bytes, std::span<std::byte> space) {
    const size_t size_bytes = std::min(header.size() - offset_bytes, space.size());
    std::ranges::copy(header.subspan(offset_bytes, size_bytes), space.begin());
    return size_bytes;
  };
  return attach_failure_cause(
      writer_.append_records({header.size(), copy_bytes, context_.get_stop_token()}, {}),
      ErrorSource::kOutput);
}

Result<bool> RowBatchWriter::needs_chunks(const proto::FetchRequest& cuts, bool is_last) const {
  const bool ends_within_key = divides_truncated_key(cuts.interval().upper());
  if (is_last && ends_within_key) {
    return make_error(StatusCode::kInvalidArgument,
                      "a range ends among keys that agree in max_cut_key_size={} bytes",
                      sort::kMaxCutKeySize);
  }
  return chunks_.get_count() > 0 || ends_within_key ||
         std::ranges::any_of(cuts.inner_cuts(), divides_truncated_key);
}

Status RowBatchWriter::write_batch(fetch::Batch& batch, const proto::FetchRequest& cuts,
                                   bool is_last, uint64_t later_bytes,
                                   std::span<std::byte> memory) {
  RS_ASSIGN_OR_RETURN(const bool uses_chunks, needs_chunks(cuts, is_last));
  const size_t window_count = batch.get_shape().record_counts.size();
  uint64_t batch_bytes = 0;
  for (size_t index = 0; index < window_count; ++index) batch_bytes += batch.count_records(index);
  // Each pass over the chunks at least halves their number.
  const uint64_t chunk_pass_count =
      uses_chunks ? std::bit_width(chunks_.get_count() + window_count) : 0;
  context_.set_remaining_bytes(2 * later_bytes + batch_bytes +
                               chunk_pass_count * (chunks_.get_row_bytes() + batch_bytes));

  const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(memory.size()));
  for (size_t index = 0; index < window_count; ++index) {
    context_.set_activity(Activity::kMerge);
    RS_ASSIGN_OR_RETURN(const fetch::SliceList slices,
                        read_checked_window(batch, index, first_source_indexes_, staging));
    const std::unique_ptr<sort::RowSource> merger = sort::make_row_merger(slices);
    const uint64_t row_bytes = batch.count_records(index);
    if (!uses_chunks) {
      RS_RETURN_IF_ERROR(write_rows(*merger, row_bytes, is_last && index + 1 == window_count,
                                    staging, /*key_buffer=*/{}));
    } else if (row_bytes > 0) {
      RS_RETURN_IF_ERROR(chunks_.add_chunk(*merger, row_bytes, staging));
    }
  }
  if (!uses_chunks || divides_truncated_key(cuts.interval().upper())) return {};
  return write_chunks(is_last, staging, memory);
}

Status RowBatchWriter::write_steps(ExternalWindow& window, const proto::FetchRequest& cuts,
                                   bool is_last, std::span<std::byte> memory) {
  RS_ASSIGN_OR_RETURN(const bool uses_chunks, needs_chunks(cuts, is_last));
  const std::span<std::byte> staging = take_prefix(memory, get_staging_bytes(memory.size()));
  std::optional<std::string> previous_key;
  for (ExternalWindow::Step step; !step.is_last; previous_key = std::move(step.last_key)) {
    RS_ASSIGN_OR_RETURN(step, window.read_step());
    const std::unique_ptr<sort::RowSource> merger = sort::make_row_merger(step.slices);
    if (!uses_chunks) {
      RS_RETURN_IF_ERROR(write_rows(*merger, step.size_bytes, is_last && step.is_last, staging,
                                    /*key_buffer=*/{}, previous_key));
    } else if (step.size_bytes > 0) {
      RS_RETURN_IF_ERROR(chunks_.add_chunk(*merger, step.size_bytes, staging));
    }
  }
  if (!uses_chunks || divides_truncated_key(cuts.interval().upper())) return {};
  return write_chunks(is_last, staging, memory);
}

Status RowBatchWriter::write_chunks(bool is_last, std::span<std::byte> staging,
                                    std::span<std::byte> memory) {
  const uint64_t row_bytes = chunks_.get_row_bytes();
  const std::span<std::byte> key_buffer =
      memory.last(std::min(memory.size(), chunks_.get_max_row_bytes()));
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<sort::RowSource> merger,
                      chunks_.take_merge(staging, memory.first(memory.size() - key_buffer.size())));
  return write_rows(*merger, row_bytes, is_last, staging, key_buffer);
}

Status RowBatchWriter::write_rows(sort::RowSource& source, uint64_t row_bytes, bool is_last,
                                  std::span<std::byte> staging, std::span<std::byte> key_buffer,
                                  std::optional<std::string_view> previous_key) {
  RecordExtractor extractor(source, checker_, key_buffer, previous_key, deduplicator_, is_last);
  if (deduplicator_ != nullptr) row_bytes += deduplicator_->get_pending_bytes();
  const auto produce_bytes = [&](uint64_t, std::span<std::byte> space) -> Result<size_t> {
    context_.set_activity(Activity::kMerge);
    RS_ASSIGN_OR_RETURN(const size_t size_bytes, attach_failure_cause(extractor.read_bytes(space),
                                                                      ErrorSource::kComputation));
    context_.set_activity(Activity::kOutputWrite);
    RS_RETURN_IF_ERROR(context_.add_progress(size_bytes));
    return size_bytes;
  };
  return attach_failure_cause(
      writer_.append_bounded_records({row_bytes, produce_bytes, context_.get_stop_token(), is_last},
                                     staging.first(kWriteStepBytes)),
      ErrorSource::kOutput);
}

}  // namespace rangesort::worker
