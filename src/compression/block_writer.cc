#include "compression/block_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "compression/bit_writer.h"
#include "compression/vectors.h"

namespace rangesort::compression {
namespace {

// One more saves 0.4% of the bytes, and doubles the tables in the L1 cache.
constexpr int kAccuracyLog = 7;
constexpr size_t kMinCompressedLiteralBytes = 64;
// Sequences are encoded in batches, so that the scalar and the vector loops are separate.
constexpr size_t kBatchSize = 128;
// A transition of a length has the number of its extra bits here. Longer lengths have no code.
constexpr int kExtraBitCountShift = 12;
constexpr uint32_t kMaxLengthExtraBits = 15;

// Section 3.1.1.3.2.1.1. A value is stored as a symbol and its lowest bits.
struct ValueCode {
  // The key of a small value is the value, and that of another follows from its highest bit.
  static constexpr uint32_t kSmallValueBits = 7;
  static constexpr uint32_t kSmallValueCount = 1 << kSmallValueBits;
  static constexpr uint32_t kLargeKeyBias = kSmallValueCount - kSmallValueBits;

  // The first `exact_count` symbols have no extra bits.
  constexpr ValueCode(uint32_t first_value, size_t exact_count,
                      std::initializer_list<uint8_t> other_bit_counts)
      : symbol_count(exact_count + other_bit_counts.size()) {
    std::ranges::copy(other_bit_counts, extra_bit_counts + exact_count);
    for (uint32_t symbol = 0, value = first_value; symbol < symbol_count; ++symbol) {
      const uint32_t value_count = 1 << extra_bit_counts[symbol];
      std::fill_n(first_transitions + get_key(value), value < kSmallValueCount ? value_count : 1,
                  symbol << kAccuracyLog);
      value += value_count;
    }
  }

  static constexpr uint32_t get_key(uint32_t value) {
    return value < kSmallValueCount ? value : kLargeKeyBias + std::bit_width(value) - 1;
  }

  uint32_t symbol_count;
  uint32_t first_transitions[kLargeKeyBias + 32]{};  // By key.
  uint8_t extra_bit_counts[FseTable::kMaxSymbolCount]{};
};

constexpr ValueCode kValueCodes[kSequenceValueCount] = {
    {0, 16, {1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}},
    {0, 32, {1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}},
    {1, 1, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}}};

// Returns the exponents of the values as floating-point numbers.
RS_AVX2_INLINE Lanes32 find_highest_bits(Lanes32 values) {
  return (Lanes32(_mm256_castps_si256(_mm256_cvtepi32_ps(__m256i(values)))) >> 23) - 127;
}

// A bit field for each sequence of a vector.
struct Fields {
  // The result is valid if it has at most 32 bits.
  RS_AVX2_INLINE void append_low_bits(Lanes32 values, Lanes32 counts) {
    const auto high_masks = Lanes32(_mm256_sllv_epi32(_mm256_set1_epi32(-1), __m256i(counts)));
    bits |= Lanes32(_mm256_sllv_epi32(__m256i(values & ~high_masks), __m256i(bit_counts)));
    bit_counts += counts;
  }

  Lanes32 bits{};
  Lanes32 bit_counts{};
};

// Section 3.1.1.3.2.1.2, in the reverse of a decoder's order: from the last sequence to the first.
class SequenceEncoder {
 public:
  RS_AVX2_INLINE SequenceEncoder(const ParsedBlock& block, const FseTable* tables)
      : block_(block), tables_(tables) {}

  // Returns null if a sequence has no code, or too many extra bits.
  RS_AVX2_INLINE std::byte* write_stream(std::byte* output) {
    BitWriter writer(output);
    for (size_t end = block_.sequence_count; end > 0; end = begin_) {
      begin_ = (end - 1) / kBatchSize * kBatchSize;
      count_ = end - begin_;
      compute_keys();
      follow_transitions();
      if (!compute_fields()) return nullptr;
      write_fields(writer);
    }
    for (const SequenceValue kind : {kMatchLength, kOffset, kLiteralLength}) {
      writer.write_field(states_[kind], kAccuracyLog);
    }
    return writer.finish_stream();
  }

 private:
  RS_AVX2_INLINE Lanes32 load_values(size_t kind, size_t index) const {
    return load_unaligned<Lanes32>(block_.values[kind] + begin_ + index);
  }

