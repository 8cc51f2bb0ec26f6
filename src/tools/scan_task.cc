#include "tools/scan_task.h"

#include <algorithm>
#include <optional>

#include "base/aligned_buffer.h"
#include "input/input_errors.h"
#include "input/input_reader.h"
#include "output/block_checksums.h"
#include "output/frame_reader.h"
#include "sort/record_layout.h"
#include "storage/extents.h"
#include "tools/duplicate_scan.h"
#include "tools/source_scan.h"
#include "tools/text_scan.h"

namespace rangesort::tools {
namespace {

// Adds records to the summaries of a task, one extent after the other.
class ExtentScanner {
 public:
  ExtentScanner(const proto::ScanTask& task, std::optional<sort::RecordLayout> layout,
                proto::TaskResult& result)
      : task_(task), layout_(std::move(layout)), result_(result) {
    if (layout_) order_checker_.emplace(*layout_);
    result_.clear_scans();
    while (result_.scans_size() < task.extents_size()) result_.add_scans();
  }

  // The checksums and the order check pass over each part while it is in the cache.
  Status add_records(int extent_index, std::span<const std::byte> records) {
    const proto::Extent& extent = task_.extents(extent_index);
    proto::ScanSummary& summary = *result_.mutable_scans(extent_index);
    if (!source_scanner_ && extent_index < task_.source_columns_size()) {
      source_scanner_.emplace(task_, extent_index, extent.offset_bytes() / task_.record_size(),
                              (extent.offset_bytes() + extent.size_bytes()) / task_.record_size(),
                              summary);
    }
    if (task_.has_deduplication() && !duplicate_scanner_) {
      RS_ASSIGN_OR_RETURN(duplicate_scanner_, DuplicateScanner::create(task_, summary));
    }
    if (duplicate_scanner_) RS_RETURN_IF_ERROR(duplicate_scanner_->add_records(records));
    const size_t part_bytes = output::get_block_bytes(task_.record_size());
    for (size_t offset = 0; offset < records.size(); offset += part_bytes) {
      const auto part = records.subspan(offset, std::min(part_bytes, records.size() - offset));
      add_part(extent, part, summary);
      if (source_scanner_) RS_RETURN_IF_ERROR(source_scanner_->add_records(part));
    }
    return {};
  }

  void end_extent(int extent_index, const Status& corruption) {
    proto::ScanSummary& summary = *result_.mutable_scans(extent_index);
    if (!corruption.ok()) summary.set_corruption(get_message(corruption));
    source_scanner_.reset();
    duplicate_scanner_.reset();
    if (block_hasher_) summary.set_block_digest(block_hasher_->compute_digest());
    block_hasher_.reset();
  }

 private:
  void add_part(const proto::Extent& extent, std::span<const std::byte> records,
                proto::ScanSummary& summary) {
    const uint32_t record_size = task_.record_size();
    const sort::OrderedChecksum ordered =
        layout_ ? check_order(extent, records, summary) : sort::OrderedChecksum();
    summary.set_checksum(
        summary.checksum() + ordered.checksum +
        sort::compute_record_checksum(records.subspan(ordered.size_bytes), record_size));
    if (const uint64_t block_bytes = task_.block_bytes(); block_bytes != 0) {
      if (!block_hasher_) block_hasher_.emplace(block_bytes, extent.offset_bytes() / block_bytes);
      block_hasher_->add_bytes(records);
    }
    if (layout_) {
      set_crc_sum(get_crc_sum(summary) + sort::compute_crc_sum(records, record_size), summary);
    }
    summary.set_record_count(summary.record_count() + records.size() / record_size);
  }

  // Returns the checksum of the records before the first inversion among them.
  sort::OrderedChecksum check_order(const proto::Extent& extent, std::span<const std::byte> records,
                                    proto::ScanSummary& summary) const {
    const uint32_t record_size = task_.record_size();
    sort::OrderedChecksum ordered;
    if (summary.record_count() == 0)
      summary.set_first_key(layout_->get_normalized_key(records.data()));
    if (summary.record_count() == 0 ||
        layout_->compare_key(records.data(), summary.last_key()) >= 0) {
      ordered = order_checker_->compute_checksum(records);
    }
    if (ordered.size_bytes < records.size() && !summary.has_first_inversion_offset_bytes()) {
      summary.set_first_inversion_offset_bytes(
          extent.offset_bytes() + summary.record_count() * record_size + ordered.size_bytes);
    }
    summary.set_last_key(layout_->get_normalized_key(records.last(record_size).data()));
    return ordered;
  }

