// The fields around the blocks of the frames that are not written by libzstd: RFC 8878, section
// 3.1.1. A frame is the prefix, the content's size, blocks with headers, and a checksum.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>

namespace rangesort::compression {

// The magic number, and a descriptor of a single segment with these two fields.
inline constexpr uint64_t kFramePrefix = 0xa4'fd2f'b528;
inline constexpr size_t kFramePrefixBytes = 5;
inline constexpr size_t kContentSizeBytes = 4;
inline constexpr size_t kChecksumBytes = 4;  // Of XXH64.

inline constexpr size_t kMaxFrameContentBytes = size_t{1} << 18;  // In a range file.

inline constexpr size_t kBlockHeaderBytes = 3;
inline constexpr size_t kMaxBlockContentBytes = size_t{1} << 17;

enum class BlockType : uint32_t { kRaw = 0, kCompressed = 2 };

constexpr uint32_t make_block_header(BlockType type, size_t size_bytes, bool is_last) {
  return size_bytes << 3 | static_cast<uint32_t>(type) << 1 | (is_last ? 1 : 0);
}

// Writes the lowest bytes of `value`, and returns their end.
inline std::byte* write_integer(uint64_t value, size_t size_bytes, std::byte* output) {
  std::memcpy(output, &value, size_bytes);
  return output + size_bytes;
}

}  // namespace rangesort::compression
