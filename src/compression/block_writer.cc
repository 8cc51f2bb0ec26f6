#include "compression/block_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "compression/bit_writer.h"

namespace rangesort::compression {
namespace {

constexpr int kAccuracyLog = FseTable::kMaxAccuracyLog;
constexpr size_t kMinCompressedLiteralBytes = 64;
constexpr size_t kLaneCount = 16;
// Sequences are encoded in batches, so that the scalar and the vector loops are separate.
constexpr size_t kBatchSize = 256;

// Section 3.1.1.3.2.1.1. A value is stored as a symbol and its lowest bits.
struct ValueCode {
  static constexpr uint32_t kSmallValueCount = 128;

  // The first `exact_count` symbols have no extra bits.
  constexpr ValueCode(uint32_t first_value, size_t exact_count,
                      std::initializer_list<uint8_t> other_bit_counts)
      : symbol_count(exact_count + other_bit_counts.size()),
        large_symbol_bias(symbol_count - 1 - *std::rbegin(other_bit_counts)) {
    std::ranges::copy(other_bit_counts, extra_bit_counts + exact_count);
    for (uint32_t symbol = 0, value = first_value; value < kSmallValueCount; ++symbol) {
      std::fill_n(small_symbols + value, 1 << extra_bit_counts[symbol], symbol);
      value += 1 << extra_bit_counts[symbol];
    }
  }

  uint32_t get_symbol(uint32_t value) const {
    return value < kSmallValueCount ? small_symbols[value]
                                    : large_symbol_bias + std::bit_width(value) - 1;
  }

  RS_AVX512_INLINE U32x16 get_symbols(U32x16 values) const {
    const auto large_symbols = large_symbol_bias + 31 - U32x16(_mm512_lzcnt_epi32(__m512i(values)));
    const auto symbols = U32x16(_mm512_permutex2var_epi8(
        load_vector(small_symbols), __m512i(values), load_vector(small_symbols + 64)));
    return values < kSmallValueCount ? symbols & 0xff : large_symbols;
  }

  uint32_t symbol_count;
  uint32_t large_symbol_bias;
  uint8_t small_symbols[kSmallValueCount]{};
  uint8_t extra_bit_counts[FseTable::kMaxSymbolCount]{};
};

constexpr ValueCode kValueCodes[kSequenceValueCount] = {
    {0, 16, {1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}},
    {0, 32, {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}},
    {1, 1, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}}};

// Bit fields of 16 sequences.
struct Fields {
  // The result is valid if it has at most 32 bits.
  RS_AVX512_INLINE void append_low_bits(U32x16 values, U32x16 counts) {
    const auto high_masks = U32x16(_mm512_sllv_epi32(_mm512_set1_epi32(-1), __m512i(counts)));
    bits |= U32x16(_mm512_sllv_epi32(__m512i(values & ~high_masks), __m512i(bit_counts)));
    bit_counts += counts;
  }

  U32x16 bits{};
  U32x16 bit_counts{};
};

template <int kHalf>
RS_AVX512_INLINE U64x8 widen_half(U32x16 lanes) {
  return U64x8(_mm512_cvtepu32_epi64(_mm512_extracti64x4_epi64(__m512i(lanes), kHalf)));
}

template <int kHalf>
RS_AVX512_INLINE void write_half(const Fields& first, const Fields& second, BitWriter& writer) {
  const U64x8 first_counts = widen_half<kHalf>(first.bit_counts);
  writer.write_fields(widen_half<kHalf>(first.bits) | widen_half<kHalf>(second.bits)
                                                          << first_counts,
                      first_counts + widen_half<kHalf>(second.bit_counts));
}

// Sequences in the order of encoding, which is from last to first.
struct Batch {
  alignas(64) uint32_t symbols[kSequenceValueCount][kBatchSize];
  uint8_t states[kSequenceValueCount][kBatchSize];  // Before the symbol.
  Fields extra_fields[kBatchSize / kLaneCount];
};

// Fills `symbols` and `extra_fields` with the `count` sequences before `end`. Returns false if
// the extra bits of one exceed a lane.
RS_AVX512_INLINE bool split_values(const ParsedBlock& block, size_t end, size_t count,
                                   Batch& batch) {
  uint16_t overflow_mask = 0;
  for (size_t index = 0; index < count; index += kLaneCount) {
    const uint32_t lane_count = std::min(count - index, kLaneCount);
    const uint16_t lane_mask = make_mask(lane_count);
    Fields fields;
#pragma GCC unroll 3
    for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
      const ValueCode& code = kValueCodes[kind];
      const auto values = U32x16(_mm512_permutexvar_epi32(
          __m512i(lane_count - 1 - make_lane_indexes()),
          _mm512_maskz_loadu_epi32(lane_mask, block.values[kind] + end - index - lane_count)));
      const auto symbols = __m512i(code.get_symbols(values));
      store_vector(&batch.symbols[kind][index], symbols);
      // The higher bytes of a lane select symbol 0, which has no extra bits.
      fields.append_low_bits(
          values, U32x16(_mm512_permutexvar_epi8(symbols, load_vector(code.extra_bit_counts))));
    }
    overflow_mask |= _mm512_cmpgt_epu32_mask(__m512i(fields.bit_counts), _mm512_set1_epi32(32));
    batch.extra_fields[index / kLaneCount] = fields;
  }
  return overflow_mask == 0;
}

}  // namespace

