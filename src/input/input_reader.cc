#include "input/input_reader.h"

#include <algorithm>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/mutex.h"
#include "base/parallel.h"
#include "input/record_framing.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Bounds the time between progress reports and checks for cancellation.
constexpr uint64_t kMaxReadBytes = 256 * kMiB;
// Decoded at once: within the L2 cache, and eight times the slower start of each inflation.
constexpr uint64_t kDecodedBytes = 256 * kKiB;

bool is_fatal(const Status& status) {
  return absl::IsCancelled(status) || absl::IsUnavailable(status) ||
         get_required_decoder_bytes(status).has_value();
}

}  // namespace

uint64_t InputReader::get_stored_bytes(int extent_index) const {
  const proto::Extent& extent = extents_[extent_index];
  return proto::is_compressed(extent.file()) ? compressed_.get_expected_bytes(extent_index)
                                             : extent.size_bytes();
}

Status InputReader::report_progress(uint64_t unfinished_bytes) const {
  if (!callbacks_.set_progress) return {};
  return callbacks_.set_progress(
      std::min(1.0, static_cast<double>(finished_bytes_ + unfinished_bytes) /
                        static_cast<double>(std::max<uint64_t>(total_bytes_, 1))));
}

Status InputReader::open_extents() {
  RS_RETURN_IF_ERROR(compressed_.locate_extents());
  for (int index = 0; index < extents_.size(); ++index) total_bytes_ += get_stored_bytes(index);
  return skip_empty_extents();
}

Status InputReader::skip_empty_extents() {
  while (!is_extent_open_ && !has_ended()) {
    const proto::Extent& extent = extents_[extent_index_];
    Status status;
    if (proto::is_compressed(extent.file())) {
      status = compressed_.open_extent(extent_index_, start_hash_check(), [&] {
        return report_progress(compressed_.get_consumed_bytes());
      });
      is_extent_open_ = status.ok() && !compressed_.has_ended();
    } else {
      is_extent_open_ = extent.size_bytes() > 0;
    }
    if (!is_extent_open_) RS_RETURN_IF_ERROR(end_extent(status));
  }
  return {};
}

// Returns null if the current extent needs none.
HashChecker* InputReader::start_hash_check() {
  const proto::Extent& extent = extents_[extent_index_];
  const bool is_checked = options_.checks_hashes && !extent.file().expected_hashes().empty() &&
                          storage::is_whole_file(extent);
  return is_checked ? &hash_checker_.emplace(extent.file()) : nullptr;
}

Status InputReader::add_records(const proto::InputFile& file, std::span<const std::byte> records) {
  if (!proto::is_compressed(file)) {
    if (added_bytes_ == 0 && start_hash_check() != nullptr) {
      RS_RETURN_IF_ERROR(hash_checker_->add_stored_bytes(file.header_bytes()));
    }
    if (hash_checker_) hash_checker_->add_bytes(records);
  }
  const uint64_t offset_bytes = extents_[extent_index_].offset_bytes() + added_bytes_;
  added_bytes_ += records.size();
  return callbacks_.add_records({extent_index_, file, offset_bytes, records});
}

Status InputReader::end_extent(Status status) {
  if (status.ok() && hash_checker_) status = hash_checker_->check_hashes();
  hash_checker_.reset();
  if (is_fatal(status)) return status;
  const proto::InputFile& file = extents_[extent_index_].file();
  RS_RETURN_IF_ERROR(callbacks_.end_extent(
      extent_index_, proto::is_compressed(file) ? compressed_.get_file() : file, status));
  finished_bytes_ += get_stored_bytes(extent_index_++);
  added_bytes_ = 0;
  is_extent_open_ = false;
  return {};
}

Result<size_t> InputReader::read_records(std::span<std::byte> buffer) {
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size() && !has_ended()) {
    const std::span<std::byte> free_bytes = buffer.subspan(filled_bytes);
    RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                        proto::is_compressed(extents_[extent_index_].file())
                            ? read_compressed_blocks(free_bytes)
                            : read_raw_extents(free_bytes));
    filled_bytes += size_bytes;
    RS_RETURN_IF_ERROR(skip_empty_extents());
  }
  return filled_bytes;
}

Status InputReader::read_all_records(std::span<std::byte> buffer) {
  RS_RETURN_IF_ERROR(open_extents());
  buffer = buffer.first(get_stream_buffer_bytes(buffer.size(), options_.format.record_size));
  while (!has_ended()) RS_RETURN_IF_ERROR(read_records(buffer).status());
  return {};
}

