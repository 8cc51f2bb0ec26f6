#include "output/range_decoder.h"

#include <algorithm>
#include <string_view>

#include "text/part_decoder.h"

namespace rangesort::output {
namespace {

// Accepts nothing but rows: a range file has no blank line and no unterminated record.
class RangeDecoder final : public text::RecordSink {
 public:
  RangeDecoder(const text::RecordSyntax& syntax, const std::string& url, RecordInterval offsets,
               const RowVisitor& visit_row)
      : url_(url),
        visit_row_(visit_row),
        end_offset_(offsets.begin),
        decoder_(syntax.format, syntax.layout, {offsets.begin, offsets.end}, *this) {}

  Status add_bytes(std::span<const std::byte> bytes) {
    return decoder_.add_chunk({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }
  bool is_finished() const { return decoder_.is_finished(); }

  Result<uint64_t> get_end_offset() const {
    if (!is_finished()) return make_defect_error("it has no end");
    const text::PartSummary& summary = decoder_.get_summary();
    if (summary.fatal_defect) return make_defect_error(summary.fatal_defect->message);
    if (summary.end_offset != end_offset_) return make_defect_error("it is blank");
    return end_offset_;
  }

  Status add_row(const sort::RowContent& row, uint64_t offset) override {
    if (offset != end_offset_) return make_defect_error("it is blank");
    end_offset_ += row.record.size();
    return visit_row_(row, offset);
  }
  Status add_bad_record(std::string_view, uint64_t, const text::RecordDefect& defect) override {
    return make_defect_error(defect.message);
  }

 private:
  Status make_defect_error(std::string_view message) const {
    return make_path_error(StatusCode::kDataLoss, url_,
                           "file={}: the record at offset_bytes={} is malformed: {}", url_,
                           end_offset_, message);
  }

  const std::string& url_;
  const RowVisitor& visit_row_;
  uint64_t end_offset_;  // Of the last row.
  text::PartDecoder decoder_;
};

}  // namespace

Status visit_rows(const text::RecordSyntax& syntax, std::span<const std::byte> records,
                  const std::string& url, uint64_t start_offset, const RowVisitor& visit_row) {
  RangeDecoder decoder(syntax, url, {start_offset, start_offset + records.size()}, visit_row);
  RS_RETURN_IF_ERROR(decoder.add_bytes(records));
  return decoder.get_end_offset().status();
}

Result<uint64_t> visit_range_rows(const text::RecordSyntax& syntax, const RangeReader& reader,
                                  RecordInterval offsets, std::span<std::byte> buffer,
                                  const RowVisitor& visit_row) {
  RangeDecoder decoder(syntax, reader.get_url(), offsets, visit_row);
  uint64_t offset = offsets.begin;
  while (!decoder.is_finished() && offset < reader.get_unit_count()) {
    // Beyond `offsets`, the last record usually ends in the first block.
    const RecordInterval blocks =
        reader.find_blocks({offset, std::max(offsets.end, offset + 1)}, buffer.size());
    const std::span<std::byte> bytes = buffer.first(blocks.get_count());
    RS_RETURN_IF_ERROR(reader.read_blocks(blocks, bytes));
    RS_RETURN_IF_ERROR(decoder.add_bytes(bytes.subspan(offset - blocks.begin)));
    offset = blocks.end;
  }
  return decoder.get_end_offset();
}

}  // namespace rangesort::output
