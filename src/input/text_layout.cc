#include "input/text_layout.h"

#include <string>
#include <utility>

#include "input/content_stream.h"
#include "input/record_framing.h"
#include "text/part_boundaries.h"

namespace rangesort::input {
namespace {

// A boundary within a larger quoted field is guessed wrongly, which costs the retry of one part.
constexpr size_t kMaxGuessedRecordBytes = 512 * kKiB;

}  // namespace

Result<std::optional<text::FileLayout>> parse_text_layout(const text::TextFormat& format,
                                                          const proto::InputFile& file,
                                                          std::string_view head,
                                                          bool is_whole_file) {
  RS_RETURN_IF_ERROR(check_signature(
      file, head, fmt::format("input_format={} in UTF-8", text::get_format_name(format.kind))));
  auto layout = text::parse_file_layout(format, head, is_whole_file);
  if (layout.ok()) return layout;
  return make_malformed_error(file, get_message(layout.status()));
}

Result<text::FileLayout> read_text_layout(const text::TextFormat& format,
                                          const proto::InputFile& file) {
  for (size_t size_bytes = text::kFileHeadBytes;; size_bytes *= 2) {
    RS_ASSIGN_OR_RETURN(const std::string head, read_content(file, 0, size_bytes));
    RS_ASSIGN_OR_RETURN(std::optional<text::FileLayout> layout,
                        parse_text_layout(format, file, head, head.size() < size_bytes));
    if (layout) return *std::move(layout);
  }
}

std::optional<text::FileLayout> find_range_layout(const text::RecordSyntax& syntax,
                                                  const proto::InputFile& file) {
  const bool is_range = !file.sorted_output_url().empty() || file.checksum() != 0;
  return is_range && !syntax.format.has_header ? std::optional(syntax.layout) : std::nullopt;
}

Result<text::FileLayout> read_checked_layout(const text::RecordSyntax& syntax,
                                             const proto::InputFile& file) {
  if (auto layout = find_range_layout(syntax, file)) return *std::move(layout);
  RS_ASSIGN_OR_RETURN(text::FileLayout layout, read_text_layout(syntax.format, file));
  RS_RETURN_IF_ERROR(check_columns(syntax, file, layout));
  return layout;
}

Status check_columns(const text::RecordSyntax& syntax, const proto::InputFile& file,
                     const text::FileLayout& layout) {
  const Status status = text::check_same_columns(syntax.layout, "the first input file", layout);
  return status.ok() ? status : make_malformed_error(file, get_message(status));
}

Result<uint64_t> guess_part_start(const text::TextFormat& format, const text::FileLayout& layout,
                                  const proto::InputFile& file, uint64_t offset) {
  if (offset < layout.data_offset) return layout.data_offset;
  text::TextFormat bounded_format = format;
  bounded_format.max_record_bytes = kMaxGuessedRecordBytes;
  const uint64_t max_offset = offset + text::kMaxRecordBytes + 2;
  for (size_t size_bytes = 2 * text::kBoundaryEvidenceBytes; offset < max_offset;) {
    RS_ASSIGN_OR_RETURN(const std::string bytes, read_content(file, offset, size_bytes));
    const bool reaches_file_end = bytes.size() < size_bytes;
    if (!reaches_file_end && bytes.find('\n') == std::string::npos) {
      offset += bytes.size();
    } else if (const std::optional<uint64_t> start = text::guess_record_start(
                   bounded_format, layout, {offset, bytes, reaches_file_end})) {
      return *start;
    } else {
      size_bytes *= 2;
    }
  }
  return offset;  // The preceding part fails at a record that is too large.
}

}  // namespace rangesort::input
