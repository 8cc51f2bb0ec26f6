#include "sort/key_prefix.h"

namespace rangesort::sort {

PrefixBits select_prefix_bits(const WordMasks& varying_bits, size_t word_count, int capacity_bits) {
  PrefixBits prefix;
  for (int shift = 64; prefix.word_count < word_count && !prefix.is_full; ++prefix.word_count) {
    uint64_t mask = varying_bits[prefix.word_count];
    const int bit_count = count_bits(mask);
    shift -= std::min(bit_count, capacity_bits);
    capacity_bits -= bit_count;
    prefix.is_full = capacity_bits <= 0;
    if (capacity_bits < 0) mask = deposit_bits(UINT64_MAX << -capacity_bits, mask);
    prefix.masks[prefix.word_count] = mask;
    prefix.shifts[prefix.word_count] = shift % 64;
  }
  return prefix;
}

void convert_prefixes(std::span<uint64_t> entries, uint64_t index_mask,
                      std::span<const KeyWord> words, const std::byte* reference_record,
                      const PrefixBits& from, const PrefixBits& to) {
  // The bits of `from` that remain keep their order, and the other bits of `to` are constant.
  uint64_t source_mask = 0;
  uint64_t target_mask = 0;
  uint64_t constant_bits = 0;
  for (size_t word = 0; word < to.word_count; ++word) {
    const uint64_t common_mask = from.masks[word] & to.masks[word];
    source_mask |= extract_bits(common_mask, from.masks[word]) << from.shifts[word];
    target_mask |= extract_bits(common_mask, to.masks[word]) << to.shifts[word];
    constant_bits |=
        extract_bits(words[word].load_value(reference_record) & ~common_mask, to.masks[word])
        << to.shifts[word];
  }
  const bool use_bmi2 = has_bmi2();
  for (uint64_t& entry : entries) {
    entry = (entry & index_mask) | constant_bits |
            deposit_bits(extract_bits(entry, source_mask, use_bmi2), target_mask, use_bmi2);
  }
}

}  // namespace rangesort::sort
