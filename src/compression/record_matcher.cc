#include "compression/record_matcher.h"

#include <algorithm>
#include <array>
#include <new>

#include "base/sizes.h"
#include "base/status.h"
#include "compression/vectors.h"

namespace rangesort::compression {
namespace {

// A position in a chunk and a flag fit 16 bits. No match crosses a chunk's end.
constexpr size_t kChunkBytes = 16 * kKiB;
constexpr size_t kMaxChunkMatchCount = kChunkBytes / kMinMatchBytes;
// The last bytes of a frame are literals, so that a window can be loaded at any other position.
constexpr size_t kTailBytes = 64;
// The number of values that are listed before they are looked up.
constexpr size_t kBatchSize = 256;
// The elements before and after an array that vectors may access.
constexpr size_t kPadding = 64;

// For each mask of 8 lanes of 16 bits, the shuffle that moves them to the start.
constexpr auto kCompactions = [] {
  std::array<std::array<uint16_t, kLaneCount>, 1 << kLaneCount> shuffles{};
  for (size_t mask = 0; mask < shuffles.size(); ++mask) {
    for (size_t lane = 0, count = 0; lane < kLaneCount; ++lane) {
      if ((mask >> lane & 1) != 0) shuffles[mask][count++] = lane * 0x0202 + 0x0100;
    }
  }
  return shuffles;
}();

// Stores the lanes that `mask` selects, and arbitrary values after them.
RS_AVX2_INLINE void store_selected(uint16_t* output, Lanes16 lanes, size_t mask) {
  const auto* const shuffles = reinterpret_cast<const __m128i*>(&kCompactions);
  store_unaligned(output,
                  _mm_shuffle_epi8(__m128i(lanes), load_unaligned<__m128i>(shuffles + mask)));
}

// Returns, for each byte, the smaller of the entries of its two halves.
RS_AVX2_INLINE __m256i look_up_halves(__m256i bytes, __m128i low_table, __m128i high_table) {
  const __m256i mask = _mm256_set1_epi8(15);
  return _mm256_min_epu8(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(low_table), bytes & mask),
                         _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(high_table),
                                             _mm256_srli_epi16(bytes, 4) & mask));
}

// These two return twice the number of consecutive set bits at one end of each byte.
RS_AVX2_INLINE __m256i count_low_ones(__m256i bytes) {
  return look_up_halves(bytes, _mm_setr_epi8(0, 2, 0, 4, 0, 2, 0, 6, 0, 2, 0, 4, 0, 2, 0, 16),
                        _mm_setr_epi8(8, 10, 8, 12, 8, 10, 8, 14, 8, 10, 8, 12, 8, 10, 8, 16));
}
RS_AVX2_INLINE __m256i count_high_ones(__m256i bytes) {
  return look_up_halves(bytes,
                        _mm_setr_epi8(8, 8, 8, 8, 8, 8, 8, 8, 10, 10, 10, 10, 12, 12, 14, 16),
                        _mm_setr_epi8(0, 0, 0, 0, 0, 0, 0, 0, 2, 2, 2, 2, 4, 4, 6, 16));
}

// Appends the positions of the edges at 32 boundaries, given their distances from those. The
// boundaries in `run_mask` have the edge of a run, and others may have that of a field match.
RS_AVX2_INLINE uint16_t* append_edges(__m256i run_mask, __m256i run_distances,
                                      const int8_t* field_distances, Lanes16 boundaries,
                                      uint16_t* output) {
  const __m256i fields = load_unaligned(field_distances);
  uint64_t mask =
      static_cast<uint32_t>(_mm256_movemask_epi8(run_mask | _mm256_slli_epi16(fields, 7)));
  int8_t distances[32];
  store_unaligned(distances, (run_distances & run_mask) | fields);
#pragma GCC unroll 4
  for (uint16_t index = 0; index < sizeof distances; index += kLaneCount, mask >>= kLaneCount) {
    const auto lanes =
        Lanes16(_mm_cvtepi8_epi16(_mm_cvtsi64_si128(load_unaligned<int64_t>(distances + index))));
    store_selected(output, lanes + boundaries + static_cast<uint16_t>(16 * index), mask & 0xff);
    output += _mm_popcnt_u64(mask & 0xff);
  }
  return output;
}

}  // namespace

