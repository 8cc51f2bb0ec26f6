#include "worker/external_file.h"

#include <algorithm>
#include <boost/iterator/counting_iterator.hpp>
#include <tuple>

#include "base/aligned_buffer.h"
#include "output/block_checksums.h"
#include "output/source_column.h"
#include "partition/external_runs.h"
#include "storage/extents.h"
#include "text/part_decoder.h"
#include "worker/failure_cause.h"

namespace rangesort::worker {
namespace {

using output::kMaxBlockBytes;
using output::RecordInterval;

static_assert(partition::kExternalWorkspaceBytes >= 4 * kMaxBlockBytes);
static_assert(2 * text::kMaxSmallRecordBytes <= kMaxBlockBytes);

proto::InputFile make_unpinned_file(const proto::InputFile& pinned) {
  proto::InputFile file;
  file.set_url(pinned.url());
  file.set_size_bytes(pinned.size_bytes());
  file.set_compression(pinned.compression());
  file.set_compressed_bytes(pinned.compressed_bytes());
  return file;
}

// The only error of its own stops the decoder.
class VisitorSink final : public text::RecordSink {
 public:
  VisitorSink(const ExternalFile::RowVisitor& visit_row, uint64_t offset)
      : visit_row_(visit_row), end_offset_(offset) {}

  uint64_t get_end_offset() const { return end_offset_; }

  Status add_row(const sort::RowContent& row, uint64_t offset) override {
    if (offset != end_offset_) return absl::DataLossError("a line is blank");
    if (!visit_row_(row, offset)) return absl::AbortedError("");
    end_offset_ += row.record.size();
    return {};
  }
  Status add_bad_record(std::string_view, uint64_t, const text::RecordDefect& defect) override {
    return absl::DataLossError(defect.message);
  }

