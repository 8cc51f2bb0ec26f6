// Checks that the bytes of an input file are records of the job's size. See docs/input.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"
#include "input/file_signature.h"
#include "input/input_errors.h"
#include "proto/job.pb.h"

namespace rangesort::input {

struct RecordFormat {
  uint32_t record_size = 0;
  proto::RecordTerminator terminator = proto::TERMINATOR_AUTO;
  bool is_text = false;  // The records are its bytes, and only unwritten ones are an error.
};

inline constexpr RecordFormat kTextBytes = {1, proto::TERMINATOR_NONE, true};

// Checks consecutive records of one file. Errors are kInvalidArgument with the path, the offset and
// the likely cause, or those of the occasional read of the file's start.
class FramingChecker {
 public:
  // The size of the `records` that check_records expects, unless the interval ends before.
  static uint64_t get_block_bytes(uint32_t record_size);

  // `file` must outlive the checker.
  FramingChecker(const proto::InputFile& file, uint64_t offset_bytes, const RecordFormat& format)
      : file_(file), offset_bytes_(offset_bytes), format_(format) {}

  // Checks the whole records that follow those of the previous call.
  Status check_records(std::string_view records);

 private:
  // Checks the signature, and decides whether TERMINATOR_AUTO applies.
  Status inspect_first_block(std::string_view records);
  Status check_structure(std::string_view head) const;
  // Refuses a file whose zeros in `records` may be unwritten.
  Status check_preallocation(uint64_t offset_bytes, std::string_view records);
  Status check_extents();
  Status report_misframed_record(uint64_t offset_bytes, std::string_view following_bytes);

  const proto::InputFile& file_;
  uint64_t offset_bytes_;
  RecordFormat format_;
  bool is_first_block_ = true;
  bool has_checked_extents_ = false;
  // check_extents sets these two.
  bool may_hide_holes_ = false;
  uint64_t unpadded_bytes_ = 0;
};

// Refuses a file whose content, header included, starts with a `head` that identify_format knows.
Status check_signature(const proto::InputFile& file, std::string_view head,
                       std::string_view expected_content = "fixed-width records");

// Reads the header of `file`, if it has one, and checks its signature.
Status check_header_signature(const proto::InputFile& file);

// Reads the start of `file` and checks it as a map would. Its size may be unknown. A size that is
// not whole records is always an error, whose likely cause the start may show.
Status check_file_head(const proto::InputFile& file, const RecordFormat& format);

// The size of `file` is not whole records. `head_status` may give the cause.
Status make_size_error(const proto::InputFile& file, const RecordFormat& format,
                       const Status& head_status = {});

}  // namespace rangesort::input