// A boundary is a position that is a multiple of 8. The start of a match belongs to the first one
// in it, and its end to the last, so that each has at most one start and one end. Their positions
// and distances are doubled, plus 1 for a field match.
struct RecordMatcher::Workspace {
  // Up to 8 fixed fields whose bits in the bitmap of a record fit 16 bytes.
  struct FieldGroup {
    static constexpr uint32_t kMaxSpanBytes = 96;

    uint32_t offset;  // Of the first field.
    // By field: the bytes that hold its bits, their shift, and their mask.
    uint32_t byte_indexes[kLaneCount];
    uint32_t shifts[kLaneCount];
    uint32_t masks[kLaneCount];
    uint16_t offsets[kLaneCount];  // From the first field.
    uint16_t sizes[kLaneCount];
  };

  uint32_t windows_by_hash[kHashTableSize];  // In the frame.
  FieldGroup groups[RecordFields::kMaxFixedCount];

  // A bit for each byte that equals that of the previous record, with zeros around them.
  uint8_t padded_equal_bits[(kChunkBytes + 2 * kMaxRecordSize) / 8 + kPadding];
  int8_t field_start_distances[kChunkBytes / 8 + kPadding];
  int8_t field_end_distances[kChunkBytes / 8 + kPadding];

  // A batch of values.
  int16_t value_positions[kBatchSize + 2 * kPadding];
  uint16_t value_sizes[kBatchSize + 2 * kPadding];
  uint32_t value_offsets[kBatchSize + 2 * kPadding];
  uint32_t value_equal_bits[kBatchSize + 2 * kPadding][2];

  uint32_t field_bounds[kMaxChunkMatchCount + 1];  // The start, and the end above it.
  uint32_t field_offsets[kMaxChunkMatchCount + kPadding];
  // The three last starts of the block's earlier chunks precede the others, and 0 the ends.
  uint16_t starts[kRecentOffsetCount + kMaxChunkMatchCount + kPadding];
  uint16_t ends[1 + kMaxChunkMatchCount + kPadding];

  uint32_t values[kSequenceValueCount][kMaxBlockContentBytes / kMinMatchBytes + kPadding];
  std::byte literals[kMaxBlockContentBytes + kPadding];

  RS_AVX2_INLINE uint8_t* get_equal_bits() { return padded_equal_bits + kMaxRecordSize / 8; }
};

RecordMatcher::RecordMatcher(std::span<const std::byte> frame, uint32_t record_size,
                             const RecordFields& fields, std::span<std::byte> workspace)
    : frame_(frame),
      record_size_(record_size),
      fields_(fields),
      workspace_(*new (workspace.data()) Workspace) {
  static_assert(sizeof(Workspace) <= kWorkspaceBytes);
  RS_CHECK(workspace.size() >= kWorkspaceBytes && record_size <= kMaxRecordSize);
  std::ranges::fill(workspace_.windows_by_hash, 0);
  std::ranges::fill(workspace_.padded_equal_bits, 0);
  Workspace::FieldGroup* group = nullptr;
  size_t lane = 0;
  for (const auto [offset, size] : fields.fixed_fields) {
    if (group == nullptr || lane == kLaneCount ||
        offset > group->offset + Workspace::FieldGroup::kMaxSpanBytes) {
      group = &(workspace_.groups[group_count_++] = {.offset = offset});
      lane = 0;
    }
    const uint32_t distance = offset - group->offset;
    group->byte_indexes[lane] = distance / 8 * 0x0101'0101 + 0x0302'0100;
    group->shifts[lane] = distance % 8;
    group->masks[lane] = (1 << size) - 1;
    group->offsets[lane] = distance;
    group->sizes[lane++] = size;
  }
}

RS_AVX2 void RecordMatcher::compare_records() {
  constexpr size_t kStep = sizeof(__m256i);
  const std::byte* const bytes = &frame_[chunk_begin_];
  const size_t record_size = record_size_;
  const size_t end = round_up(chunk_size_, kStep);
  uint8_t* const bits = workspace_.get_equal_bits();
  const size_t begin =
      std::min(end, round_up(record_size - std::min(record_size, chunk_begin_), kStep));
  std::fill_n(bits, begin / 8, 0);
#pragma GCC unroll 8
  for (size_t index = begin / kStep; index < end / kStep; ++index) {
    store_unaligned(
        bits + index * kStep / 8,
        compare_vector(bytes + index * kStep, load_unaligned(bytes + index * kStep - record_size)));
  }
  bits[chunk_size_ / 8] &= (1 << chunk_size_ % 8) - 1;
  std::fill_n(bits + chunk_size_ / 8 + 1, kPadding, 0);
}

