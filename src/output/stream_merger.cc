#include "output/stream_merger.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "base/sizes.h"
#include "sort/key_words.h"
#include "sort/record_merger.h"
#include "sort/row_merger.h"

namespace rangesort::output {
namespace {

// Copying less than this costs less than the system call that the consumer makes for a chunk.
constexpr size_t kMinUncopiedBytes = 16 * kKiB;
constexpr size_t kCopyBufferBytes = kMiB;
// Finding the end of a sequence costs as much as merging about ten records one by one. Sequences
// are that long if one stream has this share of the records. See journal/merged-reads.md.
constexpr double kMinDominantFraction = 0.9;

// Joins short sequences of records into chunks, and passes long ones on as they are.
class ChunkAssembler {
 public:
  explicit ChunkAssembler(const RecordConsumer& consume) : consume_(consume) {}

  // `records` is a part of `source`.
  Status add_records(const RecordChunk& source, std::span<const std::byte> records) {
    if (records.size() >= kMinUncopiedBytes) {
      RS_RETURN_IF_ERROR(flush_records());
      return consume_({source.buffer, records});
    }
    return copy_records(records);
  }

  Status copy_records(std::span<const std::byte> records) {
    if (!buffer_ || buffer_->size() - end_offset_ < records.size()) {
      RS_RETURN_IF_ERROR(flush_records());
      RS_ASSIGN_OR_RETURN(buffer_,
                          buffers_.acquire_buffer(std::max(kCopyBufferBytes, records.size())));
      begin_offset_ = end_offset_ = 0;
    }
    std::memcpy(buffer_->data() + end_offset_, records.data(), records.size());
    end_offset_ += records.size();
    return absl::OkStatus();
  }

  Status flush_records() {
    const size_t offset = std::exchange(begin_offset_, end_offset_);
    if (offset == end_offset_) return absl::OkStatus();
    return consume_({buffer_, buffer_->get_span().subspan(offset, end_offset_ - offset)});
  }

 private:
  const RecordConsumer& consume_;
  ChunkBuffers buffers_;
  std::shared_ptr<AlignedBuffer> buffer_;
  size_t begin_offset_ = 0;  // Of the records in buffer_ that are not yet consumed.
  size_t end_offset_ = 0;
};

class StreamMerger {
 public:
  StreamMerger(const sort::RecordLayout& layout, std::span<RecordStream> streams)
      : record_size_(layout.get_record_size()),
        key_words_(sort::make_key_words(layout, sizeof(uint64_t))),
        streams_(streams),
        chunks_(streams.size()) {}

  Status merge_into(ChunkAssembler& output) {
    for (size_t index = 0; index < streams_.size(); ++index) {
      RS_RETURN_IF_ERROR(enqueue_stream(index));
    }
    while (!queue_.empty()) {
      const size_t index = queue_.back();
      queue_.pop_back();
      std::span<const std::byte>& records = chunks_[index].records;
      const size_t size_bytes =
          queue_.empty() ? records.size() : count_preceding(index, queue_.back()) * record_size_;
      RS_RETURN_IF_ERROR(output.add_records(chunks_[index], records.first(size_bytes)));
      records = records.subspan(size_bytes);
      RS_RETURN_IF_ERROR(enqueue_stream(index));
    }
    return output.flush_records();
  }

 private:
  // Returns whether a record of stream `index` precedes the next one of stream `other_index`.
  bool precedes_stream(size_t index, size_t record_index, size_t other_index) const {
    const std::byte* record = &chunks_[index].records[record_index * record_size_];
    const std::byte* other_record = chunks_[other_index].records.data();
    return index < other_index ? !sort::has_smaller_key(key_words_, other_record, record)
                               : sort::has_smaller_key(key_words_, record, other_record);
  }

