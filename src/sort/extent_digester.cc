#include "sort/extent_digester.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <optional>
#include <utility>

#include "sort/checksum.h"

namespace rangesort::sort {
namespace {

using HashList = google::protobuf::RepeatedField<uint32_t>;

// Requires: at most kHeadRecordCount hashes.
bool is_filler(const HashList& hashes) {
  static_assert(kTailRecordCount <= kHeadRecordCount);
  std::array<uint32_t, kHeadRecordCount> sorted{};
  const auto end = std::ranges::copy(hashes, sorted.begin()).out;
  std::sort(sorted.begin(), end);
  return 2 * (std::unique(sorted.begin(), end) - sorted.begin()) <= hashes.size();
}

bool has_filler_head(const proto::ContentDigest& digest) {
  return std::cmp_equal(digest.head_hashes_size(), kHeadRecordCount - 1) &&
         is_filler(digest.head_hashes());
}

void append_tail_hash(uint32_t hash, HashList& hashes) {
  if (std::cmp_equal(hashes.size(), kTailRecordCount)) hashes.erase(hashes.begin());
  hashes.Add(hash);
}

}  // namespace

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
  for (uint64_t index = std::bit_ceil(std::max(first_index, kHeadRecordCount));
       index < std::min(end_index, kBodyRecordCount); index *= 2) {
    digest.add_body_hashes(static_cast<uint32_t>(hash_record(index)));
  }
  for (uint64_t index = end_index - std::min(end_index - first_index, kTailRecordCount);
       index < end_index; ++index) {
    append_tail_hash(static_cast<uint32_t>(hash_record(index)), *digest.mutable_tail_hashes());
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
  total.mutable_body_hashes()->MergeFrom(next.body_hashes());
  for (const uint32_t hash : next.tail_hashes())
    append_tail_hash(hash, *total.mutable_tail_hashes());
}

uint64_t get_tail_checksum(const proto::ContentDigest& digest) {
  const HashList& hashes = digest.tail_hashes();
  if (std::cmp_not_equal(hashes.size(), kTailRecordCount) || is_filler(hashes)) {
    return digest.tail_checksum();
  }
  return XXH3_64bits(hashes.data(), kTailRecordCount * sizeof(uint32_t));
}

std::span<const uint32_t> get_identifying_body(const proto::ContentDigest& digest) {
  if (!has_filler_head(digest)) return {};
  const std::span<const uint32_t> hashes(digest.body_hashes().data(), digest.body_hashes_size());
  std::optional<uint32_t> first_hash;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (hashes[index] == first_hash || std::ranges::count(digest.head_hashes(), hashes[index]) > 0)
      continue;
    if (first_hash) return hashes.first(index + 1);
    first_hash = hashes[index];
  }
  return {};
}

}  // namespace rangesort::sort
