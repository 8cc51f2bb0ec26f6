#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "fetch/delivered_runs.h"
#include "run/block_codec.h"

namespace rangesort::fetch {

// By run id: each run's records in one window.
using SliceList = std::vector<std::span<const std::byte>>;

// The memory of adjacent windows that are fetched together. A batch of one window decodes blocks
// on arrival. A batch of several verifies and keeps the blocks, and decodes one window at a time.
class Batch {
 public:
  struct Shape {
    uint64_t seal_hash = 0;
    std::span<const uint64_t> run_names;  // By run id. They outlive the batch.
    uint32_t record_size =
        0;  // 1 for rows, whose bytes count as records; see sort/record_format.h.
    std::vector<uint64_t> record_counts;  // By window; at least one.
    uint64_t max_count_error = 0;         // Of each of them, and of their sum.
    // Each record of a window then takes four more bytes of the memory. Not for rows.
    bool keeps_source_offsets = false;
  };

  // What a batch of several windows needs for each window of each run, besides the blocks.
  static constexpr size_t kBytesPerSlice = 24;

  // The memory for source offsets is rounded up to this.
  static constexpr size_t kSourceOffsetAlignment = 64;

  // `memory` is 8-byte aligned, holds the largest window with its error, and outlives the batch.
  static std::unique_ptr<Batch> create(Shape shape, std::span<std::byte> memory);

  virtual ~Batch() = default;

  const Shape& get_shape() const { return shape_; }
  uint64_t get_record_count() const { return record_count_; }
  DeliveredRuns& get_delivered_runs() { return delivered_runs_; }
  // Includes the records of repeated fetches.
  uint64_t get_received_count() const { return received_count_; }

  // If the blocks have exceeded the memory, returns their size divided by that of their records.
  virtual std::optional<double> get_overflow_fraction() const { return std::nullopt; }

  // Starts or restarts the slice of a run. `window_ends` has, for each window, the number of the
  // slice's records up to the end of that window, and does not decrease. Returns kOutOfRange if
  // these contradict the shape or an earlier fetch, or after an overflow.
  virtual Status start_slice(uint32_t run_id, std::span<const uint64_t> window_ends) = 0;

  // Adds the block after the first `record_offset` records of a started slice, within which it
  // ends. Returns kDataLoss if it is corrupt, and kOutOfRange after an overflow. `workspace` holds
  // kCodecWorkspaceBytes.
  Status add_block(std::span<const std::byte> block, const run::BlockHeader& header,
                   uint32_t run_id, const run::BlockAddress& address, uint64_t record_offset,
                   std::span<std::byte> workspace);

  // Returns kDataLoss unless the slices match the shape. Requires that all are delivered.
  Status check_record_counts() const;
  // Returns the exact size of a window. Requires: check_record_counts has succeeded.
  virtual uint64_t count_records(size_t window_index) const = 0;

  // Returns the slices of a window, which are valid until the next call. Windows are fastest to
  // read in order. Requires: check_record_counts has succeeded, and `workspace` holds
  // kCodecWorkspaceBytes.
  virtual Result<SliceList> read_window(size_t window_index, std::span<std::byte> workspace) = 0;

  // Returns the source offsets of a run's slice in the last window that was read, or null if they
  // are all 0 or are not kept.
  const uint32_t* get_source_offsets(uint32_t run_id) const {
    return source_offsets_.empty() ? nullptr : source_offsets_[run_id];
  }

  // Returns memory that the batch does not need. Requires: check_record_counts has succeeded.
  virtual std::span<std::byte> get_unused_memory() const = 0;

 protected:
  explicit Batch(Shape shape);

  virtual Status store_block(std::span<const std::byte> block, uint32_t run_id,
                             const run::BlockAddress& address, uint64_t record_offset,
                             std::span<std::byte> workspace) = 0;

  // Takes the memory for the source offsets of `record_count` records, if they are kept.
  void allocate_source_offsets(uint64_t record_count, std::span<std::byte>& memory);
  // Decodes the offsets of `record_count` records from a block's `first_row`. They follow
  // `record_offset` earlier ones of a slice, which follows `slice_offset` records in memory.
  void store_source_offsets(std::span<const std::byte> block, const run::BlockHeader& header,
                            size_t first_row, size_t record_count, uint32_t run_id,
                            uint64_t slice_offset, uint64_t record_offset);

  const Shape shape_;
  std::vector<uint32_t*> source_offsets_;  // By run id.

 private:
  const uint64_t record_count_;
  uint32_t* offset_memory_ = nullptr;
  DeliveredRuns delivered_runs_;
  uint64_t received_count_ = 0;
};

}  // namespace rangesort::fetch