  const proto::ScanTask& task_;
  const std::optional<sort::RecordLayout> layout_;
  std::optional<sort::OrderChecker> order_checker_;  // With layout_.
  proto::TaskResult& result_;
  std::optional<output::BlockHasher> block_hasher_;      // Of the current extent.
  std::optional<SourceScanner> source_scanner_;          // Likewise.
  std::unique_ptr<DuplicateScanner> duplicate_scanner_;  // Likewise.
};

// Reads compressed ranges as `read` does, so that their seek tables are checked too.
Status scan_frames(const proto::ScanTask& task, std::span<std::byte> buffer, ExtentScanner& scanner,
                   const ProgressCallback& on_progress) {
  const uint64_t block_bytes = task.block_bytes();
  const uint64_t max_bytes =
      input::get_stream_buffer_bytes(buffer.size() / 2, 1) / block_bytes * block_bytes;
  RS_CHECK(max_bytes > 0);
  const std::span<std::byte> record_buffer = take_prefix(buffer, max_bytes);
  for (int index = 0; index < task.extents_size(); ++index) {
    const proto::Extent& extent = task.extents(index);
    output::FrameReader frames(extent.file(), block_bytes);
    Status status;
    for (uint64_t offset = 0; status.ok() && offset < extent.size_bytes(); offset += max_bytes) {
      const std::span<std::byte> records =
          record_buffer.first(std::min(extent.size_bytes() - offset, max_bytes));
      status = frames.read_blocks(extent.offset_bytes() + offset, records, buffer);
      if (status.ok()) status = scanner.add_records(index, records);
      const double fraction = index + static_cast<double>(offset) / extent.size_bytes();
      if (on_progress) RS_RETURN_IF_ERROR(on_progress(fraction / task.extents_size()));
    }
    if (!absl::IsDataLoss(status)) RS_RETURN_IF_ERROR(status);
    scanner.end_extent(index, status);
  }
  return absl::OkStatus();
}

Status check_whole_records(const proto::ScanTask& task) {
  const auto is_whole = [&](const proto::Extent& extent) {
    return extent.size_bytes() % task.record_size() == 0;
  };
  if (task.record_size() == 0 || task.record_size() > sort::kMaxRecordSize ||
      !std::ranges::all_of(task.extents(), is_whole)) {
    return make_error(StatusCode::kInvalidArgument,
                      "record_size={} must be from 1 to {} and divide the size of every extent",
                      task.record_size(), sort::kMaxRecordSize);
  }
  return absl::OkStatus();
}

}  // namespace

sort::CrcSum get_crc_sum(const proto::ScanSummary& summary) {
  return sort::CrcSum{summary.crc_sum_high()} << 64 | summary.crc_sum_low();
}

void set_crc_sum(sort::CrcSum sum, proto::ScanSummary& summary) {
  summary.set_crc_sum_low(static_cast<uint64_t>(sum));
  summary.set_crc_sum_high(static_cast<uint64_t>(sum >> 64));
}

Status execute_scan_task(const proto::ScanTask& task, std::span<std::byte> buffer,
                         const input::DecompressionMemory& memory, proto::TaskResult& result,
                         const ProgressCallback& on_progress) {
  if (task.has_text_format()) return scan_text(task, buffer, memory, result, on_progress);
  RS_RETURN_IF_ERROR(check_whole_records(task));
  std::optional<sort::RecordLayout> layout;
  if (!task.key().empty()) {
    RS_ASSIGN_OR_RETURN(layout, sort::RecordLayout::parse(task.key(), task.record_size()));
  }
  ExtentScanner scanner(task, std::move(layout), result);
  if (task.block_bytes() != 0 && storage::has_compressed_file(task.extents())) {
    return scan_frames(task, buffer, scanner, on_progress);
  }
  const auto add_records = [&](const input::RecordBlock& block) {
    return scanner.add_records(block.extent_index, block.records);
  };
  const auto end_extent = [&](int extent_index, const proto::InputFile&, const Status& status) {
    scanner.end_extent(extent_index, status);
    return input::is_malformed_input(status) ? Status() : status;
  };
  const input::ReadOptions options = {.format = {task.record_size(), proto::TERMINATOR_NONE},
                                      .memory = memory,
                                      .checks_hashes = true};
  return input::InputReader(task.extents(), options, {add_records, end_extent, on_progress})
      .read_all_records(buffer);
}

}  // namespace rangesort::tools
