#include "input/record_framing.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/s3_url.h"
#include "base/sizes.h"
#include "input/content_stream.h"
#include "input/described_files.h"
#include "input/other_framing.h"
#include "input/text_lines.h"
#include "output/input_list.h"
#include "proto/input_file.h"
#include "storage/extents.h"
#include "storage/unwritten_extents.h"

namespace rangesort::input {
namespace {

// A block stays in the L2 cache from its checksum to its check, and holds hundreds of lines.
constexpr uint64_t kTargetBlockBytes = 64 * kKiB;
constexpr uint64_t kMinBlockRecordCount = 4;
constexpr uint64_t kPageBytes = 4 * kKiB;
constexpr uint64_t kMinFinalZeroBytes = 32;  // Fewer may be numbers.

Status make_framing_error(const proto::InputFile& file, uint64_t offset_bytes,
                          std::string_view message) {
  return make_malformed_error(
      file, fmt::format("offset_bytes={}: {}", file.header_bytes() + offset_bytes, message));
}

// Whether `bytes`, or the part of some page that lies in them from its start, holds only zeros.
bool has_zero_page(uint64_t file_offset, std::string_view bytes) {
  for (uint64_t index = -file_offset % kPageBytes; index < bytes.size(); index += kPageBytes) {
    if (bytes.substr(index, kPageBytes).find_first_not_of('\0') == std::string_view::npos) {
      return true;
    }
  }
  return !bytes.empty() && bytes.find_first_not_of('\0') == std::string_view::npos;
}

// Returns the size of `file` without the zeros with which its records may end. A sparse copy of a
// complete file ends with a hole whenever its last block has only those.
Result<uint64_t> find_unpadded_size(const proto::InputFile& file, uint32_t record_size) {
  if (file.trailer_bytes() > 0) return proto::get_stored_bytes(file);
  RS_ASSIGN_OR_RETURN(const std::string head,
                      read_content(file, 0, FramingChecker::get_block_bytes(record_size)));
  uint64_t padding_bytes = 0;
  // The last record may be unfinished.
  for (size_t end = record_size; end < head.size(); end += record_size) {
    const size_t last_index = head.find_last_not_of('\0', end - 1);
    if (last_index == std::string::npos || last_index < end - record_size) break;
    padding_bytes = std::max<uint64_t>(padding_bytes, end - 1 - last_index);
  }
  return proto::get_stored_bytes(file) - padding_bytes;
}

bool is_zeros(std::string_view bytes) { return bytes.find_first_not_of('\0') == bytes.npos; }

std::string_view get_suffix(std::string_view bytes, size_t max_bytes) {
  return bytes.substr(bytes.size() - std::min(bytes.size(), max_bytes));
}

Status make_zeros_error(const proto::InputFile& file, uint64_t file_offset,
                        std::string_view cause) {
  return make_malformed_error(
      file, fmt::format("offset_bytes={}: {}, so it may be preallocated and unwritten; finish its "
                        "upload, skip it with --exclude, or accept its zeros with --include or a "
                        "checksum file",
                        file_offset, cause));
}

// Where holes are hidden, each page of zeros may be one. It counts if it starts in `records`, which
// are at `file_offset`, and is no padding: the zeros reach through a whole record, or are the last
// page and start before `unpadded_bytes`.
Status check_zero_pages(const proto::InputFile& file, uint32_t record_size, uint64_t file_offset,
                        std::string_view records, uint64_t unpadded_bytes) {
  const uint64_t stored_bytes = proto::get_stored_bytes(file);
  for (uint64_t index = -file_offset % kPageBytes; index < records.size(); index += kPageBytes) {
    const uint64_t page_offset = file_offset + index;
    if (page_offset >= unpadded_bytes || !is_zeros(records.substr(index, kPageBytes))) continue;
    const uint64_t start = index - index % record_size;
    const uint64_t record_end =
        start + (is_zeros(records.substr(start, record_size)) ? 1 : 2) * uint64_t{record_size};
    const uint64_t end =
        std::min(stored_bytes - file_offset, std::max(record_end, index + kPageBytes));
    std::string rest(end - std::min<uint64_t>(end, records.size()), '\0');
    if (!is_zeros(records.substr(index, end - index))) continue;
    if (!rest.empty()) {
      RS_RETURN_IF_ERROR(storage::read_stored_range(file, file_offset + records.size(),
                                                    std::as_writable_bytes(std::span(rest))));
    }
    if (is_zeros(rest)) {
      return make_zeros_error(file, page_offset,
                              "this page has only zeros, and its file system shows no holes");
    }
  }
  return absl::OkStatus();
}

// An upload that lacks only the rest of its last page has no hole on any file system. `records` are
// the last ones of `file`.
Status check_final_zeros(const proto::InputFile& file, uint32_t record_size,
                         std::string_view records) {
  const uint64_t zero_bytes = round_up(kMinFinalZeroBytes, record_size);
  const uint64_t stored_bytes = proto::get_stored_bytes(file);
  const uint64_t last_page_bytes = (stored_bytes - 1) % kPageBytes + 1;
  if (file.trailer_bytes() > 0 || zero_bytes >= last_page_bytes ||
      !is_zeros(get_suffix(records, zero_bytes))) {
    return absl::OkStatus();
  }
  std::string page(last_page_bytes, '\0');
  RS_RETURN_IF_ERROR(storage::read_stored_range(file, stored_bytes - page.size(),
                                                std::as_writable_bytes(std::span(page))));
  if (is_zeros(page) || !is_zeros(get_suffix(page, zero_bytes))) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::string head,
                      read_content(file, 0, FramingChecker::get_block_bytes(record_size)));
  // A file that has such records before other ones uses them as filler.
  const size_t content_bytes = head.find_last_not_of('\0') + 1;
  for (size_t start = 0; start < content_bytes; start += record_size) {
    if (is_zeros(std::string_view(head).substr(start, record_size))) return absl::OkStatus();
  }
  return make_zeros_error(file, stored_bytes - zero_bytes,
                          "the file ends with a record of zeros, unlike those at its start");
}

Status check_description(const proto::InputFile& file, std::string_view head) {
  if (file.is_included()) return absl::OkStatus();
  RS_ASSIGN_OR_RETURN(const std::optional<std::string> url, find_described_file(file.url(), head));
  if (!url) return absl::OkStatus();
  return make_malformed_error(
      file,
      fmt::format("its start names the file {}, which indicates a description of other files; "
                  "skip it with --exclude, or sort it with --include",
                  *url));
}

Status check_first_block(const proto::InputFile& file, const RecordFormat& format) {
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

}  // namespace

Status check_signature(const proto::InputFile& file, std::string_view head,
                       std::string_view expected_content) {
  const std::optional<std::string_view> format = identify_format(head);
  if (!format || file.is_included() || !file.sorted_output_url().empty()) return absl::OkStatus();
  return make_malformed_error(
      file,
      fmt::format("offset_bytes=0: the {} is {}, not {}; {}decompress or "
                  "convert it, skip it with --exclude, or accept it with --include",
                  proto::is_compressed(file) ? "decompressed content" : "file", *format,
                  expected_content,
                  proto::is_compressed(file) ? "" : "name gzip data *.gz and zstd data *.zst, "));
}

uint64_t FramingChecker::get_block_bytes(uint32_t record_size) {
  return std::max(kMinBlockRecordCount, kTargetBlockBytes / record_size) * record_size;
}

Status FramingChecker::check_records(std::string_view records) {
  if (std::exchange(is_first_block_, false)) RS_RETURN_IF_ERROR(inspect_first_block(records));
  const uint64_t block_offset_bytes = std::exchange(offset_bytes_, offset_bytes_ + records.size());
  RS_RETURN_IF_ERROR(check_preallocation(block_offset_bytes, records));
  if (format_.terminator == proto::TERMINATOR_NONE) return absl::OkStatus();
  const std::optional<size_t> offset =
      find_misframed_record(records, format_.record_size, format_.terminator);
  if (!offset) return absl::OkStatus();
  return report_misframed_record(block_offset_bytes + *offset, records.substr(*offset));
}

Status FramingChecker::inspect_first_block(std::string_view records) {
  const bool is_automatic = format_.terminator == proto::TERMINATOR_AUTO;
  // The records of an output were framed by its own job, and any of them may come first.
  if (!file_.sorted_output_url().empty() || format_.is_text) {
    if (is_automatic) format_.terminator = proto::TERMINATOR_NONE;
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
           (is_padded_text(records.substr(0, line_feed_offset)) || records.ends_with('\n'));
  };
  const bool has_head = is_head || offset_bytes_ == 0 || (is_automatic && resembles_lines());
  if (has_head && !is_head) {
    RS_ASSIGN_OR_RETURN(read_head, read_content(file_, 0, head_bytes));
    head = read_head;
  }
  // InputReader and check_file_head check the signature of a file that has a header.
  if (offset_bytes_ == 0 && file_.header_bytes() == 0)
    RS_RETURN_IF_ERROR(check_signature(file_, head));
  if (offset_bytes_ == 0) RS_RETURN_IF_ERROR(check_description(file_, head));
  if (!is_automatic) return absl::OkStatus();
  if (has_head && is_text_with_lines(head, format_.record_size)) return absl::OkStatus();
  format_.terminator = proto::TERMINATOR_NONE;
  return offset_bytes_ == 0 && !file_.is_included() ? check_structure(head) : absl::OkStatus();
}

// Only --include works in every command: a late file and `verify` use a recorded terminator.
Status FramingChecker::check_structure(std::string_view head) const {
  if (has_several_lines_in_each_record(head, format_.record_size)) {
    return make_framing_error(
        file_, 0,
        fmt::format("{}. If the records are not lines, accept the file with --include",
                    describe_line_format(head, format_.record_size)));
  }
  const std::optional<OtherFraming> framing = find_other_framing(head, format_.record_size);
  if (!framing) return absl::OkStatus();
  const std::string structure =
      framing->period_bytes == 0
          ? "lines of several sizes"
          : fmt::format("{} of period_bytes={}", framing->has_lines ? "lines" : "a structure",
                        framing->period_bytes);
  return make_framing_error(
      file_, 0,
      fmt::format("its start has {}, not record_size={}; check --record-size, and whether records "
                  "have a prefix or a line end. If the size is right, accept the file with "
                  "--include",
                  structure, format_.record_size));
}

Status FramingChecker::check_preallocation(uint64_t offset_bytes, std::string_view records) {
  if (file_.is_included() || !file_.sorted_output_url().empty() ||
      !file_.expected_hashes().empty() || proto::is_compressed(file_) || is_s3_url(file_.url())) {
    return absl::OkStatus();
  }
  const uint64_t file_offset = file_.header_bytes() + offset_bytes;
  if (has_zero_page(file_offset, records)) {
    if (!std::exchange(has_checked_extents_, true)) RS_RETURN_IF_ERROR(check_extents());
    if (may_hide_holes_) {
      RS_RETURN_IF_ERROR(
          check_zero_pages(file_, format_.record_size, file_offset, records, unpadded_bytes_));
    }
  }
  if (offset_bytes + records.size() < file_.size_bytes()) return absl::OkStatus();
  return check_final_zeros(file_, format_.record_size, records);
}

Status FramingChecker::check_extents() {
  RS_ASSIGN_OR_RETURN(unpadded_bytes_, find_unpadded_size(file_, format_.record_size));
  may_hide_holes_ = storage::may_hide_holes(file_.url());
  storage::FileInfo unpadded_file = storage::make_file_info(file_);
  unpadded_file.size_bytes = unpadded_bytes_;
  const auto unwritten_offset = storage::find_unwritten_offset(unpadded_file);
  // A read tells an outage or a changed file from an unreadable one.
  if (!unwritten_offset.ok()) RS_RETURN_IF_ERROR(storage::check_readable(file_));
  RS_RETURN_IF_ERROR(unwritten_offset.status());
  if (!unwritten_offset->has_value()) return absl::OkStatus();
  return make_malformed_error(
      file_,
      fmt::format("offset_bytes={}: the file is preallocated or sparse, so this part may be "
                  "unwritten; finish its upload, skip it with --exclude, or accept its zeros "
                  "with --include or a checksum file",
                  **unwritten_offset));
}

// Later splits of the file may fail too. The job reports the failure of the first.
Status FramingChecker::report_misframed_record(uint64_t offset_bytes,
                                               std::string_view following_bytes) {
  const std::string_view terminator = get_terminator_bytes(format_.terminator);
  const uint32_t record_size = format_.record_size;
  RS_ASSIGN_OR_RETURN(const std::string head, read_content(file_, 0, get_block_bytes(record_size)));
  const std::string cause =
      is_text_with_lines(head, record_size)
          ? describe_line_format(head, record_size)
          : "check --record-size, and whether the file is damaged or has another format";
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
                  offset_bytes / record_size + 1,
                  file_.header_bytes() == 0 ? "" : " after the header",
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
  const Status status = check_first_block(file, format);
  return file.size_bytes() % format.record_size == 0 ? status
                                                     : make_size_error(file, format, status);
}

Status make_size_error(const proto::InputFile& file, const RecordFormat& format,
                       const Status& head_status) {
  const std::string message = fmt::format(
      "{}size_bytes={}{}{} is not a multiple of record_size={} (remainder {}): {}",
      proto::is_compressed(file) ? "decompressed " : "", file.size_bytes(),
      file.header_bytes() == 0 ? "" : fmt::format(" after header_bytes={}", file.header_bytes()),
      file.trailer_bytes() == 0 ? ""
                                : fmt::format(" before trailer_bytes={}", file.trailer_bytes()),
      format.record_size, file.size_bytes() % format.record_size,
      is_malformed_input(head_status) ? get_input_error_cause(head_status, file)
                                      : "it may be truncated, or need another --header-bytes or "
                                        "--trailer-bytes; if it holds no records, skip it "
                                        "with --exclude");
  return make_malformed_error(file, message);
}

}  // namespace rangesort::input