void BlockWriter::start_frame(bool rebuilds_tables) {
  rebuilds_tables_ |= rebuilds_tables;
  has_described_sequences_ = false;
  has_described_literals_ = false;
}

RS_AVX512 void BlockWriter::build_sequence_tables(const ParsedBlock& block) {
  for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
    const ValueCode& code = kValueCodes[kind];
    std::array<uint32_t, FseTable::kMaxSymbolCount> counts{};
    for (const uint32_t value : std::span(block.values[kind], block.sequence_count)) {
      ++counts[code.get_symbol(value)];
    }
    for (size_t symbol = 0; symbol < code.symbol_count; ++symbol) {
      counts[symbol] += known_symbol_masks_[kind] >> symbol & 1;
      if (counts[symbol] > 0) known_symbol_masks_[kind] |= uint64_t{1} << symbol;
    }
    sequence_tables_[kind].build_from_counts(std::span(counts).first(code.symbol_count),
                                             kAccuracyLog);
  }
  has_described_sequences_ = false;
}

// Section 3.1.1.3.1, always with the widest size fields.
RS_AVX512 std::byte* BlockWriter::write_literals(std::span<const std::byte> literals,
                                                 std::byte* output) {
  enum : uint64_t { kRaw = 0, kCompressed = 2, kTreeless = 3 };
  const uint64_t header = literals.size() << 4 | 3 << 2;
  if (!compresses_literals_ || literals.size() < kMinCompressedLiteralBytes) {
    return std::ranges::copy(literals, write_integer(header | kRaw, 3, output)).out;
  }
  constexpr size_t kHeaderBytes = 5;
  std::byte* end = output + kHeaderBytes;
  const bool is_treeless = std::exchange(has_described_literals_, true);
  if (!is_treeless) end = std::ranges::copy(literal_table_.get_description(), end).out;
  end = literal_table_.write_streams(literals, end);
  const uint64_t stored_bytes = end - output - kHeaderBytes;
  write_integer(stored_bytes << 22 | header | (is_treeless ? kTreeless : kCompressed), kHeaderBytes,
                output);
  return end;
}

