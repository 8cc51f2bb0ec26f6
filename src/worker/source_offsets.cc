#include "worker/source_offsets.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "sort/record_merger.h"

namespace rangesort::worker {
namespace {

// With at most 512 files, one lookup in 16 needs a further step.
constexpr int kBucketBitCount = 13;

// Replaces the origins that a sort or a merge reports by source offsets.
class OffsetSource : public sort::RecordSource {
 public:
  std::span<const uint32_t> get_sources() const final { return offsets_; }

 protected:
  explicit OffsetSource(uint32_t record_size) : record_size_(record_size) {}

  Status read_origins(sort::TracingSource& source, std::span<std::byte> output) {
    offsets_.resize(output.size() / record_size_);
    RS_ASSIGN_OR_RETURN(const size_t count, source.trace_records(output, offsets_.data()));
    offsets_.resize(count);
    return {};
  }

  const uint32_t record_size_;
  std::vector<uint32_t> offsets_;
};

class SortedLoad final : public OffsetSource {
 public:
  SortedLoad(sort::TracingSource& sorter, uint32_t record_size, uint64_t record_count,
             std::span<const uint32_t> source_starts)
      : OffsetSource(record_size),
        sorter_(sorter),
        shift_(std::max<int>(std::bit_width(record_count), kBucketBitCount) - kBucketBitCount),
        source_ends_(source_starts.begin(), source_starts.end()) {
    source_ends_.push_back(UINT32_MAX);
    uint16_t offset = 0;
    for (uint64_t index = 0; index < record_count; index += uint64_t{1} << shift_) {
      while (index >= source_ends_[offset]) ++offset;
      bucket_offsets_.push_back(offset);
    }
  }

  Result<size_t> read_records(std::span<std::byte> output) override {
    RS_RETURN_IF_ERROR(read_origins(sorter_, output));
    const int shift = shift_;
    for (uint32_t& value : offsets_) {
      uint32_t offset = bucket_offsets_[value >> shift];
      while (value >= source_ends_[offset]) ++offset;
      value = offset;
    }
    return offsets_.size();
  }

 private:
  sort::TracingSource& sorter_;
  const int shift_;
  std::vector<uint32_t> source_ends_;
  std::vector<uint16_t> bucket_offsets_;  // Of every 2^shift_-th record.
};

class MergedChunks final : public OffsetSource {
 public:
  MergedChunks(const sort::RecordLayout& layout, ChunkScanner& scanner, size_t chunk_count)
      : OffsetSource(layout.get_record_size()),
        queues_(chunk_count),
        merger_(sort::make_record_merger(layout, chunk_count, [this, &scanner](size_t index) {
          Queue& queue = queues_[index];
          queue.offsets.erase(queue.offsets.begin(), queue.offsets.begin() + queue.read_count);
          queue.read_count = 0;
          return scanner.read_block(index, &queue.offsets);
        })) {}

  Result<size_t> read_records(std::span<std::byte> output) override {
    RS_RETURN_IF_ERROR(read_origins(*merger_, output));
    for (uint32_t& value : offsets_) {
      Queue& queue = queues_[value];
      value = queue.offsets[queue.read_count++];
    }
    return offsets_.size();
  }

 private:
  // One read of the merger may pass several blocks of a chunk.
  struct Queue {
    std::vector<uint32_t> offsets;
    ptrdiff_t read_count = 0;
  };

  std::vector<Queue> queues_;
  const std::unique_ptr<sort::TracingSource> merger_;
};

}  // namespace

std::unique_ptr<sort::RecordSource> add_source_offsets(sort::TracingSource& sorter,
                                                       uint32_t record_size, uint64_t record_count,
                                                       std::span<const uint32_t> source_starts) {
  RS_CHECK(source_starts.size() <= UINT16_MAX);
  return std::make_unique<SortedLoad>(sorter, record_size, record_count, source_starts);
}

std::unique_ptr<sort::RecordSource> merge_source_offsets(const sort::RecordLayout& layout,
                                                         ChunkScanner& scanner,
                                                         size_t chunk_count) {
  return std::make_unique<MergedChunks>(layout, scanner, chunk_count);
}

}  // namespace rangesort::worker
