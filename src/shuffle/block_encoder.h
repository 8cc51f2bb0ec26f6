#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "shuffle/block_codec.h"

namespace rangesort {

// Encodes the blocks of one run with the codec that suits its records, as measured on occasional
// probe blocks. The choice depends only on the records. Not thread-safe.
class BlockEncoder {
 public:
  // Uses no codec above `max_codec`. `workspace` is as in block_codec.h and outlives the encoder.
  BlockEncoder(uint32_t record_size, BlockCodec max_codec, std::span<std::byte> workspace)
      : record_size_(record_size), max_codec_(max_codec), workspace_(workspace) {}

  // As encode_block.
  BlockHeader encode_records(std::span<const std::byte> records, const BlockAddress& address,
                             std::span<std::byte> output);

 private:
  uint32_t record_size_;
  BlockCodec max_codec_;
  std::span<std::byte> workspace_;
  BlockCodec codec_ = BlockCodec::kNone;
  uint64_t record_bytes_ = 0;
  uint64_t next_probe_offset_ = 0;
};

}  // namespace rangesort