  // An offset gets its first transition instead of its key.
  RS_AVX2_INLINE void compute_keys() {
    for (size_t index = 0; index < count_; index += kLaneCount) {
#pragma GCC unroll 2
      for (size_t kind = 0; kind < kOffset; ++kind) {
        const Lanes32 values = load_values(kind, index);
        // That of a small value is kSmallValueCount, and that of a large one at most the value.
        const Lanes32 large_keys =
            find_highest_bits(values | ValueCode::kSmallValueCount) + ValueCode::kLargeKeyBias;
        store_unaligned(&keys_[kind][index],
                        _mm256_min_epu32(__m256i(values), __m256i(large_keys)));
      }
      store_unaligned(&keys_[kOffset][index], find_highest_bits(load_values(kOffset, index))
                                                  << kAccuracyLog);
    }
  }

  RS_AVX2_INLINE void follow_transitions() {
    const uint16_t* const tables[] = {tables_[0].transitions.data(), tables_[1].transitions.data(),
                                      tables_[2].transitions.data()};
    size_t states[] = {states_[0], states_[1], states_[2]};
    for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
      store_unaligned(&transitions_[kind][count_], Lanes16{static_cast<uint16_t>(states[kind])});
    }
#pragma GCC unroll 2
    for (size_t end = count_; end > 0; --end) {
#pragma GCC unroll 3
      for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
        const uint32_t key = keys_[kind][end - 1];
        const uint16_t* const row =
            tables[kind] + (kind == kOffset ? key : kValueCodes[kind].first_transitions[key]);
        const uint16_t transition = row[states[kind]];
        transitions_[kind][end - 1] = transition;
        states[kind] = transition & 0xff;
      }
    }
    for (size_t kind = 0; kind < kSequenceValueCount; ++kind) states_[kind] = states[kind];
  }

  // Each sequence gets the bits of its three states, and then its extra bits.
  RS_AVX2_INLINE bool compute_fields() {
    constexpr Lanes32 kLaneIndexes = {0, 1, 2, 3, 4, 5, 6, 7};
    constexpr SequenceValue kStateOrder[] = {kOffset, kMatchLength, kLiteralLength};
    Lanes32 max_state_bits{};
    Lanes32 max_extra_bits{};
    for (size_t index = 0; index < count_; index += kLaneCount) {
      Fields states;
      Fields extras;
#pragma GCC unroll 3
      for (const SequenceValue kind : kStateOrder) {
        const Lanes32 counts = load_widened(&transitions_[kind][index]) >> 8 & 15;
        max_state_bits = Lanes32(_mm256_max_epu32(__m256i(max_state_bits), __m256i(counts)));
        states.append_low_bits(load_widened(&transitions_[kind][index + 1]), counts);
      }
#pragma GCC unroll 3
      for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
        extras.append_low_bits(
            load_values(kind, index),
            kind == kOffset ? load_unaligned<Lanes32>(&keys_[kind][index]) >> kAccuracyLog
                            : load_widened(&transitions_[kind][index]) >> kExtraBitCountShift);
      }
      if (const uint32_t later_count = block_.sequence_count - begin_ - index;
          later_count <= kLaneCount) {
        // The last sequence only selects the initial states.
        const auto has_states = Lanes32(kLaneIndexes + 1 < later_count);
        const auto has_extras = Lanes32(kLaneIndexes < later_count);
        states = {states.bits & has_states, states.bit_counts & has_states};
        extras = {extras.bits & has_extras, extras.bit_counts & has_extras};
      }
      max_extra_bits =
          Lanes32(_mm256_max_epu32(__m256i(max_extra_bits), __m256i(extras.bit_counts)));

      const auto state_counts = Lanes64(states.bit_counts);
      const auto counts = Lanes64(states.bit_counts + extras.bit_counts);
      const Lanes64 earlier = (Lanes64(states.bits) & UINT32_MAX) |
                              (Lanes64(extras.bits) & UINT32_MAX) << (state_counts & UINT32_MAX);
      const Lanes64 later =
          Lanes64(states.bits) >> 32 | Lanes64(extras.bits) >> 32 << (state_counts >> 32);
      store_unaligned(&bit_counts_[index], counts);
      store_unaligned(&earlier_bits_[index / 2], earlier);
      store_unaligned(&pair_bits_[index / 2],
                      later | Lanes64(_mm256_sllv_epi64(__m256i(earlier), __m256i(counts >> 32))));
    }
    static_assert(3 * kAccuracyLog + 32 <= BitWriter::kMaxAddedBits);
    return _mm256_movemask_epi8(__m256i((max_state_bits > kAccuracyLog) | (max_extra_bits > 32))) ==
           0;
  }

  RS_AVX2_INLINE void write_fields(BitWriter& writer) const {
    for (size_t pair = (count_ + 1) / 2; pair-- > 0;) {
      const uint32_t pair_count = bit_counts_[2 * pair] + bit_counts_[2 * pair + 1];
      if (pair_count <= BitWriter::kMaxAddedBits) [[likely]] {
        writer.add_bits(pair_bits_[pair], pair_count);
      } else {
        writer.write_field(pair_bits_[pair], bit_counts_[2 * pair + 1]);
        writer.add_bits(earlier_bits_[pair], bit_counts_[2 * pair]);
      }
      writer.flush_bytes();
    }
  }

  const ParsedBlock& block_;
  const FseTable* tables_;
  size_t states_[kSequenceValueCount] = {};

  // The current batch.
  size_t begin_ = 0;
  size_t count_ = 0;
  uint32_t keys_[kSequenceValueCount][kBatchSize];
  // Each has the old state of the previous sequence.
  uint16_t transitions_[kSequenceValueCount][kBatchSize + kLaneCount];
  uint32_t bit_counts_[kBatchSize];
  // For each two sequences, the bits of the earlier one, and the first 64 of both.
  uint64_t earlier_bits_[kBatchSize / 2];
  uint64_t pair_bits_[kBatchSize / 2];
};

}  // namespace

