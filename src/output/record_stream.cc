#include "output/record_stream.h"

#include <algorithm>
#include <utility>

#include "base/sizes.h"
#include "base/threads.h"
#include "output/range_decoder.h"
#include "output/source_omission.h"
#include "sort/checksum.h"

namespace rangesort::output {
namespace {

// Large enough for direct I/O and for the cost of an S3 request not to matter.
constexpr uint64_t kMaxChunkBytes = 4 * kMiB;

// The units of one file that a chunk returns, and the blocks that it reads for them.
struct ChunkPlan {
  RecordInterval units;
  RecordInterval blocks;
};

ChunkPlan plan_fixed_chunk(const RangeReader& reader, RecordInterval units, uint64_t chunk_bytes) {
  const RecordInterval blocks = reader.find_blocks(units, chunk_bytes);
  return {{units.begin, blocks.end}, blocks};
}

// The chunk ends at the first record of a block, so that it can be decoded by itself, and a read
// that fails has returned only whole records. It reads that block too, which checks its entry.
Result<ChunkPlan> plan_text_chunk(const RangeReader& reader, RecordInterval units,
                                  uint64_t chunk_bytes) {
  const uint64_t block_count = std::max<uint64_t>(chunk_bytes / kMaxBlockBytes, 2) - 1;
  RS_ASSIGN_OR_RETURN(
      const uint64_t end,
      reader.find_record_start(units.begin / kMaxBlockBytes + block_count, units.end));
  return ChunkPlan{{units.begin, end},
                   reader.find_blocks({units.begin, std::min(end + 1, units.end)}, UINT64_MAX)};
}

// Writes the rows of `records` to `rows`, which it enlarges as needed. Returns their size.
Result<size_t> write_rows(const text::RecordSyntax& syntax, std::span<const std::byte> records,
                          const std::string& url, uint64_t start_offset, AlignedBuffer& rows) {
  size_t row_bytes = 0;
  RS_RETURN_IF_ERROR(
      visit_rows(syntax, records, url, start_offset, [&](const sort::RowContent& row, uint64_t) {
        const size_t end_bytes = row_bytes + row.get_row_bytes();
        if (end_bytes > rows.size()) {
          RS_ASSIGN_OR_RETURN(AlignedBuffer larger, AlignedBuffer::allocate(2 * end_bytes));
          std::ranges::copy(rows.get_span().first(row_bytes), larger.data());
          rows = std::move(larger);
        }
        sort::Row::write(row, rows.get_span().subspan(std::exchange(row_bytes, end_bytes)));
        return Status();
      }));
  return row_bytes;
}

}  // namespace

RecordStream::RecordStream(const OutputFiles& files, RecordInterval positions,
                           uint64_t read_ahead_bytes, bool checks_last_file,
                           const text::RecordSyntax* row_syntax)
    : files_(files),
      positions_(positions),
      unit_count_(positions.get_count()),
      row_syntax_(row_syntax),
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

void RecordStream::append_positions(RecordInterval positions) {
  RecordInterval& last = later_positions_.empty() ? positions_ : later_positions_.back();
  (last.end == positions.begin ? last : later_positions_.emplace_back(positions)).end =
      positions.end;
  read_end_ = positions_.end;
  unit_count_ += positions.get_count();
}

Status RecordStream::start_reads() {
  while (read_position_ < read_end_ && pending_chunks_.size() < max_pending_count_) {
    RS_RETURN_IF_ERROR(start_read());
    if (read_position_ < read_end_ || later_positions_.empty()) continue;
    positions_ = later_positions_.front();
    later_positions_.pop_front();
    read_position_ = positions_.begin;
    read_end_ = positions_.end;
  }
  return absl::OkStatus();
}

Result<RecordChunk> RecordStream::read_chunk() {
  while (true) {
    RS_RETURN_IF_ERROR(start_reads());
    if (pending_chunks_.empty()) return RecordChunk{};
    PendingChunk pending = std::move(pending_chunks_.front());
    pending_chunks_.pop_front();
    RS_ASSIGN_OR_RETURN(const ReadResult result, pending.result.get());
    file_checksum_ += result.record_checksum;
    if (pending.rows) pending.chunk = {pending.rows, pending.rows->get_span()};
    pending.chunk.records = pending.chunk.records.first(result.size_bytes);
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
  const uint32_t unit_size = manifest.record_size;
  const size_t range_index = files_.find_unit_range_index(read_position_);
  const uint64_t range_start = files_.get_unit_start(range_index);
  const uint64_t range_end = files_.get_unit_start(range_index + 1);
  const RangeReader& reader = files_.get_reader(range_index);

  const uint64_t end = std::min(read_end_, range_end) - range_start;
  const RecordInterval units = {
      std::clamp(files_.get_header_bytes(), read_position_ - range_start, end), end};
  RS_ASSIGN_OR_RETURN(const ChunkPlan plan, manifest.text
                                                ? plan_text_chunk(reader, units, chunk_bytes_)
                                                : plan_fixed_chunk(reader, units, chunk_bytes_));
  const uint64_t size_bytes = plan.blocks.get_count() * unit_size;
  RS_ASSIGN_OR_RETURN(const std::shared_ptr<AlignedBuffer> buffer,
                      buffers_.acquire_buffer(size_bytes));
  std::shared_ptr<AlignedBuffer> rows;
  if (row_syntax_ != nullptr) {
    RS_ASSIGN_OR_RETURN(rows, row_buffers_.acquire_buffer(chunk_bytes_));
  }
  const std::span<std::byte> bytes = buffer->get_span().first(size_bytes);
  const uint64_t selected_end =
      std::clamp(positions_.end, range_start + units.begin, range_start + plan.units.end);
  const std::span<std::byte> records =
      bytes.subspan((units.begin - plan.blocks.begin) * unit_size,
                    (selected_end - range_start - units.begin) * unit_size);
  const bool needs_file_checksum =
      !manifest.has_block_checksums() && positions_.begin <= range_start && range_end <= read_end_;
  const auto read_records = [=, &reader, &files = files_, syntax = row_syntax_,
                             row_buffer = rows.get()]() -> Result<ReadResult> {
    RS_RETURN_IF_ERROR(reader.read_blocks(plan.blocks, bytes));
    ReadResult result{.size_bytes = records.size()};
    if (needs_file_checksum)
      result.record_checksum = sort::compute_record_checksum(bytes, unit_size);
    if (!files.get_omitted_sources().empty()) {
      RS_ASSIGN_OR_RETURN(result.size_bytes,
                          omit_sources(files, range_index, units.begin,
                                       bytes.first(records.data() - bytes.data()), records));
    }
    if (syntax != nullptr && result.size_bytes > 0) {
      RS_ASSIGN_OR_RETURN(result.size_bytes,
                          write_rows(*syntax, records.first(result.size_bytes), reader.get_url(),
                                     units.begin, *row_buffer));
    }
    return result;
  };
  pending_chunks_.push_back({.range_index = range_index,
                             .chunk = {buffer, records},
                             .rows = rows,
                             .needs_file_checksum = needs_file_checksum,
                             .is_last_of_file = range_start + plan.units.end == range_end,
                             .result = start_async(read_records)});
  read_position_ = range_start + plan.units.end;
  return absl::OkStatus();
}

}  // namespace rangesort::output
