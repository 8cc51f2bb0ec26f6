// Decodes the extents of text files once and in order, and digests them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/sizes.h"
#include "base/status.h"
#include "input/read_options.h"
#include "proto/job.pb.h"
#include "sort/row.h"
#include "storage/extents.h"
#include "text/text_schema.h"

namespace rangesort::input {

// Rejected records travel in a map's result. This limit, which includes their messages, applies to
// each file, and to each read of several files.
inline constexpr uint64_t kMaxRejectedBytesPerFile = 4 * kMiB;

// The limits on the bad records of one file. The seal applies them to all its parts together. A map
// applies them to its part, which only finds some of the same files earlier.
class RejectionLimits {
 public:
  explicit RejectionLimits(uint64_t max_count) : max_count_(max_count) {}

  // Counts the file's next bad record. If that makes the file bad, returns false and adds the
  // reason to the record's message.
  bool try_add_record(proto::BadRecord& record, uint64_t content_bytes);
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  uint64_t max_count_;
  uint64_t count_ = 0;
  uint64_t size_bytes_ = 0;
};

// An error of any method ends the read.
class TextConsumer {
 public:
  virtual ~TextConsumer() = default;

  // `hash` is XXH3-64 of row.record. The views are valid during the call.
  virtual Status add_row(const sort::RowContent& row, uint64_t hash) = 0;

  // As ReadCallbacks::end_extent. If a record has stopped the decoder, `content.text_part` has its
  // fatal_defect, and `lacks_memory` is as in text::PartSummary.
  virtual Status end_extent(int extent_index, proto::MappedSplit::Content content,
                            const Status& status, bool lacks_memory) = 0;

  // Until the next row or extent, the reader may keep `size_bytes` on the heap for a large record.
  virtual Status reserve_heap(uint64_t /*size_bytes*/) { return {}; }
  // Tells whether the reader now computes, or waits for bytes.
  virtual void set_decoding(bool /*is_decoding*/) {}
  // As in ReadCallbacks.
  virtual Status set_progress(double /*fraction*/) { return {}; }
};

struct TextReadOptions {
  DecompressionMemory memory;
  bool checks_hashes = false;         // As in ReadOptions.
  uint64_t max_bad_record_count = 0;  // In each extent.
  bool skips_bad_records = false;     // Any number of them, without recording them.
  // Applies to new input that --include does not name; see text/ambiguous_records.h.
  bool refuses_ambiguous_records = false;
  // Where the first record of a part starts, in place of the guess.
  std::optional<uint64_t> record_start_offset;
  proto::SampleRates sample_rates;
};

// `extents` are whole files, or one part of a raw file. The start of a part other than the first is
// a guess, so its records and defects are real only if its predecessor has ended there. `buffer`
// holds the bytes of one read.
Status read_text_extents(const storage::ExtentList& extents, const text::RecordSyntax& syntax,
                         const TextReadOptions& options, std::span<std::byte> buffer,
                         TextConsumer& consumer);

// Returns "line=L column=C: MESSAGE". `first_line` is the number of the first line of its part.
std::string describe_bad_record(const proto::BadRecord& record, uint64_t first_line);

// Whether `file` is neither the range of an output nor named by --include.
bool needs_plausibility_checks(const proto::InputFile& file);

// Returns the end of a message that such a check gives.
std::string advise_inclusion(const proto::InputFile& file);

// Whether `options` follow that advice. A glob or a directory may be included for another reason.
bool is_included_by_name(const proto::InputOptions& options, const proto::InputFile& file);

}  // namespace rangesort::input
