#include "sort/checksum.h"

#include <fmt/format.h>
#include <libdeflate.h>
#include <xxhash.h>

#include <algorithm>

#include "sort/prefetch.h"

namespace rangesort::sort {

namespace {

// 2^64 divided by the golden ratio, and the fractional bits of the square root of 3: odd constants
// with evenly distributed bits. Input lists store the result, so they cannot change.
constexpr uint64_t kIndexMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kMixMask = 0xbb67ae8584caa73b;

// Quadratic in `value`, so that the changes of two exchanged pairs of records do not cancel.
uint64_t mix_bits(uint64_t value) {
  const __uint128_t product = __uint128_t{value} * (value ^ kMixMask);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

template <typename Function>
void for_each_record_hash(std::span<const std::byte> records, uint32_t record_size,
                          const Function& add_hash) {
  // The hardware prefetcher stops at page boundaries.
  constexpr size_t kPrefetchBytes = 4096;
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    prefetch_record(records.data() + std::min(offset + kPrefetchBytes, records.size()),
                    record_size);
    add_hash(XXH3_64bits(&records[offset], record_size));
  }
}

}  // namespace

// Inlining XXH3 lets the compiler move its selection by length out of the loop.
[[gnu::flatten]] uint64_t compute_record_checksum(std::span<const std::byte> records,
                                                  uint32_t record_size) {
  uint64_t sum = 0;
  for_each_record_hash(records, record_size, [&](uint64_t hash) { sum += hash; });
  return sum;
}

[[gnu::flatten]] RecordChecksums compute_record_checksums(std::span<const std::byte> records,
                                                          uint32_t record_size,
                                                          uint64_t first_index) {
  RecordChecksums sums;
  uint64_t index = first_index;
  for_each_record_hash(records, record_size, [&](uint64_t hash) {
    sums.unordered += hash;
    sums.ordered += mix_bits(hash + kIndexMultiplier * index++);
  });
  return sums;
}

[[gnu::flatten]] OrderedChecksum compute_ordered_checksum(
    std::span<const std::byte> records, uint32_t record_size, const std::vector<KeyWord>& key_words,
    std::optional<ContiguousKey> contiguous_key) {
  uint64_t sum = 0;
  size_t offset = 0;
  for (; offset < records.size(); offset += record_size) {
    const std::byte* const record = &records[offset];
    if (offset > 0 &&
        (contiguous_key ? contiguous_key->has_smaller_key(record, record - record_size)
                        : has_smaller_key(key_words, record, record - record_size))) {
      break;
    }
    sum += XXH3_64bits(&records[offset], record_size);
  }
  return {sum, offset};
}

CrcSum compute_crc_sum(std::span<const std::byte> records, uint32_t record_size) {
  CrcSum sum = 0;
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    sum += libdeflate_crc32(0, &records[offset], record_size);
  }
  return sum;
}

std::string format_crc_sum(CrcSum sum) { return fmt::format("{:x}", sum); }

}  // namespace rangesort::sort
