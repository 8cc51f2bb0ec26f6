// Decodes a text file, or a part of one, into rows. See part_boundaries.h for dividing a file.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "sort/row.h"
#include "text/file_layout.h"
#include "text/record_defect.h"
#include "text/record_parser.h"
#include "text/text_format.h"

namespace rangesort::text {

// A decoder frees its buffers after a larger record.
inline constexpr size_t kMaxSmallRecordBytes = 128 * kKiB;

// Offsets are those of the decompressed file.
struct PartOptions {
  uint64_t start_offset = 0;  // Taken to be the start of a record.
  // The part has the records that start before it. Keep the default for a file's last part.
  uint64_t limit_offset = UINT64_MAX;
  bool stops_at_ambiguity = false;  // See ambiguous_records.h.
};

// Means nothing until its start is proved: from a wrong start, a valid file has other
// records and defects.
struct PartSummary {
  uint64_t start_offset = 0;
  uint64_t end_offset = 0;  // Where the next record starts, or the file ends.
  uint64_t line_count = 0;  // The line feeds between the two.
  uint64_t row_count = 0;
  uint64_t bad_record_count = 0;
  // Bit i: some row has the key's field i, even as a null. If no part of a job sets it, the key
  // probably has a mistyped path, or the lines have another delimiter.
  uint64_t present_field_mask = 0;
  uint64_t empty_field_mask = 0;
  bool has_reached_file_end = false;
  // The record at `end_offset` stopped the decoder: it is too large, or ambiguous.
  std::optional<RecordDefect> fatal_defect;
  bool is_ambiguous = false;
  bool lacks_memory = false;  // It may be too large only for TextFormat::limit_row_bytes.

  bool operator==(const PartSummary&) const = default;
};

// Gets a part's records in file order, with their offsets. Views are valid during the call.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  // row.record is unchanged, with its terminator; FileLayout::terminator if the file lacks that.
  virtual Status add_row(const sort::RowContent& row, uint64_t offset) = 0;

  // `bytes` are exactly the file's. The defect's line_index counts from the start of the part.
  virtual Status add_bad_record(std::string_view bytes, uint64_t offset,
                                const RecordDefect& defect) = 0;
};

// The records and the summary do not depend on how the bytes are divided into chunks. Time is
// linear in the bytes. It holds one record that spans chunks, and that record's key; a larger
// record than TextFormat::max_record_bytes stops it once that many bytes have arrived.
//
// The only errors are those of the sink, after which it must not be called again. Not thread-safe.
class PartDecoder {
 public:
  // `format`, `layout` and `sink` must outlive the decoder.
  PartDecoder(const TextFormat& format, const FileLayout& layout, const PartOptions& options,
              RecordSink& sink);

  // Takes the next bytes, from start_offset on, and ignores those after the part's end. The last
  // record may extend beyond limit_offset, so continue until is_finished or the file's end.
  Status add_chunk(std::string_view chunk);

  // States that no bytes follow. The decoder is then finished.
  Status end_file();

  bool is_finished() const {
    return summary_.end_offset >= options_.limit_offset || summary_.has_reached_file_end ||
           summary_.fatal_defect.has_value();
  }

  // Returns the size so far of the record that continues in the next chunk.
  size_t get_carried_bytes() const { return carried_bytes_.size(); }

  // Requires: is_finished().
  const PartSummary& get_summary() const {
    RS_CHECK(is_finished());
    return summary_;
  }

 private:
  // Only the first `file_bytes` of `record` are in the file.
  Status end_record(std::string_view record, size_t file_bytes);
  bool has_valid_later_line(std::string_view record) const;
  void stop_at_large_record(std::string_view record_start);

  const TextFormat& format_;
  const FileLayout& layout_;
  const PartOptions options_;
  RecordSink& sink_;
  std::unique_ptr<RecordParser> parser_;
  PartSummary summary_;
  std::string carried_bytes_;       // Of the current record, if it started in an earlier chunk.
  uint64_t record_line_count_ = 0;  // Of the current record.
};

}  // namespace rangesort::text