// Compares the window of each value with that of the last value that had its hash.
RS_AVX2 void RecordMatcher::look_up_values(size_t value_count) {
  Workspace& arrays = workspace_;
  const std::byte* const frame = frame_.data();
  const auto chunk_begin = static_cast<int64_t>(chunk_begin_);
  const auto chunk_size = static_cast<int64_t>(chunk_size_);
  size_t match_count = field_match_count_;
  int64_t match_end = field_match_end_;
  // An empty entry of the hash table refers to window 0. The values are in ascending order.
  size_t first_index = 0;
  while (first_index < value_count && arrays.value_positions[first_index] <= int{kBackwardBytes})
    ++first_index;
  while (value_count > first_index && arrays.value_positions[value_count - 1] >= chunk_size)
    --value_count;
    // Separate loops keep the cache misses of this one out of the next one's dependency chain.
#pragma GCC unroll 2
  for (size_t index = first_index; index < value_count; ++index) {
    const size_t window = chunk_begin - kBackwardBytes + arrays.value_positions[index];
    uint32_t& entry = arrays.windows_by_hash[hash_value(frame + window + kBackwardBytes,
                                                        arrays.value_sizes[index])];
    const size_t source = entry;
    entry = window;
    arrays.value_offsets[index] = window - source;
    arrays.value_equal_bits[index][0] =
        compare_vector(frame + window, load_unaligned(frame + source));
    arrays.value_equal_bits[index][1] =
        compare_vector(frame + window + 32, load_unaligned(frame + source + 32));
  }
  for (size_t index = first_index; index < value_count; ++index) {
    const int64_t window = arrays.value_positions[index] - int64_t{kBackwardBytes};
    const auto [window_begin, window_end] =
        find_match_in_window(load_unaligned<uint64_t>(arrays.value_equal_bits[index]));
    const int64_t begin = window + window_begin > match_end ? window + window_begin : match_end;
    const int64_t end = window + window_end < chunk_size ? window + window_end : chunk_size;
    const uint64_t changed_bits =
        ~load_unaligned<uint64_t>(arrays.get_equal_bits() + (window >> 3)) >> (window & 7);
    const int64_t replaced_bytes =
        _mm_popcnt_u64(_bzhi_u64(changed_bits, end - window) >> ((begin - window) & 63));
    const int64_t accepted_mask =
        -int64_t{(end - begin >= kMinMatchBytes) & (replaced_bytes >= kMinReplacedBytes)};
    arrays.field_bounds[match_count] = end << 16 | begin;
    arrays.field_offsets[match_count] = arrays.value_offsets[index] + kRecentOffsetCount;
    match_count -= accepted_mask;
    match_end = (end & accepted_mask) > match_end ? end & accepted_mask : match_end;
  }
  field_match_count_ = match_count;
  field_match_end_ = match_end;
}

// Lists the fixed fields that differ from the previous record, and all values of the text.
RS_AVX2 void RecordMatcher::find_field_matches() {
  Workspace& arrays = workspace_;
  field_match_count_ = 0;
  field_match_end_ = 0;
  const auto [text_offset, text_size] = fields_.text_field;
  if (group_count_ == 0 && text_size == 0) return;
  const Workspace::FieldGroup* const groups_end = arrays.groups + group_count_;
  const __m256i delimiters = _mm256_set1_epi8(static_cast<char>(fields_.delimiter));
  const std::byte* const chunk = &frame_[chunk_begin_];
  const int64_t record_size = record_size_;
  const auto chunk_size = static_cast<int64_t>(chunk_size_);
  const int64_t text_limit = text_size == 0 ? -record_size : chunk_size - text_offset;
  auto* const positions = reinterpret_cast<uint16_t*>(arrays.value_positions);

  for (int64_t record = -static_cast<int64_t>(chunk_begin_ % record_size); record < chunk_size;) {
    size_t count = 0;
    for (; record < chunk_size && count < kBatchSize; record += record_size) {
      for (const Workspace::FieldGroup* group = arrays.groups; group != groups_end; ++group) {
        const int64_t position = record + group->offset;
        const __m256i bytes = _mm256_broadcastsi128_si256(
            load_unaligned<__m128i>(arrays.get_equal_bits() + (position >> 3)));
        const Lanes32 equal_bits =
            Lanes32(_mm256_shuffle_epi8(bytes, load_unaligned(group->byte_indexes))) >>
            (load_unaligned<Lanes32>(group->shifts) + static_cast<uint32_t>(position & 7));
        const uint32_t mask =
            0xff ^
            _mm256_movemask_ps(__m256((~equal_bits & load_unaligned<Lanes32>(group->masks)) == 0));
        store_selected(positions + count,
                       load_unaligned<Lanes16>(group->offsets) + static_cast<uint16_t>(position),
                       mask);
        store_selected(arrays.value_sizes + count, load_unaligned<Lanes16>(group->sizes), mask);
        count += _mm_popcnt_u32(mask);
      }
      if (record >= text_limit) continue;
      const int64_t text = record + text_offset;
      uint64_t starts = _bzhi_u64(uint64_t{compare_vector(chunk + text + 32, delimiters)} << 32 |
                                      compare_vector(chunk + text, delimiters),
                                  text_size);
      for (uint64_t start = _tzcnt_u64(starts); starts != 0; ++count) {
        starts = _blsr_u64(starts);
        const uint64_t next_start = _tzcnt_u64(starts);
        positions[count] = text + start;
        arrays.value_sizes[count] =
            next_start - start < kMaxValueBytes ? next_start - start + 1 : kMaxValueBytes;
        start = next_start;
      }
    }
    look_up_values(count);
  }
}

