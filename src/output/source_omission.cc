#include "output/source_omission.h"

#include <cstring>
#include <vector>

#include "output/range_decoder.h"

namespace rangesort::output {
namespace {

// Only a block's entry has a record's index, so the records of `block_prefix` are counted too.
Result<size_t> omit_text_records(const OutputFiles& files, size_t range_index,
                                 uint64_t first_offset, std::span<const std::byte> block_prefix,
                                 std::span<std::byte> records) {
  const RangeReader& reader = files.get_reader(range_index);
  const uint64_t block_offset = first_offset - block_prefix.size();
  RS_ASSIGN_OR_RETURN(const BlockEntry entry,
                      reader.read_block_entry(block_offset / kMaxBlockBytes));
  const uint64_t skipped_bytes = entry.record_offset.value_or(UINT32_MAX);
  if (skipped_bytes > block_prefix.size()) {
    return make_path_error(StatusCode::kDataLoss, reader.get_url(),
                           "file={}: its block index is wrong at offset_bytes={}", reader.get_url(),
                           block_offset);
  }
  const uint64_t end_block_index =
      divide_rounding_up(first_offset + records.size(), kMaxBlockBytes);
  BlockEntry end_entry = {.record_index = UINT64_MAX};
  if (end_block_index < reader.count_blocks()) {
    RS_ASSIGN_OR_RETURN(end_entry, reader.read_block_entry(end_block_index));
  }
  SourceColumnCursor cursor(files.get_source_column(range_index), entry.record_index,
                            end_entry.record_index);
  std::span<const uint32_t> indexes;
  std::vector<RecordInterval> kept_parts;  // Offsets in `records`.
  const auto visit_row = [&](const sort::RowContent& row, uint64_t offset) -> Status {
    if (indexes.empty()) {
      RS_ASSIGN_OR_RETURN(indexes, cursor.read_indexes(SIZE_MAX));
    }
    const bool is_omitted = files.get_omitted_sources()[indexes.front()];
    indexes = indexes.subspan(1);
    if (is_omitted || offset < first_offset) return {};
    offset -= first_offset;
    if (kept_parts.empty() || kept_parts.back().end != offset) kept_parts.push_back({offset});
    kept_parts.back().end = offset + row.record.size();
    return {};
  };
  RS_RETURN_IF_ERROR(visit_rows(
      *files.get_syntax(), {block_prefix.data() + skipped_bytes, records.data() + records.size()},
      reader.get_url(), block_offset + skipped_bytes, visit_row));
  size_t size_bytes = 0;
  for (const RecordInterval part : kept_parts) {
    std::memmove(&records[size_bytes], &records[part.begin], part.get_count());
    size_bytes += part.get_count();
  }
  return size_bytes;
}

}  // namespace

Result<size_t> omit_sources(const OutputFiles& files, size_t range_index, uint64_t first_unit,
                            std::span<const std::byte> block_prefix, std::span<std::byte> records) {
  if (records.empty()) return 0;
  if (files.get_syntax() != nullptr) {
    return omit_text_records(files, range_index, first_unit, block_prefix, records);
  }
  const uint32_t record_size = files.get_manifest().record_size;
  std::vector<uint32_t> indexes(records.size() / record_size);
  RS_RETURN_IF_ERROR(
      read_source_indexes(files.get_source_column(range_index), first_unit, indexes));
  return omit_records(files.get_omitted_sources(), indexes, records, record_size);
}

}  // namespace rangesort::output