// Section 3.1.1.3.2.1.2, in the reverse of a decoder's order.
RS_AVX512 std::byte* BlockWriter::write_sequence_stream(const ParsedBlock& block,
                                                        std::byte* output) const {
  constexpr SequenceValue kStateOrder[] = {kOffset, kMatchLength, kLiteralLength};
  constexpr uint32_t kLowHalves = 0x5555'5555;
  const uint8_t* const next_states[] = {sequence_tables_[0].next_states.data(),
                                        sequence_tables_[1].next_states.data(),
                                        sequence_tables_[2].next_states.data()};
  BitWriter writer(output);
  size_t states[kSequenceValueCount] = {};
  uint16_t has_state_mask = 0xfffe;  // The last sequence only selects the initial states.
  Batch batch;
  for (size_t end = block.sequence_count, count = 0; end > 0; end -= count) {
    count = std::min(end, kBatchSize);
    if (!split_values(block, end, count, batch)) return nullptr;
#pragma GCC unroll 4
    for (size_t index = 0; index < count; ++index) {
#pragma GCC unroll 3
      for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
        batch.states[kind][index] = states[kind];
        states[kind] =
            next_states[kind][size_t{batch.symbols[kind][index]} * FseTable::kMaxStateCount +
                              states[kind]];
      }
    }
    for (size_t index = 0; index < count; index += kLaneCount) {
      const uint16_t lane_mask = make_mask(count - index);
      Fields fields;
#pragma GCC unroll 3
      for (const SequenceValue kind : kStateOrder) {
        const uint16_t* const biases = sequence_tables_[kind].bit_count_biases;
        const auto old_states = U32x16(
            _mm512_cvtepu8_epi32(_mm_maskz_loadu_epi8(lane_mask, &batch.states[kind][index])));
        const auto symbol_biases = U32x16(_mm512_maskz_permutex2var_epi16(
            kLowHalves, load_vector(biases), load_vector(&batch.symbols[kind][index]),
            load_vector(biases + 32)));
        fields.append_low_bits(old_states, (old_states + symbol_biases) / FseTable::kMaxStateCount);
      }
      if (_mm512_mask_cmpgt_epu32_mask(lane_mask, __m512i(fields.bit_counts),
                                       _mm512_set1_epi32(3 * kAccuracyLog)) != 0) {
        return nullptr;
      }
      const uint16_t state_mask = lane_mask & std::exchange(has_state_mask, UINT16_MAX);
      fields = {U32x16(_mm512_maskz_mov_epi32(state_mask, __m512i(fields.bits))),
                U32x16(_mm512_maskz_mov_epi32(state_mask, __m512i(fields.bit_counts)))};
      static_assert(3 * kAccuracyLog + 32 <= BitWriter::kMaxFieldBits);
      write_half<0>(fields, batch.extra_fields[index / kLaneCount], writer);
      write_half<1>(fields, batch.extra_fields[index / kLaneCount], writer);
    }
  }
  writer.write_fields(U64x8{states[kMatchLength], states[kOffset], states[kLiteralLength]},
                      U64x8{kAccuracyLog, kAccuracyLog, kAccuracyLog});
  return writer.finish_stream();
}

// Section 3.1.1.3.2.1: the number of sequences, the mode of each table, and the tables.
RS_AVX512 std::byte* BlockWriter::write_sequence_section(const ParsedBlock& block,
                                                         std::byte* output) {
  constexpr uint8_t kDescribedModes = 0b10'10'10'00;
  constexpr uint8_t kRepeatedModes = 0b11'11'11'00;
  if (block.sequence_count >= 0x80) {
    output = write_integer(0x80 | block.sequence_count >> 8, 1, output);
  }
  output = write_integer(block.sequence_count, 1, output);
  const bool repeats_tables = std::exchange(has_described_sequences_, true);
  output = write_integer(repeats_tables ? kRepeatedModes : kDescribedModes, 1, output);
  if (!repeats_tables) {
    for (const SequenceValue kind : {kLiteralLength, kOffset, kMatchLength}) {
      output = std::ranges::copy(sequence_tables_[kind].description, output).out;
    }
  }
  return write_sequence_stream(block, output);
}

RS_AVX512 size_t BlockWriter::write_block(const ParsedBlock& block, std::span<std::byte> output) {
  constexpr size_t kMaxOtherBytes = 128;  // Headers, padding, and what a BitWriter modifies.
  const size_t max_bits = block.literals.size() * HuffmanTable::kMaxCodeBits +
                          block.sequence_count * BitWriter::kMaxFieldBits;
  if (max_bits / 8 + HuffmanTable::kMaxDescriptionBytes +
          kSequenceValueCount * FseTable::kMaxDescriptionBytes + kMaxOtherBytes >
      output.size()) {
    return 0;
  }
  const bool rebuilds_tables = std::exchange(rebuilds_tables_, false);
  if (rebuilds_tables) compresses_literals_ = literal_table_.build_from_sample(block.literals);
  std::byte* const section = write_literals(block.literals, output.data());
  const std::byte* end = rebuilds_tables ? nullptr : write_sequence_section(block, section);
  if (end == nullptr) {
    build_sequence_tables(block);
    end = write_sequence_section(block, section);
  }
  return end == nullptr ? 0 : end - output.data();
}

}  // namespace rangesort::compression
