// Reads one range file of an external run; see partition/external_runs.h.
#pragma once

#include <atomic>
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
#include "output/source_column.h"
#include "proto/job.pb.h"
#include "sort/cut.h"
#include "sort/row.h"

namespace rangesort::worker {

// What ExternalFile::load_blocks has read. Nothing in it has been checked yet.
struct LoadedBlocks {
  uint64_t end_offset = 0;
  output::StoredBlocks stored;
  output::SourceBlocks sources;  // May lack some of the records.
};

// Offsets count units from the file's first record. Every block is checked, so any version of the
// file will do. Errors have a failure cause. Thread-safe.
class ExternalFile {
 public:
  // Gets a row and its offset, and returns whether to continue.
  using RowVisitor = std::function<bool(const sort::RowContent& row, uint64_t offset)>;

  // `format` and `file` must outlive this object. It keeps 40 bytes for each of up to
  // `cached_block_count` blocks on the heap, and shares the checksums of `previous` if it can.
  ExternalFile(const output::OutputFormat& format, const proto::InputFile& file, uint32_t run_id,
               uint64_t cached_block_count, const ExternalFile* previous = nullptr);

  const proto::SortedRange& get_range() const { return file_.sorted_range(); }

  // Returns `offset`, or else the nearest block boundary below it that is above `min_offset`.
  uint64_t round_to_block(uint64_t offset, uint64_t min_offset) const;

  // `workspace` holds kExternalWorkspaceBytes. A larger one makes fewer requests. Unless `loaded`
  // is null, it has the units.
  Status read_units(uint64_t offset, std::span<std::byte> units, std::span<std::byte> workspace,
                    const LoadedBlocks* loaded) const;

  // Reads as many of the blocks of `offsets` as fit in `buffer`, which holds at least one, and
  // their sources at the same time. Requires: `offsets` is not empty.
  Result<LoadedBlocks> load_blocks(output::RecordInterval offsets, bool loads_sources,
                                   std::span<std::byte> buffer) const;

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
  // Makes no request if `loaded`, which may be null, has them. Requires: the range has `sources`.
  Status read_sources(uint64_t first_record_index, std::span<uint32_t> source_indexes,
                      const LoadedBlocks* loaded) const;

  // Returns kDataLoss.
  Status make_corruption_error(std::string_view problem) const;

 private:
  friend class ExternalFileSearch;

  // Reads the seek table and the checksums together, unless it has done so before.
  Status fetch_metadata(uint64_t offset) const;
  Result<output::SourceBlocks> locate_sources(output::RecordInterval blocks) const;
  Status describe_error(const Status& status) const;

  const output::OutputFormat& format_;
  const proto::InputFile& file_;
  const uint32_t run_id_;
  const uint32_t unit_size_;
  const uint64_t header_bytes_;
  const uint64_t cached_block_count_;
  std::shared_ptr<output::ChecksumFileReader> checksums_;
  output::RangeReader reader_;
  mutable std::atomic<bool> needs_metadata_;
};

}  // namespace rangesort::worker
