#include "worker/external_file.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/parallel.h"
#include "base/s3_url.h"
#include "output/block_checksums.h"
#include "partition/external_runs.h"
#include "proto/input_file.h"
#include "storage/extents.h"
#include "text/part_decoder.h"
#include "worker/failure_cause.h"

namespace rangesort::worker {
namespace {

using output::kMaxBlockBytes;
using output::RecordInterval;

static_assert(partition::kExternalWorkspaceBytes >= 4 * kMaxBlockBytes);

proto::InputFile make_unpinned_file(const proto::InputFile& pinned) {
  proto::InputFile file;
  file.set_url(pinned.url());
  file.set_size_bytes(pinned.size_bytes());
  file.set_compression(pinned.compression());
  file.set_compressed_bytes(pinned.compressed_bytes());
  return file;
}

// The only error of its own stops the decoder.
class VisitorSink final : public text::RecordSink {
 public:
  VisitorSink(const ExternalFile::RowVisitor& visit_row, uint64_t offset)
      : visit_row_(visit_row), end_offset_(offset) {}

  uint64_t get_end_offset() const { return end_offset_; }

  Status add_row(const sort::RowContent& row, uint64_t offset) override {
    if (offset != end_offset_) return absl::DataLossError("a line is blank");
    if (!visit_row_(row, offset)) return absl::AbortedError("");
    end_offset_ += row.record.size();
    return {};
  }
  Status add_bad_record(std::string_view, uint64_t, const text::RecordDefect& defect) override {
    return absl::DataLossError(defect.message);
  }

