#include "compression/record_frame_encoder.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "compression/record_matcher.h"

namespace rangesort::compression {
namespace {

// The number of frames that share entropy tables.
constexpr uint64_t kTableFrameCount = 16;

}  // namespace

RecordFrameEncoder::RecordFrameEncoder(uint32_t record_size, RecordFields fields)
    : record_size_(record_size), fields_(std::move(fields)) {}

size_t RecordFrameEncoder::encode_frame(std::span<const std::byte> content,
                                        std::span<std::byte> output,
                                        std::span<std::byte> workspace) {
  RecordMatcher matcher(content, record_size_, fields_, workspace);
  block_writer_.start_frame(/*rebuilds_tables=*/frame_count_++ % kTableFrameCount == 0);
  XXH64_state_t checksum;
  XXH64_reset(&checksum, 0);
  size_t size_bytes = kFramePrefixBytes + kContentSizeBytes;
  for (size_t begin = 0; begin < content.size(); begin += kMaxBlockContentBytes) {
    const size_t block_content_bytes = std::min(content.size() - begin, kMaxBlockContentBytes);
    const size_t other_bytes = size_bytes + kBlockHeaderBytes + kChecksumBytes;
    // This loads the block into the cache, while it waits for its multiplications.
    XXH64_update(&checksum, &content[begin], block_content_bytes);
    const ParsedBlock block = matcher.parse_block(begin);
    if (block.sequence_count == 0 || other_bytes > output.size()) return 0;
    const size_t block_bytes = block_writer_.write_block(
        block, output.subspan(size_bytes + kBlockHeaderBytes, output.size() - other_bytes));
    if (block_bytes == 0 || block_bytes >= block_content_bytes) return 0;
    const bool is_last = begin + block_content_bytes == content.size();
    write_integer(make_block_header(BlockType::kCompressed, block_bytes, is_last),
                  kBlockHeaderBytes, &output[size_bytes]);
    size_bytes += kBlockHeaderBytes + block_bytes;
  }
  write_integer(kFramePrefix, kFramePrefixBytes, output.data());
  write_integer(content.size(), kContentSizeBytes, &output[kFramePrefixBytes]);
  write_integer(XXH64_digest(&checksum), kChecksumBytes, &output[size_bytes]);
  return size_bytes + kChecksumBytes;
}

}  // namespace rangesort::compression
