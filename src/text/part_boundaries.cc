#include "text/part_boundaries.h"

#include <algorithm>
#include <utility>

#include "text/csv_scanner.h"

namespace rangesort::text {
namespace {

// One of the two readings of the lines after a line feed: it was inside quotes, or outside.
class QuoteHypothesis {
 public:
  QuoteHypothesis(const TextFormat& format, const FileLayout& layout, bool is_inside_quotes)
      : column_count_(layout.column_count), scanner_(format.delimiter, 0) {
    scanner_.start_record(is_inside_quotes);
    if (!is_inside_quotes) first_record_offset_ = 0;
  }

  // `lines` has one more line than before. Returns whether a record ends with it.
  bool add_line(std::string_view lines) {
    const std::string_view record = lines.substr(record_offset_);
    if (!scanner_.add_line(record)) return false;
    if (!first_record_offset_) {
      first_record_offset_ = lines.size();
      if (scanner_.has_defect()) ++malformed_count_;
    } else if (!scanner_.has_defect() && scanner_.get_field_count() == column_count_) {
      ++valid_count_;
    } else if (!scanner_.is_blank_line(record)) {
      ++malformed_count_;
    }
    record_offset_ = lines.size();
    scanner_.start_record();
    return true;
  }

  bool is_plausible() const { return valid_count_ > malformed_count_; }

  // Higher is more probable. Malformed records outweigh valid ones, of which the wrong hypothesis
  // finds more if a field holds CSV.
  std::pair<bool, int64_t> get_rank() const { return {is_plausible(), -malformed_count_}; }

  std::optional<size_t> get_first_record_offset() const { return first_record_offset_; }

 private:
  const size_t column_count_;
  CsvScanner scanner_;
  size_t record_offset_ = 0;
  std::optional<size_t> first_record_offset_;
  int64_t valid_count_ = 0;
  int64_t malformed_count_ = 0;
};

// `text` starts after a line feed. Returns an offset in it, or nothing if it is too short.
std::optional<size_t> guess_csv_record_start(const TextFormat& format, const FileLayout& layout,
                                             std::string_view text, size_t evidence_bytes) {
  QuoteHypothesis outside(format, layout, false);
  QuoteHypothesis inside(format, layout, true);
  const auto choose_offset = [&] {
    return inside.get_rank() > outside.get_rank() ? inside.get_first_record_offset().value_or(0)
                                                  : 0;
  };
  for (size_t end = text.find('\n'); end != std::string_view::npos;
       end = text.find('\n', end + 1)) {
    const std::string_view lines = text.substr(0, end + 1);
    const bool ends_outside = outside.add_line(lines);
    const bool ends_inside = inside.add_line(lines);
    // One of the two is true, so this is certain.
    if (ends_outside && ends_inside) return lines.size();
    if (lines.size() >= evidence_bytes && (outside.is_plausible() || inside.is_plausible())) {
      return choose_offset();
    }
  }
  if (text.size() < format.get_max_terminated_bytes()) return std::nullopt;
  return choose_offset();
}

}  // namespace

std::optional<uint64_t> guess_record_start(const TextFormat& format, const FileLayout& layout,
                                           const FileWindow& window, size_t evidence_bytes) {
  if (window.offset < layout.data_offset) return layout.data_offset;
  const size_t max_bytes = format.get_max_terminated_bytes();
  const size_t line_size = window.bytes.substr(0, max_bytes).find('\n') + 1;
  if (line_size == 0) {
    // Any boundary will do: the preceding part fails at a record that is too large.
    if (window.bytes.size() >= max_bytes) return window.offset + max_bytes;
  } else if (!format.has_quoted_fields()) {
    return window.offset + line_size;
  } else if (const std::optional<size_t> offset = guess_csv_record_start(
                 format, layout, window.bytes.substr(line_size, max_bytes), evidence_bytes)) {
    return window.offset + line_size + *offset;
  }
  if (!window.reaches_file_end) return std::nullopt;
  return window.offset + window.bytes.size();
}

}  // namespace rangesort::text
