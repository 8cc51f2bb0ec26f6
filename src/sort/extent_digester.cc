#include "sort/extent_digester.h"

#include <xxhash.h>

#include <algorithm>

#include "base/status.h"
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

ExtentDigester::ExtentDigester(const Extents& extents, uint32_t record_size)
    : extents_(extents), record_size_(record_size) {
  uint64_t end_bytes = 0;
  for (const proto::Extent& extent : extents) {
    end_bytes += extent.size_bytes();
    extent_ends_.push_back(end_bytes);
    digests_.Add();
  }
}

uint64_t ExtentDigester::add_records(uint64_t offset_bytes, std::span<const std::byte> records) {
  uint64_t checksum = 0;
  while (!records.empty()) {
    const auto extent_end = std::ranges::upper_bound(extent_ends_, offset_bytes);
    RS_CHECK(extent_end != extent_ends_.end());
    const auto index = static_cast<int>(extent_end - extent_ends_.begin());
    const uint64_t remaining_bytes = *extent_end - offset_bytes;
    const uint64_t offset_in_extent = extents_[index].size_bytes() - remaining_bytes;
    const auto part = records.first(std::min(remaining_bytes, records.size()));
    const uint64_t extent_index = extents_[index].offset_bytes() / record_size_;
    checksum += add_to_digest(digests_[index], part, record_size_,
                              extent_index + offset_in_extent / record_size_, extent_index);
    offset_bytes += part.size();
    records = records.subspan(part.size());
  }
  return checksum;
}

void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next) {
  total.set_checksum(total.checksum() + next.checksum());
  total.set_ordered_checksum(total.ordered_checksum() + next.ordered_checksum());
  total.mutable_head_hashes()->MergeFrom(next.head_hashes());
}

uint64_t compute_version_hash(const Extents& extents) {
  uint64_t hash = 0;
  for (const proto::Extent& extent : extents) {
    const std::string& version = extent.file().version();
    hash = XXH3_64bits_withSeed(version.data(), version.size(), hash);
  }
  return hash;
}

}  // namespace rangesort::sort
