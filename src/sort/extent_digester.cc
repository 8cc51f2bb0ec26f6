#include "sort/extent_digester.h"

#include <xxhash.h>

#include <algorithm>

#include "sort/checksum.h"

namespace rangesort::sort {

uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index, uint64_t extent_index) {
  const auto hash_record = [&](uint64_t index) {
    return XXH3_64bits(&records[(index - first_index) * record_size], record_size);
  };
  const uint64_t end_index = first_index + records.size() / record_size;
  if (first_index == extent_index && !records.empty())
    digest.set_first_record_checksum(hash_record(first_index));
  auto& hashes = *digest.mutable_head_hashes();
  for (uint64_t index = std::max<uint64_t>(first_index, 1);
       index < std::min(end_index, kHeadRecordCount); ++index) {
    const auto hash_index = static_cast<int>(index - std::max<uint64_t>(extent_index, 1));
    hashes.Resize(std::max(hashes.size(), hash_index + 1), 0);
    hashes[hash_index] = static_cast<uint32_t>(hash_record(index));
  }
  const RecordChecksums sums = compute_record_checksums(records, record_size, first_index);
  digest.set_checksum(digest.checksum() + sums.unordered);
  digest.set_ordered_checksum(digest.ordered_checksum() + sums.ordered);
  return sums.unordered;
}

void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next) {
  total.set_checksum(total.checksum() + next.checksum());
  total.set_ordered_checksum(total.ordered_checksum() + next.ordered_checksum());
  total.mutable_head_hashes()->MergeFrom(next.head_hashes());
}

}  // namespace rangesort::sort
