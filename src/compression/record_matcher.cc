#include "compression/record_matcher.h"

#include <algorithm>
#include <cstring>
#include <new>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::compression {
namespace {

// A position in a chunk and a flag fit 16 bits. No match crosses a chunk's end.
constexpr size_t kChunkBytes = 32 * kKiB;
constexpr size_t kChunkWordCount = kChunkBytes / 64;
// The last bytes of a frame are literals, so that a vector can be loaded at any other position.
constexpr size_t kTailBytes = 64;
// The number of values that are looked up together.
constexpr size_t kBatchSize = 256;
// The elements after the end of an array that vectors may access.
constexpr size_t kPadding = 32;

// A bit for each byte of a chunk, with zeros before and after them.
struct Bitmap {
  uint64_t padding[8];
  uint64_t words[kChunkWordCount + 8];
};

// Returns the bits that are set together with the next kMinMatchBytes - 1.
RS_AVX512_INLINE U64x8 erode_bits(const uint64_t* words) {
  const __m512i low = load_vector(words);
  const __m512i high = load_vector(words + 1);
  __m512i bits = low;
#pragma GCC unroll 8
  for (uint32_t shift = 1; shift < kMinMatchBytes; ++shift) {
    bits &= _mm512_shrdv_epi64(low, high, _mm512_set1_epi64(shift));
  }
  return U64x8(bits);
}

// Returns the bits that are set, or one of whose previous kMinMatchBytes - 1 is.
RS_AVX512_INLINE U64x8 dilate_bits(const uint64_t* words) {
  const __m512i low = load_vector(words - 1);
  const __m512i high = load_vector(words);
  __m512i bits = high;
#pragma GCC unroll 8
  for (uint32_t shift = 1; shift < kMinMatchBytes; ++shift) {
    bits |= _mm512_shldv_epi64(high, low, _mm512_set1_epi64(shift));
  }
  return U64x8(bits);
}

RS_AVX512_INLINE U64x8 load_as_words(const uint32_t* values) {
  return U64x8(_mm512_cvtepu32_epi64(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(values))));
}

RS_AVX512_INLINE U64x8 get_maximum(U64x8 left, U64x8 right) { return left > right ? left : right; }

// Moves each lane up by kCount, and fills the first ones from `earlier`.
template <int kCount>
RS_AVX512_INLINE U64x8 shift_lanes(U64x8 lanes, U64x8 earlier) {
  return U64x8(_mm512_alignr_epi64(__m512i(lanes), __m512i(earlier), 8 - kCount));
}

}  // namespace

struct RecordMatcher::Workspace {
  uint32_t windows_by_hash[kHashTableSize];  // In the frame.

  Bitmap equal_bits;  // The byte equals that of the previous record.
  // Here start kMinMatchBytes bytes of one match. Adjacent matches therefore have separate runs.
  Bitmap field_start_bits;
  Bitmap start_bits;
  Bitmap edge_bits;  // start_bits changes.
  Bitmap literal_bits;

  // A batch of values.
  uint32_t windows[kBatchSize + 2 * kPadding];
  uint32_t value_masks[kBatchSize + 2 * kPadding];
  uint32_t source_windows[kBatchSize + 2 * kPadding];  // In the frame.
  uint64_t source_equal_bits[kBatchSize + 2 * kPadding];
  uint64_t match_start_bits[kBatchSize + 2 * kPadding];
  uint64_t match_byte_indexes[kBatchSize + 2 * kPadding];

  uint32_t field_offsets[kChunkBytes / kMinMatchBytes + kPadding];
  // The start and the end of each run of start_bits, doubled, plus 1 at the start of a field match.
  uint16_t edges[2 * kChunkBytes / kMinMatchBytes + 2 * kPadding];

  uint32_t values[kSequenceValueCount][kMaxBlockContentBytes / kMinMatchBytes + kPadding];
  std::byte literals[kMaxBlockContentBytes + sizeof(__m512i)];
};

RecordMatcher::RecordMatcher(std::span<const std::byte> frame, uint32_t record_size,
                             const RecordFields& fields, std::span<std::byte> workspace)
    : frame_(frame),
      record_size_(record_size),
      fields_(fields),
      workspace_(*new (workspace.data()) Workspace) {
  static_assert(sizeof(Workspace) <= kWorkspaceBytes);
  RS_CHECK(workspace.size() >= kWorkspaceBytes);
  std::ranges::fill(workspace_.windows_by_hash, 0);
  workspace_.start_bits = {};
}

