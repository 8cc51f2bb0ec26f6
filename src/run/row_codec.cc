#include "run/row_codec.h"

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "run/block_codec.h"

namespace rangesort::run {
namespace {

struct RowPayloadHeader {
  uint16_t row_count;
  uint16_t verbatim_bytes;
  uint8_t slot_count;
  uint8_t key_rule_count;
};

// A reader decodes the padded records into the half of the workspace that columnar leaves unused.
constexpr size_t kMaxTableBytes = kCodecWorkspaceBytes / 2 - RowConverter::kSlackBytes;
constexpr size_t kMaxRowCount = kMaxBlockRecordBytes / sort::kRowHeaderBytes;

// Writes what precedes the verbatim rows, and removes it from `output`. Returns false unless those
// and a payload of columns fit too.
bool try_write_header(const RowLayout& layout, size_t row_count, size_t verbatim_bytes,
                      std::span<std::byte>& output) {
  const RowPayloadHeader header = {static_cast<uint16_t>(row_count),
                                   static_cast<uint16_t>(verbatim_bytes),
                                   static_cast<uint8_t>(layout.slot_widths.size()),
                                   static_cast<uint8_t>(layout.key_rules.size())};
  for (const std::span<const std::byte> part :
       {std::span<const std::byte>(std::as_bytes(std::span(&header, 1))),
        std::as_bytes(std::span(layout.slot_widths)), std::as_bytes(std::span(layout.key_rules))}) {
    if (part.size() + verbatim_bytes + columnar::kWordBytes >= output.size()) return false;
    std::ranges::copy(part, take_prefix(output, part.size()).begin());
  }
  return true;
}

bool try_read_bytes(std::span<const std::byte>& input, std::span<std::byte> output) {
  if (input.size() < output.size()) return false;
  std::ranges::copy(input.first(output.size()), output.begin());
  input = input.subspan(output.size());
  return true;
}

}  // namespace

bool PaddedRows::try_assign_rows(std::span<const std::byte> rows, const RowLayout& layout) {
  if (layout.slot_widths.empty() || !sort::has_whole_rows(rows)) return false;
  layout_ = &layout;
  width_ = layout.get_width();
  row_count_ = 0;
  table_.resize(kMaxTableBytes + RowConverter::kSlackBytes);
  verbatim_rows_.clear();
  RowConverter converter(layout);
  const std::byte* model = nullptr;  // The last row that was padded.
  for (; !rows.empty(); ++row_count_) {
    if ((row_count_ + 1) * width_ > kMaxTableBytes) return false;
    const sort::Row row(rows.data());
    std::byte* const padded = &table_[row_count_ * width_];
    // A verbatim row takes the fields of a neighbor, which add no values to a column.
    const auto write_verbatim = [&](size_t row_index, sort::Row verbatim_row) {
      std::memcpy(&table_[row_index * width_], model, width_);
      RowConverter::mark_verbatim(verbatim_row.get_size_bytes(), &table_[row_index * width_]);
    };
    if (!converter.try_pad_row(rows, padded)) {
      verbatim_rows_.push_back(row);
      if (model != nullptr) write_verbatim(row_count_, row);
    } else if (std::exchange(model, padded) == nullptr) {
      for (size_t index = 0; index < row_count_; ++index)
        write_verbatim(index, verbatim_rows_[index]);
    }
    rows = rows.subspan(row.get_size_bytes());
  }
  return 2 * verbatim_rows_.size() < row_count_;
}

size_t PaddedRows::encode_payload(const columnar::TablePlan& plan, std::span<std::byte> output,
                                  std::span<std::byte> workspace) const {
  size_t verbatim_bytes = 0;
  for (const sort::Row row : verbatim_rows_) verbatim_bytes += row.get_size_bytes();
  std::span<std::byte> rest = output;
  if (!try_write_header(*layout_, row_count_, verbatim_bytes, rest)) return 0;
  for (const sort::Row row : verbatim_rows_) {
    std::ranges::copy(row.get_bytes(), take_prefix(rest, row.get_size_bytes()).begin());
  }
  const size_t column_bytes =
      columnar::encode_records(get_table(), plan, rest, workspace.first(kCodecWorkspaceBytes));
  return column_bytes == 0 ? 0 : output.size() - rest.size() + column_bytes;
}

std::optional<RowPayloadReader> RowPayloadReader::open(std::span<const std::byte> payload,
                                                       size_t size_bytes,
                                                       std::span<std::byte> workspace) {
  RowPayloadHeader header{};
  if (!try_read_bytes(payload, std::as_writable_bytes(std::span(&header, 1)))) return std::nullopt;
  RowLayout layout;
  layout.slot_widths.resize(header.slot_count);
  layout.key_rules.resize(header.key_rule_count);
  if (!try_read_bytes(payload, std::as_writable_bytes(std::span(layout.slot_widths))) ||
      !try_read_bytes(payload, std::as_writable_bytes(std::span(layout.key_rules))) ||
      !layout.is_valid() || payload.size() < header.verbatim_bytes || header.row_count == 0 ||
      header.row_count > kMaxRowCount || header.row_count * layout.get_width() > kMaxTableBytes) {
    return std::nullopt;
  }
  const size_t width = layout.get_width();
  RowPayloadReader reader(std::move(layout));
  reader.verbatim_rows_ = payload.first(header.verbatim_bytes);
  reader.columns_ = {payload.subspan(header.verbatim_bytes), width, header.row_count};
  reader.workspace_ = workspace.first(kCodecWorkspaceBytes);
  if (!columnar::decode_records(reader.columns_, 0, {workspace.data(), width, 0},
                                reader.workspace_)) {
    return std::nullopt;
  }

  const columnar::Table table =
      reader.decode_table(0, header.row_count, RowConverter::kPrefixBytes);
  reader.row_offsets_.resize(table.row_count + 1);
  reader.verbatim_offsets_.resize(table.row_count + 1);
  uint32_t offset = 0;
  uint32_t verbatim_offset = 0;
  for (size_t row = 0; row < table.row_count; ++row) {
    const size_t row_bytes = RowConverter::get_row_bytes(table.get_row(row));
    if (row_bytes < sort::kRowHeaderBytes) return std::nullopt;
    if (RowConverter::is_verbatim(table.get_row(row))) {
      if (verbatim_offset + row_bytes > header.verbatim_bytes ||
          !sort::has_whole_rows(reader.verbatim_rows_.subspan(verbatim_offset, row_bytes))) {
        return std::nullopt;
      }
      verbatim_offset += row_bytes;
    }
    reader.row_offsets_[row + 1] = offset += row_bytes;
    reader.verbatim_offsets_[row + 1] = verbatim_offset;
  }
  if (offset != size_bytes || verbatim_offset != header.verbatim_bytes) return std::nullopt;
  return reader;
}

std::optional<size_t> RowPayloadReader::find_row(size_t offset) const {
  const auto position = std::ranges::lower_bound(row_offsets_, offset);
  if (position == row_offsets_.end() || *position != offset) return std::nullopt;
  return position - row_offsets_.begin();
}

columnar::MutableTable RowPayloadReader::decode_table(size_t first_row, size_t row_count,
                                                      size_t prefix_bytes) {
  key_fields_ = {};
  const columnar::MutableTable table = {&workspace_[workspace_.size() / 2], columns_.record_size,
                                        row_count};
  columnar::decode_prefixes(columns_, first_row, prefix_bytes, table, workspace_);
  return table;
}

bool RowPayloadReader::try_decode_rows(size_t offset, std::span<std::byte> output) {
  const std::optional<size_t> first_row = find_row(offset);
  const std::optional<size_t> end_row = find_row(offset + output.size());
  if (!first_row || !end_row) return false;
  const columnar::Table table = decode_table(*first_row, *end_row - *first_row, SIZE_MAX);
  for (size_t row = *first_row; row < *end_row; ++row) {
    const std::byte* const padded = table.get_row(row - *first_row);
    const std::span<std::byte> bytes =
        take_prefix(output, row_offsets_[row + 1] - row_offsets_[row]);
    if (RowConverter::is_verbatim(padded)) {
      std::ranges::copy(verbatim_rows_.subspan(verbatim_offsets_[row], bytes.size()),
                        bytes.begin());
    } else if (!converter_.try_restore_row(padded, bytes)) {
      return false;
    }
  }
  return true;
}

std::string_view RowPayloadReader::read_key(size_t offset) {
  if (key_fields_.row_count == 0) {
    key_fields_ = decode_table(0, columns_.record_count, converter_.get_key_prefix_bytes());
  }
  const size_t row = find_row(offset).value();
  const std::byte* const padded = key_fields_.get_row(row);
  return RowConverter::is_verbatim(padded)
             ? sort::Row(&verbatim_rows_[verbatim_offsets_[row]]).get_key()
             : converter_.restore_key(padded);
}

size_t RowPayloadReader::write_slice(size_t begin_offset, size_t end_offset,
                                     std::span<std::byte> output) {
  key_fields_ = {};
  const std::optional<size_t> first_row = find_row(begin_offset);
  const std::optional<size_t> end_row = find_row(end_offset);
  if (!first_row || !end_row) return 0;
  const std::span<const std::byte> verbatim_rows =
      verbatim_rows_.first(verbatim_offsets_[*end_row]).subspan(verbatim_offsets_[*first_row]);
  std::span<std::byte> rest = output;
  if (!try_write_header(converter_.get_layout(), *end_row - *first_row, verbatim_rows.size(), rest))
    return 0;
  std::ranges::copy(verbatim_rows, take_prefix(rest, verbatim_rows.size()).begin());
  const size_t column_bytes =
      columnar::slice_records(columns_, *first_row, *end_row - *first_row, rest, workspace_);
  return column_bytes == 0 ? 0 : output.size() - rest.size() + column_bytes;
}

}  // namespace rangesort::run
