#include "input/input_reader.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Gives a reader on the heap a buffer of 2 MiB.
constexpr uint64_t kHeapTaskBytes = 64 * kMiB;

}  // namespace

InputReader::InputReader(const storage::ExtentList& extents, std::span<std::byte>& memory)
    : extents_(extents) {
  create_formats(memory);
}

InputReader::InputReader(const storage::ExtentList& extents) : extents_(extents) {
  std::span<std::byte> no_memory;
  create_formats(no_memory);
}

void InputReader::create_formats(std::span<std::byte>& memory) {
  bool has_compressed_file = false;
  uint64_t decoder_bytes = 0;
  for (const proto::Extent& extent : extents_) {
    const proto::InputFile& file = extent.file();
    work_bytes_ += get_skipped_bytes(extent) + extent.size_bytes();
    has_compressed_file |= proto::is_compressed(file);
    if (file.compression() != proto::COMPRESSION_ZSTD) continue;
    decoder_bytes =
        std::max(decoder_bytes, file.decoder_bytes() > 0 ? file.decoder_bytes() : memory.size());
  }
  raw_format_ = make_raw_format(extents_);
  if (!has_compressed_file) return;
  const uint64_t task_bytes = memory.empty() ? kHeapTaskBytes : memory.size();
  const uint64_t size_bytes = std::min(proto::get_decompression_bytes(task_bytes, decoder_bytes),
                                       proto::get_max_decompression_bytes(memory.size()));
  compressed_format_ = make_compressed_format(extents_, memory.last(size_bytes), task_bytes);
  memory = memory.first(memory.size() - size_bytes);
}

Status InputReader::read_next(std::span<std::byte> buffer, const ReadCallback& on_read,
                              const FillCallback& on_filled) {
  const uint64_t begin_offset = offset_bytes_;
  const FillCallback on_part_filled = [&](size_t filled_bytes) {
    on_filled(offset_bytes_ - begin_offset + filled_bytes);
  };
  const auto get_format = [&](int extent_index) {
    return proto::is_compressed(extents_.at(extent_index).file()) ? compressed_format_.get()
                                                                  : raw_format_.get();
  };
  while (!buffer.empty()) {
    if (offset_bytes_ == sequence_end_bytes_) {
      format_ = get_format(next_extent_index_);
      while (next_extent_index_ < extents_.size() && get_format(next_extent_index_) == format_) {
        sequence_end_bytes_ += extents_[next_extent_index_++].size_bytes();
      }
    }
    const std::span<std::byte> part =
        take_prefix(buffer, std::min(buffer.size(), sequence_end_bytes_ - offset_bytes_));
    RS_RETURN_IF_ERROR(
        format_->read_bytes(offset_bytes_, part, on_read, on_filled ? on_part_filled : on_filled));
    offset_bytes_ += part.size();
  }
  return {};
}

}  // namespace rangesort::input