  // An exponential search, whose cost is logarithmic in its result. The first record precedes.
  size_t count_preceding(size_t index, size_t other_index) const {
    const size_t size_bytes = chunks_[index].records.size();
    size_t lower = 1;
    size_t upper = 1;
    while (upper * record_size_ < size_bytes && precedes_stream(index, upper, other_index)) {
      lower = upper + 1;
      upper *= 2;
    }
    while (lower < upper) {
      const size_t middle = (lower + upper) / 2;
      if (middle * record_size_ < size_bytes && precedes_stream(index, middle, other_index)) {
        lower = middle + 1;
      } else {
        upper = middle;
      }
    }
    return lower;
  }

  Status enqueue_stream(size_t index) {
    if (chunks_[index].records.empty()) {
      RS_ASSIGN_OR_RETURN(chunks_[index], streams_[index].read_chunk());
      if (chunks_[index].records.empty()) return absl::OkStatus();
    }
    const auto is_later = [&](size_t queued) { return precedes_stream(index, 0, queued); };
    queue_.insert(std::ranges::partition_point(queue_, is_later), index);
    return absl::OkStatus();
  }

  const size_t record_size_;
  const std::vector<sort::KeyWord> key_words_;
  const std::span<RecordStream> streams_;
  std::vector<RecordChunk> chunks_;  // The unmerged records of each stream's current chunk.
  std::vector<size_t> queue_;        // The unfinished streams; the last has the next record.
};

// `chunks` keeps the current chunk of each stream.
sort::RefillFunction make_refill_function(std::span<RecordStream> streams,
                                          std::vector<RecordChunk>& chunks) {
  chunks.resize(streams.size());
  return [streams, &chunks](size_t index) -> Result<std::span<const std::byte>> {
    RS_ASSIGN_OR_RETURN(chunks[index], streams[index].read_chunk());
    return chunks[index].records;
  };
}

Status merge_single_records(const sort::RecordLayout& layout, std::span<RecordStream> streams,
                            const RecordConsumer& consume) {
  std::vector<RecordChunk> chunks;
  const std::unique_ptr<sort::RecordSource> merger =
      sort::make_record_merger(layout, streams.size(), make_refill_function(streams, chunks));
  ChunkBuffers buffers;
  while (true) {
    RS_ASSIGN_OR_RETURN(const auto buffer, buffers.acquire_buffer(kCopyBufferBytes));
    RS_ASSIGN_OR_RETURN(const size_t record_count, merger->read_records(buffer->get_span()));
    if (record_count == 0) return absl::OkStatus();
    RS_RETURN_IF_ERROR(
        consume({buffer, buffer->get_span().first(record_count * layout.get_record_size())}));
  }
}

}  // namespace

Status merge_streams(const sort::RecordLayout& layout, std::span<RecordStream> streams,
                     const RecordConsumer& consume) {
  double total_count = 0;
  double max_count = 0;
  for (const RecordStream& stream : streams) {
    total_count += static_cast<double>(stream.get_unit_count());
    max_count = std::max(max_count, static_cast<double>(stream.get_unit_count()));
  }
  if (max_count < kMinDominantFraction * total_count) {
    return merge_single_records(layout, streams, consume);
  }
  ChunkAssembler output(consume);
  return StreamMerger(layout, streams).merge_into(output);
}

Status merge_row_streams(std::span<RecordStream> streams, const RecordConsumer& consume) {
  std::vector<RecordChunk> chunks;
  const std::unique_ptr<sort::RowSource> merger =
      sort::make_row_merger(streams.size(), make_refill_function(streams, chunks));
  ChunkAssembler output(consume);
  std::array<sort::Row, sort::kRowsPerRead> rows;
  while (true) {
    RS_ASSIGN_OR_RETURN(const size_t row_count, merger->read_rows(rows));
    if (row_count == 0) return output.flush_records();
    for (const sort::Row row : std::span(rows).first(row_count)) {
      RS_RETURN_IF_ERROR(output.copy_records(row.get_record()));
    }
  }
}

Status copy_stream(RecordStream& stream, const RecordConsumer& consume) {
  while (true) {
    RS_ASSIGN_OR_RETURN(const RecordChunk chunk, stream.read_chunk());
    if (chunk.records.empty()) return {};
    RS_RETURN_IF_ERROR(consume(chunk));
  }
}

}  // namespace rangesort::output
