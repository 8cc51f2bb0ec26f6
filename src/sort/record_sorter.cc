// An entry is one 64-bit word: a prefix in the high bits and a record's index, made of its slice
// and its position there, in the low bits. A group is a range of entries, in index order, whose
// keys are equal so far. Its prefixes are packed from only those key bits that vary within it, so
// shared bytes and the constant bits of digits cost nothing. Entries whose prefixes tie form a
// group of the next level.
#include "sort/record_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "base/avx2.h"
#include "base/memory_layout.h"
#include "sort/key_prefix.h"
#include "sort/key_words.h"
#include "sort/radix_sort.h"
#include "sort/record_gather.h"
#include "sort/vector_sort.h"

namespace rangesort::sort {
namespace {

static_assert(kSortBytesPerRecord == 2 * sizeof(uint64_t));

// A larger sample of a small group would cost as much as the pass that it may save.
constexpr size_t kMinSampleCount = 16;
constexpr size_t kMaxSampleCount = 128;
constexpr size_t kMinSampleStride = 8;
constexpr size_t kMaxComparisonSortCount = 4;
// A group costs as much as sorting ten entries. So where ties are at most kMaxTieGap entries apart,
// up to kMaxBlockCount entries are sorted again together.
constexpr size_t kMaxBlockCount = 64;
constexpr size_t kMaxTieGap = 4;
// The first level reads a batch again if it has new varying bits, so a batch fits in the L2 cache.
constexpr size_t kIndexBatchCount = 1024;

class PrefixSorter final : public RecordSorter {
 public:
  PrefixSorter(const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
               std::span<std::byte> workspace, const std::shared_ptr<const VectorKey>& vector_key,
               bool traces_slices)
      : words_(make_key_words(layout, sizeof(uint64_t))),
        vector_key_(vector_key),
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
    temporary_ = entries_ + record_count_;
    for (const std::span<const std::byte>& slice : slices) {
      if (slice.empty()) continue;
      if (traces_slices) slice_indexes_.push_back(&slice - slices.data());
      slice_starts_.push_back(slice.data());
      slice_counts_.push_back(slice.size() / record_size_);
    }
    index_bit_count_ =
        position_bit_count_ + std::bit_width(std::max<size_t>(slice_starts_.size(), 1) - 1);
    block_bit_count_ = index_bit_count_ + (64 - index_bit_count_) / 3;
    index_mask_ = (uint64_t{1} << index_bit_count_) - 1;
    locator_ = {slice_starts_.data(), record_size_, index_mask_,
                (uint64_t{1} << position_bit_count_) - 1, position_bit_count_};
    try_update_first_prefix();
  }

  void index_records(size_t record_count) override {
    RS_CHECK(record_count <= record_count_);
    while (indexed_count_ < record_count) {
      const size_t slice_index = next_index_ >> position_bit_count_;
      const size_t remaining_count =
          slice_counts_[slice_index] - (next_index_ & locator_.position_mask);
      const size_t count =
          std::min({remaining_count, record_count - indexed_count_, kIndexBatchCount});
      index_batch(count, remaining_count,
                  slice_starts_[std::min(slice_index + 1, slice_starts_.size() - 1)]);
      indexed_count_ += count;
      next_index_ =
          count == remaining_count ? (slice_index + 1) << position_bit_count_ : next_index_ + count;
    }
  }

  void start_sort(size_t record_count) override {
    RS_CHECK(indexed_count_ <= record_count && record_count <= record_count_);
    record_count_ = record_count;
    temporary_ = entries_ + record_count_;
    if (groups_.empty() && record_count_ > 0) sort_first_level();
  }

  Result<size_t> trace_records(std::span<std::byte> output, uint32_t* origins) override {
    const size_t count = std::min(output.size() / record_size_, record_count_ - position_);
    const size_t end = position_ + count;
    if (groups_.empty() && count > 0) sort_first_level();
    while (position_ < end) {
      const Group group = groups_.back();
      const size_t tie_end = group.next_word_index < words_.size() ? group.end - 1 : 0;
      position_ =
          gather_records({entries_, record_count_}, position_, std::min(end, group.end), tie_end,
                         locator_, &output[(count - (end - position_)) * record_size_]);
      if (position_ == group.end) {
        groups_.pop_back();
        if (!groups_.empty()) groups_.back().last_tie_end = position_;
      } else if (position_ < end) {
        sort_tied_entries(group, /*follows_tie=*/position_ <= group.last_tie_end + kMaxTieGap);
      }
    }
    if (origins != nullptr) write_origins({entries_ + end - count, count}, origins);
    return count;
  }

