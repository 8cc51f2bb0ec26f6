#include "output/range_reader.h"

#include <algorithm>

#include "output/block_checksums.h"
#include "storage/extents.h"

namespace rangesort::output {
namespace {

// 32 KiB, which cover 1 GiB of records.
constexpr uint64_t kPageChecksumCount = 4096;
// More than the probes of one key lookup.
constexpr size_t kMaxCachedPageCount = 32;

}  // namespace

Result<uint64_t> ChecksumFileReader::read_checksum(uint64_t checksum_index) {
  const uint64_t first_index = checksum_index - checksum_index % kPageChecksumCount;
  // Concurrent callers usually need the same page, so they wait for one read.
  const MutexLock lock(&mutex_);
  if (!pages_.contains(first_index)) {
    std::vector<uint64_t> page(
        std::min(kPageChecksumCount, file_.size_bytes() / kBlockChecksumBytes - first_index));
    RS_RETURN_IF_ERROR(storage::read_file_range(file_, first_index * kBlockChecksumBytes,
                                                std::as_writable_bytes(std::span(page))));
    if (pages_.size() == kMaxCachedPageCount) pages_.clear();
    pages_[first_index] = std::move(page);
  }
  return pages_[first_index][checksum_index - first_index];
}

void ChecksumFileReader::release_pages(uint64_t end_index) {
  const MutexLock lock(&mutex_);
  if (end_index * kBlockChecksumBytes == file_.size_bytes()) pages_.clear();
}

RangeReader::RangeReader(const Manifest& manifest, const ManifestRange& range,
                         proto::InputFile file, ChecksumFileReader* checksums,
                         uint64_t first_checksum_index)
    : range_(range),
      file_(std::move(file)),
      record_size_(manifest.record_size),
      block_record_count_(manifest.has_block_checksums() ? manifest.block_record_count
                                                         : get_block_record_count(record_size_)),
      checksums_(checksums),
      first_checksum_index_(first_checksum_index) {
  if (manifest.is_compressed()) {
    frames_ = std::make_unique<FrameReader>(file_, uint64_t{block_record_count_} * record_size_);
  }
}

RecordInterval RangeReader::find_block(uint64_t record_index) const {
  const uint64_t begin = record_index - record_index % block_record_count_;
  return {begin, std::min(begin + block_record_count_, range_.record_count)};
}

Status RangeReader::read_blocks(RecordInterval blocks, std::span<std::byte> records) const {
  const uint64_t offset_bytes = blocks.begin * record_size_;
  RS_RETURN_IF_ERROR(frames_ ? frames_->read_blocks(offset_bytes, records)
                             : storage::read_file_range(file_, offset_bytes, records));
  if (checksums_ == nullptr) return absl::OkStatus();
  for (uint64_t begin = blocks.begin; begin < blocks.end; begin += block_record_count_) {
    const uint64_t block_index = begin / block_record_count_;
    const std::span<const std::byte> block = records.subspan(
        (begin - blocks.begin) * record_size_, find_block(begin).get_count() * record_size_);
    const uint64_t checksum = compute_block_checksum(block, block_index, range_.block_digest);
    RS_ASSIGN_OR_RETURN(const uint64_t expected_checksum,
                        checksums_->read_checksum(first_checksum_index_ + block_index));
    if (checksum != expected_checksum) {
      return make_path_error(StatusCode::kDataLoss, get_url(),
                             "file={}: the block at offset_bytes={} has checksum={:016x}, but "
                             "checksum_file={} has checksum={:016x}",
                             get_url(), begin * record_size_, checksum, checksums_->get_url(),
                             expected_checksum);
    }
  }
  return absl::OkStatus();
}

void RangeReader::release_checksums() const {
  if (checksums_ == nullptr) return;
  checksums_->release_pages(first_checksum_index_ +
                            divide_rounding_up(range_.record_count, block_record_count_));
}

}  // namespace rangesort::output