 private:
  const ExternalFile::RowVisitor& visit_row_;
  uint64_t end_offset_;
};

}  // namespace

ExternalFile::ExternalFile(const output::OutputFormat& format, const proto::InputFile& file,
                           uint32_t run_id, uint64_t cached_block_count,
                           const ExternalFile* previous)
    : format_(format),
      file_(file),
      run_id_(run_id),
      unit_size_(format.is_text() ? 1 : format.get_layout().get_record_size()),
      header_bytes_(file.size_bytes() - get_range().unit_count() * unit_size_),
      checksums_(previous != nullptr &&
                         previous->checksums_->get_url() == get_range().checksum_url()
                     ? previous->checksums_
                     : std::make_shared<output::ChecksumFileReader>(
                           storage::make_input_file(
                               {get_range().checksum_url(), get_range().checksum_file_bytes()}),
                           cached_block_count, /*max_page_count=*/1)),
      reader_(make_unpinned_file(file),
              {.unit_size = unit_size_,
               .block_unit_count = output::get_block_record_count(unit_size_),
               .block_digest = get_range().block_digest(),
               .checksums = checksums_.get(),
               .checksum_offset_bytes = get_range().checksum_offset_bytes(),
               .has_block_index = format.is_text(),
               .max_cached_frame_count = cached_block_count,
               .checks_frames = false}) {}

uint64_t ExternalFile::round_to_block(uint64_t offset, uint64_t min_offset) const {
  const uint64_t start = reader_.find_block(header_bytes_ + offset).begin;
  return start > header_bytes_ + min_offset ? start - header_bytes_ : offset;
}

Status ExternalFile::read_units(uint64_t offset, std::span<std::byte> units,
                                std::span<std::byte> workspace) const {
  const std::span<std::byte> block_buffer = take_prefix(workspace, kMaxBlockBytes);
  const uint64_t end = header_bytes_ + offset + units.size() / unit_size_;
  for (uint64_t position = header_bytes_ + offset; position < end;) {
    const RecordInterval block = reader_.find_block(position);
    const bool is_whole = position == block.begin && block.end <= end;
    const RecordInterval blocks =
        is_whole ? reader_.find_blocks({position, end}, units.size()) : block;
    const uint64_t count = std::min(blocks.end, end) - position;
    const std::span<std::byte> part = take_prefix(units, count * unit_size_);
    RS_RETURN_IF_ERROR(describe_error(reader_.read_blocks(
        blocks, is_whole ? part : block_buffer.first(block.get_count() * unit_size_), workspace)));
    if (!is_whole) {
      std::copy_n(&block_buffer[(position - block.begin) * unit_size_], part.size(), part.data());
    }
    position += count;
  }
  return {};
}

Result<uint64_t> ExternalFile::visit_rows(std::span<const std::byte> bytes, uint64_t offset,
                                          const RowVisitor& visit_row) const {
  const text::RecordSyntax& syntax = format_.get_syntax();
  VisitorSink sink(visit_row, offset);
  text::PartDecoder decoder(syntax.format, syntax.layout, {.start_offset = offset}, sink);
  Status status = decoder.add_chunk({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  if (absl::IsAborted(status)) return sink.get_end_offset();
  const uint64_t end_offset = offset + bytes.size();
  const uint64_t max_rest_bytes =
      end_offset == get_range().unit_count() ? 0 : get_range().max_row_bytes() - 1;
  if (status.ok() && !decoder.is_finished() &&
      end_offset - sink.get_end_offset() <= max_rest_bytes) {
    return sink.get_end_offset();
  }
  return make_corruption_error(fmt::format("the record at offset_bytes={} is malformed",
                                           header_bytes_ + sink.get_end_offset()));
}

uint64_t ExternalFile::count_left_records(std::span<const std::byte> records, uint64_t offset,
                                          const sort::Cut& cut) const {
  return sort::count_records_left_of_cut(format_.get_layout(), records, run_id_,
                                         get_range().first_ordinal() + offset, cut);
}

Result<std::pair<uint64_t, uint64_t>> ExternalFile::locate_block_start(uint64_t offset) const {
  const uint64_t block_index = (header_bytes_ + offset) / kMaxBlockBytes;
  const Result<output::BlockEntry> entry = reader_.read_block_entry(block_index);
  RS_RETURN_IF_ERROR(describe_error(entry.status()));
  const uint64_t start =
      block_index * kMaxBlockBytes + entry->record_offset.value_or(kMaxBlockBytes);
  if (start < header_bytes_ || start > header_bytes_ + offset)
    return make_corruption_error("its block index is corrupt");
  return std::pair(start - header_bytes_, entry->record_index);
}

Status ExternalFile::read_sources(uint64_t first_record_index,
                                  std::span<uint32_t> source_indexes) const {
  return describe_error(
      output::read_source_indexes(file_.sources().column(), first_record_index, source_indexes));
}

Status ExternalFile::make_corruption_error(std::string_view problem) const {
  return describe_error(make_error(StatusCode::kDataLoss, "file={}: {}", file_.url(), problem));
}

// Only the size is pinned, so a file that has changed is damaged.
Status ExternalFile::describe_error(const Status& status) const {
  if (!absl::IsDataLoss(status) && !absl::IsFailedPrecondition(status)) {
    return attach_failure_cause(status, ErrorSource::kInput);
  }
  proto::TaskFailure failure;
  failure.set_cause(proto::TaskFailure::INPUT_CORRUPT);
  return attach_failure(make_path_error(StatusCode::kDataLoss, file_.sorted_output_url(),
                                        "input={} differs from its manifest: {}",
                                        file_.sorted_output_url(), get_message(status)),
                        failure);
}

ExternalFileSearch::ExternalFileSearch(const ExternalFile& file, std::span<std::byte> workspace)
    : file_(file), workspace_(workspace) {
  RS_CHECK(samples_.ParseFromString(file.get_range().samples()));
}

RecordInterval ExternalFileSearch::locate_by_samples(const sort::Cut& cut) const {
  const proto::SortedRange& range = file_.get_range();
  const auto is_left = [&](const std::string& key, uint64_t offset) {
    return sort::Cut{key, file_.run_id_, range.first_ordinal() + offset} < cut;
  };
  if (!is_left(range.first_key(), 0)) return {};
  if (is_left(range.last_key(), range.unit_count() - 1)) {
    return {range.unit_count(), range.unit_count()};
  }
  const int index = *std::partition_point(
      boost::make_counting_iterator(0), boost::make_counting_iterator(samples_.keys_size()),
      [&](int index) { return is_left(samples_.keys(index), samples_.offsets(index)); });
  return {index == 0 ? 0 : samples_.offsets(index - 1),
          index == samples_.keys_size() ? range.unit_count() : samples_.offsets(index)};
}

// Returns the offset of the first record that starts in or after the block of `offset`.
Result<uint64_t> ExternalFileSearch::find_first_record(uint64_t offset) const {
  const output::RangeReader& reader = file_.reader_;
  if (!file_.format_.is_text()) return reader.find_block(offset).begin;
  const Result<uint64_t> start = reader.find_record_start(
      (file_.header_bytes_ + offset) / kMaxBlockBytes, reader.get_unit_count());
  RS_RETURN_IF_ERROR(file_.describe_error(start.status()));
  return std::max(*start, file_.header_bytes_) - file_.header_bytes_;
}

// Returns the units from `offset` to the end of the last record that starts in its block, at least.
Result<std::span<const std::byte>> ExternalFileSearch::load_block(uint64_t offset) {
  const output::RangeReader& reader = file_.reader_;
  const uint64_t position = file_.header_bytes_ + offset;
  const RecordInterval blocks = reader.find_blocks(
      {position, reader.find_block(position).end + file_.get_range().max_row_bytes()},
      2 * kMaxBlockBytes);
  if (blocks.begin != loaded_units_.begin || loaded_bytes_.empty()) {
    const std::span<std::byte> bytes = workspace_.first(blocks.get_count() * file_.unit_size_);
    RS_RETURN_IF_ERROR(file_.describe_error(
        reader.read_blocks(blocks, bytes, workspace_.subspan(2 * kMaxBlockBytes))));
    loaded_units_ = blocks;
    loaded_bytes_ = bytes;
  }
  return loaded_bytes_.subspan((position - blocks.begin) * file_.unit_size_);
}

Result<RecordInterval> ExternalFileSearch::locate_cut(const sort::Cut& cut, bool is_exact) {
  RecordInterval bounds = locate_by_samples(cut);
  bounds.begin = std::max(bounds.begin, min_cut_offset_);
  bounds.end = std::max(bounds.end, bounds.begin);
  const uint64_t block_count = output::get_block_record_count(file_.unit_size_);
  while (bounds.get_count() > (is_exact ? 0 : 2 * block_count)) {
    uint64_t start = bounds.begin;
    if (bounds.get_count() > 2 * block_count) {
      RS_ASSIGN_OR_RETURN(start, find_first_record(bounds.begin + bounds.get_count() / 2));
      if (start < bounds.begin || start >= bounds.end) {
        return file_.make_corruption_error("its block index is corrupt");
      }
    }
    RS_ASSIGN_OR_RETURN(std::span<const std::byte> bytes, load_block(start));
    bytes = bytes.first(std::min(bytes.size(), (bounds.end - start) * file_.unit_size_));
    uint64_t left_end = start;
    bool has_right_record = false;
    if (file_.format_.is_text()) {
      const auto is_left = [&](const sort::RowContent& row, uint64_t offset) {
        has_right_record = !file_.is_left_of_cut(row, offset, cut);
        return !has_right_record;
      };
      RS_ASSIGN_OR_RETURN(left_end, file_.visit_rows(bytes, start, is_left));
    } else {
      left_end += file_.count_left_records(bytes, start, cut);
      has_right_record = (left_end - start) * file_.unit_size_ < bytes.size();
    }
    if (left_end == start && !has_right_record) {
      return file_.make_corruption_error("a key sample is within a record");
    }
    if (left_end > start) bounds.begin = left_end;
    if (has_right_record) bounds.end = left_end;
  }
  min_cut_offset_ = bounds.begin;
  return bounds;
}

Result<std::string> ExternalFileSearch::read_key(uint64_t offset) {
  if (!file_.format_.is_text()) {
    RS_ASSIGN_OR_RETURN(const std::span<const std::byte> records, load_block(offset));
    return file_.format_.get_layout().get_normalized_key(records.data());
  }
  RS_ASSIGN_OR_RETURN(uint64_t start, find_first_record(offset));
  if (start > offset) {
    RS_ASSIGN_OR_RETURN(start,
                        find_first_record(offset - std::min<uint64_t>(offset, kMaxBlockBytes)));
  }
  if (last_row_offset_ <= offset) start = std::max(start, last_row_offset_);
  std::optional<std::string> key;
  const auto is_before = [&](const sort::RowContent& row, uint64_t row_offset) {
    if (row_offset + row.record.size() > offset) key = sort::truncate_key(row.key);
    return !key;
  };
  if (start <= offset) {
    RS_ASSIGN_OR_RETURN(const std::span<const std::byte> bytes, load_block(start));
    RS_ASSIGN_OR_RETURN(last_row_offset_, file_.visit_rows(bytes, start, is_before));
  }
  if (!key) return file_.make_corruption_error("its block index is corrupt");
  return *std::move(key);
}

}  // namespace rangesort::worker