RS_AVX512 void RecordMatcher::compare_records() {
  const std::byte* const bytes = &frame_[chunk_begin_];
  const size_t record_size = record_size_;
  const size_t word_count = divide_rounding_up(chunk_size_, 64);
  uint64_t* const words = workspace_.equal_bits.words;
  const size_t first_index = std::min(
      word_count, divide_rounding_up(record_size - std::min(record_size, chunk_begin_), 64));
  std::fill_n(words, first_index, 0);
#pragma GCC unroll 4
  for (size_t index = first_index; index < word_count; ++index) {
    words[index] = _mm512_cmpeq_epi8_mask(load_vector(bytes + 64 * index),
                                          load_vector(bytes + 64 * index - record_size));
  }
  words[word_count - 1] &= make_mask(chunk_size_ - 64 * (word_count - 1));
  std::fill(words + word_count, std::end(workspace_.equal_bits.words), 0);
}

// Keeps the values of the batch that start in the chunk and differ from the previous record.
RS_AVX512 size_t RecordMatcher::select_changed_values(size_t value_count) {
  Workspace& arrays = workspace_;
  // Window 0 is excluded, because an empty entry of the hash table refers to it.
  const __m512i window_limit =
      _mm512_set1_epi32(chunk_size_ - std::min<size_t>(chunk_size_, kBackwardBytes + 1));
  size_t count = 0;
  for (size_t index = 0; index < value_count; index += 16) {
    const auto windows = U32x16(load_vector(&arrays.windows[index]));
    const __m512i masks = load_vector(&arrays.value_masks[index]);
    const uint16_t inside_mask = _mm512_mask_cmplt_epu32_mask(make_mask(value_count - index),
                                                              __m512i(windows - 1), window_limit);
    // These are the bits of the value's first 25 bytes or more.
    const U32x16 positions = windows + kBackwardBytes;
    const auto equal_bits = U32x16(_mm512_mask_i32gather_epi32(
        _mm512_set1_epi32(-1), inside_mask, __m512i(positions / 8), arrays.equal_bits.words, 1));
    const uint16_t changed_mask =
        _mm512_test_epi32_mask(__m512i(~equal_bits >> positions % 8), masks);
    store_vector(&arrays.windows[count],
                 _mm512_maskz_compress_epi32(changed_mask, __m512i(windows)));
    store_vector(&arrays.value_masks[count], _mm512_maskz_compress_epi32(changed_mask, masks));
    count += _mm_popcnt_u32(changed_mask);
  }
  return count;
}

// Compares the window of each value with that of the last value that had its hash.
RS_AVX512 void RecordMatcher::look_up_values(size_t value_count) {
  Workspace& arrays = workspace_;
  const std::byte* const frame = frame_.data();
  const size_t chunk_begin = chunk_begin_;
#pragma GCC unroll 2
  for (size_t index = 0; index < value_count; ++index) {
    const size_t window = chunk_begin + arrays.windows[index];
    const uint32_t hash = hash_value(frame + window + kBackwardBytes, arrays.value_masks[index]);
    const size_t source = arrays.windows_by_hash[hash % kHashTableSize];
    arrays.windows_by_hash[hash % kHashTableSize] = window;
    arrays.source_windows[index] = source;
    arrays.source_equal_bits[index] =
        _mm512_cmpeq_epi8_mask(load_vector(frame + window), load_vector(frame + source));
  }
}