 private:
  const ExternalFile::RowVisitor& visit_row_;
  uint64_t end_offset_;
};

}  // namespace

ExternalFile::ExternalFile(const output::OutputFormat& format, const proto::InputFile& file,
                           uint32_t run_id, uint64_t cached_block_count,
                           const ExternalFile* previous)
    : format_(format),
      file_(file),
      run_id_(run_id),
      unit_size_(format.is_text() ? 1 : format.get_layout().get_record_size()),
      header_bytes_(file.size_bytes() - get_range().unit_count() * unit_size_),
      cached_block_count_(cached_block_count),
      checksums_(previous != nullptr &&
                         previous->checksums_->get_url() == get_range().checksum_url()
                     ? previous->checksums_
                     : std::make_shared<output::ChecksumFileReader>(
                           storage::make_input_file(
                               {get_range().checksum_url(), get_range().checksum_file_bytes()}),
                           cached_block_count, /*max_page_count=*/2)),
      reader_(make_unpinned_file(file),
              {.unit_size = unit_size_,
               .block_unit_count = output::get_block_record_count(unit_size_),
               .block_digest = get_range().block_digest(),
               .checksums = checksums_.get(),
               .checksum_offset_bytes = get_range().checksum_offset_bytes(),
               .has_block_index = format.is_text(),
               .max_cached_frame_count = cached_block_count,
               .checks_frames = false}),
      needs_metadata_(is_s3_url(file.url()) && proto::is_compressed(file)) {}

uint64_t ExternalFile::round_to_block(uint64_t offset, uint64_t min_offset) const {
  const uint64_t start = reader_.find_block(header_bytes_ + offset).begin;
  return start > header_bytes_ + min_offset ? start - header_bytes_ : offset;
}

Status ExternalFile::read_units(uint64_t offset, std::span<std::byte> units,
                                std::span<std::byte> workspace, const LoadedBlocks* loaded) const {
  if (loaded == nullptr && !units.empty()) RS_RETURN_IF_ERROR(fetch_metadata(offset));
  const std::span<std::byte> block_buffer = take_prefix(workspace, kMaxBlockBytes);
  const uint64_t end = header_bytes_ + offset + units.size() / unit_size_;
  for (uint64_t position = header_bytes_ + offset; position < end;) {
    const RecordInterval block = reader_.find_block(position);
    const bool is_whole = position == block.begin && block.end <= end;
    const RecordInterval blocks =
        is_whole ? reader_.find_blocks({position, end}, units.size()) : block;
    const uint64_t count = std::min(blocks.end, end) - position;
    const std::span<std::byte> part = take_prefix(units, count * unit_size_);
    const std::span<std::byte> records =
        is_whole ? part : block_buffer.first(block.get_count() * unit_size_);
    RS_RETURN_IF_ERROR(describe_error(loaded != nullptr
                                          ? reader_.decode_blocks(loaded->stored, blocks, records)
                                          : reader_.read_blocks(blocks, records, workspace)));
    if (!is_whole) {
      std::copy_n(&block_buffer[(position - block.begin) * unit_size_], part.size(), part.data());
    }
    position += count;
  }
  return {};
}

Status ExternalFile::fetch_metadata(uint64_t offset) const {
  if (!needs_metadata_.exchange(false)) return {};
  const uint64_t position = header_bytes_ + offset;
  const uint64_t block_index = position / output::get_block_record_count(unit_size_);
  return describe_error(run_concurrently(
      {[&] { return reader_.locate_blocks(reader_.find_block(position)).status(); },
       [&] { return reader_.read_block_entry(block_index).status(); }}));
}

// Of text, it includes the row that has started before the blocks, and is unchecked.
Result<output::SourceBlocks> ExternalFile::locate_sources(RecordInterval blocks) const {
  const proto::SourceColumnFile& column = file_.sources().column();
  if (!format_.is_text()) return output::locate_source_blocks(column, blocks.begin, blocks.end);
  RS_ASSIGN_OR_RETURN(const output::BlockEntry first,
                      reader_.read_block_entry(blocks.begin / kMaxBlockBytes));
  output::BlockEntry end = {.record_index = column.record_count()};
  if (blocks.end < reader_.get_unit_count()) {
    RS_ASSIGN_OR_RETURN(end, reader_.read_block_entry(blocks.end / kMaxBlockBytes));
  }
  return output::locate_source_blocks(column, std::max<uint64_t>(first.record_index, 1) - 1,
                                      end.record_index);
}

Result<LoadedBlocks> ExternalFile::load_blocks(RecordInterval offsets, bool loads_sources,
                                               std::span<std::byte> buffer) const {
  RS_RETURN_IF_ERROR(fetch_metadata(offsets.begin));
  const proto::SourceColumnFile& column = file_.sources().column();
  loads_sources = loads_sources && column.source_count() > 1;
  const uint64_t block_units = output::get_block_record_count(unit_size_);
  LoadedBlocks loaded;
  output::StoredBlocks& stored = loaded.stored;
  stored.units = reader_.find_blocks({header_bytes_ + offsets.begin, header_bytes_ + offsets.end},
                                     cached_block_count_ / 2 * kMaxBlockBytes);
  const auto load_parts = [&]() -> Status {
    RS_ASSIGN_OR_RETURN(stored.offsets, reader_.locate_blocks(stored.units));
    const uint64_t max_end = stored.units.end;
    size_t count = 0;
    uint64_t source_bytes = 0;
    for (; count + 1 < stored.offsets.size(); ++count) {
      const uint64_t end = std::min(stored.units.begin + (count + 1) * block_units, max_end);
      output::SourceBlocks sources;
      if (loads_sources) {
        RS_ASSIGN_OR_RETURN(sources, locate_sources({stored.units.begin, end}));
      }
      const uint64_t size_bytes = output::get_source_column_bytes(
          sources.end_index - sources.begin_index, column.source_count());
      const bool fits = stored.offsets[count + 1] - stored.offsets[0] + size_bytes <= buffer.size();
      if (!fits && count > 0) break;
      stored.units.end = end;
      if (!fits) continue;
      loaded.sources = sources;
      source_bytes = size_bytes;
    }
    stored.offsets.resize(count + 1);
    stored.offsets.shrink_to_fit();
    stored.bytes = take_prefix(buffer, stored.offsets.back() - stored.offsets.front());
    loaded.sources.bytes = buffer.first(source_bytes);
    return run_in_parallel(source_bytes > 0 ? 2 : 1, 2, [&](size_t index, size_t) {
      return index == 0 ? reader_.load_blocks(stored)
                        : output::load_source_blocks(column, loaded.sources);
    });
  };
  RS_RETURN_IF_ERROR(describe_error(load_parts()));
  loaded.end_offset = stored.units.end - header_bytes_;
  return loaded;
}

Result<uint64_t> ExternalFile::visit_rows(std::span<const std::byte> bytes, uint64_t offset,
                                          const RowVisitor& visit_row) const {
  const text::RecordSyntax& syntax = format_.get_syntax();
  VisitorSink sink(visit_row, offset);
  text::PartDecoder decoder(syntax.format, syntax.layout, {.start_offset = offset}, sink);
  Status status = decoder.add_chunk({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  if (absl::IsAborted(status)) return sink.get_end_offset();
  const uint64_t end_offset = offset + bytes.size();
  const uint64_t max_rest_bytes =
      end_offset == get_range().unit_count() ? 0 : get_range().max_row_bytes() - 1;
  if (status.ok() && !decoder.is_finished() &&
      end_offset - sink.get_end_offset() <= max_rest_bytes) {
    return sink.get_end_offset();
  }
  return make_corruption_error(fmt::format("the record at offset_bytes={} is malformed",
                                           header_bytes_ + sink.get_end_offset()));
}

uint64_t ExternalFile::count_left_records(std::span<const std::byte> records, uint64_t offset,
                                          const sort::Cut& cut) const {
  return sort::count_records_left_of_cut(format_.get_layout(), records, run_id_,
                                         get_range().first_ordinal() + offset, cut);
}

Result<std::pair<uint64_t, uint64_t>> ExternalFile::locate_block_start(uint64_t offset) const {
  const uint64_t block_index = (header_bytes_ + offset) / kMaxBlockBytes;
  const Result<output::BlockEntry> entry = reader_.read_block_entry(block_index);
  RS_RETURN_IF_ERROR(describe_error(entry.status()));
  const uint64_t start =
      block_index * kMaxBlockBytes + entry->record_offset.value_or(kMaxBlockBytes);
  if (start < header_bytes_ || start > header_bytes_ + offset)
    return make_corruption_error("its block index is corrupt");
  return std::pair(start - header_bytes_, entry->record_index);
}

Status ExternalFile::read_sources(uint64_t first_record_index, std::span<uint32_t> source_indexes,
                                  const LoadedBlocks* loaded) const {
  const proto::SourceColumnFile& column = file_.sources().column();
  const bool is_loaded = loaded != nullptr && !source_indexes.empty() &&
                         loaded->sources.begin_index <= first_record_index &&
                         first_record_index + source_indexes.size() <= loaded->sources.end_index;
  return describe_error(
      is_loaded ? output::decode_source_indexes(column, loaded->sources, first_record_index,
                                                source_indexes)
                : output::read_source_indexes(column, first_record_index, source_indexes));
}

Status ExternalFile::make_corruption_error(std::string_view problem) const {
  return describe_error(make_error(StatusCode::kDataLoss, "file={}: {}", file_.url(), problem));
}

// Only the size is pinned, so a file that has changed is damaged.
Status ExternalFile::describe_error(const Status& status) const {
  if (!absl::IsDataLoss(status) && !absl::IsFailedPrecondition(status)) {
    return attach_failure_cause(status, ErrorSource::kInput);
  }
  proto::TaskFailure failure;
  failure.set_cause(proto::TaskFailure::INPUT_CORRUPT);
  return attach_failure(make_path_error(StatusCode::kDataLoss, file_.sorted_output_url(),
                                        "input={} differs from its manifest: {}",
                                        file_.sorted_output_url(), get_message(status)),
                        failure);
}

}  // namespace rangesort::worker
