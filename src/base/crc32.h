#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace rangesort {

// Returns gzip's CRC-32 of `bytes` after earlier ones with `crc`, which is 0 for none.
uint32_t extend_crc32(uint32_t crc, std::span<const std::byte> bytes);

}  // namespace rangesort
