#include "provenance/content_digest.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <string>
#include <utility>

#include "provenance/float_code.h"
#include "provenance/legacy_digest.h"
#include "sort/checksum.h"

namespace rangesort::provenance {
namespace {

using HashList = google::protobuf::RepeatedField<uint32_t>;

// 2^64 divided by the golden ratio, and the fractional bits of the square root of 3: odd constants
// with evenly distributed bits.
constexpr uint64_t kIndexMultiplier = 0x9e3779b97f4a7c15;
constexpr uint64_t kMixMask = 0xbb67ae8584caa73b;

constexpr int kSegmentFractionBits = std::countr_zero(kSegmentsPerDoubling);
constexpr int kSketchFractionBits = 25;

// Quadratic in `value`, so that the changes of two exchanged pairs of records do not cancel.
uint64_t mix_bits(uint64_t value) {
  const __uint128_t product = __uint128_t{value} * (value ^ kMixMask);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

struct Segment {
  uint32_t index;
  uint64_t last_record_index;
};

Segment find_segment(uint64_t record_index) {
  uint32_t index = encode_float(record_index, kSegmentFractionBits);
  if (index >= kHeadRecordCount && index % kSegmentsPerDoubling == 0) {
    if (std::has_single_bit(record_index)) return {index, record_index};
    ++index;
  }
  return {index, decode_float_maximum(index, kSegmentFractionBits)};
}

void limit_extra_entries(proto::ContentDigest& digest, uint32_t max_entry) {
  digest.set_max_extra_entry(std::min(digest.max_extra_entry(), max_entry));
  HashList& sketch = *digest.mutable_sketch();
  while (sketch.size() > kSketchSize && *sketch.rbegin() > max_entry) sketch.RemoveLast();
}

// Returns the largest entry that may still change the sketch.
uint32_t get_max_entry(const proto::ContentDigest& digest) {
  if (digest.sketch_size() < kSketchSize) return UINT32_MAX;
  const uint32_t last_entry = *digest.sketch().rbegin() | kRepeatedRecordFlag;
  return digest.sketch_size() < kMaxSketchSize ? std::max(last_entry, digest.max_extra_entry())
                                               : last_entry;
}

void add_sketch_entry(uint32_t entry, proto::ContentDigest& digest) {
  if (entry > get_max_entry(digest)) return;
  HashList& sketch = *digest.mutable_sketch();
  const auto position = std::ranges::lower_bound(sketch, entry & ~kRepeatedRecordFlag);
  if (position != sketch.end() && (*position ^ entry) <= kRepeatedRecordFlag) {
    *position |= kRepeatedRecordFlag;
    return;
  }
  const auto index = position - sketch.begin();
  const bool is_full =
      sketch.size() == kMaxSketchSize ||
      (sketch.size() == kSketchSize && *sketch.rbegin() > digest.max_extra_entry());
  if (!is_full) sketch.Add(0);
  std::shift_right(sketch.begin() + index, sketch.end(), 1);
  sketch[static_cast<int>(index)] = entry;
}

// The sketch orders hashes by their low half first, as segments do. So one comparison shows that a
// record changes neither. Returns the largest low half that may still change one.
[[gnu::noinline]] uint32_t sample_hash(uint64_t hash, uint32_t& segment_hash,
                                       proto::ContentDigest& digest) {
  segment_hash = std::min(segment_hash, static_cast<uint32_t>(hash));
  add_sketch_entry(encode_float(std::rotl(hash, 32), kSketchFractionBits) << 1, digest);
  if (digest.sketch_size() < kSketchSize) return UINT32_MAX;
  const uint64_t max_value = decode_float_maximum(get_max_entry(digest) >> 1, kSketchFractionBits);
  return std::max(segment_hash, static_cast<uint32_t>(max_value >> 32));
}

// Returns a digest that has only `sketch`, and takes no extra entries.
proto::ContentDigest make_sketch_digest(std::span<const uint32_t> sketch) {
  proto::ContentDigest digest;
  digest.mutable_sketch()->Add(sketch.begin(), sketch.end());
  return digest;
}

// Returns the smallest hash so far of the last segment or the one after it.
uint32_t& find_or_add_segment(uint32_t segment_index, proto::ContentDigest& digest) {
  HashList& hashes = *digest.mutable_segment_hashes();
  const auto index = static_cast<int>(segment_index - digest.first_segment_index());
  if (index == hashes.size()) hashes.Add(UINT32_MAX);
  return hashes[index];
}

void append_tail_hashes(std::span<const uint32_t> next, HashList& hashes) {
  const int excess_count = hashes.size() + static_cast<int>(next.size()) - kTailRecordCount;
  if (excess_count > 0) hashes.erase(hashes.begin(), hashes.begin() + excess_count);
  hashes.Add(next.begin(), next.end());
}

// `hash_record(n)` returns XXH3-64 of the record at `first_index + n`.
template <typename Function>
uint64_t add_record_hashes(proto::ContentDigest& digest, uint64_t first_index,
                           uint64_t record_count, const Function& hash_record) {
  if (record_count == 0) return 0;
  if (digest.segment_hashes().empty()) {
    digest.set_first_record_checksum(hash_record(0));
    digest.set_first_segment_index(find_segment(first_index).index);
  }
  uint64_t checksum = 0;
  uint64_t ordered_checksum = 0;
  for (uint64_t count = 0; count < record_count;) {
    const Segment segment = find_segment(first_index + count);
    uint32_t& segment_hash = find_or_add_segment(segment.index, digest);
    const uint64_t end_count = std::min(record_count, segment.last_record_index - first_index + 1);
    for (uint32_t max_sampled_hash = UINT32_MAX; count < end_count; ++count) {
      const uint64_t hash = hash_record(count);
      checksum += hash;
      ordered_checksum += mix_bits(hash + kIndexMultiplier * (first_index + count));
      if (static_cast<uint32_t>(hash) <= max_sampled_hash) [[unlikely]] {
        max_sampled_hash = sample_hash(hash, segment_hash, digest);
      }
    }
  }
  std::array<uint32_t, kTailRecordCount> tail{};
  const size_t tail_count = std::min<uint64_t>(record_count, tail.size());
  for (size_t index = 0; index < tail_count; ++index) {
    tail[index] = static_cast<uint32_t>(hash_record(record_count - tail_count + index));
  }
  append_tail_hashes(std::span(tail).first(tail_count), *digest.mutable_tail_hashes());
  digest.set_checksum(digest.checksum() + checksum);
  digest.set_ordered_checksum(digest.ordered_checksum() + ordered_checksum);
  return checksum;
}

// Requires: the tail_hashes of `digest` end before the record at `offset`.
void add_to_windows(std::span<const uint64_t> hashes, uint64_t offset, uint32_t record_size,
                    proto::ContentDigest& digest) {
  proto::WindowSamples& windows = *digest.mutable_windows();
  uint32_t previous_hash = 0;
  if (digest.tail_hashes().empty()) {
    extend_windows(offset, windows);
    previous_hash = static_cast<uint32_t>(hashes.front());
    hashes = hashes.subspan(1);
    offset += record_size;
  } else {
    previous_hash = *digest.tail_hashes().rbegin();
  }
  WindowSampler sampler;
  for (const uint64_t hash : hashes) {
    sampler.add_pair(hash_record_pair(previous_hash, hash), offset, windows);
    previous_hash = static_cast<uint32_t>(hash);
    offset += record_size;
  }
}

// Returns XXH3-64 of `record`, which ends with LF, without the CRs before each LF.
[[gnu::noinline]] uint64_t hash_with_line_feeds(std::string_view record) {
  std::array<char, 1024> small_copy;
  std::string large_copy(record.size() > small_copy.size() ? record.size() : 0, '\0');
  char* const copy = large_copy.empty() ? small_copy.data() : large_copy.data();
  size_t size = 0;
  while (!record.empty()) {
    const std::string_view line = record.substr(0, record.find('\n'));
    size += line.copy(copy + size, line.find_last_not_of('\r') + 1);
    copy[size++] = '\n';
    record.remove_prefix(line.size() + 1);
  }
  return XXH3_64bits(copy, size);
}

}  // namespace

// See journal/bug-053-grown-copies.md for the cost.
proto::SampleRates compute_sample_rates(uint64_t input_bytes, uint32_t record_bytes,
                                        uint64_t file_count) {
  constexpr double kMaxEntryCount = 1 << 20;
  const double record_count = std::max(static_cast<double>(input_bytes) / record_bytes, 1.0);
  proto::SampleRates rates;
  rates.set_sketch_fraction(std::min(16 * std::sqrt(record_count), kMaxEntryCount) / record_count);
  set_window_limits(input_bytes, file_count, rates);
  return rates;
}

void set_sample_rates(proto::ContentDigest& digest, const proto::SampleRates& rates) {
  if (rates.base_window_count() > 0) *digest.mutable_windows()->mutable_rates() = rates;
  const double fraction = rates.sketch_fraction();
  if (!(fraction > 0)) return;
  const uint64_t max_hash =
      fraction < 1 ? static_cast<uint64_t>(std::ldexp(fraction, 64)) : UINT64_MAX;
  digest.set_max_extra_entry(encode_float(max_hash, kSketchFractionBits) << 1 |
                             kRepeatedRecordFlag);
}

uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index) {
  std::array<uint64_t, sort::kHashBatchCount> hashes;
  uint64_t checksum = 0;
  while (const size_t count = std::min(hashes.size(), records.size() / record_size)) {
    sort::hash_records(records, record_size, std::span(hashes).first(count));
    add_to_windows(std::span(hashes).first(count), first_index * record_size, record_size, digest);
    checksum += add_record_hashes(digest, first_index, count,
                                  [&](uint64_t index) { return hashes[index]; });
    records = records.subspan(count * record_size);
    first_index += count;
  }
  return checksum;
}

uint64_t TextDigester::add_record(std::string_view record, uint64_t offset) {
  const uint64_t record_hash = XXH3_64bits(record.data(), record.size());
  const uint64_t count = digest_.record_count();
  digest_.set_record_count(count + 1);
  digest_.set_checksum(digest_.checksum() + record_hash);
  const auto [hash, unquoted_hash] = add_identity(record, record_hash, offset);
  if (unquoted_digest_ ? static_cast<uint32_t>(unquoted_hash) <= max_unquoted_hash_
                       : unquoted_hash != hash) {
    sample_unquoted_hash(unquoted_hash);
  }
  if (count == 0) {
    extend_windows(offset, *digest_.mutable_windows());
  } else {
    window_sampler_.add_pair(hash_record_pair(tail_hashes_[(count - 1) % kTailRecordCount], hash),
                             offset, *digest_.mutable_windows());
  }
  tail_hashes_[count % kTailRecordCount] = static_cast<uint32_t>(hash);
  const uint64_t index =
      starts_file_ && count < kHeadRecordCount ? count : std::max<uint64_t>(offset, count);
  const bool is_sampled =
      index >= next_segment_start_ || static_cast<uint32_t>(hash) <= max_sampled_hash_;
  if (!is_sampled) return record_hash;
  if (count == 0) digest_.set_first_record_checksum(hash);
  const Segment segment = find_segment(index);
  next_segment_start_ = segment.last_record_index + 1;
  HashList& hashes = *digest_.mutable_segment_hashes();
  hashes.Resize(static_cast<int>(segment.index + 1), UINT32_MAX);
  max_sampled_hash_ = sample_hash(hash, *hashes.rbegin(), digest_);
  return record_hash;
}

void TextDigester::add_rejected_record(std::string_view record, uint64_t offset) {
  std::string terminated_record(record);
  if (!record.ends_with('\n')) terminated_record += '\n';
  add_identity(terminated_record, XXH3_64bits(terminated_record.data(), terminated_record.size()),
               offset);
}

TextDigester::IdentityHashes TextDigester::add_identity(std::string_view record, uint64_t hash,
                                                        uint64_t offset) {
  digest_.set_ordered_checksum(digest_.ordered_checksum() +
                               mix_bits(hash + kIndexMultiplier * offset));
  if (record.ends_with("\r\n")) hash = hash_with_line_feeds(record);
  digest_.set_identity_checksum(digest_.identity_checksum() + hash);
  if (!has_quoted_fields_ || record.find('"') == std::string_view::npos) return {hash, hash};
  const uint64_t unquoted_hash = hash_without_quotes(record);
  digest_.set_unquoted_difference(digest_.unquoted_difference() + unquoted_hash - hash);
  return {hash, unquoted_hash};
}

void TextDigester::sample_unquoted_hash(uint64_t hash) {
  if (!unquoted_digest_) unquoted_digest_ = make_sketch_digest(get_base_sketch(digest_));
  uint32_t unused_segment_hash = 0;
  max_unquoted_hash_ = sample_hash(hash, unused_segment_hash, *unquoted_digest_);
}

uint64_t TextDigester::hash_without_quotes(std::string_view record) {
  if (unquoted_record_.size() < record.size()) unquoted_record_.resize(record.size());
  char* const copy = unquoted_record_.data();
  size_t size = 0;
  for (const char character : record) {
    copy[size] = character;
    size += static_cast<size_t>(character != '"');
  }
  const std::string_view unquoted(copy, size);
  return unquoted.ends_with("\r\n") ? hash_with_line_feeds(unquoted) : XXH3_64bits(copy, size);
}

proto::ContentDigest TextDigester::take_digest() {
  const uint64_t count = digest_.record_count();
  for (uint64_t index = count - std::min<uint64_t>(count, kTailRecordCount); index < count;
       ++index) {
    digest_.add_tail_hashes(tail_hashes_[index % kTailRecordCount]);
  }
  if (unquoted_digest_) *digest_.mutable_unquoted_sketch() = unquoted_digest_->sketch();
  // Without a segment, it would be a legacy digest.
  if (count == 0) digest_.add_segment_hashes(UINT32_MAX);
  return std::move(digest_);
}

void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next) {
  if (total.record_count() == 0 && next.record_count() > 0) {
    total.set_first_record_checksum(next.first_record_checksum());
  }
  total.set_identity_checksum(total.identity_checksum() + next.identity_checksum());
  total.set_unquoted_difference(total.unquoted_difference() + next.unquoted_difference());
  total.set_record_count(total.record_count() + next.record_count());
  total.set_checksum(total.checksum() + next.checksum());
  total.set_ordered_checksum(total.ordered_checksum() + next.ordered_checksum());
  if (!next.windows().hashes().empty()) {
    std::optional<uint64_t> boundary_hash;  // That pair of records is in neither extent.
    if (!total.tail_hashes().empty()) {
      boundary_hash = hash_record_pair(*total.tail_hashes().rbegin(), next.first_record_checksum());
    }
    append_windows(next.windows(), boundary_hash, *total.mutable_windows());
  }
  append_tail_hashes(make_span(next.tail_hashes()), *total.mutable_tail_hashes());
  if (is_legacy_digest(total) || is_legacy_digest(next)) {
    const proto::ContentDigest legacy_next = convert_to_legacy_digest(next);
    total = convert_to_legacy_digest(total);
    total.mutable_head_hashes()->MergeFrom(legacy_next.head_hashes());
    total.mutable_body_hashes()->MergeFrom(legacy_next.body_hashes());
    return;
  }
  if (!total.unquoted_sketch().empty() || !next.unquoted_sketch().empty()) {
    proto::ContentDigest unquoted = make_sketch_digest(get_unquoted_sketch(total));
    for (const uint32_t entry : get_unquoted_sketch(next)) add_sketch_entry(entry, unquoted);
    *total.mutable_unquoted_sketch() = unquoted.sketch();
  }
  limit_extra_entries(total, next.max_extra_entry());
  for (const uint32_t entry : next.sketch()) add_sketch_entry(entry, total);
  uint32_t segment_index = next.first_segment_index();
  for (const uint32_t hash : next.segment_hashes()) {
    uint32_t& segment_hash = find_or_add_segment(segment_index++, total);
    segment_hash = std::min(segment_hash, hash);
  }
}

