#include "sort/checksum.h"

#include <fmt/format.h>
#include <libdeflate.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "base/avx2.h"
#include "sort/prefetch.h"
#include "sort/vector_hash.h"

namespace rangesort::sort {

// Inlining XXH3 lets the compiler move its selection by length out of the loop.
[[gnu::flatten]] void hash_records(std::span<const std::byte> records, uint32_t record_size,
                                   std::span<uint64_t> hashes) {
  RS_CHECK(hashes.size() * record_size <= records.size());
  size_t index = 0;
  if (has_avx2() && has_vector_hash(record_size)) {
    index = hashes.size() / kVectorHashCount * kVectorHashCount;
    (has_avx512() ? hash_records_with_avx512 : hash_records_with_avx2)(records.data(), record_size,
                                                                       index, hashes.data());
  }
  for (; index < hashes.size(); ++index) {
    prefetch_ahead(records, index * record_size, record_size);
    hashes[index] = XXH3_64bits(&records[index * record_size], record_size);
  }
}

[[gnu::flatten]] uint64_t compute_record_checksum(std::span<const std::byte> records,
                                                  uint32_t record_size) {
  uint64_t sum = 0;
  if (has_avx2() && has_vector_hash(record_size)) {
    std::array<uint64_t, kHashBatchCount> buffer;
    while (const size_t count = std::min(buffer.size(), records.size() / record_size)) {
      hash_records(records, record_size, std::span(buffer).first(count));
      sum = std::accumulate(buffer.begin(), buffer.begin() + count, sum);
      records = records.subspan(count * record_size);
    }
  }
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    prefetch_ahead(records, offset, record_size);
    sum += XXH3_64bits(&records[offset], record_size);
  }
  return sum;
}

OrderChecker::OrderChecker(const RecordLayout& layout)
    : record_size_(layout.get_record_size()),
      vector_key_(VectorKey::create(layout)),
      key_words_(make_key_words(layout, sizeof(uint64_t))) {}

OrderedChecksum OrderChecker::compute_checksum(std::span<const std::byte> records) const {
  records = records.first(find_inversion_offset(records));
  return {compute_record_checksum(records, record_size_), records.size()};
}

size_t OrderChecker::find_inversion_offset(std::span<const std::byte> records) const {
  if (vector_key_) return vector_key_->find_inversion_offset(records);
  for (size_t offset = record_size_; offset < records.size(); offset += record_size_) {
    const std::byte* const record = &records[offset];
    if (has_smaller_key(key_words_, record, record - record_size_)) return offset;
  }
  return records.size();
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
