#include "sort/batch_merger.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

#include "base/memory_layout.h"
#include "sort/key_words.h"
#include "sort/prefetch.h"
#include "sort/record_sorter.h"

namespace rangesort::sort {
namespace {

using Slice = std::span<const std::byte>;

// For each batch of the remaining records. A batch's size then has a standard error of 11%.
constexpr size_t kSamplesPerBatch = 64;
// This many binary searches advance together, so that their cache misses overlap.
constexpr size_t kConcurrentSearchCount = 32;

// A record that precedes those with an equal key in later slices, or later in its own.
struct Position {
  const std::byte* record;
  size_t slice_index;
};

class BatchMerger final : public RecordSource {
 public:
  BatchMerger(RecordLayout layout, std::span<const Slice> slices, std::span<std::byte> workspace)
      : layout_(std::move(layout)),
        key_words_(make_key_words(layout_, sizeof(uint64_t))),
        record_size_(layout_.get_record_size()),
        workspace_(workspace),
        batch_capacity_(std::min<size_t>(workspace.size() / kSortBytesPerRecord, UINT32_MAX)),
        remaining_slices_(slices.begin(), slices.end()) {
    RS_CHECK(batch_capacity_ >= 1);
    start_batch();
  }

  Result<size_t> read_records(std::span<std::byte> output) override {
    size_t count = 0;
    do {
      count += sorter_->read_records(output.subspan(count * record_size_)).value();
    } while (count < output.size() / record_size_ && start_batch());
    return count;
  }

 private:
  // Returns false if no record remains.
  bool start_batch() {
    std::erase_if(remaining_slices_, [](Slice slice) { return slice.empty(); });
    std::vector<Slice> batch = remaining_slices_;
    while (count_records(batch) > batch_capacity_) {
      const Position cut = choose_cut(batch);
      for (size_t index = 0; index < batch.size(); index += kConcurrentSearchCount) {
        truncate_slices(
            std::span(batch).subspan(index, std::min(kConcurrentSearchCount, batch.size() - index)),
            index, cut);
      }
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      remaining_slices_[index] = remaining_slices_[index].subspan(batch[index].size());
    }
    sorter_.reset();
    sorter_ = make_slice_sorter(layout_, batch, workspace_);
    return !batch.empty();
  }

  size_t count_records(std::span<const Slice> slices) const {
    size_t size_bytes = 0;
    for (const Slice slice : slices) size_bytes += slice.size();
    return size_bytes / record_size_;
  }

  bool is_before(Position left, Position right) const {
    for (const KeyWord& word : key_words_) {
      if (word.has_equal_value(left.record, right.record)) continue;
      return word.load_value(left.record) < word.load_value(right.record);
    }
    return std::tie(left.slice_index, left.record) < std::tie(right.slice_index, right.record);
  }

  // Keeps the records before `cut` in `slices`, of which the first has `first_index`.
  void truncate_slices(std::span<Slice> slices, size_t first_index, Position cut) const {
    struct Search {
      const std::byte* begin;
      size_t record_count;
    };
    std::array<Search, kConcurrentSearchCount> searches{};
    size_t max_count = 0;
    for (size_t index = 0; index < slices.size(); ++index) {
      searches[index] = {slices[index].data(), slices[index].size() / record_size_};
      max_count = std::max(max_count, searches[index].record_count);
    }
    for (; max_count > 0; max_count /= 2) {
      for (size_t index = 0; index < slices.size(); ++index) {
        auto& [begin, record_count] = searches[index];
        if (record_count == 0) continue;
        const size_t half_count = record_count / 2;
        const size_t is_left =
            is_before({begin + half_count * record_size_, first_index + index}, cut) ? 1 : 0;
        begin += is_left * (half_count + 1) * record_size_;
        record_count = (record_count - is_left) / 2;
        prefetch_record(begin + record_count / 2 * record_size_, record_size_);
      }
    }
    for (size_t index = 0; index < slices.size(); ++index) {
      slices[index] = {slices[index].data(), searches[index].begin};
    }
  }

  // Returns the record after at least one other, and after probably 80% of a full batch.
  // Requires: `slices` hold more than a batch.
  Position choose_cut(std::span<const Slice> slices) const {
    const size_t record_count = count_records(slices);
    const size_t stride = divide_rounding_up(batch_capacity_, kSamplesPerBatch);
    const size_t sample_count = record_count / stride;
    std::vector<Position> samples;
    size_t slice_index = 0;
    size_t slice_offset = 0;
    for (size_t index = 0; index < sample_count; ++index) {
      // The jitter keeps the stride from resonating with the length of the slices.
      const size_t jitter = (index * 0x9e3779b97f4a7c15 >> 32) % stride;
      const size_t offset = (index * stride + jitter) * record_size_;
      while (offset - slice_offset >= slices[slice_index].size()) {
        slice_offset += slices[slice_index++].size();
      }
      samples.push_back({&slices[slice_index][offset - slice_offset], slice_index});
    }
    const size_t rank = std::max<size_t>(1, batch_capacity_ / stride * 4 / 5);
    std::nth_element(samples.begin(), samples.begin() + rank, samples.end(),
                     [this](Position left, Position right) { return is_before(left, right); });
    return samples[rank];
  }

  const RecordLayout layout_;
  const std::vector<KeyWord> key_words_;
  const size_t record_size_;
  const std::span<std::byte> workspace_;
  const size_t batch_capacity_;
  std::vector<Slice> remaining_slices_;  // The records after the current batch.
  std::unique_ptr<RecordSource> sorter_;
};

}  // namespace

std::unique_ptr<RecordSource> make_batch_merger(const RecordLayout& layout,
                                                std::span<const Slice> slices,
                                                std::span<std::byte> workspace) {
  return std::make_unique<BatchMerger>(layout, slices, workspace);
}

}  // namespace rangesort::sort
