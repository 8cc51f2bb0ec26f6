#include "sort/batch_merger.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>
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
// A small batch stays in the cache from the reading of its keys to the gather, and its keys differ
// in so few bits that one level sorts it. But the search in a slice costs as much as ten records.
constexpr size_t kCachedBatchBytes = 512 * kKiB;
constexpr size_t kMinRecordsPerSlice = 64;
constexpr size_t kSamplesPerCachedBatch = 16;
// This many binary searches advance together, so that their cache misses overlap.
constexpr size_t kConcurrentSearchCount = 32;

// A record that precedes those with an equal key in later slices, or later in its own.
struct Position {
  const std::byte* record;
  size_t slice_index;
};

class BatchMerger final : public TracingSource {
 public:
  BatchMerger(RecordLayout layout, std::span<const Slice> slices, std::span<std::byte> workspace)
      : layout_(std::move(layout)),
        key_words_(make_key_words(layout_, sizeof(uint64_t))),
        vector_key_(VectorKey::create(layout_)),
        record_size_(layout_.get_record_size()),
        key_offset_(layout_.get_key_bytes().front().record_offset),
        workspace_(workspace),
        remaining_slices_(slices.begin(), slices.end()) {
    std::erase_if(remaining_slices_, [](Slice slice) { return slice.empty(); });
    plan_cached_batches();
    batch_capacity_ = std::min<size_t>(workspace_.size() / kSortBytesPerRecord, UINT32_MAX);
    RS_CHECK(batch_capacity_ >= 1);
    start_batch();
  }

  Result<size_t> trace_records(std::span<std::byte> output, uint32_t* origins) override {
    size_t count = 0;
    do {
      count += sorter_
                   ->trace_records(output.subspan(count * record_size_),
                                   origins == nullptr ? nullptr : origins + count)
                   .value();
    } while (count < output.size() / record_size_ && start_batch());
    return count;
  }

 private:
  // Returns false if no record remains.
  bool start_batch() {
    std::vector<Slice> batch = remaining_slices_;
    if (!cuts_.empty()) {
      truncate_at_cut(batch, cuts_.front());
      // A batch that exceeds the workspace ends earlier, and the next one takes its cut.
      if (count_records(batch) <= batch_capacity_) cuts_ = cuts_.subspan(1);
    }
    while (count_records(batch) > batch_capacity_) truncate_at_cut(batch, choose_cut(batch));
    for (size_t index = 0; index < batch.size(); ++index) {
      remaining_slices_[index] = remaining_slices_[index].subspan(batch[index].size());
    }
    sorter_.reset();
    sorter_ = make_slice_sorter(layout_, batch, workspace_, vector_key_);
    return count_records(batch) > 0;
  }

  // Chooses all cuts from one sample, and keeps them in the workspace.
  void plan_cached_batches() {
    const size_t record_count = count_records(remaining_slices_);
    const size_t batch_count =
        record_count / std::max(kCachedBatchBytes / record_size_,
                                kMinRecordsPerSlice * remaining_slices_.size() + 1);
    const size_t sample_count = std::min({batch_count * kSamplesPerCachedBatch, record_count,
                                          workspace_.size() / 2 / sizeof(Position)});
    if (sample_count < 2 * kSamplesPerCachedBatch) return;
    const std::span samples(reinterpret_cast<Position*>(workspace_.data()), sample_count);
    sample_records(remaining_slices_, record_count / sample_count, samples);
    std::ranges::sort(samples,
                      [this](Position left, Position right) { return is_before(left, right); });
    cuts_ = samples.first(sample_count / kSamplesPerCachedBatch - 1);
    for (size_t index = 0; index < cuts_.size(); ++index) {
      cuts_[index] = samples[(index + 1) * kSamplesPerCachedBatch];
    }
    workspace_ = workspace_.subspan(cuts_.size_bytes());
  }

  size_t count_records(std::span<const Slice> slices) const {
    size_t size_bytes = 0;
    for (const Slice slice : slices) size_bytes += slice.size();
    return size_bytes / record_size_;
  }

  // As VectorKey::compare_keys, for one record.
  int compare_keys(const std::byte* left, const std::byte* right) const {
    for (const KeyWord& word : key_words_) {
      if (word.has_equal_value(left, right)) continue;
      return word.load_value(left) < word.load_value(right) ? -1 : 1;
    }
    return 0;
  }

  bool is_before(Position left, Position right) const {
    const int order = compare_keys(left.record, right.record);
    if (order != 0) return order < 0;
    return std::tie(left.slice_index, left.record) < std::tie(right.slice_index, right.record);
  }

