// An entry is one 64-bit word: a prefix in the high bits and a record's index, made of its slice
// and its position there, in the low bits. A group is a range of entries, in index order, whose
// keys are equal so far. Its prefixes are packed from only those key bits that vary within it, so
// shared bytes and the constant bits of digits cost nothing. Entries whose prefixes tie form a
// group of the next level.
#include "sort/record_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/memory_layout.h"
#include "sort/extract_bits.h"
#include "sort/key_words.h"
#include "sort/prefetch.h"
#include "sort/radix_sort.h"

namespace rangesort::sort {
namespace {

static_assert(kSortBytesPerRecord == 2 * sizeof(uint64_t));

constexpr size_t kWordsPerPass = 8;
constexpr size_t kMaxSampleCount = 128;
constexpr size_t kMaxComparisonSortCount = 4;
constexpr size_t kPrefetchDistance = 64;

// One mask for each of kWordsPerPass consecutive key words.
using WordMasks = std::array<uint64_t, kWordsPerPass>;

// The key bits that make up a prefix.
struct PrefixBits {
  WordMasks masks{};
  size_t word_count = 0;  // The words up to the last one that could contribute.
  bool is_full = false;   // Whether varying bits may follow in the last of those words.

  bool operator==(const PrefixBits&) const = default;
};

PrefixBits select_prefix_bits(const WordMasks& varying_bits, size_t word_count, int capacity_bits) {
  PrefixBits prefix;
  while (prefix.word_count < word_count && !prefix.is_full) {
    uint64_t mask = varying_bits[prefix.word_count];
    capacity_bits -= std::popcount(mask);
    prefix.is_full = capacity_bits <= 0;
    for (; capacity_bits < 0; ++capacity_bits) mask &= mask - 1;
    prefix.masks[prefix.word_count++] = mask;
  }
  return prefix;
}

class RecordSorter final : public RecordSource {
 public:
  RecordSorter(const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
               std::span<std::byte> workspace)
      : words_(make_key_words(layout, sizeof(uint64_t))),
        record_size_(layout.get_record_size()),
        entries_(reinterpret_cast<uint64_t*>(workspace.data())) {
    for (const std::span<const std::byte> slice : slices) {
      RS_CHECK(slice.size() % record_size_ == 0);
      record_count_ += slice.size() / record_size_;
      position_bit_count_ =
          std::max<int>(position_bit_count_, std::bit_width(slice.size() / record_size_));
    }
    RS_CHECK(record_count_ <= UINT32_MAX &&
             workspace.size() >= record_count_ * kSortBytesPerRecord);
    temporary_ = entries_;
    for (const std::span<const std::byte> slice : slices) {
      if (slice.empty()) continue;
      uint64_t* const begin = std::exchange(temporary_, temporary_ + slice.size() / record_size_);
      std::iota(begin, temporary_, slice_starts_.size() << position_bit_count_);
      slice_starts_.push_back(slice.data());
      index_bit_count_ = std::max<int>(position_bit_count_, std::bit_width(temporary_[-1]));
    }
    position_mask_ = (uint64_t{1} << position_bit_count_) - 1;
    index_mask_ = (uint64_t{1} << index_bit_count_) - 1;
    groups_.push_back({record_count_, 0});
  }

  Result<size_t> read_records(std::span<std::byte> output) override {
    const size_t count = std::min(output.size() / record_size_, record_count_ - position_);
    const size_t end = position_ + count;
    while (position_ < end) {
      const Group group = groups_.back();
      gather_records(group, std::min(end, group.end),
                     &output[(count - (end - position_)) * record_size_]);
      if (position_ == group.end) {
        groups_.pop_back();
      } else if (position_ < end) {
        sort_tied_entries(group);
      }
    }
    return count;
  }

 private:
  // Entries from position_ to `end` that are sorted by prefix.
  struct Group {
    size_t end;
    // Keys with equal prefixes are equal before this word. Past the last word, the order is final.
    size_t next_word_index;
  };

  const std::byte* get_record(uint64_t entry) const {
    return slice_starts_[(entry & index_mask_) >> position_bit_count_] +
           (entry & position_mask_) * record_size_;
  }

  void prefetch_entry(uint64_t entry) const { prefetch_record(get_record(entry), record_size_); }

  // Copies records and advances position_ to `end`, or to the first tie in `group`.
  void gather_records(const Group& group, size_t end, std::byte* output) {
    const size_t tie_end = group.next_word_index < words_.size() ? group.end - 1 : 0;
    size_t position = position_;
    for (; position < end; ++position, output += record_size_) {
      const uint64_t entry = entries_[position];
      if (position < tie_end && (entry ^ entries_[position + 1]) <= index_mask_) break;
      prefetch_entry(entries_[std::min(position + kPrefetchDistance, record_count_ - 1)]);
      std::memcpy(output, get_record(entry), record_size_);
    }
    position_ = position;
  }

  // Sorts the entries that tie with the one at position_, and makes them the current group.
  void sort_tied_entries(const Group& parent) {
    size_t end = position_ + 2;
    while (end < parent.end && (entries_[end] ^ entries_[position_]) <= index_mask_) ++end;
    const std::span entries(entries_ + position_, entries_ + end);
    if (entries.size() <= kMaxComparisonSortCount) {
      sort_by_comparison(entries, parent.next_word_index);
      groups_.push_back({end, words_.size()});
    } else {
      groups_.push_back({end, sort_by_prefix(entries, parent.next_word_index)});
    }
  }