void finish_digest(proto::ContentDigest& digest) {
  digest.set_tail_checksum(get_tail_checksum(digest));
  digest.clear_tail_hashes();
  digest.clear_max_extra_entry();
  if (has_too_few_windows(digest.windows())) {
    digest.clear_windows();
  } else {
    digest.mutable_windows()->clear_rates();
    digest.mutable_windows()->clear_first_index();
  }
  // The head of such a file has all its records, so a sketch would add nothing.
  if (!is_legacy_digest(digest) &&
      std::cmp_less_equal(digest.segment_hashes_size(), kHeadRecordCount)) {
    digest = convert_to_legacy_digest(digest);
  }
}

uint64_t get_tail_checksum(const proto::ContentDigest& digest) {
  const HashList& hashes = digest.tail_hashes();
  if (hashes.size() != kTailRecordCount || is_filler(make_span(hashes)))
    return digest.tail_checksum();
  return XXH3_64bits(hashes.data(), kTailRecordCount * sizeof(uint32_t));
}

bool is_filler(std::span<const uint32_t> hashes) {
  static_assert(kTailRecordCount <= kHeadRecordCount);
  std::array<uint32_t, kHeadRecordCount> sorted{};
  const auto end = std::ranges::copy(hashes, sorted.begin()).out;
  std::sort(sorted.begin(), end);
  return 2 * (std::unique(sorted.begin(), end) - sorted.begin()) <= std::ssize(hashes);
}

}  // namespace rangesort::provenance
