#include "compression/entropy_coding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/sizes.h"
#include "compression/bit_writer.h"

namespace rangesort::compression {
namespace {

using ByteTable = std::array<uint32_t, HuffmanTable::kSymbolCount>;
using SymbolTable = std::array<uint32_t, FseTable::kMaxSymbolCount>;

// Returns the number of states of each symbol, which is positive if its count is.
SymbolTable distribute_states(std::span<const uint32_t> counts, uint32_t state_count) {
  SymbolTable shares{};
  const uint64_t total_count = std::reduce(counts.begin(), counts.end(), uint64_t{0});
  const uint64_t free_count = state_count - (counts.size() - std::ranges::count(counts, 0));
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] == 0) continue;
    shares[symbol] = std::max<uint64_t>(1, counts[symbol] * free_count / total_count);
    state_count -= shares[symbol];
  }
  // Each remaining state goes to the symbol with the most occurrences for each of its states.
  for (; state_count > 0; --state_count) {
    size_t best = 0;
    for (size_t symbol = 1; symbol < counts.size(); ++symbol) {
      if (uint64_t{counts[symbol]} * (2 * shares[best] + 1) >
          uint64_t{counts[best]} * (2 * shares[symbol] + 1)) {
        best = symbol;
      }
    }
    ++shares[best];
  }
  // Section 4.1.1 requires two symbols. libzstd accepts one, and other decoders do not.
  if (std::ranges::count(shares, 0) + size_t{1} == shares.size()) {
    const size_t symbol = std::ranges::max_element(shares) - shares.begin();
    --shares[symbol];
    ++shares[symbol == 0 ? 1 : 0];
  }
  return shares;
}

// Section 4.1.1.
RS_AVX2 std::vector<std::byte> describe_shares(const SymbolTable& shares, int accuracy_log) {
  constexpr uint32_t kMaxZeroRepeatCount = 3;
  std::array<std::byte, FseTable::kMaxDescriptionBytes + sizeof(uint64_t) + 1> description;
  BitWriter writer(description.data());
  writer.write_field(accuracy_log - 5, 4);
  size_t symbol = 0;
  for (uint32_t remaining_count = 1U << accuracy_log; remaining_count > 0;) {
    const uint32_t share = shares[symbol++];
    const uint32_t value = share + 1;
    const uint32_t bit_count = std::bit_width(remaining_count + 1);
    const uint32_t short_value_count = (1U << bit_count) - 2 - remaining_count;
    writer.write_field(value >> (bit_count - 1) == 0 ? value : value + short_value_count,
                       value < short_value_count ? bit_count - 1 : bit_count);
    remaining_count -= share;
    for (uint32_t repeat_count = kMaxZeroRepeatCount;
         share == 0 && repeat_count == kMaxZeroRepeatCount; symbol += repeat_count) {
      repeat_count = 0;
      while (repeat_count < kMaxZeroRepeatCount && shares[symbol + repeat_count] == 0) {
        ++repeat_count;
      }
      writer.write_field(repeat_count, 2);
    }
  }
  return {description.data(), writer.finish_bytes()};
}

// Returns the depth of each leaf in the Huffman tree of `weights`, which are in ascending order.
ByteTable compute_depths(const ByteTable& weights) {
  constexpr size_t kLeafCount = HuffmanTable::kSymbolCount;
  constexpr size_t kNodeCount = 2 * kLeafCount - 1;
  std::array<uint32_t, kNodeCount> node_weights{};
  std::array<uint16_t, kNodeCount> parents{};
  std::ranges::copy(weights, node_weights.begin());
  size_t next_leaf = 0;
  size_t next_inner = kLeafCount;
  for (size_t node = kLeafCount; node < kNodeCount; ++node) {
    for (int child_index = 0; child_index < 2; ++child_index) {
      const bool takes_leaf =
          next_leaf < kLeafCount &&
          (next_inner == node || node_weights[next_leaf] <= node_weights[next_inner]);
      const size_t child = takes_leaf ? next_leaf++ : next_inner++;
      parents[child] = node;
      node_weights[node] += node_weights[child];
    }
  }
  std::array<uint32_t, kNodeCount> depths{};
  for (size_t node = kNodeCount - 1; node-- > 0;) depths[node] = depths[parents[node]] + 1;
  ByteTable leaf_depths;
  std::copy_n(depths.begin(), kLeafCount, leaf_depths.begin());
  return leaf_depths;
}

// Raises the smallest counts until no code exceeds kMaxCodeBits.
ByteTable compute_code_lengths(const ByteTable& counts, size_t total_count) {
  constexpr int kSymbolBits = 8;
  ByteTable entries;
  for (size_t symbol = 0; symbol < counts.size(); ++symbol) {
    entries[symbol] = counts[symbol] << kSymbolBits | symbol;
  }
  std::ranges::sort(entries);
  for (uint32_t min_count = (total_count >> HuffmanTable::kMaxCodeBits) + 1;;
       min_count += min_count / 4 + 1) {
    ByteTable weights;
    std::ranges::transform(entries, weights.begin(), [&](uint32_t entry) {
      return std::max(entry >> kSymbolBits, min_count);
    });
    const ByteTable depths = compute_depths(weights);
    if (std::ranges::max(depths) > HuffmanTable::kMaxCodeBits) continue;
    ByteTable lengths;
    for (size_t index = 0; index < entries.size(); ++index) {
      lengths[entries[index] % entries.size()] = depths[index];
    }
    return lengths;
  }
}

