#include "worker/external_stream.h"

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "partition/external_runs.h"

namespace rangesort::worker {
namespace {

uint32_t get_unit_size(const output::OutputFormat& format) {
  return format.is_text() ? 1 : format.get_layout().get_record_size();
}

// Moves `bytes` to the start of `buffer`.
void move_to_start(std::span<std::byte>& bytes, std::span<std::byte> buffer) {
  if (!bytes.empty()) std::memmove(buffer.data(), bytes.data(), bytes.size());
  bytes = buffer.first(bytes.size());
}

}  // namespace

void ExternalStream::open_file(int index) {
  file_ = std::make_unique<ExternalFile>(options_.format, run_.files(index), run_.run_id(),
                                         options_.cached_block_count, file_.get());
}

Status ExternalStream::locate_cuts(std::span<std::byte> workspace) {
  const auto count_files_before = [&](const sort::Cut& cut) {
    const auto starts_before = [&](const proto::InputFile& file) {
      const proto::SortedRange& range = file.sorted_range();
      return sort::Cut{range.first_key(), run_.run_id(), range.first_ordinal()} < cut;
    };
    return static_cast<int>(
        std::partition_point(run_.files().begin(), run_.files().end(), starts_before) -
        run_.files().begin());
  };
  end_file_index_ = options_.upper ? count_files_before(*options_.upper) : run_.files_size();
  if (end_file_index_ == 0) return {};
  first_file_index_ = file_index_ = std::max(count_files_before(options_.lower) - 1, 0);
  open_file(end_file_index_ - 1);
  last_end_offset_ = file_->get_range().unit_count();
  if (options_.upper) {
    RS_ASSIGN_OR_RETURN(const output::RecordInterval end,
                        ExternalFileSearch(*file_, workspace).locate_cut(*options_.upper, false));
    last_end_offset_ = end.end;
  }
  uint64_t unit_count = file_->get_range().first_ordinal() + last_end_offset_;
  if (file_index_ + 1 < end_file_index_) open_file(file_index_);
  RS_ASSIGN_OR_RETURN(const output::RecordInterval start,
                      ExternalFileSearch(*file_, workspace).locate_cut(options_.lower, false));
  read_offset_ = std::min(start.begin, get_end_offset());
  unit_count -= file_->get_range().first_ordinal() + read_offset_;
  size_bytes_ = unit_count * get_unit_size(options_.format);
  if (size_bytes_ == 0) file_index_ = end_file_index_;
  return {};
}

uint64_t ExternalStream::get_min_buffer_bytes() const {
  if (size_bytes_ == 0) return 0;
  return partition::get_min_stream_bytes(size_bytes_, get_unit_size(options_.format),
                                         file_->get_range().max_row_bytes());
}

void ExternalStream::set_buffer(std::span<std::byte> buffer) {
  if (options_.format.is_text()) text_buffer_ = take_prefix(buffer, buffer.size() / 2);
  buffer_ = buffer;
}

uint64_t ExternalStream::get_end_offset() const {
  return file_index_ + 1 == end_file_index_ ? last_end_offset_ : file_->get_range().unit_count();
}

Result<std::span<std::byte>> ExternalStream::read_next_units(std::span<std::byte> space,
                                                             std::span<std::byte> workspace) {
  const uint32_t unit_size = get_unit_size(options_.format);
  uint64_t end_offset = read_offset_ + space.size() / unit_size;
  end_offset = end_offset < get_end_offset() ? file_->round_to_block(end_offset, read_offset_)
                                             : get_end_offset();
  const std::span<std::byte> units = space.first((end_offset - read_offset_) * unit_size);
  RS_RETURN_IF_ERROR(file_->read_units(std::exchange(read_offset_, end_offset), units, workspace));
  return units;
}

// Returns whether it has reached the end of the file's part.
Result<bool> ExternalStream::try_append_records(std::span<std::byte> workspace) {
  const uint64_t offset = read_offset_;
  RS_ASSIGN_OR_RETURN(std::span<std::byte> records,
                      read_next_units(buffer_.subspan(records_.size()), workspace));
  last_record_bytes_ = get_unit_size(options_.format);
  if (options_.upper && file_index_ + 1 == end_file_index_) {
    const size_t size_bytes =
        last_record_bytes_ * file_->count_left_records(records, offset, *options_.upper);
    if (size_bytes < records.size()) last_end_offset_ = read_offset_;
    records = records.first(size_bytes);
  }
  if (file_index_ == first_file_index_ && records_.empty()) {
    records = records.subspan(last_record_bytes_ *
                              file_->count_left_records(records, offset, options_.lower));
    if (records.data() != buffer_.data()) move_to_start(records, buffer_);
  }
  records_ = buffer_.first(records_.size() + records.size());
  return read_offset_ == get_end_offset();
}

// Likewise.
Result<bool> ExternalStream::try_append_rows(std::span<std::byte> workspace) {
  bool is_full = false;
  bool has_ended = false;
  const bool is_last_file = options_.upper && file_index_ + 1 == end_file_index_;
  const auto append_row = [&](const sort::RowContent& row, uint64_t offset) {
    has_ended = is_last_file && !file_->is_left_of_cut(row, offset, *options_.upper);
    is_full = records_.size() + row.get_row_bytes() > buffer_.size();
    if (has_ended || is_full) return false;
    if (records_.empty() && file_->is_left_of_cut(row, offset, options_.lower)) return true;
    last_record_bytes_ = sort::Row::write(row, buffer_.subspan(records_.size())).get_size_bytes();
    records_ = buffer_.first(records_.size() + last_record_bytes_);
    return true;
  };
  while (true) {
    const uint64_t offset = read_offset_ - text_.size();
    RS_ASSIGN_OR_RETURN(const uint64_t end_offset, file_->visit_rows(text_, offset, append_row));
    text_ = text_.subspan(end_offset - offset);
    if (has_ended || (text_.empty() && read_offset_ == get_end_offset())) return true;
    if (is_full && !records_.empty()) return false;
    if (is_full || read_offset_ == get_end_offset()) {
      return file_->make_corruption_error("a record contradicts max_row_bytes or a key sample");
    }
    move_to_start(text_, text_buffer_);
    RS_ASSIGN_OR_RETURN(const std::span<std::byte> bytes,
                        read_next_units(text_buffer_.subspan(text_.size()), workspace));
    text_ = text_buffer_.first(text_.size() + bytes.size());
  }
}

Status ExternalStream::fill_buffer(std::span<std::byte> workspace) {
  move_to_start(records_, buffer_);
  while (!is_complete()) {
    RS_ASSIGN_OR_RETURN(const bool has_ended, options_.format.is_text()
                                                  ? try_append_rows(workspace)
                                                  : try_append_records(workspace));
    if (has_ended && ++file_index_ < end_file_index_) {
      open_file(file_index_);
      read_offset_ = 0;
    }
    if (!records_.empty() && (!has_ended || !needs_fill())) break;
  }
  if (is_complete()) file_.reset();
  return {};
}

std::span<const std::byte> ExternalStream::take_records(size_t size_bytes) {
  return take_prefix(records_, size_bytes);
}

}  // namespace rangesort::worker