void BlockWriter::start_frame(bool rebuilds_tables) {
  rebuilds_tables_ |= rebuilds_tables;
  has_described_sequences_ = false;
  has_described_literals_ = false;
}

RS_AVX2 void BlockWriter::build_sequence_tables(const ParsedBlock& block) {
  for (size_t kind = 0; kind < kSequenceValueCount; ++kind) {
    const ValueCode& code = kValueCodes[kind];
    std::array<uint32_t, FseTable::kMaxSymbolCount> counts{};
    for (const uint32_t value : std::span(block.values[kind], block.sequence_count)) {
      ++counts[code.first_transitions[ValueCode::get_key(value)] >> kAccuracyLog];
    }
    for (size_t symbol = 0; symbol < code.symbol_count; ++symbol) {
      counts[symbol] += known_symbol_masks_[kind] >> symbol & 1;
      if (counts[symbol] > 0) known_symbol_masks_[kind] |= uint64_t{1} << symbol;
    }
    FseTable& table = sequence_tables_[kind];
    table.build_from_counts(std::span(counts).first(code.symbol_count), kAccuracyLog);
    for (size_t symbol = 0; kind != kOffset && symbol < code.symbol_count; ++symbol) {
      const uint32_t bit_count = code.extra_bit_counts[symbol];
      const uint16_t bits = bit_count > kMaxLengthExtraBits ? FseTable::kAbsentBitCount << 8
                                                            : bit_count << kExtraBitCountShift;
      for (uint16_t& transition :
           std::span(table.transitions).subspan(symbol << kAccuracyLog, 1 << kAccuracyLog))
        transition |= bits;
    }
  }
  has_described_sequences_ = false;
}

// Section 3.1.1.3.1, always with the widest size fields.
RS_AVX2 std::byte* BlockWriter::write_literals(std::span<const std::byte> literals,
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

// Section 3.1.1.3.2.1: the number of sequences, the mode of each table, and the tables.
RS_AVX2 std::byte* BlockWriter::write_sequence_section(const ParsedBlock& block,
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
  return SequenceEncoder(block, sequence_tables_.data()).write_stream(output);
}

RS_AVX2 size_t BlockWriter::write_block(const ParsedBlock& block, std::span<std::byte> output) {
  constexpr size_t kMaxOtherBytes = 128;  // Headers, padding, and what a BitWriter modifies.
  const size_t max_bits = block.literals.size() * HuffmanTable::kMaxCodeBits +
                          block.sequence_count * BitWriter::kMaxAddedBits;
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