  // Keeps the records before `cut`, which is in one of `slices` or at its end.
  void truncate_at_cut(std::span<Slice> slices, Position cut) const {
    truncate_slices(slices.first(cut.slice_index), cut.record, /*max_order=*/0);
    slices[cut.slice_index] = {slices[cut.slice_index].data(), cut.record};
    truncate_slices(slices.subspan(cut.slice_index + 1), cut.record, /*max_order=*/-1);
  }

  // Keeps the records whose order against `cut_record` is at most `max_order`.
  void truncate_slices(std::span<Slice> slices, const std::byte* cut_record, int max_order) const {
    struct Search {
      const std::byte* begin;
      size_t record_count;
      Slice* slice;
    };
    std::array<Search, kConcurrentSearchCount> searches;
    std::array<const std::byte*, kConcurrentSearchCount> probes;
    std::array<int, kConcurrentSearchCount> orders;
    const size_t record_size = record_size_;
    size_t count = 0;
    // A search that has ended is overwritten by the next one, without a branch.
    const auto add_search = [&](Search search) {
      searches[count] = search;
      probes[count] = search.begin + search.record_count / 2 * record_size;
      prefetch_line(probes[count], key_offset_);
      prefetch_line(probes[count], key_offset_ + 31);
      *search.slice = {search.slice->data(), search.begin};
      count += search.record_count > 0 ? 1 : 0;
    };
    for (auto next = slices.begin(); next != slices.end() || count > 0;) {
      if (vector_key_) {
        vector_key_->compare_keys({probes.data(), count}, cut_record, orders.data());
      } else {
        for (size_t index = 0; index < count; ++index) {
          orders[index] = compare_keys(probes[index], cut_record);
        }
      }
      for (size_t index = 0, end = std::exchange(count, 0); index < end; ++index) {
        const auto [begin, record_count, slice] = searches[index];
        const size_t is_kept = orders[index] <= max_order ? 1 : 0;
        add_search({begin + ((probes[index] + record_size - begin) & -is_kept),
                    (record_count - is_kept) / 2, slice});
      }
      for (; next != slices.end() && count < kConcurrentSearchCount; ++next) {
        add_search({next->data(), next->size() / record_size, &*next});
      }
    }
  }

  // Takes one of each `stride` records of `slices`.
  void sample_records(std::span<const Slice> slices, size_t stride,
                      std::span<Position> samples) const {
    size_t slice_index = 0;
    size_t slice_offset = 0;
    for (size_t index = 0; index < samples.size(); ++index) {
      // The jitter keeps the stride from resonating with the length of the slices.
      const size_t jitter = (index * 0x9e3779b97f4a7c15 >> 32) % stride;
      const size_t offset = (index * stride + jitter) * record_size_;
      while (offset - slice_offset >= slices[slice_index].size()) {
        slice_offset += slices[slice_index++].size();
      }
      samples[index] = {&slices[slice_index][offset - slice_offset], slice_index};
      prefetch_record(samples[index].record, record_size_);
    }
  }

  // Returns the record after at least one other, and after probably 80% of a full batch.
  // Requires: `slices` hold more than a batch.
  Position choose_cut(std::span<const Slice> slices) const {
    const size_t stride = divide_rounding_up(batch_capacity_, kSamplesPerBatch);
    std::vector<Position> samples(count_records(slices) / stride);
    sample_records(slices, stride, samples);
    const size_t rank = std::max<size_t>(1, batch_capacity_ / stride * 4 / 5);
    std::nth_element(samples.begin(), samples.begin() + rank, samples.end(),
                     [this](Position left, Position right) { return is_before(left, right); });
    return samples[rank];
  }

  const RecordLayout layout_;
  const std::vector<KeyWord> key_words_;
  const std::shared_ptr<const VectorKey> vector_key_;
  const size_t record_size_;
  const size_t key_offset_;
  std::span<std::byte> workspace_;
  size_t batch_capacity_ = 0;
  std::span<Position> cuts_;             // The ends of the next batches.
  std::vector<Slice> remaining_slices_;  // The records after the current batch.
  std::unique_ptr<TracingSource> sorter_;
};

}  // namespace

std::unique_ptr<TracingSource> make_batch_merger(const RecordLayout& layout,
                                                 std::span<const Slice> slices,
                                                 std::span<std::byte> workspace) {
  return std::make_unique<BatchMerger>(layout, slices, workspace);
}

}  // namespace rangesort::sort