 private:
  void write_origins(std::span<const uint64_t> entries, uint32_t* origins) const {
    const uint64_t mask = index_mask_;
    const int shift = position_bit_count_;
    const uint32_t* const slice_indexes = slice_indexes_.data();
    if (slice_indexes_.empty()) {
      for (const uint64_t entry : entries) *origins++ = entry & mask;
    } else {
      for (const uint64_t entry : entries) *origins++ = slice_indexes[(entry & mask) >> shift];
    }
  }

  // Entries from position_ to `end` that are sorted by prefix.
  struct Group {
    size_t end;
    // Keys with equal prefixes are equal before this word. Past the last word, the order is final.
    size_t next_word_index;
    // Likewise for prefixes that differ only below block_bit_count_.
    size_t block_word_index = 0;
    size_t last_tie_end = 0;  // Of the last group within this one.
  };

  // Entries of the first level up to `end`, and the bits that their prefixes have.
  struct Segment {
    size_t end;
    PrefixBits prefix;
  };

  std::span<const KeyWord> get_pass_words(size_t first_word_index) const {
    return std::span(words_).subspan(first_word_index,
                                     std::min(kWordsPerPass, words_.size() - first_word_index));
  }

  // Writes the next `count` entries, with the bits that vary so far. They are among the last
  // `remaining_count` of a slice.
  void index_batch(size_t count, size_t remaining_count, const std::byte* next_slice) {
    const SliceRows rows = {get_record(next_index_), record_size_, next_index_,
                            remaining_count - std::min(remaining_count, kPrefetchDistance),
                            next_slice};
    const std::span entries(entries_ + indexed_count_, count);
    if (vector_key_) {
      while (vector_key_->write_entries(entries, rows, first_selection_, slice_starts_.front(),
                                        first_varying_bits_) &&
             try_update_first_prefix()) {
        first_selection_ = vector_key_->select_bits(first_varying_bits_, 64 - index_bit_count_);
      }
    } else {
      const auto get_row = [rows](size_t row) {
        return std::pair(rows.get_record_and_prefetch(row), rows.first_index + row);
      };
      first_prefix_ =
          write_exact_prefixes(entries, get_row, get_pass_words(0), slice_starts_.front(),
                               64 - index_bit_count_, first_varying_bits_);
    }
    if (segments_.empty() || segments_.back().prefix != first_prefix_) {
      segments_.push_back({0, first_prefix_});
    }
    segments_.back().end = indexed_count_ + count;
  }

  // Returns false if the bits that vary so far give the same prefix as before.
  bool try_update_first_prefix() {
    const PrefixBits prefix =
        select_prefix_bits(first_varying_bits_, get_pass_words(0).size(), 64 - index_bit_count_);
    return std::exchange(first_prefix_, prefix) != prefix;
  }

  void sort_first_level() {
    index_records(record_count_);
    const PrefixBits& prefix = segments_.back().prefix;
    for (size_t index = 0, begin = 0; index + 1 < segments_.size();
         begin = segments_[index++].end) {
      convert_prefixes({entries_ + begin, entries_ + segments_[index].end}, index_mask_,
                       get_pass_words(0), slice_starts_.front(), segments_[index].prefix, prefix);
    }
    sort_by_prefixes({entries_, record_count_});
    push_group(record_count_, /*first_word_index=*/0, prefix);
  }

  void sort_by_prefixes(std::span<uint64_t> entries) {
    if (has_avx512()) return sort_entries_with_avx512(entries, temporary_);
    if (has_avx2()) return sort_entries_with_avx2(entries, temporary_);
    sort_entries(entries, temporary_, index_bit_count_);
  }

  const std::byte* get_record(uint64_t entry) const { return locator_.get_record(entry); }

  // Returns the end of the entries that tie with the one before `end`.
  size_t find_tie_end(size_t end, size_t max_end) const {
    const uint64_t entry = entries_[end - 1];
    while (end < max_end && (entries_[end] ^ entry) <= index_mask_) ++end;
    return end;
  }

  // Returns the end of the whole ties that follow position_, within kMaxBlockCount entries and with
  // prefixes that differ only below block_bit_count_.
  size_t find_block_end(size_t max_end) const {
    const auto is_in_block = [&](uint64_t entry) {
      return (entry ^ entries_[position_]) >> block_bit_count_ == 0;
    };
    size_t end = std::min(position_ + kMaxBlockCount, max_end);
    if (!is_in_block(entries_[end - 1])) {
      return std::partition_point(entries_ + position_, entries_ + end, is_in_block) - entries_;
    }
    while (end > position_ && end < max_end && (entries_[end] ^ entries_[end - 1]) <= index_mask_) {
      --end;
    }
    return end;
  }