// Adds the matches of the batch that are worth a sequence to field_start_bits and field_offsets.
RS_AVX512 void RecordMatcher::accept_field_matches(size_t value_count) {
  constexpr uint64_t kBackwardMask = (1 << kBackwardBytes) - 1;
  const __m512i min_replaced_bytes = _mm512_set1_epi64(kMinReplacedBytes);
  Workspace& arrays = workspace_;
  uint32_t* const offsets = &arrays.field_offsets[field_match_count_];
  const uint64_t chunk_begin = chunk_begin_;
  const uint64_t chunk_size = chunk_size_;
  U64x8 earlier_end = U64x8{} + field_match_end_;
  size_t count = 0;
  for (size_t index = 0; index < value_count; index += 8) {
    uint8_t lane_mask = make_mask(value_count - index);
    const U64x8 windows = load_as_words(&arrays.windows[index]);
    const auto different_bits = ~U64x8(load_vector(&arrays.source_equal_bits[index]));
    const U64x8 changed_bits =
        ~U64x8(_mm512_mask_i64gather_epi64(_mm512_setzero_si512(), lane_mask, __m512i(windows / 8),
                                           arrays.equal_bits.words, 1)) >>
        windows % 8;

    // A match is the run of equal bytes around the start of the value.
    const U64x8 stop_bits =
        (different_bits & ~kBackwardMask) | uint64_t{1} << kWindowBytes |
        U64x8(_mm512_sllv_epi64(_mm512_set1_epi64(1), __m512i(chunk_size - windows)));
    const U64x8 begins = 64 - U64x8(_mm512_lzcnt_epi64(__m512i(different_bits & kBackwardMask)));
    U64x8 match_bits = (stop_bits - 1) & ~stop_bits & ~U64x8{} << begins;
    lane_mask = _mm512_mask_cmpge_epu64_mask(
        lane_mask, _mm512_popcnt_epi64(__m512i(match_bits & changed_bits)), min_replaced_bytes);

    // Of two matches that overlap, the second is shortened.
    auto ends = U64x8(_mm512_maskz_sub_epi64(lane_mask, __m512i(windows + 64),
                                             _mm512_lzcnt_epi64(__m512i(match_bits))));
    ends = get_maximum(ends, shift_lanes<1>(ends, U64x8{}));
    ends = get_maximum(ends, shift_lanes<2>(ends, U64x8{}));
    ends = get_maximum(ends, shift_lanes<4>(ends, U64x8{}));
    ends = get_maximum(ends, earlier_end);
    const U64x8 overlaps = get_maximum(shift_lanes<1>(ends, earlier_end), windows) - windows;
    earlier_end = U64x8(_mm512_permutexvar_epi64(_mm512_set1_epi64(7), __m512i(ends)));
    match_bits &= U64x8(_mm512_sllv_epi64(_mm512_set1_epi64(-1), __m512i(overlaps)));
    lane_mask = _mm512_mask_cmpge_epu64_mask(
        lane_mask, _mm512_popcnt_epi64(__m512i(match_bits & changed_bits)), min_replaced_bytes);
    const auto start_bits =
        __m512i((match_bits & match_bits >> (kMinMatchBytes - 1)) << windows % 8);
    lane_mask = _mm512_mask_test_epi64_mask(lane_mask, start_bits, start_bits);

    store_vector(&arrays.match_start_bits[count],
                 _mm512_maskz_compress_epi64(lane_mask, start_bits));
    store_vector(&arrays.match_byte_indexes[count],
                 _mm512_maskz_compress_epi64(lane_mask, __m512i(windows / 8)));
    const U64x8 distances = chunk_begin + windows - load_as_words(&arrays.source_windows[index]);
    _mm256_storeu_si256(
        reinterpret_cast<__m256i*>(offsets + count),
        _mm512_cvtepi64_epi32(_mm512_maskz_compress_epi64(lane_mask, __m512i(distances))));
    count += _mm_popcnt_u32(lane_mask);
  }
  field_match_end_ = earlier_end[0];
  field_match_count_ += count;

  // A load that overlaps a recent store in part would wait for it.
  constexpr size_t kPassCount = 3;
  auto* const bitmap = reinterpret_cast<std::byte*>(arrays.field_start_bits.words);
  for (size_t pass = 0; pass < kPassCount; ++pass) {
    for (size_t index = pass; index < count; index += kPassCount) {
      std::byte* const bytes = bitmap + arrays.match_byte_indexes[index];
      uint64_t word = 0;
      std::memcpy(&word, bytes, sizeof word);
      word |= arrays.match_start_bits[index];
      std::memcpy(bytes, &word, sizeof word);
    }
  }
}

