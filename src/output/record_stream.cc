#include "output/record_stream.h"

#include <algorithm>
#include <utility>

#include "base/sizes.h"
#include "base/threads.h"
#include "sort/checksum.h"

namespace rangesort::output {
namespace {

// Large enough for direct I/O and for the cost of an S3 request not to matter.
constexpr uint64_t kMaxChunkBytes = 4 * kMiB;

}  // namespace

RecordStream::RecordStream(const OutputFiles& files, RecordInterval positions,
                           uint64_t read_ahead_bytes, bool checks_last_file)
    : files_(files),
      positions_(positions),
      chunk_bytes_(std::min(kMaxChunkBytes, read_ahead_bytes / 2)),
      max_pending_count_(divide_rounding_up(read_ahead_bytes, chunk_bytes_)),
      read_position_(positions.begin),
      read_end_(positions.end) {
  if (!checks_last_file || files.get_manifest().has_block_checksums() ||
      positions.get_count() == 0) {
    return;
  }
  const size_t last_index = files.find_range_index(positions.end - 1);
  if (files.get_range_start(last_index) >= positions.begin) {
    read_end_ = files.get_range_start(last_index + 1);
  }
}

Status RecordStream::start_reads() {
  while (read_position_ < read_end_ && pending_chunks_.size() < max_pending_count_) {
    RS_RETURN_IF_ERROR(start_read());
  }
  return absl::OkStatus();
}

Result<RecordChunk> RecordStream::read_chunk() {
  while (true) {
    RS_RETURN_IF_ERROR(start_reads());
    if (pending_chunks_.empty()) return RecordChunk{};
    PendingChunk pending = std::move(pending_chunks_.front());
    pending_chunks_.pop_front();
    RS_ASSIGN_OR_RETURN(const uint64_t checksum, pending.record_checksum.get());
    file_checksum_ += checksum;
    if (pending.is_last_of_file) files_.get_reader(pending.range_index).release_checksums();
    if (pending.needs_file_checksum && pending.is_last_of_file) {
      RS_RETURN_IF_ERROR(check_range_checksum(files_.get_manifest().ranges[pending.range_index],
                                              files_.get_reader(pending.range_index).get_url(),
                                              std::exchange(file_checksum_, 0)));
    }
    if (!pending.chunk.records.empty()) return std::move(pending.chunk);
  }
}

Status RecordStream::start_read() {
  const Manifest& manifest = files_.get_manifest();
  const uint32_t record_size = manifest.record_size;
  const size_t range_index = files_.find_range_index(read_position_);
  const uint64_t range_start = files_.get_range_start(range_index);
  const uint64_t range_end = files_.get_range_start(range_index + 1);
  const RangeReader& reader = files_.get_reader(range_index);

  const uint64_t begin = reader.find_block(read_position_ - range_start).begin;
  const uint64_t end_limit = std::min(read_end_, range_end) - range_start;
  RecordInterval blocks = {begin, reader.find_block(begin).end};
  while (blocks.end < end_limit &&
         (reader.find_block(blocks.end).end - begin) * record_size <= chunk_bytes_) {
    blocks.end = reader.find_block(blocks.end).end;
  }
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<AlignedBuffer> buffer,
                      buffers_.acquire_buffer(blocks.get_count() * record_size));
  const std::span<std::byte> records = buffer->get_span().first(blocks.get_count() * record_size);

  const uint64_t selected_end =
      std::clamp(positions_.end, read_position_, range_start + blocks.end);
  const bool needs_file_checksum =
      !manifest.has_block_checksums() && positions_.begin <= range_start && range_end <= read_end_;
  const auto read_records = [=, &reader]() -> Result<uint64_t> {
    RS_RETURN_IF_ERROR(reader.read_blocks(blocks, records));
    return needs_file_checksum ? sort::compute_record_checksum(records, record_size) : 0;
  };
  pending_chunks_.push_back(
      {.range_index = range_index,
       .chunk = {buffer, records.subspan((read_position_ - range_start - begin) * record_size,
                                         (selected_end - read_position_) * record_size)},
       .needs_file_checksum = needs_file_checksum,
       .is_last_of_file = range_start + blocks.end == range_end,
       .record_checksum = start_async(read_records)});
  read_position_ = range_start + blocks.end;
  return absl::OkStatus();
}

}  // namespace rangesort::output
