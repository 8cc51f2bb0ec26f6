#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "run/block_codec.h"
#include "run/field_plan_cache.h"

namespace rangesort::run {

// Nanoseconds to write, read and transfer one byte of a block. See journal/field-codec.md.
inline constexpr double kDefaultStoredByteCost = 8.0;
inline constexpr double kLocalDiskStoredByteCost = 4.0;  // It reaches no network.
inline constexpr double kInMemoryStoredByteCost = 1.0;   // It reaches neither disk nor network.

// Encodes the blocks of one run with the codec that suits its records, as measured on occasional
// probe blocks. Not thread-safe.
class BlockEncoder {
 public:
  // Uses no codec above `max_codec`. `workspace` is as in block_codec.h and outlives the encoder.
  // `total_bytes` of records are expected, which limits the time that is spent to learn from them.
  // `plan_cache`, unless it is null, outlives the encoder and may spare it that time.
  // `record_size` is 0 for rows.
  BlockEncoder(uint32_t record_size, BlockCodec max_codec, std::span<std::byte> workspace,
               double stored_byte_cost = kDefaultStoredByteCost, uint64_t total_bytes = UINT64_MAX,
               FieldPlanCache* plan_cache = nullptr)
      : has_rows_(record_size == 0),
        record_size_(has_rows_ ? 1 : record_size),
        max_codec_(max_codec),
        workspace_(workspace),
        stored_byte_cost_(stored_byte_cost),
        total_bytes_(total_bytes),
        plan_cache_(plan_cache) {}

  // As encode_block.
  BlockHeader encode_records(std::span<const std::byte> records, const BlockAddress& address,
                             std::span<std::byte> output, uint16_t part_index = 0,
                             std::span<const std::byte> source_offsets = {});

  // Of the next block, unless that is a probe.
  BlockCodec get_codec() const { return codec_; }

 private:
  // Returns the stored fraction with BlockCodec::kFast, after replacing an outdated plan.
  double probe_plan(std::span<const std::byte> records, std::span<std::byte> output);

  LearnedPlan learn_plan(std::span<const std::byte> records, size_t sample_bytes);
  // With BlockCodec::kFast or kRows. Returns nothing if `learned` does not suit these rows.
  std::optional<BlockHeader> encode_fields(const LearnedPlan& learned,
                                           std::span<const std::byte> records,
                                           const BlockAddress& address, std::span<std::byte> output,
                                           std::span<const std::byte> source_offsets = {});

  bool has_rows_;
  uint32_t record_size_;
  BlockCodec max_codec_;
  std::span<std::byte> workspace_;
  double stored_byte_cost_;
  uint64_t total_bytes_;
  FieldPlanCache* plan_cache_;
  std::shared_ptr<const LearnedPlan> learned_ = std::make_shared<LearnedPlan>();
  PaddedRows padded_rows_;
  BlockCodec codec_ = BlockCodec::kNone;
  uint64_t record_bytes_ = 0;
  uint64_t next_probe_offset_ = 0;
};

// Returns the size of a block of the first `records` at the default cost, divided by the size of
// those records; 1 if there are none. `memory` holds kCodecWorkspaceBytes + kMaxBlockBytes.
double estimate_stored_fraction(std::span<const std::byte> records, uint32_t record_size,
                                std::span<std::byte> memory);

}  // namespace rangesort::run
