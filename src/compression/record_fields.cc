#include "compression/record_fields.h"

#include <algorithm>
#include <array>
#include <cctype>

#include "base/sizes.h"

namespace rangesort::compression {
namespace {

constexpr size_t kMaxSampleBytes = 128 * kKiB;
constexpr size_t kTextSampleBytes = 24 * kKiB;
// Costs in tenths of that of a literal, from the time of each and the bytes that it stores.
constexpr int64_t kLiteralCost = 10;
constexpr int64_t kSequenceCost = 20;
constexpr int64_t kOffsetCost = 15;
constexpr int64_t kLookupCost = 3;
// A field must save this for each record.
constexpr int64_t kMinSaving = 1;

// The most frequent punctuation that is not at fixed offsets delimits text.
void choose_text_field(std::span<const std::byte> records, uint32_t record_size,
                       RecordFields& fields) {
  const size_t record_count = std::min(records.size(), kTextSampleBytes) / record_size;
  const size_t end = record_count * record_size;
  std::array<uint32_t, 256> counts{};
  for (size_t index = record_size; index < end; ++index) {
    if (records[index] != records[index - record_size])
      ++counts[static_cast<size_t>(records[index])];
  }
  for (int value = 0; value < std::ssize(counts); ++value) {
    if (value != '\t' && (value > '~' || std::ispunct(value) == 0)) counts[value] = 0;
  }
  const auto most_frequent = std::ranges::max_element(counts);
  if (*most_frequent <= record_count / 2) return;
  fields.delimiter = static_cast<std::byte>(most_frequent - counts.begin());
  // Binary fields also have that byte, but rarely.
  for (uint32_t offset = 0; offset < record_size; ++offset) {
    size_t count = 0;
    for (size_t index = record_size + offset; index < end; index += record_size) {
      count += records[index] == fields.delimiter ? 1 : 0;
    }
    if (count > record_count / 32) {
      fields.text_field = {offset, std::min(record_size - offset, RecordFields::kMaxTextBytes)};
      return;
    }
  }
}

// Estimates what RecordMatcher would gain from fixed fields, which are added in ascending order.
class FieldSimulator {
 public:
  struct Candidate {
    RecordFields::Field field;
    int64_t saving = 0;
  };

  FieldSimulator(std::span<const std::byte> records, uint32_t record_size)
      : records_(records.data()), record_size_(record_size) {
    // A window and its previous record are inside the sample.
    const size_t size_bytes = std::min(records.size(), kMaxSampleBytes);
    match_ends_.resize((size_bytes - std::min(size_bytes, size_t{64})) / record_size);
  }

  // Returns the best field at `offset`. Its size is 0 if no field there is worth its time.
  RS_AVX2 Candidate choose_size(uint32_t offset) {
    Candidate best = {{offset, 0}, kMinSaving * std::ssize(match_ends_) / 2};
    for (const uint32_t size : {4, 6, 8, 12, 16}) {
      if (offset + size > record_size_) break;
      const int64_t saving = simulate_field({offset, size}, /*records_matches=*/false);
      if (saving > best.saving) best = {{offset, size}, saving};
      if (hit_count_ * 4 < lookup_count_) break;  // Longer values recur even less.
    }
    return best;
  }

  RS_AVX2 void add_field(RecordFields::Field field) {
    simulate_field(field, /*records_matches=*/true);
  }

  // Returns whether the byte often differs from the previous record, outside the fields so far.
  bool can_start_field(uint32_t offset) const {
    size_t count = 0;
    for (size_t row = match_ends_.size() / 2 + 1; row < match_ends_.size(); ++row) {
      const std::byte* const byte = records_ + row * record_size_ + offset;
      count += *byte != *(byte - record_size_) && match_ends_[row] <= offset ? 1 : 0;
    }
    return count > match_ends_.size() / 128;
  }

 private:
  static constexpr size_t kFirstRow = 2;

