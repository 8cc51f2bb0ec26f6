#include "output/output_reader.h"

#include <algorithm>
#include <deque>
#include <future>
#include <utility>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "output/record_locator.h"
#include "sort/checksum.h"
#include "sort/key_text.h"
#include "storage/extents.h"
#include "storage/url.h"

namespace rangesort::output {
namespace {

constexpr uint64_t kChunkBytes = 4 * kMiB;
constexpr size_t kReadAheadChunkCount = 12;

// Positions in the concatenated ranges; `end` is exclusive.
struct RecordInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Passes parts of range files to a consumer in order, while other threads read and checksum the
// chunks that follow.
class ReadAheadPipeline {
 public:
  ReadAheadPipeline(uint32_t record_size, const RecordConsumer& consume)
      : record_size_(record_size), consume_(consume) {}

  // With `checks_remainder`, a part at offset 0 has its whole file checked. `range` and `file`
  // must outlive the pipeline.
  Status add_part(const ManifestRange& range, const proto::InputFile& file, uint64_t offset_bytes,
                  uint64_t end_bytes, bool checks_remainder) {
    const bool is_whole_file =
        offset_bytes == 0 && (checks_remainder || end_bytes == range.size_bytes);
    while (offset_bytes < (is_whole_file ? range.size_bytes : end_bytes)) {
      if (chunks_.size() == kReadAheadChunkCount) RS_RETURN_IF_ERROR(consume_next_chunk());
      const bool is_selected = offset_bytes < end_bytes;
      const uint64_t size_bytes =
          std::min(storage::get_read_size(kChunkBytes, record_size_),
                   (is_selected ? end_bytes : range.size_bytes) - offset_bytes);
      if (spare_buffer_.size() < size_bytes) {
        RS_ASSIGN_OR_RETURN(spare_buffer_, AlignedBuffer::allocate(size_bytes));
      }
      Chunk& chunk = chunks_.emplace_back(Chunk{
          .range = is_whole_file ? &range : nullptr,
          .is_selected = is_selected,
          .extent = storage::make_extent(file, offset_bytes, size_bytes),
          .buffer = std::move(spare_buffer_),
      });
      chunk.checksum = std::async(std::launch::async, [this, &chunk] { return read_chunk(chunk); });
      offset_bytes += size_bytes;
    }
    return absl::OkStatus();
  }

  Status consume_remaining_chunks() {
    while (!chunks_.empty()) RS_RETURN_IF_ERROR(consume_next_chunk());
    return absl::OkStatus();
  }

 private:
  struct Chunk {
    const ManifestRange* range;  // Null unless the whole file is read.
    bool is_selected;            // Otherwise it is read only for its checksum.
    proto::Extent extent;
    AlignedBuffer buffer;
    std::future<Result<uint64_t>> checksum;  // Last, so that destruction first waits for the read.

    std::span<std::byte> get_records() const {
      return buffer.get_span().first(extent.size_bytes());
    }
  };

  Result<uint64_t> read_chunk(const Chunk& chunk) const {
    RS_RETURN_IF_ERROR(storage::read_file_range(chunk.extent.file(), chunk.extent.offset_bytes(),
                                                chunk.get_records()));
    return chunk.range ? sort::compute_record_checksum(chunk.get_records(), record_size_) : 0;
  }

  Status consume_next_chunk() {
    Chunk& chunk = chunks_.front();
    RS_ASSIGN_OR_RETURN(const uint64_t checksum, chunk.checksum.get());
    file_checksum_ += checksum;
    const proto::Extent& extent = chunk.extent;
    if (chunk.range && extent.offset_bytes() + extent.size_bytes() == chunk.range->size_bytes) {
      RS_RETURN_IF_ERROR(check_range_checksum(*chunk.range, extent.file().url(),
                                              std::exchange(file_checksum_, 0)));
    }
    if (chunk.is_selected) RS_RETURN_IF_ERROR(consume_(chunk.get_records()));
    spare_buffer_ = std::move(chunk.buffer);
    chunks_.pop_front();
    return absl::OkStatus();
  }

  uint32_t record_size_;
  const RecordConsumer& consume_;
  uint64_t file_checksum_ = 0;
  AlignedBuffer spare_buffer_;
  std::deque<Chunk> chunks_;
};

class ManifestOutputReader final : public OutputReader {
 public:
  ManifestOutputReader(std::string output_url, Manifest manifest, sort::RecordLayout layout)
      : output_url_(std::move(output_url)),
        manifest_(std::move(manifest)),
        layout_(std::move(layout)) {}

  const Manifest& get_manifest() const override { return manifest_; }
  const sort::RecordLayout& get_layout() const override { return layout_; }