// Field matches shorten those of the previous record.
RS_AVX2 void RecordMatcher::mark_field_matches() {
  Workspace& arrays = workspace_;
  std::memset(arrays.field_start_distances, 0, sizeof arrays.field_start_distances);
  std::memset(arrays.field_end_distances, 0, sizeof arrays.field_end_distances);
  // A load that overlaps the previous store in part would wait for it.
  constexpr size_t kPassCount = 2;
  const size_t count = field_match_count_;
  for (size_t pass = 0; pass < kPassCount; ++pass) {
    for (size_t index = pass; index < count; index += kPassCount) {
      const size_t begin = arrays.field_bounds[index] & 0xffff;
      const size_t end = arrays.field_bounds[index] >> 16;
      uint8_t* const bits = arrays.get_equal_bits() + begin / 8;
      store_unaligned(bits, load_unaligned<uint64_t>(bits) &
                                ~(_bzhi_u64(UINT64_MAX, end - begin) << begin % 8));
      arrays.field_start_distances[(begin + 7) / 8] = 1 - 2 * (-begin % 8);
      arrays.field_end_distances[end / 8] = 1 + 2 * (end % 8);
    }
  }
}

// Fills `starts` and `ends`, and returns their number.
RS_AVX2 size_t RecordMatcher::list_matches() {
  static_assert(kMinMatchBytes == 8);
  Workspace& arrays = workspace_;
  const uint8_t* const bits = arrays.get_equal_bits();
  const __m256i whole_byte = _mm256_set1_epi8(2 * 8);
  uint16_t* next_start = arrays.starts + kRecentOffsetCount;
  uint16_t* next_end = arrays.ends + 1;
  Lanes16 boundaries = Lanes16{0, 1, 2, 3, 4, 5, 6, 7} * 16;
  for (size_t index = 0, end = chunk_size_ / 8; index <= end; index += 32, boundaries += 32 * 16) {
    const __m256i before = count_high_ones(load_unaligned(bits + index - 1));
    const __m256i after = count_low_ones(load_unaligned(bits + index));
    const __m256i is_in_match =
        _mm256_cmpgt_epi8(_mm256_add_epi8(before, after), _mm256_set1_epi8(2 * kMinMatchBytes - 1));
    next_start = append_edges(is_in_match & ~_mm256_cmpeq_epi8(before, whole_byte),
                              _mm256_sub_epi8(_mm256_setzero_si256(), before),
                              arrays.field_start_distances + index, boundaries, next_start);
    next_end = append_edges(is_in_match & ~_mm256_cmpeq_epi8(after, whole_byte), after,
                            arrays.field_end_distances + index, boundaries, next_end);
  }
  return next_end - arrays.ends - 1;
}

