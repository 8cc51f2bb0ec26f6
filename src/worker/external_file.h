// Reads and searches one range file of an external run; see partition/external_runs.h.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "base/status.h"
#include "output/output_format.h"
#include "output/range_reader.h"
#include "proto/job.pb.h"
#include "sort/cut.h"
#include "sort/row.h"

namespace rangesort::worker {

// Offsets count units from the file's first record. Every block is checked, so any version of the
// file will do. Errors have a failure cause. Not thread-safe.
class ExternalFile {
 public:
  // Gets a row and its offset, and returns whether to continue.
  using RowVisitor = std::function<bool(const sort::RowContent& row, uint64_t offset)>;

  // `format` and `file` must outlive this object. It keeps 24 bytes for each of up to
  // `cached_block_count` blocks on the heap, and shares the checksums of `previous` if it can.
  ExternalFile(const output::OutputFormat& format, const proto::InputFile& file, uint32_t run_id,
               uint64_t cached_block_count, const ExternalFile* previous = nullptr);

  const proto::SortedRange& get_range() const { return file_.sorted_range(); }

  // Returns `offset`, or else the nearest block boundary below it that is above `min_offset`.
  uint64_t round_to_block(uint64_t offset, uint64_t min_offset) const;

  // `workspace` holds kExternalWorkspaceBytes. A larger one makes fewer requests.
  Status read_units(uint64_t offset, std::span<std::byte> units,
                    std::span<std::byte> workspace) const;

  // Visits the whole rows in `bytes`, which start at the row at `offset`. Returns the offset of the
  // first that is incomplete, or for which `visit_row` has returned false.
  Result<uint64_t> visit_rows(std::span<const std::byte> bytes, uint64_t offset,
                              const RowVisitor& visit_row) const;

  bool is_left_of_cut(const sort::RowContent& row, uint64_t offset, const sort::Cut& cut) const {
    return sort::is_left_of_cut(row.key, run_id_, get_range().first_ordinal() + offset, cut);
  }
  // `records` have a fixed width, and start at `offset`.
  uint64_t count_left_records(std::span<const std::byte> records, uint64_t offset,
                              const sort::Cut& cut) const;

  // Returns the offset and the index of the first record that starts in the block of `offset`.
  // Requires: the format is text, and a record starts at `offset`.
  Result<std::pair<uint64_t, uint64_t>> locate_block_start(uint64_t offset) const;
  // Requires: the range has `sources`.
  Status read_sources(uint64_t first_record_index, std::span<uint32_t> source_indexes) const;

  // Returns kDataLoss.
  Status make_corruption_error(std::string_view problem) const;

 private:
  friend class ExternalFileSearch;

  Status describe_error(const Status& status) const;

  const output::OutputFormat& format_;
  const proto::InputFile& file_;
  const uint32_t run_id_;
  const uint32_t unit_size_;
  const uint64_t header_bytes_;
  std::shared_ptr<output::ChecksumFileReader> checksums_;
  output::RangeReader reader_;
};

// Keeps the block that it has last read, so that searches in increasing order read each once.
class ExternalFileSearch {
 public:
  // Both arguments must outlive this object. `workspace` holds kExternalWorkspaceBytes.
  ExternalFileSearch(const ExternalFile& file, std::span<std::byte> workspace);

  // Returns two offsets of records, or of the file's end, that enclose the number of units left of
  // `cut`. They are equal if `is_exact`, and otherwise at most two blocks apart. A row is on the
  // side of its first byte. Requires: `cut` is not below that of an earlier call.
  Result<output::RecordInterval> locate_cut(const sort::Cut& cut, bool is_exact);

  // Returns the key, as in a cut, of the record that holds the unit at `offset`.
  Result<std::string> read_key(uint64_t offset);

 private:
  output::RecordInterval locate_by_samples(const sort::Cut& cut) const;
  Result<uint64_t> find_first_record(uint64_t offset) const;
  Result<std::span<const std::byte>> load_block(uint64_t offset);

  const ExternalFile& file_;
  const std::span<std::byte> workspace_;
  proto::KeySamples samples_;
  output::RecordInterval loaded_units_;
  std::span<const std::byte> loaded_bytes_;
  uint64_t min_cut_offset_ = 0;
  uint64_t last_row_offset_ = 0;  // Of read_key.
};

}  // namespace rangesort::worker