  std::string get_range_url(size_t range_index) const override {
    return storage::join_url(output_url_, manifest_.ranges.at(range_index).path);
  }

  Status check_files() const override {
    std::vector<proto::InputFile> files(manifest_.ranges.size());
    return pin_range_files(output_url_, manifest_.ranges, files);
  }

  Status read_records(const RecordSelection& selection,
                      const RecordConsumer& consume) const override {
    RecordLocator locator(output_url_, manifest_, layout_);
    RS_ASSIGN_OR_RETURN(RecordInterval interval, locate_keys(selection, locator));
    if (selection.shard) {
      RS_ASSIGN_OR_RETURN(interval, locate_shard(*selection.shard, interval, locator));
    }
    const bool has_key = selection.prefix_key || selection.from_key || selection.to_key;
    return interval.begin < interval.end ? read_interval(interval, !has_key, locator, consume)
                                         : absl::OkStatus();
  }

 private:
  Result<RecordInterval> locate_keys(const RecordSelection& selection,
                                     RecordLocator& locator) const {
    RecordInterval interval = {0, manifest_.record_count};
    if (selection.prefix_key) {
      RS_ASSIGN_OR_RETURN(const std::string key,
                          sort::parse_key_prefix(layout_, *selection.prefix_key));
      RS_ASSIGN_OR_RETURN(interval.begin, locator.find_lower_bound(key));
      RS_ASSIGN_OR_RETURN(interval.end, locator.find_upper_bound(key));
    }
    if (selection.from_key) {
      RS_ASSIGN_OR_RETURN(const std::string key,
                          sort::parse_key_prefix(layout_, *selection.from_key));
      RS_ASSIGN_OR_RETURN(const uint64_t begin, locator.find_lower_bound(key));
      interval.begin = std::max(interval.begin, begin);
    }
    if (selection.to_key) {
      RS_ASSIGN_OR_RETURN(const std::string key,
                          sort::parse_key_prefix(layout_, *selection.to_key));
      RS_ASSIGN_OR_RETURN(const uint64_t end, locator.find_lower_bound(key));
      interval.end = std::min(interval.end, end);
    }
    interval.end = std::max(interval.begin, interval.end);
    return interval;
  }

  static Result<RecordInterval> locate_shard(Shard shard, RecordInterval whole,
                                             RecordLocator& locator) {
    if (shard.index >= shard.count) {
      return make_error(StatusCode::kInvalidArgument, "shard_index={} must be below shard_count={}",
                        shard.index, shard.count);
    }
    const auto find_shard_start = [&](uint32_t shard_index) -> Result<uint64_t> {
      const uint64_t position = whole.begin + static_cast<__uint128_t>(whole.end - whole.begin) *
                                                  shard_index / shard.count;
      if (position == whole.begin || position == whole.end) return position;
      return locator.find_field_boundary(position, whole.begin, whole.end);
    };
    RS_ASSIGN_OR_RETURN(const uint64_t begin, find_shard_start(shard.index));
    RS_ASSIGN_OR_RETURN(const uint64_t end, find_shard_start(shard.index + 1));
    return RecordInterval{begin, end};
  }

  Status read_interval(RecordInterval interval, bool checks_remainder, RecordLocator& locator,
                       const RecordConsumer& consume) const {
    size_t range_index = locator.find_range_index(interval.begin);
    RS_ASSIGN_OR_RETURN(const std::span<const proto::InputFile> files,
                        locator.pin_files(range_index, locator.find_range_index(interval.end - 1)));
    ReadAheadPipeline pipeline(manifest_.record_size, consume);
    for (const proto::InputFile& file : files) {
      const ManifestRange& range = manifest_.ranges[range_index];
      const uint64_t range_start = locator.get_range_start(range_index++);
      const uint64_t begin = std::max(interval.begin, range_start) - range_start;
      const uint64_t end = std::min(interval.end - range_start, range.record_count);
      RS_RETURN_IF_ERROR(pipeline.add_part(range, file, begin * manifest_.record_size,
                                           end * manifest_.record_size, checks_remainder));
    }
    return pipeline.consume_remaining_chunks();
  }

  std::string output_url_;
  Manifest manifest_;
  sort::RecordLayout layout_;
};

}  // namespace

Result<std::unique_ptr<OutputReader>> OutputReader::open(const std::string& output_url) {
  RS_ASSIGN_OR_RETURN(Manifest manifest, read_required_manifest(output_url));
  RS_ASSIGN_OR_RETURN(sort::RecordLayout layout,
                      sort::RecordLayout::parse(manifest.key, manifest.record_size));
  return std::make_unique<ManifestOutputReader>(output_url, std::move(manifest), std::move(layout));
}

}  // namespace rangesort::output
