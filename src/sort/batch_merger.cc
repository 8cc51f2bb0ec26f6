#include "sort/batch_merger.h"

#include <algorithm>
#include <vector>

#include "base/memory_layout.h"
#include "sort/cut.h"
#include "sort/record_sorter.h"

namespace rangesort::sort {
namespace {

using Slice = std::span<const std::byte>;

constexpr size_t kSampleCount = 256;

class BatchMerger final : public RecordSource {
 public:
  BatchMerger(RecordLayout layout, std::span<const Slice> slices, std::span<std::byte> workspace)
      : layout_(std::move(layout)),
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
      const Cut cut = choose_cut(batch);
      for (size_t index = 0; index < batch.size(); ++index) {
        batch[index] = batch[index].first(
            record_size_ * count_records_left_of_cut(layout_, batch[index], index, 0, cut));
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

  // Returns a cut with records on both sides, and probably 80% of a full batch on its left. Slice
  // indexes serve as run ids. Requires: `slices` hold more than a batch.
  Cut choose_cut(std::span<const Slice> slices) const {
    const size_t record_count = count_records(slices);
    const size_t sample_count = std::min(kSampleCount, record_count);
    const size_t stride = record_count / sample_count;
    std::vector<Cut> samples;
    uint32_t slice_index = 0;
    size_t slice_offset = 0;
    for (size_t index = 0; index < sample_count; ++index) {
      // The jitter keeps the stride from resonating with the length of the slices.
      const size_t jitter = (index * 0x9e3779b97f4a7c15 >> 32) % stride;
      const size_t offset = (index * stride + jitter) * record_size_;
      while (offset - slice_offset >= slices[slice_index].size()) {
        slice_offset += slices[slice_index++].size();
      }
      samples.push_back({layout_.get_normalized_key(&slices[slice_index][offset - slice_offset]),
                         slice_index, (offset - slice_offset) / record_size_});
    }
    const size_t rank = std::max<size_t>(1, sample_count * batch_capacity_ / record_count * 4 / 5);
    std::nth_element(samples.begin(), samples.begin() + rank, samples.end());
    return samples[rank];
  }

  const RecordLayout layout_;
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