RS_AVX2 void RecordMatcher::add_sequences(size_t match_count) {
  constexpr uint64_t kByteOnes = 0x0101'0101'0101'0101;
  Workspace& arrays = workspace_;
  const uint16_t* const starts = arrays.starts + kRecentOffsetCount;
  const uint32_t* next_offset = arrays.field_offsets;
  const Lanes32 new_value = Lanes32{} + (record_size_ + kRecentOffsetCount);
  Lanes32 pending_counts = {pending_literal_count_};
  for (size_t index = 0, output = sequence_count_; index < match_count;
       index += kLaneCount, output += kLaneCount) {
    const Lanes32 flagged_begins = load_widened(starts + index);
    const Lanes32 begins = flagged_begins / 2;
    const Lanes32 literal_lengths = begins - load_widened(arrays.ends + index) / 2 + pending_counts;
    pending_counts = Lanes32{};

    // RFC 8878, section 3.1.1.5. Each field match moves the record size down the recent offsets.
    // Without literals, a value selects the next of them, and none selects the first.
    const Lanes32 after_one = load_widened(starts + index - 1) & 1;
    const Lanes32 after_two = after_one & load_widened(starts + index - 2);
    const Lanes32 after_three = after_two & load_widened(starts + index - 3);
    const Lanes32 recent_values = after_one + after_two + 1 + Lanes32(literal_lengths == 0);
    const Lanes32 record_values =
        ((recent_values == 0) | (after_three == 1)) ? new_value : recent_values;

    // A prefix sum of the flags gives each field match the index of its offset.
    const auto field_flags = __m256(flagged_begins << 31);
    const uint32_t field_mask = _mm256_movemask_ps(field_flags);
    const __m256i offset_indexes = _mm256_cvtepu8_epi32(
        _mm_cvtsi64_si128(_pdep_u64(field_mask, kByteOnes) * (kByteOnes << 8)));
    const __m256i field_values =
        _mm256_permutevar8x32_epi32(load_unaligned(next_offset), offset_indexes);
    next_offset += _mm_popcnt_u32(field_mask);

    store_unaligned(&arrays.values[kLiteralLength][output], literal_lengths);
    store_unaligned(&arrays.values[kMatchLength][output],
                    load_widened(arrays.ends + index + 1) / 2 - begins - kMatchLengthBias);
    store_unaligned(&arrays.values[kOffset][output],
                    _mm256_blendv_ps(__m256(record_values), __m256(field_values), field_flags));
  }
  sequence_count_ += match_count;
  pending_literal_count_ =
      (match_count == 0 ? pending_literal_count_ : 0) + chunk_size_ - arrays.ends[match_count] / 2;
}

RS_AVX2 void RecordMatcher::add_literals(size_t match_count) {
  Workspace& arrays = workspace_;
  const std::byte* const chunk = &frame_[chunk_begin_];
  uint16_t* const starts = arrays.starts + kRecentOffsetCount;
  starts[match_count] = 2 * chunk_size_;
  std::byte* output = &arrays.literals[literal_count_];
#pragma GCC unroll 2
  for (size_t index = 0; index <= match_count; ++index) {
    const size_t begin = arrays.ends[index] / 2;
    const size_t size = starts[index] / 2 - begin;
    store_unaligned(output, load_unaligned(chunk + begin));
    if (size > sizeof(__m256i)) [[unlikely]] {
      for (size_t offset = sizeof(__m256i); offset < size; offset += sizeof(__m256i)) {
        store_unaligned(output + offset, load_unaligned(chunk + begin + offset));
      }
    }
    output += size;
  }
  literal_count_ = output - arrays.literals;
}

RS_AVX2 ParsedBlock RecordMatcher::parse_block(size_t begin) {
  Workspace& arrays = workspace_;
  const size_t end = std::min(begin + kMaxBlockContentBytes, frame_.size());
  const size_t tail = std::clamp(frame_.size() - std::min(frame_.size(), kTailBytes), begin, end);
  sequence_count_ = 0;
  literal_count_ = 0;
  pending_literal_count_ = 0;
  std::fill_n(arrays.starts, kRecentOffsetCount, 1);
  arrays.ends[0] = 0;
  for (chunk_begin_ = begin; chunk_begin_ < tail; chunk_begin_ += kChunkBytes) {
    chunk_size_ = std::min(kChunkBytes, tail - chunk_begin_);
    compare_records();
    find_field_matches();
    mark_field_matches();
    const size_t match_count = list_matches();
    add_sequences(match_count);
    add_literals(match_count);
    std::memmove(arrays.starts, arrays.starts + match_count, kRecentOffsetCount * sizeof(uint16_t));
  }
  return {
      sequence_count_,
      {arrays.values[0], arrays.values[1], arrays.values[2]},
      {arrays.literals,
       std::ranges::copy(frame_.subspan(tail, end - tail), &arrays.literals[literal_count_]).out}};
}

}  // namespace rangesort::compression
