// The key index of a run: the normalized keys of every stride-th record. It estimates the position
// of a cut without reading a block. See journal/rebalancing-at-scale.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "base/sizes.h"
#include "base/status.h"
#include "run/run_index_cache.h"
#include "sort/cut.h"
#include "sort/record_layout.h"

namespace rangesort::run {

// The ordinals that are congruent to `seed` modulo `stride`, a power of two. They include those of
// every larger stride. Seeds differ between runs, so that their rounding errors are independent.
struct OrdinalSequence {
  uint64_t seed = 0;
  uint64_t stride = 1;

  uint64_t get_ordinal(uint64_t index) const { return seed % stride + index * stride; }
  uint64_t count_ordinals_below(uint64_t ordinal) const {
    return (ordinal + stride - 1 - seed % stride) / stride;
  }
};

// Stored in the run's footer.
struct KeyIndexShape {
  OrdinalSequence ordinals;
  uint64_t size_bytes = 0;
};

// The index takes at most this part of a run's blocks, or of a small run's records, so reading it
// costs about 1% of a pass.
inline constexpr uint64_t kKeyIndexSizeDivisor = 100;
// It is collected in this part of a map's staging memory: 75,000 keys of 28 bytes in a large slot,
// which is enough for 400 TB.
inline constexpr size_t kKeyIndexStagingDivisor = 8;

class KeyIndexWriter {
 public:
  // `seed` must be equal for all copies of a run. `layout` and `buffer` outlive the writer, and a
  // larger buffer allows a smaller stride.
  KeyIndexWriter(const sort::RecordLayout& layout, uint64_t record_count, uint64_t seed,
                 std::span<std::byte> buffer);

  // Takes the run's next records, of which the first has `first_ordinal`.
  void add_records(std::span<const std::byte> records, uint64_t first_ordinal);

  // Returns the index at the smallest stride that fits its share of `block_bytes`. `workspace`
  // holds kCodecWorkspaceBytes.
  std::string encode_index(uint64_t block_bytes, std::span<std::byte> workspace);

  const KeyIndexShape& get_shape() const { return shape_; }

 private:
  std::string encode_pages(std::span<std::byte> workspace) const;
  void double_stride();

  const sort::RecordLayout& layout_;
  const uint64_t record_bytes_;
  const std::span<std::byte> buffer_;
  KeyIndexShape shape_;
  uint64_t key_count_ = 0;
};

// Its methods return kDataLoss if the index is corrupt. Their `workspace` holds kRunWorkspaceBytes.
struct KeyIndexReader {
  // Returns all keys, concatenated, with one read.
  Result<std::string> read_keys(std::span<std::byte> workspace) const;

  // Returns an ordinal in [begin_ordinal, end_ordinal) near the position of `cut` in run `run_id`.
  // Keeps the pages that it reads in `cache`, under `cache_id`.
  Result<uint64_t> estimate_ordinal(const sort::Cut& cut, uint32_t run_id, uint64_t begin_ordinal,
                                    uint64_t end_ordinal, RunIndexCache& cache, uint64_t cache_id,
                                    std::span<std::byte> workspace) const;

  KeyIndexShape shape;
  uint64_t record_count = 0;
  uint32_t key_size = 0;
  // Offsets count from the start of the index.
  std::function<Status(uint64_t offset, std::span<std::byte> output)> read_bytes;
};

// A packed index is self-contained, so that a query can use it without opening the run's file.
std::string pack_key_index(const KeyIndexShape& shape, uint64_t record_count,
                           const std::string& bytes);
KeyIndexReader unpack_key_index(std::span<const std::byte> packed_index, uint32_t key_size);

}  // namespace rangesort::run
