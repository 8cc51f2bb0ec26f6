// The prefix of a sort entry: those bits of consecutive key words that vary among the records of a
// group, packed from the entry's highest bit down.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "sort/extract_bits.h"
#include "sort/key_words.h"

namespace rangesort::sort {

inline constexpr size_t kWordsPerPass = 8;

// One mask for each of kWordsPerPass consecutive key words.
using WordMasks = std::array<uint64_t, kWordsPerPass>;

// The key bits that make up a prefix.
struct PrefixBits {
  WordMasks masks{};
  std::array<uint8_t, kWordsPerPass> shifts{};  // The position of each word's bits in an entry.
  size_t word_count = 0;  // The words up to the last one that could contribute.
  bool is_full = false;   // Whether varying bits may follow in the last of those words.

  bool operator==(const PrefixBits&) const = default;

  // Keys with equal prefixes are equal in this many words.
  size_t get_complete_word_count() const { return word_count - (is_full ? 1 : 0); }
};

PrefixBits select_prefix_bits(const WordMasks& varying_bits, size_t word_count, int capacity_bits);

// Rewrites prefixes with the bits `from` to have the bits `to`, without reading their records.
// Requires: `to` was selected from a superset of the bits that `from` was selected from, and the
// records differ from `reference_record` only in the latter.
void convert_prefixes(std::span<uint64_t> entries, uint64_t index_mask,
                      std::span<const KeyWord> words, const std::byte* reference_record,
                      const PrefixBits& from, const PrefixBits& to);

// One pass of write_exact_prefixes over kWordCount words. With kIsDirect, which requires single
// loads and BMI2, the loop handles the bytes as stored, and the masks are transformed instead.
template <size_t kWordCount, bool kIsDirect, typename GetRow>
void write_prefixes(std::span<uint64_t> entries, const GetRow get_row, const KeyWord* words,
                    const std::byte* reference_record, const PrefixBits& prefix,
                    WordMasks& varying_bits) {
  std::array<uint64_t, kWordCount> offsets;
  std::array<uint64_t, kWordCount> masks;
  std::array<uint64_t, kWordCount> factors;  // A multiplication needs no fixed register.
  std::array<uint64_t, kWordCount> reference_values;
  std::array<uint64_t, kWordCount> differences{};
  const auto load_word = [&](size_t word, const std::byte* record) {
    return kIsDirect ? KeyWord::load_big_endian(record + offsets[word])
                     : words[word].load_value(record);
  };
  uint64_t reference_prefix = 0;
  for (size_t word = 0; word < kWordCount; ++word) {
    offsets[word] = words[word].get_load_offset();
    masks[word] = prefix.masks[word] >> (kIsDirect ? words[word].get_load_shift() : 0);
    factors[word] = uint64_t{1} << prefix.shifts[word];
    reference_values[word] = load_word(word, reference_record);
    reference_prefix |=
        extract_bits(words[word].load_value(reference_record), prefix.masks[word]) * factors[word];
  }
  const bool use_bmi2 = kIsDirect || has_bmi2();
  for (size_t row = 0; row < entries.size(); ++row) {
    auto [record, entry] = get_row(row);
#pragma GCC unroll 8
    for (size_t word = 0; word < kWordCount; ++word) {
      const uint64_t difference = load_word(word, record) ^ reference_values[word];
      differences[word] |= difference;
      entry |= extract_bits(difference, masks[word], use_bmi2) * factors[word];
    }
    entries[row] = entry ^ reference_prefix;
  }
  for (size_t word = 0; word < kWordCount; ++word) {
    varying_bits[word] |=
        kIsDirect ? differences[word] << words[word].get_load_shift() & words[word].get_value_mask()
                  : differences[word];
  }
}

// Writes each entry from get_row(row), which returns its record and its index. The prefixes have
// the first `capacity_bits` of `varying_bits`, to which this adds the bits that differ from
// `reference_record`, as far as they matter. Each such addition costs another pass.
template <typename GetRow>
PrefixBits write_exact_prefixes(std::span<uint64_t> entries, const GetRow& get_row,
                                std::span<const KeyWord> words, const std::byte* reference_record,
                                int capacity_bits, WordMasks& varying_bits) {
  static constexpr auto kFunctions = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return std::array{std::array{&write_prefixes<kIndexes + 1, false, GetRow>,
                                 &write_prefixes<kIndexes + 1, true, GetRow>}...};
  }
  (std::make_index_sequence<kWordsPerPass>());
  PrefixBits prefix = select_prefix_bits(varying_bits, words.size(), capacity_bits);
  while (true) {
    const bool is_direct =
        has_bmi2() && std::ranges::all_of(words.first(prefix.word_count), &KeyWord::is_single_load);
    const WordMasks previous_bits = varying_bits;
    kFunctions[prefix.word_count - 1][is_direct](entries, get_row, words.data(), reference_record,
                                                 prefix, varying_bits);
    if (varying_bits == previous_bits) return prefix;
    const PrefixBits exact_prefix = select_prefix_bits(varying_bits, words.size(), capacity_bits);
    if (exact_prefix == prefix) return prefix;
    prefix = exact_prefix;
  }
}

}  // namespace rangesort::sort
