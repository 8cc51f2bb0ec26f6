#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/aligned_buffer.h"
#include "input/content_stream.h"
#include "input/input_errors.h"
#include "input/input_format.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// A piece is still in the L2 cache when the caller gets it.
constexpr uint64_t kPieceBytes = 128 * kKiB;
// Added to an estimate of the compressed size: a decoder reads whole blocks, and ratios vary.
constexpr uint64_t kEstimateMarginBytes = 132 * kKiB;
constexpr double kEstimateFactor = 1.1;

// Returns the entry point at or before `extent`, and those after it, with the end of the file last.
std::vector<StreamPosition> list_positions(const proto::Extent& extent) {
  const proto::InputFile& file = extent.file();
  const proto::EntryPoints& points = extent.entry_points();
  std::vector<StreamPosition> positions(1);
  for (int index = 0; index < points.offsets_size(); ++index) {
    if (points.offsets(index) <= extent.offset_bytes()) positions.clear();
    positions.push_back(
        {points.compressed_offsets(index), file.header_bytes() + points.offsets(index)});
  }
  positions.push_back({file.compressed_bytes(), file.header_bytes() + file.size_bytes()});
  return positions;
}

Prefetcher::Request create_request(const proto::Extent& extent) {
  const std::vector<StreamPosition> positions = list_positions(extent);
  const uint64_t end = extent.file().header_bytes() + extent.offset_bytes() + extent.size_bytes();
  const auto next = std::ranges::lower_bound(positions.begin() + 1, positions.end() - 1, end, {},
                                             &StreamPosition::content_offset);
  const StreamPosition& last = *(next - 1);
  const double fraction = static_cast<double>(end - last.content_offset) /
                          static_cast<double>(next->content_offset - last.content_offset);
  const auto estimated_bytes =
      static_cast<uint64_t>(kEstimateFactor * fraction *
                            static_cast<double>(next->compressed_offset - last.compressed_offset));
  return {&extent.file(), positions.front().compressed_offset,
          std::min(last.compressed_offset + estimated_bytes + kEstimateMarginBytes,
                   next->compressed_offset)};
}

class CompressedFormat final : public InputFormat {
 public:
  CompressedFormat(const storage::ExtentList& extents, std::span<std::byte> memory,
                   uint64_t task_bytes) {
    std::vector<Prefetcher::Request> requests;
    for (const proto::Extent& extent : extents) {
      if (!proto::is_compressed(extent.file()) || extent.size_bytes() == 0) continue;
      RS_CHECK(proto::is_size_known(extent.file().size_state()));
      extents_.push_back(&extent);
      requests.push_back(create_request(extent));
    }
    const uint64_t buffer_bytes = proto::get_compressed_buffer_bytes(task_bytes);
    if (memory.empty()) {
      heap_buffer_.resize(buffer_bytes);
      memory = heap_buffer_;
    }
    prefetcher_.emplace(std::move(requests), take_prefix(memory, buffer_bytes));
    decoder_workspace_ = memory;
  }

  Status read_bytes(uint64_t, std::span<std::byte> buffer, const ReadCallback& on_read,
                    const FillCallback& on_filled) override {
    const size_t total_bytes = buffer.size();
    while (!buffer.empty()) {
      if (remaining_bytes_ == 0) RS_RETURN_IF_ERROR(open_next_extent(on_read));
      const uint64_t size_bytes = std::min({buffer.size(), remaining_bytes_, kPieceBytes});
      RS_RETURN_IF_ERROR(decompress_bytes(take_prefix(buffer, size_bytes)));
      remaining_bytes_ -= size_bytes;
      if (on_read) RS_RETURN_IF_ERROR(on_read(size_bytes));
      if (on_filled) on_filled(total_bytes - buffer.size());
    }
    return {};
  }

 private:
  Status open_next_extent(const ReadCallback& on_read) {
    const proto::Extent& extent = *extents_.at(next_extent_index_);
    file_ = &extent.file();
    positions_ = list_positions(extent);
    next_position_index_ = 1;
    stream_.emplace(*file_, positions_.front(), *prefetcher_, next_extent_index_++,
                    decoder_workspace_);
    remaining_bytes_ = extent.size_bytes();
    for (uint64_t skip_bytes = get_skipped_bytes(extent); skip_bytes > 0;) {
      skip_buffer_.resize(std::min(skip_bytes, kPieceBytes));
      RS_RETURN_IF_ERROR(decompress_bytes(skip_buffer_));
      skip_bytes -= skip_buffer_.size();
      if (on_read) RS_RETURN_IF_ERROR(on_read(skip_buffer_.size()));
    }
    return {};
  }

  Status decompress_bytes(std::span<std::byte> buffer) {
    while (!buffer.empty()) {
      const StreamPosition end = positions_.at(next_position_index_);
      const uint64_t available_bytes = end.content_offset - stream_->get_position().content_offset;
      const std::span<std::byte> part =
          take_prefix(buffer, std::min(buffer.size(), available_bytes));
      RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                          stream_->read_content(part, end.compressed_offset));
      if (size_bytes < part.size()) return report_other_size(end, "fewer");
      if (size_bytes < available_bytes) continue;
      // This also reads the checksum, and whatever follows the last frame.
      std::array<std::byte, 1> excess{};
      RS_ASSIGN_OR_RETURN(const size_t excess_bytes,
                          stream_->read_content(excess, end.compressed_offset));
      if (excess_bytes > 0) return report_other_size(end, "more");
      ++next_position_index_;
    }
    return {};
  }

  Status report_other_size(StreamPosition end, std::string_view comparison) const {
    return make_misstated_error(
        *file_, fmt::format("compressed_bytes={} hold {} than the expected size_bytes={}",
                            end.compressed_offset, comparison, end.content_offset));
  }

  std::vector<const proto::Extent*> extents_;  // One for each request of `prefetcher_`.
  std::vector<std::byte> heap_buffer_;
  std::vector<std::byte> skip_buffer_;
  std::optional<Prefetcher> prefetcher_;
  std::span<std::byte> decoder_workspace_;
  size_t next_extent_index_ = 0;
  // Of the current extent.
  const proto::InputFile* file_ = nullptr;
  std::optional<ContentStream> stream_;
  std::vector<StreamPosition> positions_;
  size_t next_position_index_ = 0;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace

std::unique_ptr<InputFormat> make_compressed_format(const storage::ExtentList& extents,
                                                    std::span<std::byte> memory,
                                                    uint64_t task_bytes) {
  return std::make_unique<CompressedFormat>(extents, memory, task_bytes);
}

uint64_t get_skipped_bytes(const proto::Extent& extent) {
  if (!proto::is_compressed(extent.file())) return 0;
  return extent.file().header_bytes() + extent.offset_bytes() -
         list_positions(extent).front().content_offset;
}

}  // namespace rangesort::input
