#include "sort/record_merger.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/avx2.h"
#include "base/memory_layout.h"
#include "sort/batch_merger.h"
#include "sort/key_words.h"
#include "sort/loser_tree.h"
#include "sort/vector_key.h"

namespace rangesort::sort {
namespace {

constexpr uint32_t kColumnBytes = 7;
constexpr size_t kPrefetchBytes = 256;
// Beyond these limits, sorting batches is faster. Measurements: journal/merge.md and
// journal/vector-sort.md.
constexpr size_t kMaxTreeInputCountWithVectors = 16;
constexpr size_t kMaxTreeInputCount = 400;
constexpr size_t kMinBatchBytesPerInput = 16 * kSortBytesPerRecord;

// A tree reads few of a key's words, so it stays ahead where a word takes several loads.
size_t get_max_tree_input_count(const RecordLayout& layout) {
  const bool has_fast_sort =
      VectorKey::create(layout) ||
      (has_avx2() &&
       std::ranges::all_of(make_key_words(layout, sizeof(uint64_t)), &KeyWord::is_single_load));
  return has_fast_sort ? kMaxTreeInputCountWithVectors : kMaxTreeInputCount;
}

// See LoserTree.
class RecordKeyCoder {
 public:
  explicit RecordKeyCoder(const RecordLayout& layout)
      : columns_(make_key_words(layout, kColumnBytes)) {}

  uint64_t compute_first_code(const std::byte* record) const {
    return make_code(0, columns_.front().load_value(record));
  }

  uint64_t compute_code(const std::byte* record, const std::byte* base_record) const {
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index].has_equal_value(record, base_record)) continue;
      return make_code(index, columns_[index].load_value(record));
    }
    return kEqualCode;
  }

  KeyComparison compare_keys(const std::byte* left, const std::byte* right, uint64_t code) const {
    for (size_t index = columns_.size() - (code >> 56) + 1; index < columns_.size(); ++index) {
      const uint64_t left_value = columns_[index].load_value(left);
      const uint64_t right_value = columns_[index].load_value(right);
      if (left_value == right_value) continue;
      return {right_value < left_value, make_code(index, std::max(left_value, right_value))};
    }
    return {false, kEqualCode};
  }

 private:
  uint64_t make_code(size_t column_index, uint64_t value) const {
    return (columns_.size() - column_index) << 56 | value >> 8;
  }

  std::vector<KeyWord> columns_;
};

// The merge of one slice.
class SliceCopier final : public TracingSource {
 public:
  SliceCopier(const RecordLayout& layout, MergeInput input)
      : record_size_(layout.get_record_size()), records_(input.record, input.end) {}

  Result<size_t> trace_records(std::span<std::byte> output, uint32_t* origins) override {
    const size_t count = std::min(output.size(), records_.size()) / record_size_;
    std::copy_n(records_.data(), count * record_size_, output.data());
    records_ = records_.subspan(count * record_size_);
    if (origins != nullptr) std::fill_n(origins, count, 0);
    return count;
  }

 private:
  const size_t record_size_;
  std::span<const std::byte> records_;
};

class RecordMerger final : public TracingSource {
 public:
  RecordMerger(const RecordLayout& layout, std::vector<MergeInput> inputs, RefillFunction refill)
      : tree_(RecordKeyCoder(layout), std::move(inputs)),
        record_size_(layout.get_record_size()),
        refill_(std::move(refill)) {}

  Result<size_t> trace_records(std::span<std::byte> output, uint32_t* origins) override {
    if (!std::exchange(is_started_, true)) RS_RETURN_IF_ERROR(start_merge());
    const size_t capacity = output.size() / record_size_;
    MergeNode winner = winner_;
    size_t count = 0;
    for (; count < capacity && winner.code != kEndCode; ++count) {
      MergeInput& input = tree_.get_input(winner.input_index);
      const std::byte* previous_record = input.record;
      std::memcpy(&output[count * record_size_], previous_record, record_size_);
      if (origins != nullptr) origins[count] = winner.input_index;
      input.record += record_size_;
      __builtin_prefetch(input.record + kPrefetchBytes - 64);
      __builtin_prefetch(input.record + kPrefetchBytes);
      if (input.record == input.end) [[unlikely]] {
        previous_record = &output[count * record_size_];
        RS_RETURN_IF_ERROR(refill_input(winner.input_index));
      }
      winner = tree_.replace_winner(winner, input, previous_record);
    }
    winner_ = winner;
    return count;
  }

 private:
  Status refill_input(size_t input_index) {
    if (!refill_) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(const std::span<const std::byte> records, refill_(input_index));
    RS_CHECK(records.size() % record_size_ == 0);
    tree_.get_input(input_index) = {records.data(), records.data() + records.size()};
    return absl::OkStatus();
  }

  Status start_merge() {
    for (size_t index = 0; index < tree_.get_input_count(); ++index) {
      RS_RETURN_IF_ERROR(refill_input(index));
    }
    winner_ = tree_.build_tree();
    return absl::OkStatus();
  }

  LoserTree<RecordKeyCoder> tree_;
  const size_t record_size_;
  const RefillFunction refill_;
  bool is_started_ = false;
  MergeNode winner_;
};

}  // namespace

std::unique_ptr<TracingSource> make_record_merger(
    const RecordLayout& layout, std::span<const std::span<const std::byte>> slices,
    std::span<std::byte> workspace) {
  for (const std::span<const std::byte> slice : slices) {
    RS_CHECK(slice.size() % layout.get_record_size() == 0);
  }
  std::vector<MergeInput> inputs = make_merge_inputs(slices);
  if (inputs.size() == 1) return std::make_unique<SliceCopier>(layout, inputs[0]);
  if (inputs.size() > get_max_tree_input_count(layout) &&
      workspace.size() >= inputs.size() * kMinBatchBytesPerInput) {
    return make_batch_merger(layout, slices, workspace);
  }
  return std::make_unique<RecordMerger>(layout, std::move(inputs), nullptr);
}

std::unique_ptr<TracingSource> make_record_merger(const RecordLayout& layout, size_t input_count,
                                                  RefillFunction refill) {
  return std::make_unique<RecordMerger>(layout, std::vector<MergeInput>(input_count),
                                        std::move(refill));
}

}  // namespace rangesort::sort
