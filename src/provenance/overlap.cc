#include "provenance/overlap.h"

#include <xxhash.h>

#include <algorithm>
#include <span>

#include "base/compressed_name.h"
#include "provenance/content_digest.h"
#include "provenance/legacy_digest.h"
#include "provenance/window_samples.h"

namespace rangesort::provenance {
namespace {

using Hashes = std::span<const uint32_t>;

// With fewer, a minority of shared records would too often be most of a sample.
constexpr int kMinSharedSketchCount = 16;
// These suffice if none is absent, which a shared quarter gives in one pair of 65,536.
constexpr int kMinUnanimousSketchCount = 8;
// If this many entries are absent and none is present, any shared block is too small to find.
constexpr int kMinDisjointSketchCount = 32;
// By this margin, absent records must outnumber present ones to outweigh a common start or end.
constexpr int kRefutationMargin = 4;
constexpr size_t kHeadHashCount = kHeadRecordCount - 1;
// The last segments of a file, which cover three quarters of it. A legacy digest has as many.
constexpr size_t kSegmentSampleCount = kHeadHashCount;
// A few inserted or deleted records shift the hashes of this many first segments to other ones.
constexpr size_t kShortSegmentCount = 31;

// A correction changes a segment's hash more often than its records, so under half of the hashes
// may remain. This many in each of a file's last two doublings are a copy's: no shared block spans
// both.
constexpr size_t kMinSpreadSegmentCount = 2;

// Leaves out the first record, which is often a header.
Hashes get_segment_hashes(const proto::ContentDigest& digest) {
  return is_legacy_digest(digest) ? make_span(digest.head_hashes())
                                  : make_span(digest.segment_hashes()).subspan(1);
}

constexpr auto is_unique_entry = [](uint32_t entry) { return (entry & kRepeatedRecordFlag) == 0; };

bool has_one_record(const proto::ContentDigest& digest) {
  return digest.record_count() == 1 || digest.checksum() == digest.first_record_checksum();
}

// The entries of one sketch that are small enough to be in another if its file has their records.
struct SketchSample {
  int present_count = 0;
  int absent_count = 0;
  // Present, and repeated in neither file. Filler and records from a small set of values repeat.
  int unique_count = 0;

