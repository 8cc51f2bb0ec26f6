#include "text/part_decoder.h"

#include <utility>

#include "base/record_content.h"
#include "text/ambiguous_records.h"

namespace rangesort::text {
namespace {

std::unique_ptr<RecordParser> make_parser(const TextFormat& format, const FileLayout& layout) {
  if (format.has_quoted_fields()) return make_csv_parser(format, layout);
  return format.kind == FormatKind::kLines ? make_line_parser(format) : make_json_parser(format);
}

}  // namespace

PartDecoder::PartDecoder(const TextFormat& format, const FileLayout& layout,
                         const PartOptions& options, RecordSink& sink)
    : format_(format),
      layout_(layout),
      options_(options),
      sink_(sink),
      parser_(make_parser(format, layout)),
      summary_{.start_offset = options.start_offset, .end_offset = options.start_offset} {}

Status PartDecoder::add_chunk(std::string_view chunk) {
  // `chunk` is kept at the first byte of the current record that has not been carried.
  size_t scanned_bytes = 0;
  while (!is_finished()) {
    const size_t free_bytes = format_.get_max_terminated_bytes() - carried_bytes_.size();
    const std::string_view permitted = chunk.substr(0, free_bytes);
    const size_t line_feed_offset = permitted.find('\n', scanned_bytes);
    if (line_feed_offset == std::string_view::npos) {
      carried_bytes_ += permitted;
      if (chunk.size() > free_bytes) stop_at_large_record(carried_bytes_);
      break;
    }
    scanned_bytes = line_feed_offset + 1;
    std::string_view record = chunk.substr(0, scanned_bytes);
    if (!carried_bytes_.empty()) {
      record = carried_bytes_ += record;
      chunk.remove_prefix(std::exchange(scanned_bytes, 0));
    }
    ++record_line_count_;
    if (!parser_->add_line(record)) continue;
    RS_RETURN_IF_ERROR(end_record(record, record.size()));
    chunk.remove_prefix(std::exchange(scanned_bytes, 0));
  }
  return {};
}

Status PartDecoder::end_file() {
  if (is_finished()) return {};
  if (const size_t file_bytes = carried_bytes_.size(); file_bytes > 0) {
    if (!carried_bytes_.ends_with('\n')) {
      carried_bytes_ += carried_bytes_.ends_with('\r') ? "\n" : layout_.terminator;
      parser_->add_line(carried_bytes_);
    }
    RS_RETURN_IF_ERROR(end_record(carried_bytes_, file_bytes));
  }
  summary_.has_reached_file_end = !summary_.fatal_defect;
  return {};
}

Status PartDecoder::end_record(std::string_view record, size_t file_bytes) {
  if (record.size() > format_.max_record_bytes + (record.ends_with("\r\n") ? 2 : 1)) {
    stop_at_large_record(record);
    return {};
  }
  ParsedRecord parsed = parser_->parse_record(record);
  if (parsed.defect) {
    parsed.defect->line_index += summary_.line_count;
    parsed.defect->may_join_records =
        record.find('\n') + 1 < record.size() &&
        (parsed.defect->has_wrong_quotes || has_valid_later_line(record));
    ++summary_.bad_record_count;
    RS_RETURN_IF_ERROR(
        sink_.add_bad_record(record.substr(0, file_bytes), summary_.end_offset, *parsed.defect));
  } else if (const sort::RowContent row = {{parsed.key.data(), parsed.key.size()}, record};
             row.get_row_bytes() > format_.max_row_bytes) {
    summary_.fatal_defect = RecordDefect{
        .line_index = summary_.line_count,
        .message = fmt::format("the record and its key have row_bytes={}, above max_row_bytes={}",
                               row.get_row_bytes(), format_.max_row_bytes)};
    summary_.lacks_memory = true;
    return {};
  } else if (!parsed.is_skipped) {
    if (options_.stops_at_ambiguity && format_.has_quoted_fields()) {
      const bool has_several_lines = record_line_count_ + (file_bytes < record.size()) > 1;
      if (auto defect = find_ambiguity(format_, layout_, record, has_several_lines)) [[unlikely]] {
        defect->line_index = summary_.line_count;
        summary_.fatal_defect = std::move(defect);
        summary_.is_ambiguous = true;
        return {};
      }
    }
    ++summary_.row_count;
    summary_.present_field_mask |= parsed.present_field_mask;
    summary_.empty_field_mask |= parsed.empty_field_mask;
    RS_RETURN_IF_ERROR(sink_.add_row(row, summary_.end_offset));
  }
  summary_.end_offset += file_bytes;
  summary_.line_count += std::exchange(record_line_count_, 0);
  carried_bytes_.clear();
  if (file_bytes > kMaxSmallRecordBytes) {
    carried_bytes_.shrink_to_fit();
    parser_ = make_parser(format_, layout_);
  }
  return {};
}

// Two stray quotes can look like those of one field.
bool PartDecoder::has_valid_later_line(std::string_view record) const {
  std::unique_ptr<RecordParser> parser = make_parser(format_, layout_);
  while (true) {
    record.remove_prefix(record.find('\n') + 1);
    const std::string_view line = record.substr(0, record.find('\n') + 1);
    if (line.empty()) return false;
    if (!parser->add_line(line)) {
      parser = make_parser(format_, layout_);
    } else if (const ParsedRecord parsed = parser->parse_record(line);
               !parsed.defect && !parsed.is_skipped) {
      return true;
    }
  }
}

void PartDecoder::stop_at_large_record(std::string_view record_start) {
  RecordDefect defect =
      parser_->explain_continuation(record_start)
          .value_or(RecordDefect{.message = "it starts with value=" + quote_content(record_start)});
  defect.line_index += summary_.line_count;
  defect.message = fmt::format("the record exceeds max_record_bytes={}: {}",
                               format_.max_record_bytes, defect.message);
  summary_.fatal_defect = std::move(defect);
  summary_.lacks_memory = format_.max_record_bytes == format_.max_row_bytes;
}

}  // namespace rangesort::text