Result<size_t> InputReader::read_compressed_blocks(std::span<std::byte> buffer) {
  const uint64_t block_bytes = FramingChecker::get_block_bytes(options_.format.record_size);
  const uint64_t max_bytes = std::max<uint64_t>(kDecodedBytes / block_bytes, 1) * block_bytes;
  const Result<size_t> size_bytes =
      compressed_.read_records(buffer.first(std::min(buffer.size(), max_bytes)));
  Status status = size_bytes.status();
  for (buffer = buffer.first(size_bytes.value_or(0)); status.ok() && !buffer.empty();) {
    status = add_records(compressed_.get_file(),
                         take_prefix(buffer, std::min(buffer.size(), block_bytes)));
  }
  RS_RETURN_IF_ERROR(report_progress(compressed_.get_consumed_bytes()));
  if (!status.ok() || compressed_.has_ended()) RS_RETURN_IF_ERROR(end_extent(status));
  return size_bytes.value_or(0);
}

// Reads adjacent raw extents concurrently.
Result<size_t> InputReader::read_raw_extents(std::span<std::byte> buffer) {
  struct Read {
    const proto::Extent* extent;
    uint64_t offset_bytes;  // In the extent.
    std::span<std::byte> records;
    Status status;
  };
  buffer = buffer.first(
      std::min(buffer.size(), storage::get_read_size(kMaxReadBytes, options_.format.record_size)));
  const size_t buffer_bytes = buffer.size();
  std::vector<Read> reads;
  for (int index = extent_index_; index < extents_.size() && !buffer.empty(); ++index) {
    const proto::Extent& extent = extents_[index];
    if (proto::is_compressed(extent.file())) break;
    Read& read = reads.emplace_back(Read{&extent, index == extent_index_ ? added_bytes_ : 0});
    if (extent.size_bytes() % options_.format.record_size != 0) {
      read.status = check_file_head(extent.file(), options_.format);
      read.status.Update(absl::InternalError("an extent is not whole records"));
    } else {
      read.records =
          take_prefix(buffer, std::min(extent.size_bytes() - read.offset_bytes, buffer.size()));
    }
  }

  const uint64_t block_bytes = FramingChecker::get_block_bytes(options_.format.record_size);
  Status add_status;
  const auto add_whole_blocks = [&](const Read& read, size_t filled_bytes) {
    while (add_status.ok() && added_bytes_ - read.offset_bytes < read.records.size()) {
      const size_t begin = added_bytes_ - read.offset_bytes;
      const size_t size_bytes = std::min(block_bytes, read.records.size() - begin);
      if (begin + size_bytes > filled_bytes) break;
      add_status = add_records(read.extent->file(), read.records.subspan(begin, size_bytes));
    }
  };
  const FillCallback on_filled = [&](size_t size_bytes) { add_whole_blocks(reads[0], size_bytes); };
  Mutex progress_mutex;
  uint64_t unfinished_bytes = added_bytes_;
  RS_RETURN_IF_ERROR(run_in_parallel(reads.size(), kStorageConcurrency, [&](size_t index, size_t) {
    Read& read = reads[index];
    if (read.records.empty()) return Status();
    const proto::InputFile& file = read.extent->file();
    const uint64_t offset_bytes = read.extent->offset_bytes() + read.offset_bytes;
    if (options_.checks_headers && offset_bytes == 0) read.status = check_header_signature(file);
    if (read.status.ok()) {
      read.status = storage::read_file_range(file, offset_bytes, read.records,
                                             reads.size() == 1 ? on_filled : FillCallback());
    }
    if (is_fatal(read.status)) return read.status;
    const MutexLock lock(&progress_mutex);
    return report_progress(unfinished_bytes += read.records.size());
  }));
  for (Read& read : reads) {
    if (read.status.ok()) add_whole_blocks(read, read.records.size());
    // An error of the read comes first: a file that changed meanwhile can seem malformed.
    read.status.Update(std::exchange(add_status, {}));
    is_extent_open_ = read.status.ok() && added_bytes_ < read.extent->size_bytes();
    if (!is_extent_open_) RS_RETURN_IF_ERROR(end_extent(read.status));
  }
  return buffer_bytes - buffer.size();
}

uint64_t get_stream_buffer_bytes(uint64_t max_bytes, uint32_t record_size) {
  // Amortizes the latency of an object store. A larger buffer would only add page faults.
  constexpr uint64_t kMaxStreamBufferBytes = 32 * kMiB;
  return storage::get_read_size(std::min(max_bytes, kMaxStreamBufferBytes), record_size);
}

}  // namespace rangesort::input