RS_AVX512 void RecordMatcher::find_field_matches() {
  Workspace& arrays = workspace_;
  arrays.field_start_bits = {};
  field_match_count_ = 0;
  field_match_end_ = 0;
  const size_t fixed_count = fields_.fixed_fields.size();
  const auto [text_offset, text_size] = fields_.text_field;
  if (fixed_count == 0 && text_size == 0) return;
  U32x16 fixed_windows{};
  U32x16 fixed_masks{};
  for (size_t index = 0; index < fixed_count; ++index) {
    fixed_windows[index] = fields_.fixed_fields[index].offset - kBackwardBytes;
    fixed_masks[index] = make_mask(fields_.fixed_fields[index].size);
  }
  const uint64_t text_mask = make_mask(text_size);
  const __m512i delimiters = _mm512_set1_epi8(static_cast<char>(fields_.delimiter));
  const std::byte* const chunk = &frame_[chunk_begin_];
  const ptrdiff_t record_size = record_size_;
  const auto chunk_size = static_cast<ptrdiff_t>(chunk_size_);
  const ptrdiff_t text_limit = text_size == 0 ? -record_size : chunk_size - text_offset;

  for (ptrdiff_t record = -static_cast<ptrdiff_t>(chunk_begin_ % record_size);
       record < chunk_size;) {
    size_t count = 0;
    for (; record < chunk_size && count < kBatchSize; record += record_size) {
      store_vector(&arrays.windows[count], __m512i(fixed_windows + static_cast<uint32_t>(record)));
      store_vector(&arrays.value_masks[count], __m512i(fixed_masks));
      count += fixed_count;
      if (record >= text_limit) continue;
      // The first 15 delimiters each start a value.
      const uint64_t delimiter_bits = _mm512_mask_cmpeq_epi8_mask(
          text_mask, load_vector(chunk + record + text_offset), delimiters);
      const __m512i starts = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(
          _mm512_mask_compress_epi8(_mm512_set1_epi8(static_cast<char>(text_size - 1)),
                                    delimiter_bits, make_byte_indexes())));
      const U32x16 sizes = U32x16(_mm512_alignr_epi32(starts, starts, 1)) + 1 - U32x16(starts);
      store_vector(
          &arrays.windows[count],
          __m512i(U32x16(starts) + static_cast<uint32_t>(record + text_offset - kBackwardBytes)));
      store_vector(&arrays.value_masks[count],
                   ~_mm512_sllv_epi32(_mm512_set1_epi32(-1), __m512i(sizes)));
      count += std::min<size_t>(_mm_popcnt_u64(delimiter_bits), 15);
    }
    count = select_changed_values(count);
    look_up_values(count);
    accept_field_matches(count);
  }
}

// Fills start_bits, edge_bits and literal_bits. Field matches shorten those of the previous record.
RS_AVX512 void RecordMatcher::combine_matches() {
  Workspace& arrays = workspace_;
  for (size_t index = 0; index < kChunkWordCount; index += 8) {
    uint64_t* const words = &arrays.equal_bits.words[index];
    store_vector(words,
                 load_vector(words) & ~__m512i(dilate_bits(&arrays.field_start_bits.words[index])));
  }
  for (size_t index = 0; index < kChunkWordCount; index += 8) {
    store_vector(&arrays.start_bits.words[index],
                 __m512i(erode_bits(&arrays.equal_bits.words[index])) |
                     load_vector(&arrays.field_start_bits.words[index]));
  }
  for (size_t index = 0; index < kChunkWordCount; index += 8) {
    const uint64_t* const words = &arrays.start_bits.words[index];
    const __m512i starts = load_vector(words);
    store_vector(&arrays.edge_bits.words[index],
                 starts ^ _mm512_shldi_epi64(starts, load_vector(words - 1), 1));
    store_vector(&arrays.literal_bits.words[index], __m512i(~dilate_bits(words)));
  }
}

// Fills `edges`, appends to `literals`, and returns the number of runs.
RS_AVX512 size_t RecordMatcher::list_runs_and_literals() {
  Workspace& arrays = workspace_;
  const std::byte* const bytes = &frame_[chunk_begin_];
  const size_t word_count = divide_rounding_up(chunk_size_, 64);
  arrays.literal_bits.words[word_count - 1] &= make_mask(chunk_size_ - 64 * (word_count - 1));
  const __m512i doubled_indexes = _mm512_add_epi8(make_byte_indexes(), make_byte_indexes());
  const __m512i field_indexes = doubled_indexes | _mm512_set1_epi8(1);
  __m512i doubled_position = _mm512_setzero_si512();
  uint16_t* next_edge = arrays.edges;
  std::byte* next_literal = &arrays.literals[literal_count_];
#pragma GCC unroll 2
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t edge_bits = arrays.edge_bits.words[index];
    const __m512i edges = _mm512_maskz_compress_epi8(
        edge_bits, _mm512_mask_blend_epi8(arrays.field_start_bits.words[index], doubled_indexes,
                                          field_indexes));
    store_vector(next_edge, _mm512_cvtepu8_epi16(_mm512_castsi512_si256(edges)) | doubled_position);
    next_edge += _mm_popcnt_u64(edge_bits);
    doubled_position = _mm512_add_epi16(doubled_position, _mm512_set1_epi16(2 * 64));

    const uint64_t literal_bits = arrays.literal_bits.words[index];
    store_vector(next_literal,
                 _mm512_maskz_compress_epi8(literal_bits, load_vector(bytes + 64 * index)));
    next_literal += _mm_popcnt_u64(literal_bits);
  }
  literal_count_ = next_literal - arrays.literals;
  return (next_edge - arrays.edges) / 2;
}

