#include "worker/external_stream.h"

#include <algorithm>
#include <cstring>
#include <tuple>

#include "base/aligned_buffer.h"
#include "partition/external_runs.h"
#include "worker/external_search.h"

namespace rangesort::worker {
namespace {

// The part of a stream's buffer, with the rows, for each source index that it reads ahead.
constexpr size_t kTextBytesPerSource = 60;

uint32_t get_unit_size(const output::OutputFormat& format) {
  return format.is_text() ? 1 : format.get_layout().get_record_size();
}

// Moves `bytes` to the start of `buffer`.
void move_to_start(std::span<std::byte>& bytes, std::span<std::byte> buffer) {
  if (!bytes.empty() && bytes.data() != buffer.data())
    std::memmove(buffer.data(), bytes.data(), bytes.size());
  bytes = buffer.first(bytes.size());
}

}  // namespace

ExternalStream::ExternalStream(const Options& options, const proto::ExternalFiles& run)
    : options_(options), run_(run) {
  if (run.files().empty()) return;
  const uint32_t source_count = run.files(0).sources().column().source_count();
  filter_ = output::make_source_filter(source_count, run.retracted_indexes());
  has_sources_ = !filter_.empty() || (!options.first_source_indexes.empty() && source_count > 1);
}

std::shared_ptr<const ExternalFile> ExternalStream::open_file(int index,
                                                              const ExternalFile* previous) const {
  if (last_file_ && index + 1 == end_file_index_) return last_file_;
  return std::make_shared<ExternalFile>(options_.format, run_.files(index), run_.run_id(),
                                        options_.cached_block_count, previous);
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
  last_file_ = open_file(end_file_index_ - 1, /*previous=*/nullptr);
  last_end_offset_ = last_file_->get_range().unit_count();
  if (options_.upper) {
    RS_ASSIGN_OR_RETURN(const output::RecordInterval end,
                        ExternalFileSearch(*last_file_, options_.interpolator, workspace)
                            .locate_cut(*options_.upper, false));
    last_end_offset_ = end.end;
  }
  uint64_t unit_count = last_file_->get_range().first_ordinal() + last_end_offset_;
  file_ = open_file(file_index_, last_file_.get());
  RS_ASSIGN_OR_RETURN(const output::RecordInterval start,
                      ExternalFileSearch(*file_, options_.interpolator, workspace)
                          .locate_cut(options_.lower, false));
  read_offset_ = std::min(start.begin, get_end_offset());
  if (has_sources_ && options_.format.is_text() && read_offset_ < get_end_offset()) {
    RS_ASSIGN_OR_RETURN(std::tie(read_offset_, record_index_),
                        file_->locate_block_start(read_offset_));
  }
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
  if (size_bytes_ > 0) {
    take_prefix(buffer, partition::get_row_copy_bytes(file_->get_range().max_row_bytes()));
  }
  if (has_sources_ && !buffer.empty()) {
    const size_t count =
        (buffer.size() - alignof(uint32_t)) /
        (sizeof(uint32_t) +
         (options_.format.is_text() ? kTextBytesPerSource : get_unit_size(options_.format)));
    take_prefix(buffer, -reinterpret_cast<uintptr_t>(buffer.data()) % alignof(uint32_t));
    source_buffer_ = {
        reinterpret_cast<uint32_t*>(take_prefix(buffer, count * sizeof(uint32_t)).data()), count};
    if (!options_.format.is_text()) buffer = buffer.first(count * get_unit_size(options_.format));
  }
  if (options_.format.is_text()) text_buffer_ = take_prefix(buffer, buffer.size() / 2);
  buffer_ = buffer;
}

// The source uses only members that locate_cuts has fixed.
void ExternalStream::add_to_prefetcher(ExternalPrefetcher& prefetcher,
                                       std::span<std::byte> memory) {
  auto get_next_part = [this, index = file_index_, file = file_,
                        offset =
                            read_offset_]() mutable -> std::optional<ExternalPrefetcher::FilePart> {
    while (index < end_file_index_) {
      ExternalPrefetcher::FilePart part = {file, {std::exchange(offset, 0), get_end_offset(index)}};
      if (++index < end_file_index_) file = open_file(index, file.get());
      if (part.offsets.get_count() > 0) return part;
    }
    return std::nullopt;
  };
  prefetcher_ = &prefetcher;
  prefetcher_index_ = prefetcher.add_run(std::move(get_next_part), has_sources_, memory);
}

uint64_t ExternalStream::get_end_offset(int file_index) const {
  return file_index + 1 == end_file_index_ ? last_end_offset_
                                           : run_.files(file_index).sorted_range().unit_count();
}

Result<std::span<std::byte>> ExternalStream::read_next_units(std::span<std::byte> space,
                                                             std::span<std::byte> workspace) {
  const uint32_t unit_size = get_unit_size(options_.format);
  uint64_t max_offset = get_end_offset();
  if (is_prefetched() && read_offset_ < max_offset) {
    if (loaded_ == nullptr || read_offset_ == loaded_->end_offset) {
      RS_ASSIGN_OR_RETURN(loaded_, prefetcher_->read_next_blocks(prefetcher_index_));
    }
    max_offset = std::min(max_offset, loaded_->end_offset);
  }
  uint64_t end_offset = read_offset_ + space.size() / unit_size;
  end_offset =
      end_offset < max_offset ? file_->round_to_block(end_offset, read_offset_) : max_offset;
  const std::span<std::byte> units = space.first((end_offset - read_offset_) * unit_size);
  RS_RETURN_IF_ERROR(
      file_->read_units(std::exchange(read_offset_, end_offset), units, workspace, loaded_));
  return units;
}

const uint32_t* ExternalStream::get_sources() const {
  if (!has_sources_ || records_.empty()) return nullptr;
  return &source_buffer_[(records_.data() - buffer_.data()) / last_record_bytes_];
}

// `records` follow records_, and start at `offset` of the file.
Status ExternalStream::omit_sources(uint64_t offset, std::span<std::byte>& records) {
  const uint32_t record_size = get_unit_size(options_.format);
  const std::span<uint32_t> sources =
      source_buffer_.subspan(records_.size() / record_size, records.size() / record_size);
  RS_RETURN_IF_ERROR(file_->read_sources(offset, sources, loaded_));
  if (filter_.empty()) return {};
  const size_t size_bytes = records.size();
  records = records.first(output::omit_records(filter_, sources, records, record_size));
  std::ignore = std::remove_if(sources.begin(), sources.end(),
                               [&](uint32_t source) { return filter_[source]; });
  return options_.context.add_progress(size_bytes - records.size());
}

// Returns that of the row at record_index_.
Result<uint32_t> ExternalStream::read_row_source() {
  if (!has_sources_) return 0;
  if (record_index_ >= end_cached_index_) {
    first_cached_index_ = record_index_;
    const uint64_t max_index = loaded_ != nullptr && record_index_ < loaded_->sources.end_index
                                   ? loaded_->sources.end_index
                                   : file_->get_range().record_count();
    end_cached_index_ =
        std::max(record_index_ + 1, std::min(record_index_ + source_buffer_.size(), max_index));
    RS_RETURN_IF_ERROR(file_->read_sources(
        record_index_, source_buffer_.first(end_cached_index_ - record_index_), loaded_));
  }
  return source_buffer_[record_index_ - first_cached_index_];
}

// Returns whether it has reached the end of the file's part.
Result<bool> ExternalStream::try_append_records(std::span<std::byte> workspace) {
  uint64_t offset = read_offset_;
  RS_ASSIGN_OR_RETURN(std::span<std::byte> records,
                      read_next_units(buffer_.subspan(records_.size()), workspace));
  last_record_bytes_ = get_unit_size(options_.format);
  bool has_ended = read_offset_ == get_end_offset();
  if (options_.upper && file_index_ + 1 == end_file_index_) {
    const size_t size_bytes =
        last_record_bytes_ * file_->count_left_records(records, offset, *options_.upper);
    has_ended |= size_bytes < records.size();
    records = records.first(size_bytes);
  }
  if (file_index_ == first_file_index_ && records_.empty()) {
    const uint64_t left_count = file_->count_left_records(records, offset, options_.lower);
    records = records.subspan(left_count * last_record_bytes_);
    offset += left_count;
    move_to_start(records, buffer_);
  }
  if (has_sources_) RS_RETURN_IF_ERROR(omit_sources(offset, records));
  records_ = buffer_.first(records_.size() + records.size());
  return has_ended;
}

// Likewise.
Result<bool> ExternalStream::try_append_rows(std::span<std::byte> workspace) {
  bool is_full = false;
  bool has_ended = false;
  const bool is_last_file = options_.upper && file_index_ + 1 == end_file_index_;
  Result<uint32_t> source = 0;
  uint64_t retracted_bytes = 0;
  const auto append_row = [&](sort::RowContent row, uint64_t offset) {
    has_ended = is_last_file && !file_->is_left_of_cut(row, offset, *options_.upper);
    if (has_ended || !(source = read_row_source()).ok()) return false;
    if (!filter_.empty() && filter_[*source]) {
      retracted_bytes += row.record.size();
    } else if (!records_.empty() || !file_->is_left_of_cut(row, offset, options_.lower)) {
      if (!options_.first_source_indexes.empty())
        row.source = options_.first_source_indexes[run_.run_id()] + *source;
      is_full = records_.size() + row.get_row_bytes() > buffer_.size();
      if (is_full) return false;
      last_record_bytes_ = sort::Row::write(row, buffer_.subspan(records_.size())).get_size_bytes();
      records_ = buffer_.first(records_.size() + last_record_bytes_);
    }
    ++record_index_;
    return true;
  };
  while (true) {
    const uint64_t offset = read_offset_ - text_.size();
    RS_ASSIGN_OR_RETURN(const uint64_t end_offset, file_->visit_rows(text_, offset, append_row));
    RS_RETURN_IF_ERROR(source.status());
    RS_RETURN_IF_ERROR(options_.context.add_progress(std::exchange(retracted_bytes, 0)));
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
  if (const uint32_t* sources = options_.format.is_text() ? nullptr : get_sources()) {
    std::memmove(source_buffer_.data(), sources,
                 records_.size() / last_record_bytes_ * sizeof *sources);
  }
  move_to_start(records_, buffer_);
  while (!is_complete()) {
    RS_ASSIGN_OR_RETURN(const bool has_ended, options_.format.is_text()
                                                  ? try_append_rows(workspace)
                                                  : try_append_records(workspace));
    if (has_ended && ++file_index_ < end_file_index_) {
      file_ = open_file(file_index_, file_.get());
      loaded_ = nullptr;
      read_offset_ = record_index_ = first_cached_index_ = end_cached_index_ = 0;
    }
    if (!records_.empty() && (!has_ended || !needs_fill())) break;
  }
  return {};
}

std::span<const std::byte> ExternalStream::take_records(size_t size_bytes) {
  return take_prefix(records_, size_bytes);
}

}  // namespace rangesort::worker
