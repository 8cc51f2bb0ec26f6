// A loser tree with offset-value coding. A key is a sequence of 7-byte columns. Its code relative
// to a smaller or equal base key holds the first column that differs and its value, such that of
// two keys with the same base the one with the smaller code is smaller. A loser's base is the key
// that it lost to, so only equal codes require reading records, and never their shared prefix.
#include "sort/record_merger.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/memory_layout.h"
#include "sort/batch_merger.h"
#include "sort/key_words.h"

namespace rangesort::sort {
namespace {

constexpr uint32_t kColumnBytes = 7;
constexpr uint64_t kEqualCode = 0;
constexpr uint64_t kEndCode = UINT64_MAX;
constexpr size_t kPrefetchBytes = 256;
// Beyond both limits, sorting batches is faster. Measurements: journal/merge.md.
constexpr size_t kMaxTreeInputCount = 400;
constexpr size_t kMinBatchBytesPerInput = 16 * kSortBytesPerRecord;

struct Input {
  const std::byte* record = nullptr;
  const std::byte* end = nullptr;
};

struct Node {
  uint64_t code = kEndCode;
  size_t input_index = 0;
};

static_assert(sizeof(Input) + sizeof(Node) <= kMergeBytesPerRun);

class RecordMerger final : public RecordSource {
 public:
  RecordMerger(const RecordLayout& layout, std::vector<Input> inputs, RefillFunction refill)
      : columns_(make_key_words(layout, kColumnBytes)),
        record_size_(layout.get_record_size()),
        refill_(std::move(refill)),
        inputs_(std::move(inputs)) {}

  Result<size_t> read_records(std::span<std::byte> output) override {
    if (losers_.empty() && !inputs_.empty()) RS_RETURN_IF_ERROR(build_tree());
    const size_t capacity = output.size() / record_size_;
    Node winner = winner_;
    size_t count = 0;
    for (; count < capacity && winner.code != kEndCode; ++count) {
      Input& input = inputs_[winner.input_index];
      const std::byte* previous_record = input.record;
      std::memcpy(&output[count * record_size_], previous_record, record_size_);
      input.record += record_size_;
      __builtin_prefetch(input.record + kPrefetchBytes - 64);
      __builtin_prefetch(input.record + kPrefetchBytes);
      if (input.record == input.end) [[unlikely]] {
        previous_record = &output[count * record_size_];
        RS_RETURN_IF_ERROR(refill_input(winner.input_index));
      }
      winner.code =
          input.record == input.end ? kEndCode : compute_code(input.record, previous_record);
      // Among equal keys the winner's input came first, so it wins again.
      if (winner.code != kEqualCode) winner = replay_path(winner);
    }
    winner_ = winner;
    return count;
  }

 private:
  uint64_t make_code(size_t column_index, uint64_t value) const {
    return (columns_.size() - column_index) << 56 | value >> 8;
  }

  uint64_t compute_code(const std::byte* record, const std::byte* base_record) const {
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index].has_equal_value(record, base_record)) continue;
      return make_code(index, columns_[index].load_value(record));
    }
    return kEqualCode;
  }

  Status refill_input(size_t input_index) {
    if (!refill_) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(const std::span<const std::byte> records, refill_(input_index));
    RS_CHECK(records.size() % record_size_ == 0);
    inputs_[input_index] = {records.data(), records.data() + records.size()};
    return absl::OkStatus();
  }

  Status build_tree() {
    for (size_t index = 0; index < inputs_.size(); ++index) RS_RETURN_IF_ERROR(refill_input(index));
    losers_.resize(inputs_.size());
    winner_ = build_subtree(1);
    return absl::OkStatus();
  }

  // Returns the subtree's winner, coded relative to a key below all others.
  Node build_subtree(size_t node_index) {
    if (node_index >= inputs_.size()) {
      const size_t input_index = node_index - inputs_.size();
      const Input& input = inputs_[input_index];
      if (input.record == input.end) return {kEndCode, input_index};
      return {make_code(0, columns_.front().load_value(input.record)), input_index};
    }
    losers_[node_index] = build_subtree(2 * node_index);
    return play_match(build_subtree(2 * node_index + 1), losers_[node_index]);
  }

  Node replay_path(Node candidate) {
    Node* const losers = losers_.data();
    for (size_t index = (candidate.input_index + inputs_.size()) / 2; index > 0; index /= 2) {
      candidate = play_match(candidate, losers[index]);
    }
    return candidate;
  }

  // Returns the winner and leaves the loser in `stored`.
  Node play_match(Node candidate, Node& stored) const {
    const Node opponent = stored;
    if (candidate.code == opponent.code) [[unlikely]] {
      return {candidate.code, break_tie(candidate.input_index, stored)};
    }
    // A masked exchange, because a branch would be mispredicted every second time.
    const uint64_t mask = -static_cast<uint64_t>(opponent.code < candidate.code);
    const uint64_t code_change = (candidate.code ^ opponent.code) & mask;
    const uint64_t index_change = (candidate.input_index ^ opponent.input_index) & mask;
    stored = {opponent.code ^ code_change, opponent.input_index ^ index_change};
    return {candidate.code ^ code_change, candidate.input_index ^ index_change};
  }

  // As play_match for an input whose code equals stored.code. Returns the winner's input index.
  size_t break_tie(size_t input_index, Node& stored) const {
    const size_t left_index = std::min(input_index, stored.input_index);
    const size_t right_index = std::max(input_index, stored.input_index);
    if (stored.code == kEndCode) return input_index;
    for (size_t index = columns_.size() - (stored.code >> 56) + 1; index < columns_.size();
         ++index) {
      const uint64_t left_value = columns_[index].load_value(inputs_[left_index].record);
      const uint64_t right_value = columns_[index].load_value(inputs_[right_index].record);
      if (left_value == right_value) continue;
      const size_t winner_index = left_value < right_value ? left_index : right_index;
      stored = {make_code(index, std::max(left_value, right_value)),
                left_index ^ right_index ^ winner_index};
      return winner_index;
    }
    stored = {kEqualCode, right_index};
    return left_index;
  }

  const std::vector<KeyWord> columns_;
  const size_t record_size_;
  const RefillFunction refill_;
  std::vector<Input> inputs_;
  // Node i has children 2i and 2i + 1, from the root at 1. Input i is leaf inputs_.size() + i.
  std::vector<Node> losers_;
  Node winner_;
};

}  // namespace

std::unique_ptr<RecordSource> make_record_merger(const RecordLayout& layout,
                                                 std::span<const std::span<const std::byte>> slices,
                                                 std::span<std::byte> workspace) {
  const size_t input_count =
      std::ranges::count_if(slices, [](auto slice) { return !slice.empty(); });
  if (input_count > kMaxTreeInputCount &&
      workspace.size() >= input_count * kMinBatchBytesPerInput) {
    return make_batch_merger(layout, slices, workspace);
  }
  std::vector<Input> inputs;
  inputs.reserve(input_count);
  for (const std::span<const std::byte> slice : slices) {
    RS_CHECK(slice.size() % layout.get_record_size() == 0);
    if (!slice.empty()) inputs.push_back({slice.data(), slice.data() + slice.size()});
  }
  return std::make_unique<RecordMerger>(layout, std::move(inputs), nullptr);
}

std::unique_ptr<RecordSource> make_record_merger(const RecordLayout& layout, size_t input_count,
                                                 RefillFunction refill) {
  return std::make_unique<RecordMerger>(layout, std::vector<Input>(input_count), std::move(refill));
}

}  // namespace rangesort::sort
