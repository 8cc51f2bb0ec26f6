// Order-independent checksums: the checksum of a concatenation is the sum of its parts' checksums.
// `records` holds whole records of `record_size` bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace rangesort::sort {

using CrcSum = unsigned __int128;

// Returns the sum modulo 2^64 of XXH3-64 (seed 0) of each record.
uint64_t compute_record_checksum(std::span<const std::byte> records, uint32_t record_size);

// Returns valsort's checksum: the sum of the zlib CRC32 of each record.
CrcSum compute_crc_sum(std::span<const std::byte> records, uint32_t record_size);

// Returns `sum` in hex without leading zeros, as valsort prints it.
std::string format_crc_sum(CrcSum sum);

}  // namespace rangesort::sort
