#include "sort/extent_digester.h"

#include <xxhash.h>

#include <algorithm>

#include "base/status.h"
#include "sort/checksum.h"

namespace rangesort::sort {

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
    const RecordChecksums sums = compute_record_checksums(
        part, record_size_, (extents_[index].offset_bytes() + offset_in_extent) / record_size_);
    proto::ContentDigest& digest = digests_[index];
    if (offset_in_extent == 0) {
      digest.set_first_record_checksum(
          compute_record_checksum(part.first(record_size_), record_size_));
    }
    digest.set_checksum(digest.checksum() + sums.unordered);
    digest.set_ordered_checksum(digest.ordered_checksum() + sums.ordered);
    checksum += sums.unordered;
    offset_bytes += part.size();
    records = records.subspan(part.size());
  }
  return checksum;
}

void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next) {
  total.set_checksum(total.checksum() + next.checksum());
  total.set_ordered_checksum(total.ordered_checksum() + next.ordered_checksum());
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
