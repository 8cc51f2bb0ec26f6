#include "tools/scan_task.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "base/aligned_buffer.h"
#include "base/sizes.h"
#include "input/input_errors.h"
#include "output/block_checksums.h"
#include "output/frame_reader.h"
#include "sort/record_layout.h"
#include "storage/extents.h"

namespace rangesort::tools {
namespace {

constexpr uint64_t kMaxReadBytes = 32 * kMiB;
// The checksums and the order check pass over this much at a time, while it is in the cache.
constexpr uint64_t kBatchBytes = 256 * kKiB;

// Requires: `records` is not empty, and `summary` does not count it yet.
void check_order(const sort::RecordLayout& layout, const proto::Extent& extent,
                 std::span<const std::byte> records, proto::ScanSummary& summary) {
  const size_t record_size = layout.get_record_size();
  const size_t key_size = layout.get_key_size();
  if (summary.record_count() == 0) {
    summary.set_first_key(layout.get_normalized_key(records.data()));
    summary.set_last_key(summary.first_key());
  }
  std::array<std::array<std::byte, sort::kMaxKeySize>, 2> keys;
  std::byte* previous_key = keys[0].data();
  std::byte* key = keys[1].data();
  std::memcpy(previous_key, summary.last_key().data(), key_size);
  for (size_t offset = 0; offset < records.size(); offset += record_size) {
    layout.normalize_key(&records[offset], key);
    if (std::memcmp(key, previous_key, key_size) < 0 &&
        !summary.has_first_inversion_offset_bytes()) {
      summary.set_first_inversion_offset_bytes(extent.offset_bytes() +
                                               summary.record_count() * record_size + offset);
    }
    std::swap(key, previous_key);
  }
  summary.set_last_key(previous_key, key_size);
}

// Reads a compressed range as `read` does, so that its seek table is checked too. Returns as many
// of the extent's last `remaining_bytes` as fit in half of `buffer`.
Result<std::span<std::byte>> read_next_blocks(output::FrameReader& frames,
                                              const proto::Extent& extent, uint64_t remaining_bytes,
                                              uint64_t block_bytes, std::span<std::byte> buffer) {
  const uint64_t max_bytes = std::min(buffer.size() / 2, kMaxReadBytes) / block_bytes * block_bytes;
  RS_CHECK(max_bytes > 0);
  const std::span<std::byte> records = take_prefix(buffer, std::min(remaining_bytes, max_bytes));
  RS_RETURN_IF_ERROR(frames.read_blocks(
      extent.offset_bytes() + extent.size_bytes() - remaining_bytes, records, buffer));
  return records;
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

Status execute_scan_task(const proto::ScanTask& task, input::InputReader& reader,
                         std::span<std::byte> buffer, proto::TaskResult& result,
                         const ProgressCallback& on_progress) {
  RS_RETURN_IF_ERROR(check_whole_records(task));
  const uint32_t record_size = task.record_size();
  std::optional<sort::RecordLayout> layout;
  if (!task.key().empty()) {
    RS_ASSIGN_OR_RETURN(layout, sort::RecordLayout::parse(task.key(), record_size));
  }
  const uint64_t total_bytes = storage::get_total_bytes(task.extents());
  const uint64_t read_size =
      storage::get_read_size(std::min(buffer.size(), kMaxReadBytes), record_size);
  uint64_t read_offset = 0;
  double work_bytes = 0;
  const auto add_read_bytes = [&](uint64_t size_bytes) {
    work_bytes += size_bytes;
    return on_progress ? on_progress(work_bytes / reader.get_work_bytes()) : Status();
  };
  std::span<std::byte> unscanned;
  for (const proto::Extent& extent : task.extents()) {
    proto::ScanSummary& summary = *result.add_scans();
    std::optional<output::BlockHasher> block_hasher;
    if (task.block_bytes() != 0) {
      block_hasher.emplace(task.block_bytes(), extent.offset_bytes() / task.block_bytes());
    }
    std::optional<output::FrameReader> frames;
    if (block_hasher && extent.file().compression() != proto::COMPRESSION_NONE) {
      frames.emplace(extent.file(), task.block_bytes());
    }
    for (uint64_t remaining_bytes = extent.size_bytes(); remaining_bytes > 0;) {
      if (unscanned.empty() && frames) {
        const Result<std::span<std::byte>> blocks =
            read_next_blocks(*frames, extent, remaining_bytes, task.block_bytes(), buffer);
        if (absl::IsDataLoss(blocks.status())) {
          summary.set_corruption(get_message(blocks.status()));
          break;
        }
        RS_ASSIGN_OR_RETURN(unscanned, blocks);
        read_offset += unscanned.size();
        if (on_progress) {
          RS_RETURN_IF_ERROR(on_progress(static_cast<double>(read_offset) / total_bytes));
        }
      }
      if (unscanned.empty()) {
        unscanned = buffer.first(std::min(read_size, total_bytes - read_offset));
        const Status status = reader.read_next(unscanned, add_read_bytes);
        if (input::is_malformed_input(status) || input::is_misstated_input(status)) {
          // The message names the file, which may be that of a later extent.
          summary.set_corruption(get_message(status));
          while (result.scans_size() < task.extents_size()) result.add_scans();
          return absl::OkStatus();
        }
        RS_RETURN_IF_ERROR(status);
        read_offset += unscanned.size();
      }
      const std::span<const std::byte> records = take_prefix(
          unscanned,
          std::min({remaining_bytes, unscanned.size(), kBatchBytes / record_size * record_size}));
      summary.set_checksum(summary.checksum() +
                           sort::compute_record_checksum(records, record_size));
      if (block_hasher) block_hasher->add_bytes(records);
      if (layout) {
        set_crc_sum(get_crc_sum(summary) + sort::compute_crc_sum(records, record_size), summary);
        check_order(*layout, extent, records, summary);
      }
      summary.set_record_count(summary.record_count() + records.size() / record_size);
      remaining_bytes -= records.size();
    }
    if (block_hasher) summary.set_block_digest(block_hasher->compute_digest());
  }
  return absl::OkStatus();
}

}  // namespace rangesort::tools
