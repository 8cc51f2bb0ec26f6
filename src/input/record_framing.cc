#include "input/record_framing.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <string>

#include "base/sizes.h"
#include "input/file_signature.h"
#include "input/text_lines.h"
#include "output/input_list.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

constexpr char kMalformedPayload[] = "rangesort/malformed_input";

// A block stays in the L2 cache from its checksum to its check, and holds hundreds of lines.
constexpr uint64_t kTargetBlockBytes = 64 * kKiB;
constexpr uint64_t kMinBlockRecordCount = 4;

Status make_malformed_error(const proto::InputFile& file, uint64_t offset_bytes,
                            std::string_view message) {
  Status status = make_error(StatusCode::kInvalidArgument, "input={}: offset_bytes={}: {}",
                             file.url(), file.header_bytes() + offset_bytes, message);
  status.SetPayload(kMalformedPayload, absl::Cord());
  return attach_path(std::move(status), file.url());
}

// Returns fewer than `size_bytes` at the end of the file.
Result<std::string> read_bytes(const proto::InputFile& file, uint64_t offset_bytes,
                               uint64_t size_bytes) {
  std::string bytes(std::min(size_bytes, file.size_bytes() - offset_bytes), '\0');
  RS_RETURN_IF_ERROR(
      storage::read_file_range(file, offset_bytes, std::as_writable_bytes(std::span(bytes))));
  return bytes;
}

// Requires: `file` has no header.
Status check_signature(const proto::InputFile& file, std::string_view head) {
  if (!has_signature(head)) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::string long_head, read_bytes(file, 0, kFormatSampleBytes));
  std::string tail = long_head;
  if (long_head.size() < file.size_bytes()) {
    RS_ASSIGN_OR_RETURN(
        tail, read_bytes(file, file.size_bytes() - kFormatSampleBytes, kFormatSampleBytes));
  }
  const std::optional<std::string_view> format =
      identify_format({long_head, tail, file.size_bytes()});
  if (!format) return absl::OkStatus();
  return make_malformed_error(
      file, 0,
      fmt::format("the file is {}, not fixed-width records; decompress or convert it, or skip it "
                  "with --exclude",
                  *format));
}

// Reads the last byte of the file only if that decides.
Result<bool> has_text_lines(const proto::InputFile& file, std::string_view head,
                            uint32_t record_size) {
  if (!is_text_with_lines(head, record_size, /*ends_with_line_feed=*/true)) return false;
  if (is_text_with_lines(head, record_size)) return true;
  RS_ASSIGN_OR_RETURN(const std::string last_byte, read_bytes(file, file.size_bytes() - 1, 1));
  return last_byte == "\n";
}

}  // namespace

bool is_malformed_input(const Status& status) {
  return status.GetPayload(kMalformedPayload).has_value();
}

uint64_t FramingChecker::get_block_bytes(uint32_t record_size) {
  return std::max(kMinBlockRecordCount, kTargetBlockBytes / record_size) * record_size;
}

FramingChecker::FramingChecker(const proto::InputFile& file, uint64_t offset_bytes,
                               const RecordFormat& format)
    : file_(file),
      begin_offset_bytes_(offset_bytes),
      offset_bytes_(offset_bytes),
      format_(format) {}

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
  const bool is_automatic = format_.terminator == proto::TERMINATOR_AUTO;
  // The records of an output were framed by its own job, and any of them may come first.
  if (!file_.sorted_output_url().empty()) {
    if (is_automatic) format_.terminator = proto::TERMINATOR_NONE;
    return absl::OkStatus();
  }
  const uint64_t head_bytes = std::min(file_.size_bytes(), get_block_bytes(format_.record_size));
  const bool is_head = offset_bytes_ == 0 && records.size() >= head_bytes;
  std::string_view head = records;
  std::string read_head;
  // The head decides for the whole file. Other intervals read it only if they resemble lines.
  const auto resembles_lines = [&] {
    const size_t line_feed_offset = records.find('\n');
    return line_feed_offset < records.size() &&
           (count_text_bytes(records.substr(0, line_feed_offset)) == line_feed_offset ||
            records.ends_with('\n'));
  };
  const bool has_head = is_head || offset_bytes_ == 0 || (is_automatic && resembles_lines());
  if (has_head && !is_head) {
    RS_ASSIGN_OR_RETURN(read_head, read_bytes(file_, 0, head_bytes));
    head = read_head;
  }
  if (offset_bytes_ == 0 && file_.header_bytes() == 0)
    RS_RETURN_IF_ERROR(check_signature(file_, head));
  if (!is_automatic) return absl::OkStatus();
  // A small file that is framed correctly needs no classification.
  bool needs_check =
      has_head && (head.size() < file_.size_bytes() ||
                   find_misframed_record(head, format_.record_size, format_.terminator));
  if (needs_check) {
    RS_ASSIGN_OR_RETURN(needs_check, has_text_lines(file_, head, format_.record_size));
  }
  if (!needs_check) format_.terminator = proto::TERMINATOR_NONE;
  return absl::OkStatus();
}

Status FramingChecker::report_misframed_record(uint64_t offset_bytes,
                                               std::string_view following_bytes) {
  const std::string_view terminator = get_terminator_bytes(format_.terminator);
  const uint32_t record_size = format_.record_size;
  // If the previous record is misframed too, the fault lies earlier: find its start.
  uint64_t begin_index = 0;
  uint64_t end_index = offset_bytes / record_size;
  std::string earlier_bytes;
  for (uint64_t index = end_index - 1;
       offset_bytes == begin_offset_bytes_ && begin_index < end_index;
       index = begin_index + (end_index - begin_index) / 2) {
    RS_ASSIGN_OR_RETURN(std::string bytes, read_bytes(file_, index * record_size, 2 * record_size));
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
  RS_ASSIGN_OR_RETURN(const std::string head, read_bytes(file_, 0, get_block_bytes(record_size)));
  RS_ASSIGN_OR_RETURN(const bool has_lines, has_text_lines(file_, head, record_size));
  const std::string cause =
      has_lines ? describe_line_format(head, record_size)
                : "check --record-size, and whether the file is damaged or has another format";
  if (format_.terminator != proto::TERMINATOR_AUTO) {
    return make_malformed_error(
        file_, offset_bytes,
        fmt::format("the record of record_size={} does not end with {}, as --record-terminator {} "
                    "requires: {}",
                    record_size, terminator.size() == 1 ? "LF" : "CRLF",
                    output::get_terminator_name(format_.terminator), cause));
  }
  const size_t line_feed_offset = following_bytes.find('\n');
  return make_malformed_error(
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
  const proto::InputFile whole_file = storage::make_input_file(storage::make_file_info(file));
  RS_ASSIGN_OR_RETURN(const std::string head, read_bytes(whole_file, 0, kSignatureBytes));
  return check_signature(whole_file, head);
}

Status check_file_head(const proto::InputFile& file, const RecordFormat& format) {
  RS_RETURN_IF_ERROR(check_header_signature(file));
  if (file.size_bytes() == 0) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::string head,
                      read_bytes(file, 0, FramingChecker::get_block_bytes(format.record_size)));
  return FramingChecker(file, 0, format).check_records(head);
}

}  // namespace rangesort::input
