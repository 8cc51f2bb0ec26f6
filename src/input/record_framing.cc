#include "input/record_framing.h"

#include <algorithm>
#include <string>

#include "base/sizes.h"
#include "input/content_stream.h"
#include "input/text_lines.h"
#include "output/input_list.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// A block stays in the L2 cache from its checksum to its check, and holds hundreds of lines.
constexpr uint64_t kTargetBlockBytes = 64 * kKiB;
constexpr uint64_t kMinBlockRecordCount = 4;

Status make_framing_error(const proto::InputFile& file, uint64_t offset_bytes,
                          std::string_view message) {
  return make_malformed_error(
      file, fmt::format("offset_bytes={}: {}", file.header_bytes() + offset_bytes, message));
}

}  // namespace

Status check_signature(const proto::InputFile& file, std::string_view head) {
  const std::optional<std::string_view> format = identify_format(head);
  if (!format || file.is_included() || !file.sorted_output_url().empty()) return absl::OkStatus();
  return make_malformed_error(
      file,
      fmt::format("offset_bytes=0: the {} is {}, not fixed-width records; {}decompress or "
                  "convert it, skip it with --exclude, or accept it with --include",
                  proto::is_compressed(file) ? "decompressed content" : "file", *format,
                  proto::is_compressed(file) ? "" : "name gzip data *.gz and zstd data *.zst, "));
}

uint64_t FramingChecker::get_block_bytes(uint32_t record_size) {
  return std::max(kMinBlockRecordCount, kTargetBlockBytes / record_size) * record_size;
}

FramingChecker::FramingChecker(const proto::InputFile& file, uint64_t offset_bytes,
                               const RecordFormat& format)
    : file_(file),
      begin_offset_bytes_(offset_bytes),
      offset_bytes_(offset_bytes),
      format_(format),
      is_automatic_(format.terminator == proto::TERMINATOR_AUTO) {}

Status FramingChecker::check_records(std::string_view records) {
  if (offset_bytes_ == begin_offset_bytes_) RS_RETURN_IF_ERROR(inspect_first_block(records));
  const uint64_t block_offset_bytes = std::exchange(offset_bytes_, offset_bytes_ + records.size());
  if (format_.terminator == proto::TERMINATOR_NONE) return absl::OkStatus();
  const std::optional<size_t> offset =
      find_misframed_record(records, format_.record_size, format_.terminator);
  if (!offset) return absl::OkStatus();
  return report_misframed_record(block_offset_bytes + *offset, records.substr(*offset));
}

Status FramingChecker::inspect_first_block(std::string_view records) {
  // The records of an output were framed by its own job, and any of them may come first.
  if (!file_.sorted_output_url().empty()) {
    if (is_automatic_) format_.terminator = proto::TERMINATOR_NONE;
    return absl::OkStatus();
  }
  const uint64_t head_bytes = get_block_bytes(format_.record_size);
  const bool is_head =
      offset_bytes_ == 0 && records.size() >= std::min(file_.size_bytes(), head_bytes);
  std::string_view head = records;
  std::string read_head;
  // The head decides for the whole file. Other intervals read it only if they resemble lines.
  const auto resembles_lines = [&] {
    const size_t line_feed_offset = records.find('\n');
    return line_feed_offset < records.size() &&
           (count_text_bytes(records.substr(0, line_feed_offset)) == line_feed_offset ||
            records.ends_with('\n'));
  };
  const bool has_head = is_head || offset_bytes_ == 0 || (is_automatic_ && resembles_lines());
  if (has_head && !is_head) {
    RS_ASSIGN_OR_RETURN(read_head, read_content(file_, 0, head_bytes));
    head = read_head;
  }
  // InputReader and check_file_head check the signature of a file that has a header.
  if (offset_bytes_ == 0 && file_.header_bytes() == 0)
    RS_RETURN_IF_ERROR(check_signature(file_, head));
  if (!is_automatic_) return absl::OkStatus();
  if (!has_head || !is_text_with_lines(head, format_.record_size))
    format_.terminator = proto::TERMINATOR_NONE;
  return absl::OkStatus();
}

