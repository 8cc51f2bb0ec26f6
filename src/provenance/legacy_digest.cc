#include "provenance/legacy_digest.h"

#include <algorithm>
#include <optional>

#include "provenance/content_digest.h"

namespace rangesort::provenance {
namespace {

// That of the record at index 2,048.
constexpr uint32_t kLastBodySegmentIndex = kHeadRecordCount + 7 * kSegmentsPerDoubling;

}  // namespace

proto::ContentDigest convert_to_legacy_digest(const proto::ContentDigest& digest) {
  proto::ContentDigest legacy = digest;
  legacy.clear_sketch();
  legacy.clear_unquoted_sketch();
  legacy.clear_windows();
  legacy.clear_max_extra_entry();
  legacy.clear_segment_hashes();
  legacy.clear_first_segment_index();
  uint32_t index = digest.first_segment_index();
  for (const uint32_t hash : digest.segment_hashes()) {
    if (index < kHeadRecordCount) {
      if (index > 0) legacy.add_head_hashes(hash);
    } else if (index % kSegmentsPerDoubling == 0 && index <= kLastBodySegmentIndex) {
      legacy.add_body_hashes(hash);
    }
    ++index;
  }
  return legacy;
}

std::span<const uint32_t> get_identifying_body(const proto::ContentDigest& digest) {
  const std::span<const uint32_t> head = make_span(digest.head_hashes());
  if (head.size() != kHeadRecordCount - 1 || !is_filler(head)) return {};
  const std::span<const uint32_t> hashes = make_span(digest.body_hashes());
  std::optional<uint32_t> first_hash;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (hashes[index] == first_hash || std::ranges::count(head, hashes[index]) > 0) continue;
    if (first_hash) return hashes.first(index + 1);
    first_hash = hashes[index];
  }
  return {};
}

}  // namespace rangesort::provenance