  bool has_unique_share(double min_share) const {
    return unique_count >= kMinSharedSketchCount &&
           unique_count >= min_share * (present_count + absent_count);
  }
  bool is_unanimous() const {
    return unique_count >= kMinUnanimousSketchCount && absent_count == 0;
  }
};

SketchSample sample_sketch(Hashes sketch, Hashes other_sketch) {
  SketchSample sample;
  if (other_sketch.empty()) return sample;
  auto other = other_sketch.begin();
  for (const uint32_t entry : sketch) {
    while (other != other_sketch.end() && (*other | kRepeatedRecordFlag) < entry) ++other;
    if (other == other_sketch.end() && other_sketch.size() >= kSketchSize) break;
    if (other == other_sketch.end() || (*other ^ entry) > kRepeatedRecordFlag) {
      ++sample.absent_count;
      continue;
    }
    ++sample.present_count;
    if (((*other | entry) & kRepeatedRecordFlag) == 0) ++sample.unique_count;
  }
  return sample;
}

// Returns whether most of the last distinct `hashes` before `end_index` are near their positions in
// `other_hashes`. A single one may be a trailer. Requires: `other_hashes` are at least as many.
bool has_shared_segments(Hashes hashes, Hashes other_hashes, size_t end_index) {
  const Hashes short_hashes = other_hashes.first(std::min(other_hashes.size(), kShortSegmentCount));
  size_t sample_count = 0;
  size_t shared_count = 0;
  size_t last_half_count = 0;  // Of the shared ones.
  for (size_t index = end_index; index-- > 0 && sample_count < kSegmentSampleCount;) {
    // A hash that returns after the head is filler, or from a small set of values.
    const Hashes later =
        hashes.subspan(std::max(index + 1, std::min(hashes.size(), kHeadHashCount)));
    if (std::ranges::count(hashes.first(index), hashes[index]) +
            std::ranges::count(later, hashes[index]) >
        0)
      continue;
    ++sample_count;
    if (index < kShortSegmentCount ? std::ranges::count(short_hashes, hashes[index]) > 0
                                   : hashes[index] == other_hashes[index]) {
      ++shared_count;
      if (index + kSegmentsPerDoubling > end_index) ++last_half_count;
    }
  }
  if (end_index >= kShortSegmentCount + kSegmentSampleCount &&
      std::min(last_half_count, shared_count - last_half_count) >= kMinSpreadSegmentCount) {
    return true;
  }
  return shared_count >= 2 && 2 * shared_count > std::min(end_index, kSegmentSampleCount);
}

// A common header is at the same position in both files, so shared records elsewhere are a copy's.
bool has_shifted_head(Hashes hashes, Hashes other_hashes) {
  const size_t count = std::min(hashes.size(), kHeadHashCount);
  size_t aligned_count = 0;
  for (size_t index = 0; index < count; ++index)
    aligned_count += static_cast<size_t>(hashes[index] == other_hashes[index]);
  return aligned_count == 0 && has_shared_segments(hashes, other_hashes, count);
}

// For a digest that has too few distinct samples for a majority: returns whether `other` starts
// with all that is known of `file`, and that is more than a header or filler.
bool is_prefix(const proto::SourceFile& file, const proto::SourceFile& other) {
  const proto::ContentDigest& digest = file.digest();
  Hashes hashes = get_segment_hashes(digest);
  // The last segment may be incomplete.
  if (hashes.size() > kHeadRecordCount) hashes = hashes.first(hashes.size() - 1);
  if (digest.first_record_checksum() != other.digest().first_record_checksum() ||
      !std::ranges::equal(hashes, get_segment_hashes(other.digest()).first(hashes.size()))) {
    return false;
  }
  if (remove_compression_extension(file.url()) == remove_compression_extension(other.url())) {
    return true;
  }
  // Release 1.1 recorded only the first record.
  if (hashes.size() <= 1) return !has_one_record(digest) && !has_one_record(other.digest());
  const Hashes body = get_identifying_body(digest);
  return !body.empty() &&
         std::ranges::equal(body, get_identifying_body(convert_to_legacy_digest(other.digest())));
}

// Returns whether most records of `file`, or a block of them, occur in `other`.
bool is_contained(const proto::SourceFile& file, const proto::SourceFile& other) {
  const SketchSample sample =
      sample_sketch(make_span(file.digest().sketch()), make_span(other.digest().sketch()));
  // Extra entries give many more pairs a small sample, in which a reference block may be a
  // majority.
  if (sample.has_unique_share(0.75) || sample.is_unanimous() ||
      sample_sketch(get_base_sketch(file.digest()), get_base_sketch(other.digest()))
          .has_unique_share(0.5)) {
    return true;
  }
  if (!file.digest().unquoted_sketch().empty() || !other.digest().unquoted_sketch().empty()) {
    const SketchSample unquoted_sample =
        sample_sketch(get_unquoted_sketch(file.digest()), get_unquoted_sketch(other.digest()));
    if (unquoted_sample.has_unique_share(0.5) || unquoted_sample.is_unanimous()) return true;
  }
  if (file.size_bytes() <= other.size_bytes() &&
      (sample.present_count > 0 || sample.absent_count < kMinDisjointSketchCount) &&
      has_shared_block(other, file)) {
    return true;
  }
  if (sample.absent_count >= sample.present_count + kRefutationMargin) return false;
  // The sketch of a much larger file gives too small a sample, but a copy keeps its order.
  if (has_embedded_copy(other, file)) return true;
  const uint64_t tail_checksum = get_tail_checksum(file.digest());
  if (tail_checksum != 0 && tail_checksum == get_tail_checksum(other.digest())) return true;
  const Hashes hashes = get_segment_hashes(file.digest());
  const Hashes other_hashes = get_segment_hashes(other.digest());
  return hashes.size() <= other_hashes.size() &&
         (has_shared_segments(hashes, other_hashes, hashes.size()) ||
          has_shifted_head(hashes, other_hashes) || is_prefix(file, other));
}

// Equal for CSV files whose records differ only in their quoting. 0 unless `digest` is of text.
uint64_t get_unquoted_checksum(const proto::ContentDigest& digest) {
  return digest.identity_checksum() + digest.unquoted_difference();
}

}  // namespace

Relation compare_sources(const proto::SourceFile& left, const proto::SourceFile& right) {
  if (has_no_records(left) || has_no_records(right)) return Relation::kDifferent;
  if (!left.has_digest() || !right.has_digest()) {
    return get_version_identity(left) == get_version_identity(right) ? Relation::kEqual
                                                                     : Relation::kDifferent;
  }
  if (get_content_identity(left) == get_content_identity(right) &&
      (is_legacy_digest(left.digest()) || is_legacy_digest(right.digest()) ||
       std::ranges::equal(get_base_sketch(left.digest()), get_base_sketch(right.digest())))) {
    return Relation::kEqual;
  }
  if (left.digest().unquoted_difference() != right.digest().unquoted_difference() &&
      get_unquoted_checksum(left.digest()) == get_unquoted_checksum(right.digest())) {
    return Relation::kOverlapping;
  }
  // NOLINTNEXTLINE(readability-suspicious-call-argument): both directions count.
  return is_contained(left, right) || is_contained(right, left) ? Relation::kOverlapping
                                                                : Relation::kDifferent;
}

EndChecksums compute_end_checksums(const proto::ContentDigest& digest) {
  EndChecksums checksums{.tail = get_tail_checksum(digest)};
  const Hashes hashes = get_segment_hashes(digest);
  if (hashes.size() >= kHeadHashCount && !is_filler(hashes.first(kHeadHashCount))) {
    checksums.head = XXH3_64bits(hashes.data(), kHeadHashCount * sizeof(uint32_t));
  }
  size_t entry_count = 0;
  for (const uint32_t entry : get_unquoted_sketch(digest)) {
    if (entry_count == checksums.sketch_entries.size()) break;
    if (is_unique_entry(entry)) checksums.sketch_entries[entry_count++] = entry;
  }
  return checksums;
}

void compute_index_keys(const proto::SourceFile& file, std::vector<IndexKey>& keys) {
  // Seeds that keep the kinds of keys apart. A long segment has its index as its seed.
  enum Seed : uint8_t { kShortSegment, kSketch, kWindow, kWholeHash };
  const auto add_key = [&](uint64_t value, uint64_t seed, bool is_weak) {
    keys.push_back(
        {static_cast<uint32_t>(XXH3_64bits_withSeed(&value, sizeof value, seed)), is_weak});
  };
  const auto add_segment_key = [&](size_t index, uint32_t hash) {
    const bool is_long = index >= kShortSegmentCount;
    add_key(hash, is_long ? index : size_t{kShortSegment}, is_long);
  };
  const proto::ContentDigest& digest = file.digest();
  keys.clear();
  // Nearly all keys are of these two kinds, whose values are hashes already.
  const auto add_samples = [&](const auto& values, uint64_t seed, const auto& is_used) {
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;  // 2^64 divided by the golden ratio.
    size_t count = keys.size();
    keys.resize(count + values.size());
    IndexKey* const first_key = keys.data();
    for (const uint32_t value : values) {
      first_key[count] = {static_cast<uint32_t>((seed << 32 | value) * kMultiplier >> 32),
                          /*is_weak=*/true};
      count += static_cast<size_t>(is_used(value));
    }
    keys.resize(count);
  };
  add_samples(digest.sketch(), kSketch, is_unique_entry);
  add_samples(digest.unquoted_sketch(), kSketch, is_unique_entry);
  add_samples(digest.windows().hashes(), kWindow,
              [](uint32_t hash) { return hash != kEmptyWindowHash; });
  size_t index = 0;
  for (const uint32_t hash : get_segment_hashes(digest)) add_segment_key(index++, hash);
  for (const uint32_t hash : get_identifying_body(digest)) {
    add_segment_key(index, hash);
    index += kSegmentsPerDoubling;
  }
  const std::string_view name = remove_compression_extension(file.url());
  for (const uint64_t hash :
       {digest.first_record_checksum(), get_tail_checksum(digest), get_unquoted_checksum(digest),
        uint64_t{XXH3_64bits_withSeed(name.data(), name.size(), digest.first_record_checksum())}}) {
    if (hash != 0) add_key(hash, kWholeHash, /*is_weak=*/false);
  }
}

}  // namespace rangesort::provenance