Status FramingChecker::report_misframed_record(uint64_t offset_bytes,
                                               std::string_view following_bytes) {
  const std::string_view terminator = get_terminator_bytes(format_.terminator);
  const uint32_t record_size = format_.record_size;
  // If the previous record is misframed too, the fault lies earlier: find its start. In a
  // compressed file, each step would cost a pass.
  const bool may_be_earlier = offset_bytes == begin_offset_bytes_ && offset_bytes > 0;
  uint64_t begin_index = 0;
  uint64_t end_index = offset_bytes / record_size;
  std::string earlier_bytes;
  for (uint64_t index = end_index - 1;
       may_be_earlier && !proto::is_compressed(file_) && begin_index < end_index;
       index = begin_index + (end_index - begin_index) / 2) {
    RS_ASSIGN_OR_RETURN(std::string bytes,
                        read_content(file_, index * record_size, 2 * record_size));
    if (find_misframed_record(std::string_view(bytes).substr(0, record_size), record_size,
                              format_.terminator)) {
      end_index = index;
      earlier_bytes = std::move(bytes);
      following_bytes = earlier_bytes;
    } else {
      begin_index = index + 1;
    }
  }
  offset_bytes = end_index * record_size;
  RS_ASSIGN_OR_RETURN(const std::string head, read_content(file_, 0, get_block_bytes(record_size)));
  std::string cause =
      is_text_with_lines(head, record_size)
          ? describe_line_format(head, record_size)
          : "check --record-size, and whether the file is damaged or has another format";
  if (may_be_earlier && proto::is_compressed(file_)) cause += "; earlier records may be wrong too";
  if (format_.terminator != proto::TERMINATOR_AUTO) {
    return make_framing_error(
        file_, offset_bytes,
        fmt::format("the record of record_size={} does not end with {}, as --record-terminator {} "
                    "requires: {}",
                    record_size, terminator.size() == 1 ? "LF" : "CRLF",
                    output::get_terminator_name(format_.terminator), cause));
  }
  const size_t line_feed_offset = following_bytes.find('\n');
  return make_framing_error(
      file_, offset_bytes,
      fmt::format("line {}{} has {} bytes with its terminator, not record_size={}: {}. If the "
                  "records are not lines, pass --record-terminator none",
                  end_index + 1, file_.header_bytes() == 0 ? "" : " after the header",
                  line_feed_offset == std::string_view::npos
                      ? fmt::format("more than {}", following_bytes.size())
                      : std::to_string(line_feed_offset + 1),
                  record_size, cause));
}

Status check_header_signature(const proto::InputFile& file) {
  if (file.header_bytes() == 0) return absl::OkStatus();
  proto::InputFile whole_file = file;
  whole_file.set_size_bytes(file.header_bytes() + file.size_bytes());
  whole_file.clear_header_bytes();
  RS_ASSIGN_OR_RETURN(const std::string head, read_content(whole_file, 0, kSignatureBytes));
  return check_signature(file, head);
}

Status check_file_head(const proto::InputFile& file, const RecordFormat& format) {
  RS_RETURN_IF_ERROR(check_header_signature(file));
  if (proto::is_empty_file(file)) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::string head,
                      read_content(file, 0, FramingChecker::get_block_bytes(format.record_size)));
  proto::InputFile sized_file = file;
  if (file.is_size_estimated()) {
    const bool is_whole = head.size() < FramingChecker::get_block_bytes(format.record_size);
    sized_file.set_size_bytes(is_whole ? head.size() : UINT64_MAX);
  }
  return FramingChecker(sized_file, 0, format).check_records(head);
}

Status check_whole_records(const proto::InputFile& file, const RecordFormat& format) {
  if (file.size_bytes() % format.record_size == 0) return absl::OkStatus();
  return make_malformed_error(file,
                              describe_uneven_size(file, format, check_file_head(file, format)));
}

std::string describe_uneven_size(const proto::InputFile& file, const RecordFormat& format,
                                 const Status& head_status) {
  return fmt::format(
      "{}size_bytes={}{} is not a multiple of record_size={} (remainder {}): {}",
      proto::is_compressed(file) ? "decompressed " : "", file.size_bytes(),
      file.header_bytes() == 0 ? "" : fmt::format(" after header_bytes={}", file.header_bytes()),
      format.record_size, file.size_bytes() % format.record_size,
      is_malformed_input(head_status)
          ? get_input_error_cause(head_status, file)
          : "it may be truncated, or need another --header-bytes; if it holds no records, skip it "
            "with --exclude");
}

}  // namespace rangesort::input
