#include "output/frame_reader.h"

#include <algorithm>
#include <memory>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "compression/frame_codec.h"
#include "compression/seek_table.h"
#include "storage/extents.h"

namespace rangesort::output {

Status FrameReader::read_blocks(uint64_t offset_bytes, std::span<std::byte> records,
                                std::span<std::byte> workspace) {
  const uint64_t end_bytes = offset_bytes + records.size();
  RS_ASSIGN_OR_RETURN(
      const std::vector<uint64_t> offsets,
      locate_frames(offset_bytes / block_bytes_, divide_rounding_up(end_bytes, block_bytes_)));
  std::unique_ptr<std::byte[]> heap_workspace;
  if (workspace.empty()) {
    const size_t size_bytes = offsets.back() - offsets.front();
    heap_workspace = std::make_unique_for_overwrite<std::byte[]>(size_bytes);
    workspace = {heap_workspace.get(), size_bytes};
  }
  for (std::span<const uint64_t> rest = offsets; rest.size() > 1;) {
    const size_t count =
        std::ranges::upper_bound(rest, rest[0] + workspace.size()) - rest.begin() - 1;
    RS_CHECK(count > 0);
    const std::span<std::byte> frames = workspace.first(rest[count] - rest[0]);
    RS_RETURN_IF_ERROR(storage::read_stored_range(file_, rest[0], frames));
    RS_RETURN_IF_ERROR(
        decode_frames(rest.first(count + 1), frames,
                      take_prefix(records, std::min(records.size(), count * block_bytes_))));
    rest = rest.subspan(count);
  }
  return {};
}

Status FrameReader::decode_frames(std::span<const uint64_t> offsets,
                                  std::span<const std::byte> frames,
                                  std::span<std::byte> records) const {
  compression::FrameDecoder decoder(checks_checksums_);
  for (size_t index = 0; index + 1 < offsets.size(); ++index) {
    const Status status = decoder.decode_frame(
        frames.subspan(offsets[index] - offsets[0], offsets[index + 1] - offsets[index]),
        take_prefix(records, std::min(records.size(), block_bytes_)));
    if (!status.ok()) {
      return make_path_error(StatusCode::kDataLoss, file_.url(),
                             "file={}: the zstd frame at offset_bytes={} is corrupt: {}",
                             file_.url(), offsets[index], get_message(status));
    }
  }
  return {};
}

Result<std::vector<uint64_t>> FrameReader::locate_frames(size_t begin_index, size_t end_index) {
  const auto copy_offsets = [](std::span<const uint64_t> offsets, size_t begin, size_t end) {
    return std::vector(&offsets[begin], &offsets[std::min(end, offsets.size() - 1)] + 1);
  };
  const MutexLock lock(&mutex_);
  if (begin_index < first_cached_index_ ||
      end_index >= first_cached_index_ + cached_offsets_.size()) {
    RS_ASSIGN_OR_RETURN(const std::vector<uint64_t> table, read_seek_table());
    first_cached_index_ = begin_index - std::min(begin_index, max_cached_count_);
    cached_offsets_ = copy_offsets(table, first_cached_index_, end_index + max_cached_count_);
  }
  std::vector<uint64_t> offsets = copy_offsets(cached_offsets_, begin_index - first_cached_index_,
                                               end_index - first_cached_index_);
  // A read of a whole output would otherwise keep 30 MB of offsets for each terabyte.
  if (max_cached_count_ == UINT32_MAX && end_index * block_bytes_ >= file_.size_bytes()) {
    cached_offsets_ = std::vector<uint64_t>();
  }
  return offsets;
}

// The manifest determines the table's size, and the content size of each frame.
Result<std::vector<uint64_t>> FrameReader::read_seek_table() const {
  const auto make_table_error = [&] {
    return make_path_error(StatusCode::kDataLoss, file_.url(),
                           "file={}: its zstd seek table is corrupt, or is not that of "
                           "content_bytes={} in frames of block_bytes={}",
                           file_.url(), file_.size_bytes(), block_bytes_);
  };
  const uint64_t frame_count = divide_rounding_up(file_.size_bytes(), block_bytes_);
  const uint64_t table_bytes = compression::get_seek_table_bytes(frame_count);
  if (table_bytes > std::min<uint64_t>(file_.compressed_bytes(), UINT32_MAX)) {
    return make_table_error();
  }
  const uint64_t table_offset = file_.compressed_bytes() - table_bytes;
  std::vector<std::byte> table(table_bytes);
  RS_RETURN_IF_ERROR(storage::read_stored_range(file_, table_offset, table));
  const Result<std::vector<compression::FrameSize>> frames = compression::parse_seek_table(table);
  if (!frames.ok() || frames->size() != frame_count) return make_table_error();
  std::vector<uint64_t> offsets = {0};
  uint64_t remaining_bytes = file_.size_bytes();
  for (const auto [stored_bytes, content_bytes] : *frames) {
    if (content_bytes != std::min(remaining_bytes, block_bytes_) || stored_bytes == 0 ||
        stored_bytes > compression::get_max_frame_bytes(content_bytes)) {
      return make_table_error();
    }
    remaining_bytes -= content_bytes;
    offsets.push_back(offsets.back() + stored_bytes);
  }
  if (offsets.back() != table_offset) return make_table_error();
  return offsets;
}

}  // namespace rangesort::output