  // Sorts the entries that tie with the one at position_, and makes them the current group. If ties
  // are frequent, that is a block of several, which share its overhead.
  void sort_tied_entries(const Group& parent, bool follows_tie) {
    size_t end = find_tie_end(position_ + 2, parent.end);
    size_t first_word_index = parent.next_word_index;
    // The radix sort needs entries in index order.
    if (follows_tie && has_avx2() && end - position_ < kMaxBlockCount / 2) {
      end = find_block_end(parent.end);
      first_word_index = parent.block_word_index;
    }
    const std::span entries(entries_ + position_, entries_ + end);
    if (vector_key_) {
      const bool is_final = vector_key_->sort_group(entries, temporary_, locator_);
      groups_.push_back({end, is_final ? words_.size() : 0});
    } else if (entries.size() <= kMaxComparisonSortCount) {
      sort_by_comparison(entries, first_word_index);
      groups_.push_back({end, words_.size()});
    } else {
      push_group(end, first_word_index, sort_by_prefix(entries, first_word_index));
    }
  }

  void push_group(size_t end, size_t first_word_index, const PrefixBits& prefix) {
    const size_t complete_count = prefix.get_complete_word_count();
    size_t word = 0;
    while (word < complete_count &&
           (prefix.masks[word] == 0 || prefix.shifts[word] >= block_bit_count_)) {
      ++word;
    }
    groups_.push_back({end, first_word_index + complete_count, first_word_index + word});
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

  PrefixBits sort_by_prefix(std::span<uint64_t> entries, size_t first_word_index) {
    const std::span<const KeyWord> words = get_pass_words(first_word_index);
    // A sample predicts the varying bits. Writing the prefixes finds any that it missed.
    WordMasks varying_bits = sample_varying_bits(entries, words);
    const auto get_row = [entries, locator = locator_](size_t row) {
      locator.prefetch_entry(entries[std::min(row + kPrefetchDistance, entries.size() - 1)]);
      return std::pair(locator.get_record(entries[row]), entries[row] & locator.index_mask);
    };
    const PrefixBits prefix = write_exact_prefixes(
        entries, get_row, words, get_record(entries.back()), 64 - index_bit_count_, varying_bits);
    sort_by_prefixes(entries);
    return prefix;
  }

  // Stops at the word that fills a prefix.
  WordMasks sample_varying_bits(std::span<const uint64_t> entries,
                                std::span<const KeyWord> words) const {
    const size_t stride = divide_rounding_up(
        entries.size(),
        std::clamp(entries.size() / kMinSampleStride, kMinSampleCount, kMaxSampleCount));
    std::array<const std::byte*, kMaxSampleCount> records;
    size_t sample_count = 0;
    for (size_t index = 0; index < entries.size(); index += stride) {
      records[sample_count] = get_record(entries[index]);
      prefetch_record(records[sample_count++], record_size_);
    }
    WordMasks varying_bits{};
    int free_bits = 64 - index_bit_count_;
    for (size_t word_index = 0; word_index < words.size() && free_bits > 0; ++word_index) {
      const KeyWord& word = words[word_index];
      const uint64_t last_value = word.load_value(get_record(entries.back()));
      uint64_t differences = 0;
      for (const std::byte* record : std::span(records).first(sample_count)) {
        differences |= word.load_value(record) ^ last_value;
      }
      varying_bits[word_index] = differences;
      free_bits -= count_bits(differences);
    }
    return varying_bits;
  }

  const std::vector<KeyWord> words_;
  const std::shared_ptr<const VectorKey> vector_key_;
  const size_t record_size_;
  uint64_t* const entries_;
  uint64_t* temporary_;  // Follows the entries.
  std::vector<const std::byte*> slice_starts_;
  std::vector<size_t> slice_counts_;
  std::vector<uint32_t> slice_indexes_;  // As given. Empty if an origin is a record's index.
  size_t record_count_ = 0;
  int position_bit_count_ = 0;
  int index_bit_count_ = 0;
  int block_bit_count_ = 0;  // The index and a third of the prefix.
  RecordLocator locator_;
  uint64_t index_mask_;
  size_t indexed_count_ = 0;
  uint64_t next_index_ = 0;  // Of the first record without an entry.
  WordMasks first_varying_bits_{};
  PrefixBits first_prefix_;
  VectorKey::BitSelection first_selection_{};
  std::vector<Segment> segments_;
  size_t position_ = 0;        // The number of records read.
  std::vector<Group> groups_;  // Each lies within the previous one.
};

}  // namespace

std::unique_ptr<RecordSorter> make_record_sorter(const RecordLayout& layout,
                                                 std::span<const std::byte> records,
                                                 std::span<std::byte> workspace) {
  return std::make_unique<PrefixSorter>(layout, std::span(&records, 1), workspace,
                                        VectorKey::create(layout), /*traces_slices=*/false);
}

std::unique_ptr<RecordSorter> make_slice_sorter(
    const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
    std::span<std::byte> workspace, const std::shared_ptr<const VectorKey>& vector_key) {
  return std::make_unique<PrefixSorter>(layout, slices, workspace, vector_key,
                                        /*traces_slices=*/true);
}

}  // namespace rangesort::sort