RS_AVX512 void RecordMatcher::add_sequences(size_t run_count) {
  Workspace& arrays = workspace_;
  const uint32_t* next_offset = arrays.field_offsets;
  const auto chunk_begin = static_cast<uint32_t>(chunk_begin_);
  const __m512i one = _mm512_set1_epi32(1);
  const __m512i new_value = _mm512_set1_epi32(record_size_ + kRecentOffsetCount);
  __m512i earlier_ends = _mm512_set1_epi32(match_end_);
  uint32_t recent_field_bits = recent_field_bits_;
  for (size_t index = 0; index < run_count; index += 16) {
    const auto lane_count = static_cast<uint32_t>(std::min<size_t>(run_count - index, 16));
    const auto edges = U32x16(load_vector(&arrays.edges[2 * index]));
    const U32x16 begins = chunk_begin + (edges & 0xffff) / 2;
    const U32x16 ends = chunk_begin + kMinMatchBytes - 1 + (edges >> 17);
    const auto literal_lengths =
        __m512i(begins - U32x16(_mm512_alignr_epi32(__m512i(ends), earlier_ends, 15)));
    earlier_ends = _mm512_permutexvar_epi32(_mm512_set1_epi32(lane_count - 1), __m512i(ends));

    // RFC 8878, section 3.1.1.5. Each field match moves the record size down the recent offsets.
    // Without literals, a value selects the next of them, and none selects the first.
    const uint32_t field_mask =
        _mm512_mask_test_epi32_mask(make_mask(lane_count), __m512i(edges), one);
    const uint32_t history = field_mask << kRecentOffsetCount | recent_field_bits;
    recent_field_bits = history >> lane_count;
    __m512i offsets =
        _mm512_maskz_mov_epi32(_mm512_test_epi32_mask(literal_lengths, literal_lengths), one);
    offsets = _mm512_mask_add_epi32(offsets, history >> 2, offsets, one);
    offsets = _mm512_mask_add_epi32(offsets, history >> 2 & history >> 1, offsets, one);
    offsets = _mm512_mask_mov_epi32(
        offsets,
        (history >> 2 & history >> 1 & history) | _mm512_testn_epi32_mask(offsets, offsets),
        new_value);
    offsets = _mm512_mask_expand_epi32(
        offsets, field_mask, __m512i(U32x16(load_vector(next_offset)) + kRecentOffsetCount));
    next_offset += _mm_popcnt_u32(field_mask);

    const size_t sequence_index = sequence_count_ + index;
    store_vector(&arrays.values[kLiteralLength][sequence_index], literal_lengths);
    store_vector(&arrays.values[kMatchLength][sequence_index],
                 __m512i(ends - begins - kMatchLengthBias));
    store_vector(&arrays.values[kOffset][sequence_index], offsets);
  }
  sequence_count_ += run_count;
  match_end_ = _mm512_cvtsi512_si32(earlier_ends);
  recent_field_bits_ = recent_field_bits;
}

RS_AVX512 ParsedBlock RecordMatcher::parse_block(size_t begin) {
  const size_t end = std::min(begin + kMaxBlockContentBytes, frame_.size());
  const size_t tail = std::clamp(frame_.size() - std::min(frame_.size(), kTailBytes), begin, end);
  sequence_count_ = 0;
  literal_count_ = 0;
  match_end_ = begin;
  recent_field_bits_ = (1 << kRecentOffsetCount) - 1;
  for (chunk_begin_ = begin; chunk_begin_ < tail; chunk_begin_ += kChunkBytes) {
    chunk_size_ = std::min(kChunkBytes, tail - chunk_begin_);
    compare_records();
    find_field_matches();
    combine_matches();
    add_sequences(list_runs_and_literals());
  }
  Workspace& arrays = workspace_;
  return {
      sequence_count_,
      {arrays.values[0], arrays.values[1], arrays.values[2]},
      {arrays.literals,
       std::ranges::copy(frame_.subspan(tail, end - tail), &arrays.literals[literal_count_]).out}};
}

}  // namespace rangesort::compression
