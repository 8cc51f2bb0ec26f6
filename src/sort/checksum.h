// Checksums of records: the checksum of a concatenation is the sum of its parts' checksums.
// `records` holds whole records of `record_size` bytes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sort/key_words.h"
#include "sort/vector_key.h"

namespace rangesort::sort {

using CrcSum = unsigned __int128;

// A size for the buffer of hash_records, at which a call's overhead is negligible.
inline constexpr size_t kHashBatchCount = 1024;

// Fills `hashes` with XXH3-64 (seed 0) of the first records.
void hash_records(std::span<const std::byte> records, uint32_t record_size,
                  std::span<uint64_t> hashes);

// Returns the sum modulo 2^64 of XXH3-64 (seed 0) of each record.
uint64_t compute_record_checksum(std::span<const std::byte> records, uint32_t record_size);

struct OrderedChecksum {
  uint64_t checksum = 0;
  size_t size_bytes = 0;  // Of the records in `checksum`.
};

// Compares adjacent records in the fastest way that the key and the processor allow.
class OrderChecker {
 public:
  explicit OrderChecker(const RecordLayout& layout);

  // As compute_record_checksum, but stops before a record whose key is below its predecessor's.
  OrderedChecksum compute_checksum(std::span<const std::byte> records) const;

  // Returns the offset of that record, or the size of `records`.
  size_t find_inversion_offset(std::span<const std::byte> records) const;

 private:
  uint32_t record_size_;
  std::shared_ptr<const VectorKey> vector_key_;
  std::vector<KeyWord> key_words_;
};

// Returns valsort's checksum: the sum of the zlib CRC32 of each record.
CrcSum compute_crc_sum(std::span<const std::byte> records, uint32_t record_size);

// Returns `sum` in hex without leading zeros, as valsort prints it.
std::string format_crc_sum(CrcSum sum);

}  // namespace rangesort::sort
