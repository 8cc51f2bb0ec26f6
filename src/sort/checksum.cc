#include "sort/checksum.h"

#include <fmt/format.h>
#include <libdeflate.h>
#include <xxhash.h>

#include <algorithm>

#include "sort/prefetch.h"

namespace rangesort::sort {

// Inlining XXH3 lets the compiler move its selection by length out of the loop.
[[gnu::flatten]] uint64_t compute_record_checksum(std::span<const std::byte> records,
                                                  uint32_t record_size) {
  // The hardware prefetcher stops at page boundaries.
  constexpr size_t kPrefetchBytes = 4096;
  uint64_t sum = 0;
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    prefetch_record(records.data() + std::min(offset + kPrefetchBytes, records.size()),
                    record_size);
    sum += XXH3_64bits(&records[offset], record_size);
  }
  return sum;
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
