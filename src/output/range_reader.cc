#include "output/range_reader.h"

#include <algorithm>

#include "output/block_checksums.h"
#include "proto/input_file.h"
#include "storage/extents.h"

namespace rangesort::output {

Result<uint64_t> ChecksumFileReader::read_checksum(uint64_t checksum_index) {
  const uint64_t first_index = checksum_index - checksum_index % page_checksum_count_;
  // Concurrent callers usually need the same page, so they wait for one read.
  const MutexLock lock(&mutex_);
  if (!pages_.contains(first_index)) {
    std::vector<uint64_t> page(
        std::min(page_checksum_count_, file_.size_bytes() / kBlockChecksumBytes - first_index));
    if (compute_checksums_) {
      RS_ASSIGN_OR_RETURN(const std::string checksums, compute_checksums_());
      checksums.copy(reinterpret_cast<char*>(page.data()), page.size() * kBlockChecksumBytes);
    } else {
      RS_RETURN_IF_ERROR(storage::read_file_range(file_, first_index * kBlockChecksumBytes,
                                                  std::as_writable_bytes(std::span(page))));
    }
    if (pages_.size() == max_page_count_) pages_.clear();
    pages_[first_index] = std::move(page);
  }
  return pages_[first_index][checksum_index - first_index];
}

void ChecksumFileReader::release_pages(uint64_t end_index) {
  const MutexLock lock(&mutex_);
  if (end_index * kBlockChecksumBytes == file_.size_bytes()) pages_.clear();
}

RangeReader::RangeReader(proto::InputFile file, const RangeBlocks& blocks)
    : file_(std::move(file)), blocks_(blocks) {
  if (proto::is_compressed(file_)) {
    frames_ = std::make_unique<FrameReader>(
        file_, uint64_t{blocks.block_unit_count} * blocks.unit_size, blocks.max_cached_frame_count,
        blocks.checks_frames || blocks.checksums == nullptr);
  }
}

uint64_t RangeReader::count_blocks() const {
  return divide_rounding_up(get_unit_count(), blocks_.block_unit_count);
}

RecordInterval RangeReader::find_block(uint64_t unit_index) const {
  const uint64_t begin = unit_index - unit_index % blocks_.block_unit_count;
  return {begin, std::min(begin + blocks_.block_unit_count, get_unit_count())};
}

RecordInterval RangeReader::find_blocks(RecordInterval units, uint64_t max_bytes) const {
  RecordInterval blocks = find_block(units.begin);
  while (blocks.end < std::min(units.end, get_unit_count()) &&
         (find_block(blocks.end).end - blocks.begin) * blocks_.unit_size <= max_bytes) {
    blocks.end = find_block(blocks.end).end;
  }
  return blocks;
}

Status RangeReader::read_blocks(RecordInterval blocks, std::span<std::byte> records,
                                std::span<std::byte> workspace) const {
  const uint32_t unit_size = blocks_.unit_size;
  const uint64_t offset_bytes = blocks.begin * unit_size;
  RS_RETURN_IF_ERROR(frames_ ? frames_->read_blocks(offset_bytes, records, workspace)
                             : storage::read_file_range(file_, offset_bytes, records));
  if (blocks_.checksums == nullptr) return absl::OkStatus();
  return check_blocks(blocks, records, [&](uint64_t index) { return read_block_checksum(index); });
}

Result<std::vector<uint64_t>> RangeReader::locate_blocks(RecordInterval blocks) const {
  const uint64_t block_units = blocks_.block_unit_count;
  if (frames_) {
    return frames_->locate_frames(blocks.begin / block_units,
                                  divide_rounding_up(blocks.end, block_units));
  }
  std::vector<uint64_t> offsets;
  for (uint64_t begin = blocks.begin; begin < blocks.end + block_units; begin += block_units) {
    offsets.push_back(file_.header_bytes() + std::min(begin, blocks.end) * blocks_.unit_size);
  }
  return offsets;
}

Status RangeReader::load_blocks(StoredBlocks& stored) const {
  stored.checksums.resize(stored.offsets.size() - 1);
  uint64_t block_index = stored.units.begin / blocks_.block_unit_count;
  for (uint64_t& checksum : stored.checksums) {
    RS_ASSIGN_OR_RETURN(checksum, read_block_checksum(block_index++));
  }
  return storage::read_stored_range(file_, stored.offsets.front(), stored.bytes);
}

Status RangeReader::decode_blocks(const StoredBlocks& stored, RecordInterval blocks,
                                  std::span<std::byte> records) const {
  RS_CHECK(stored.units.begin <= blocks.begin && blocks.end <= stored.units.end);
  const uint64_t block_units = blocks_.block_unit_count;
  const std::span<const uint64_t> offsets =
      std::span(stored.offsets)
          .subspan((blocks.begin - stored.units.begin) / block_units,
                   divide_rounding_up(blocks.get_count(), block_units) + 1);
  const std::span<const std::byte> bytes = stored.bytes.subspan(
      offsets.front() - stored.offsets.front(), offsets.back() - offsets.front());
  if (frames_) {
    RS_RETURN_IF_ERROR(frames_->decode_frames(offsets, bytes, records));
  } else {
    std::ranges::copy(bytes, records.begin());
  }
  return check_blocks(blocks, records, [&](uint64_t index) -> Result<uint64_t> {
    return stored.checksums[index - stored.units.begin / block_units];
  });
}

Status RangeReader::check_blocks(RecordInterval blocks, std::span<const std::byte> records,
                                 absl::FunctionRef<Result<uint64_t>(uint64_t)> get_checksum) const {
  const uint32_t unit_size = blocks_.unit_size;
  for (uint64_t begin = blocks.begin; begin < blocks.end; begin += blocks_.block_unit_count) {
    const uint64_t block_index = begin / blocks_.block_unit_count;
    const std::span<const std::byte> block = records.subspan(
        (begin - blocks.begin) * unit_size, find_block(begin).get_count() * unit_size);
    const uint64_t checksum = compute_block_checksum(block, block_index, blocks_.block_digest);
    RS_ASSIGN_OR_RETURN(const uint64_t expected_checksum, get_checksum(block_index));
    if (checksum != expected_checksum) {
      return make_path_error(StatusCode::kDataLoss, get_url(),
                             "file={}: the block at offset_bytes={} has checksum={:016x}, but "
                             "checksum_file={} has checksum={:016x}",
                             get_url(), begin * unit_size, checksum, blocks_.checksums->get_url(),
                             expected_checksum);
    }
  }
  return absl::OkStatus();
}

Result<uint64_t> RangeReader::read_block_checksum(uint64_t block_index) const {
  RS_ASSIGN_OR_RETURN(const BlockEntry entry, read_block_entry(block_index));
  return entry.checksum;
}

Result<BlockEntry> RangeReader::read_block_entry(uint64_t block_index) const {
  const uint64_t index = locate_checksum(block_index);
  RS_ASSIGN_OR_RETURN(const uint64_t checksum, blocks_.checksums->read_checksum(index));
  if (!blocks_.has_block_index) return BlockEntry{checksum};
  RS_ASSIGN_OR_RETURN(const uint64_t position, blocks_.checksums->read_checksum(index + 1));
  return decode_block_entry(checksum, position);
}

Result<uint64_t> RangeReader::find_record_start(uint64_t block_index, uint64_t max_offset) const {
  for (; block_index * kMaxBlockBytes < std::min(max_offset, get_unit_count()); ++block_index) {
    RS_ASSIGN_OR_RETURN(const BlockEntry entry, read_block_entry(block_index));
    if (!entry.record_offset) continue;
    return std::min(block_index * kMaxBlockBytes + *entry.record_offset, max_offset);
  }
  return max_offset;
}

void RangeReader::release_checksums() const {
  if (blocks_.checksums == nullptr) return;
  blocks_.checksums->release_pages(locate_checksum(count_blocks()));
}

uint64_t RangeReader::locate_checksum(uint64_t block_index) const {
  const uint64_t entry_bytes = blocks_.has_block_index ? kBlockEntryBytes : kBlockChecksumBytes;
  return (blocks_.checksum_offset_bytes + block_index * entry_bytes) / kBlockChecksumBytes;
}

}  // namespace rangesort::output
