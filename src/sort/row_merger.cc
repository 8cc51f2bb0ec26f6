#include "sort/row_merger.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>
#include <vector>

#include "sort/loser_tree.h"

namespace rangesort::sort {
namespace {

constexpr size_t kColumnBytes = 6;
// A code has 8 bits for its column, of which 0 and 255 belong to kEqualCode and kEndCode. So the
// last column stands for the whole rest of a key. It has no value, and its codes always tie.
constexpr size_t kLastColumnIndex = 253;
constexpr size_t kPrefetchBytes = 256;
constexpr size_t kCacheLineBytes = 64;

// See LoserTree. A column's value is its bytes, padded with zeros, and then their number.
struct RowKeyCoder {
  static uint64_t compute_first_code(const std::byte* row) {
    return make_code(Row(row).get_key(), 0);
  }

  static uint64_t compute_code(const std::byte* row, const std::byte* base_row) {
    return compare_from_offset(Row(base_row).get_key(), Row(row).get_key(), 0).larger_code;
  }

  static KeyComparison compare_keys(const std::byte* left, const std::byte* right, uint64_t code) {
    if (code == kEqualCode) return {false, kEqualCode};
    const size_t column_index = kLastColumnIndex + 1 - (code >> 56);
    return compare_from_offset(Row(left).get_key(), Row(right).get_key(),
                               column_index * kColumnBytes);
  }

  static KeyComparison compare_from_offset(std::string_view left, std::string_view right,
                                           size_t equal_bytes) {
    const size_t offset = find_key_difference(left, right, equal_bytes);
    if (offset == left.size() && offset == right.size()) return {false, kEqualCode};
    const bool is_right_smaller =
        offset == right.size() || (offset < left.size() && static_cast<uint8_t>(right[offset]) <
                                                               static_cast<uint8_t>(left[offset]));
    return {is_right_smaller, make_code(is_right_smaller ? left : right, offset / kColumnBytes)};
  }

  static uint64_t make_code(std::string_view key, size_t column_index) {
    if (column_index >= kLastColumnIndex) return uint64_t{1} << 56;
    const size_t offset = column_index * kColumnBytes;
    const size_t size = std::min(key.size() - offset, kColumnBytes);
    // The word that ends with the column lies within the row, whose header precedes the key.
    uint64_t word = 0;
    std::memcpy(&word, key.data() + offset + size - sizeof word, sizeof word);
    const uint64_t bytes = size == 0 ? 0 : __builtin_bswap64(word) << (64 - 8 * size);
    return (kLastColumnIndex + 1 - column_index) << 56 | bytes >> 8 | size;
  }
};

class RowMerger final : public RowSource {
 public:
  RowMerger(std::vector<MergeInput> inputs, RefillFunction refill)
      : tree_(RowKeyCoder(), std::move(inputs)),
        refill_(std::move(refill)),
        winner_(tree_.build_tree()),
        exhausted_indexes_(refill_ ? tree_.get_input_count() : 0) {
    std::iota(exhausted_indexes_.begin(), exhausted_indexes_.end(), 0);
  }

  Result<size_t> read_rows(std::span<Row> rows) override {
    if (!exhausted_indexes_.empty()) RS_RETURN_IF_ERROR(refill_inputs());
    size_t count = 0;
    while (count < rows.size() && winner_.code != kEndCode) {
      MergeInput& input = tree_.get_input(winner_.input_index);
      const std::byte* const row = input.record;
      rows[count++] = Row(row);
      input.record += Row(row).get_size_bytes();
      for (size_t offset = 0; offset < kTypicalRowBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(input.record + kPrefetchBytes + offset);
      }
      if (input.record == input.end && refill_) {
        exhausted_indexes_.push_back(winner_.input_index);
        break;
      }
      winner_ = tree_.replace_winner(winner_, input, row);
    }
    return count;
  }

 private:
  // A refill overwrites the base of its input's next code, so all matches are played again.
  Status refill_inputs() {
    for (const size_t index : exhausted_indexes_) {
      RS_ASSIGN_OR_RETURN(const std::span<const std::byte> rows, refill_(index));
      tree_.get_input(index) = {rows.data(), rows.data() + rows.size()};
    }
    exhausted_indexes_.clear();
    winner_ = tree_.build_tree();
    return {};
  }

  LoserTree<RowKeyCoder> tree_;
  const RefillFunction refill_;
  MergeNode winner_;
  std::vector<size_t> exhausted_indexes_;  // Of the inputs that await a refill.
};

}  // namespace

std::unique_ptr<RowSource> make_row_merger(std::span<const std::span<const std::byte>> slices) {
  return std::make_unique<RowMerger>(make_merge_inputs(slices), nullptr);
}

std::unique_ptr<RowSource> make_row_merger(size_t input_count, RefillFunction refill) {
  return std::make_unique<RowMerger>(std::vector<MergeInput>(input_count), std::move(refill));
}

}  // namespace rangesort::sort
