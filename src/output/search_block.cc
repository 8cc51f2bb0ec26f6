#include "output/search_block.h"

#include <memory>
#include <span>

#include "output/range_decoder.h"

namespace rangesort::output {
namespace {

Status make_index_error(const RangeReader& reader, uint64_t offset_bytes) {
  return make_path_error(StatusCode::kDataLoss, reader.get_url(),
                         "file={}: its block index is corrupt near offset_bytes={}",
                         reader.get_url(), offset_bytes);
}

}  // namespace

Result<BlockLocation> locate_block(const OutputFormat& format, const RangeReader& reader,
                                   uint64_t record_count, uint64_t record_index) {
  if (!format.is_text()) {
    const RecordInterval block = reader.find_block(record_index);
    return BlockLocation{block, block};
  }
  RecordInterval blocks = {0, reader.count_blocks()};
  uint64_t end_index = record_count;  // The record index of blocks.end.
  while (blocks.get_count() > 1) {
    const uint64_t middle = blocks.begin + blocks.get_count() / 2;
    RS_ASSIGN_OR_RETURN(const BlockEntry entry, reader.read_block_entry(middle));
    if (entry.record_index <= record_index) {
      blocks.begin = middle;
    } else {
      blocks.end = middle;
      end_index = entry.record_index;
    }
  }
  RS_ASSIGN_OR_RETURN(const BlockEntry entry, reader.read_block_entry(blocks.begin));
  const RecordInterval block = reader.find_block(blocks.begin * kMaxBlockBytes);
  if (!entry.record_offset || *entry.record_offset >= block.get_count() ||
      entry.record_index > record_index) {
    return make_index_error(reader, block.begin);
  }
  return BlockLocation{{entry.record_index, end_index},
                       {block.begin + *entry.record_offset, block.end}};
}

Status SearchBlock::read_records(const OutputFormat& format, const RangeReader& reader,
                                 const BlockLocation& location) {
  format_ = &format;
  record_count_ = location.records.get_count();
  if (!format.is_text()) {
    bytes_.resize(record_count_ * format.get_layout().get_record_size());
    return reader.read_blocks(location.units, std::as_writable_bytes(std::span(bytes_)));
  }
  start_offset_ = location.units.begin;
  const auto add_row = [&](const sort::RowContent& row, uint64_t offset_bytes) {
    rows_.push_back({static_cast<uint32_t>(offset_bytes - start_offset_),
                     static_cast<uint32_t>(bytes_.size())});
    bytes_ += row.key;
    return Status();
  };
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(kMaxBlockBytes);
  RS_RETURN_IF_ERROR(visit_range_rows(format.get_syntax(), reader, location.units,
                                      {buffer.get(), kMaxBlockBytes}, add_row)
                         .status());
  return rows_.size() == record_count_ ? Status() : make_index_error(reader, start_offset_);
}

std::string SearchBlock::get_key(size_t index) const {
  if (!format_->is_text()) {
    const sort::RecordLayout& layout = format_->get_layout();
    return layout.get_normalized_key(
        reinterpret_cast<const std::byte*>(&bytes_[index * layout.get_record_size()]));
  }
  const size_t end = index + 1 < rows_.size() ? rows_[index + 1].key_offset : bytes_.size();
  return bytes_.substr(rows_[index].key_offset, end - rows_[index].key_offset);
}

}  // namespace rangesort::output