  // Returns the cost of the bytes of `region` with only the matches of the previous record.
  RS_AVX2_INLINE static int64_t estimate_cost(uint64_t equal_bits, uint64_t region) {
    uint64_t starts = equal_bits;
    for (uint32_t shift = 1; shift < kMinMatchBytes; ++shift) starts &= equal_bits >> shift;
    uint64_t matched = starts;
    for (uint32_t shift = 1; shift < kMinMatchBytes; ++shift) matched |= starts << shift;
    // A match that continues outside the region remains.
    const uint64_t outside = matched & ~region;
    const int64_t sequence_count =
        _mm_popcnt_u64(matched & ~(matched << 1)) - _mm_popcnt_u64(outside & ~(outside << 1));
    return kLiteralCost * _mm_popcnt_u64(region & ~matched) + kSequenceCost * sequence_count;
  }

  // Returns the saving in the second half of the sample, which is like the mean of a whole frame.
  RS_AVX2 int64_t simulate_field(RecordFields::Field field, bool records_matches) {
    const uint64_t value_mask = _bzhi_u64(UINT64_MAX, field.size);
    rows_by_hash_.fill(kFirstRow - 1);
    hit_count_ = 0;
    lookup_count_ = 0;
    int64_t saving = 0;
    const size_t record_size = record_size_;
    const std::byte* const windows = records_ + field.offset - kBackwardBytes + record_size;
    for (size_t row = kFirstRow; row < match_ends_.size(); ++row) {
      const std::byte* const window = windows + (row - 1) * record_size;
      const uint64_t equal_bits = compare_window(window, window - record_size);
      if ((~equal_bits >> kBackwardBytes & value_mask) == 0) continue;
      uint16_t& entry = rows_by_hash_[hash_value(window + kBackwardBytes, field.size)];
      const std::byte* const source = windows + (entry - 1) * record_size;
      entry = row;
      if (row < match_ends_.size() / 2) continue;

      const int64_t window_offset = int64_t{field.offset} - kBackwardBytes;
      auto [begin, end] = find_match_in_window(compare_window(window, source));
      begin = std::max(begin, match_ends_[row] - window_offset);
      ++lookup_count_;
      hit_count_ += end >= kBackwardBytes + field.size ? 1 : 0;
      saving -= kLookupCost;
      if (end - begin < kMinMatchBytes) continue;
      const uint64_t region = _bzhi_u64(UINT64_MAX << begin, end);
      if (_mm_popcnt_u64(region & ~equal_bits) < kMinReplacedBytes) continue;
      saving += estimate_cost(equal_bits, region) - kSequenceCost - kOffsetCost;
      if (records_matches) match_ends_[row] = window_offset + end;
    }
    return saving;
  }

  const std::byte* records_;
  uint32_t record_size_;
  std::vector<uint16_t> match_ends_;  // For each row, the offset after the last field's match.
  std::array<uint16_t, kHashTableSize> rows_by_hash_{};
  size_t hit_count_ = 0;
  size_t lookup_count_ = 0;
};

}  // namespace

RS_AVX2 RecordFields choose_fields(std::span<const std::byte> records, uint32_t record_size) {
  RecordFields fields;
  choose_text_field(records, record_size, fields);
  const uint32_t end = fields.text_field.size > 0 ? fields.text_field.offset : record_size;
  FieldSimulator simulator(records, record_size);
  // A candidate is taken unless the next one is better.
  FieldSimulator::Candidate pending;
  for (uint32_t offset = 0;
       offset <= end && fields.fixed_fields.size() < RecordFields::kMaxFixedCount; ++offset) {
    if (offset < end && !simulator.can_start_field(offset)) continue;
    const auto next = offset < end ? simulator.choose_size(offset) : FieldSimulator::Candidate();
    const auto [pending_offset, pending_size] = pending.field;
    if (pending_size == 0 || (next.field.size > 0 && next.saving > pending.saving &&
                              offset < pending_offset + pending_size)) {
      pending = next;
      continue;
    }
    fields.fixed_fields.push_back(pending.field);
    simulator.add_field(pending.field);
    offset = pending_offset + pending_size - 1;
    pending = {};
  }
  return fields;
}

}  // namespace rangesort::compression