// Section 4.2.1.2: a size, a table, and the weights of all symbols but the last, in two states.
// Requires: the weights are not all equal.
RS_AVX2 std::vector<std::byte> describe_weights(const ByteTable& weights) {
  constexpr int kAccuracyLog = 6;
  constexpr size_t kWeightCount = HuffmanTable::kSymbolCount - 1;
  std::array<uint32_t, HuffmanTable::kMaxCodeBits + 1> counts{};
  for (const uint32_t weight : std::span(weights).first(kWeightCount)) ++counts[weight];
  FseTable table;
  table.build_from_counts(counts, kAccuracyLog);
  std::vector<std::byte> description(table.description.size() + kWeightCount + sizeof(uint64_t) +
                                     1);
  BitWriter writer(std::ranges::copy(table.description, &description[1]).out);
  std::array<uint8_t, 2> states{};
  for (size_t index = kWeightCount; index-- > 0;) {
    uint8_t& state = states[index % 2];
    const auto transitions =
        std::span(table.transitions).subspan(weights[index] << kAccuracyLog, 1 << kAccuracyLog);
    if (index + states.size() >= kWeightCount) {
      // A decoder ends when it lacks bits, so start where the symbol needs the most.
      state = std::ranges::max(transitions);
    } else {
      writer.write_field(state, transitions[state] >> 8);
      state = transitions[state];
    }
  }
  writer.write_field(states[1], kAccuracyLog);
  writer.write_field(states[0], kAccuracyLog);
  description.resize(writer.finish_stream() - description.data());
  description[0] = static_cast<std::byte>(description.size() - 1);
  return description;
}

}  // namespace

RS_AVX2 void FseTable::build_from_counts(std::span<const uint32_t> counts, int accuracy_log) {
  const uint32_t state_count = 1U << accuracy_log;
  SymbolTable shares = distribute_states(counts, state_count);
  description = describe_shares(shares, accuracy_log);

  // This inverts the decoding table of section 4.1.1.
  std::array<uint8_t, 1 << kMaxAccuracyLog> symbols_by_state{};
  const uint32_t step = state_count / 2 + state_count / 8 + 3;
  for (uint32_t symbol = 0, state = 0; symbol < counts.size(); ++symbol) {
    for (uint32_t count = 0; count < shares[symbol];
         ++count, state = (state + step) % state_count) {
      symbols_by_state[state] = symbol;
    }
  }
  transitions.assign(counts.size() * state_count, kAbsentBitCount << 8);
  for (uint32_t state = 0; state < state_count; ++state) {
    const uint32_t symbol = symbols_by_state[state];
    const uint32_t high_bits = shares[symbol]++;
    const uint32_t bit_count = accuracy_log + 1 - std::bit_width(high_bits);
    std::fill_n(&transitions[symbol * state_count + (high_bits << bit_count) - state_count],
                1 << bit_count, bit_count << 8 | state);
  }
}

RS_AVX2 bool HuffmanTable::build_from_sample(std::span<const std::byte> sample) {
  ByteTable counts{};
  for (const std::byte symbol : sample) ++counts[static_cast<size_t>(symbol)];
  const ByteTable lengths = compute_code_lengths(counts, sample.size());
  const size_t coded_bytes =
      std::inner_product(counts.begin(), counts.end(), lengths.begin(), size_t{0}) / 8;
  if (coded_bytes + kMaxDescriptionBytes + sample.size() / 32 >= sample.size()) return false;

  // Section 4.2.1.3: the longest codes have the lowest values.
  const uint32_t max_length = std::ranges::max(lengths);
  std::array<uint32_t, kMaxCodeBits + 1> length_counts{};
  for (const uint32_t length : lengths) ++length_counts[length];
  std::array<uint32_t, kMaxCodeBits + 1> next_codes{};
  for (uint32_t length = max_length; length > 1; --length) {
    next_codes[length - 1] = (next_codes[length] + length_counts[length]) / 2;
  }
  ByteTable weights;
  for (size_t symbol = 0; symbol < kSymbolCount; ++symbol) {
    codes_[symbol] = next_codes[lengths[symbol]]++;
    code_lengths_[symbol] = lengths[symbol];
    weights[symbol] = max_length + 1 - lengths[symbol];
  }
  description_ = describe_weights(weights);
  return description_.size() <= kMaxDescriptionBytes;
}

// Writes the symbols from last to first.
RS_AVX2 std::byte* HuffmanTable::write_stream(const std::byte* symbols, size_t symbol_count,
                                              std::byte* output) const {
  constexpr size_t kGroupSize = BitWriter::kMaxAddedBits / kMaxCodeBits;
  BitWriter writer(output);
  while (symbol_count % kGroupSize > 0) {
    const auto symbol = static_cast<size_t>(symbols[--symbol_count]);
    writer.write_field(codes_[symbol], code_lengths_[symbol]);
  }
  for (const std::byte* end = symbols + symbol_count; end != symbols; writer.flush_bytes()) {
#pragma GCC unroll 5
    for (size_t count = 0; count < kGroupSize; ++count) {
      const auto symbol = static_cast<size_t>(*--end);
      writer.add_bits(codes_[symbol], code_lengths_[symbol]);
    }
  }
  return writer.finish_stream();
}

RS_AVX2 std::byte* HuffmanTable::write_streams(std::span<const std::byte> symbols,
                                               std::byte* output) const {
  std::array<uint16_t, 3> jump_table{};
  const size_t stream_symbol_count = divide_rounding_up(symbols.size(), 4);
  std::byte* next = output + sizeof jump_table;
  for (uint16_t& stream_bytes : jump_table) {
    stream_bytes = write_stream(symbols.data(), stream_symbol_count, next) - next;
    symbols = symbols.subspan(stream_symbol_count);
    next += stream_bytes;
  }
  std::memcpy(output, jump_table.data(), sizeof jump_table);
  return write_stream(symbols.data(), symbols.size(), next);
}

}  // namespace rangesort::compression