  void sort_by_comparison(std::span<uint64_t> entries, size_t first_word_index) const {
    const auto is_less = [&](uint64_t left, uint64_t right) {
      for (const KeyWord& word : std::span(words_).subspan(first_word_index)) {
        const uint64_t left_value = word.load_value(get_record(left));
        const uint64_t right_value = word.load_value(get_record(right));
        if (left_value != right_value) return left_value < right_value;
      }
      return left < right;
    };
    std::ranges::sort(entries, is_less);
  }

  // Returns Group::next_word_index.
  size_t sort_by_prefix(std::span<uint64_t> entries, size_t first_word_index) {
    const auto words = std::span(words_).subspan(
        first_word_index, std::min(kWordsPerPass, words_.size() - first_word_index));
    const int capacity_bits = 64 - index_bit_count_;
    // A sample predicts the varying bits. Writing the prefixes finds any that it missed.
    WordMasks varying_bits = sample_varying_bits(entries, words);
    PrefixBits prefix = select_prefix_bits(varying_bits, words.size(), capacity_bits);
    while (true) {
      write_prefixes(entries, words, prefix, varying_bits);
      const PrefixBits exact_prefix = select_prefix_bits(varying_bits, words.size(), capacity_bits);
      if (exact_prefix == prefix) break;
      prefix = exact_prefix;
    }
    sort_entries(entries, temporary_, index_bit_count_);
    return first_word_index + prefix.word_count - (prefix.is_full ? 1 : 0);
  }

  // Stops at the word that fills a prefix.
  WordMasks sample_varying_bits(std::span<const uint64_t> entries,
                                std::span<const KeyWord> words) const {
    const size_t stride = divide_rounding_up(entries.size(), kMaxSampleCount);
    for (size_t index = 0; index < entries.size(); index += stride) prefetch_entry(entries[index]);
    WordMasks varying_bits{};
    int free_bits = 64 - index_bit_count_;
    for (size_t word_index = 0; word_index < words.size() && free_bits > 0; ++word_index) {
      const KeyWord& word = words[word_index];
      const uint64_t last_value = word.load_value(get_record(entries.back()));
      for (size_t index = 0; index < entries.size(); index += stride) {
        varying_bits[word_index] |= word.load_value(get_record(entries[index])) ^ last_value;
      }
      free_bits -= std::popcount(varying_bits[word_index]);
    }
    return varying_bits;
  }

  // Adds to `varying_bits` all bits that vary in the first prefix.word_count words.
  void write_prefixes(std::span<uint64_t> entries, std::span<const KeyWord> words,
                      const PrefixBits& prefix, WordMasks& varying_bits) const {
    static constexpr std::array kFunctions = {
        &RecordSorter::write_prefixes_of_words<1>, &RecordSorter::write_prefixes_of_words<2>,
        &RecordSorter::write_prefixes_of_words<3>, &RecordSorter::write_prefixes_of_words<4>,
        &RecordSorter::write_prefixes_of_words<5>, &RecordSorter::write_prefixes_of_words<6>,
        &RecordSorter::write_prefixes_of_words<7>, &RecordSorter::write_prefixes_of_words<8>};
    static_assert(kFunctions.size() == kWordsPerPass);
    (this->*kFunctions[prefix.word_count - 1])(entries, words.data(), prefix.masks, varying_bits);
  }

  template <size_t kWordCount>
  void write_prefixes_of_words(std::span<uint64_t> entries, const KeyWord* words, WordMasks masks,
                               WordMasks& varying_bits) const {
    std::array<uint64_t, kWordCount> first_values;
    std::array<int, kWordCount> shifts;
    for (int word = 0, shift = 64; word < static_cast<int>(kWordCount); ++word) {
      first_values[word] = words[word].load_value(get_record(entries.front()));
      shift -= std::popcount(masks[word]);
      shifts[word] = shift % 64;
    }
    WordMasks differences = varying_bits;
    for (size_t index = 0; index < entries.size(); ++index) {
      prefetch_entry(entries[std::min(index + kPrefetchDistance, entries.size() - 1)]);
      const std::byte* record = get_record(entries[index]);
      uint64_t entry = entries[index] & index_mask_;
      for (size_t word = 0; word < kWordCount; ++word) {
        const uint64_t value = words[word].load_value(record);
        differences[word] |= value ^ first_values[word];
        entry |= extract_bits(value, masks[word]) << shifts[word];
      }
      entries[index] = entry;
    }
    varying_bits = differences;
  }

  const std::vector<KeyWord> words_;
  const size_t record_size_;
  uint64_t* const entries_;
  uint64_t* temporary_;  // Follows the entries.
  std::vector<const std::byte*> slice_starts_;
  size_t record_count_ = 0;
  int position_bit_count_ = 0;
  int index_bit_count_ = 0;
  uint64_t position_mask_;
  uint64_t index_mask_;
  size_t position_ = 0;        // The number of records read.
  std::vector<Group> groups_;  // Each lies within the previous one.
};

}  // namespace

std::unique_ptr<RecordSource> make_record_sorter(const RecordLayout& layout,
                                                 std::span<const std::byte> records,
                                                 std::span<std::byte> workspace) {
  return make_slice_sorter(layout, {&records, 1}, workspace);
}

std::unique_ptr<RecordSource> make_slice_sorter(const RecordLayout& layout,
                                                std::span<const std::span<const std::byte>> slices,
                                                std::span<std::byte> workspace) {
  return std::make_unique<RecordSorter>(layout, slices, workspace);
}

}  // namespace rangesort::sort
