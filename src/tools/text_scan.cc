#include "tools/text_scan.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "input/input_errors.h"
#include "input/input_reader.h"
#include "input/text_reader.h"
#include "output/range_decoder.h"
#include "sort/record_format.h"
#include "tools/duplicate_scan.h"
#include "tools/source_scan.h"

namespace rangesort::tools {
namespace {

using output::kMaxBlockBytes;

// Scans the records that start in one extent of a range file.
class RangeScanner {
 public:
  RangeScanner(const text::RecordSyntax& syntax, const proto::ScanTask& task, int extent_index,
               const proto::Extent& extent, const proto::BlockIndex& index,
               proto::ScanSummary& summary)
      : syntax_(syntax),
        task_(task),
        extent_index_(extent_index),
        offsets_{extent.offset_bytes(), extent.offset_bytes() + extent.size_bytes()},
        checksums_(index.checksum_file()),
        reader_(extent.file(), {.unit_size = 1,
                                .block_unit_count = kMaxBlockBytes,
                                .block_digest = index.block_digest(),
                                .checksums = &checksums_,
                                .checksum_offset_bytes = index.offset_bytes(),
                                .has_block_index = true}),
        summary_(summary),
        unchecked_offset_(offsets_.begin) {}

  Status scan_records(std::span<std::byte> buffer, const ProgressCallback& on_progress) {
    if (offsets_.begin == 0) RS_RETURN_IF_ERROR(check_header(buffer));
    const uint64_t file_bytes = reader_.get_unit_count();
    const uint64_t first_block_index = offsets_.begin / kMaxBlockBytes;
    RS_ASSIGN_OR_RETURN(const auto entry, reader_.read_block_entry(first_block_index));
    RS_ASSIGN_OR_RETURN(const uint64_t start,
                        reader_.find_record_start(first_block_index, file_bytes));
    summary_.set_first_record_index(entry.record_index);
    summary_.set_start_offset(start);
    std::optional<SourceScanner> sources;
    if (extent_index_ < task_.source_columns_size()) {
      sources.emplace(task_, extent_index_, entry.record_index, UINT64_MAX, summary_);
    }
    std::unique_ptr<DuplicateScanner> duplicates;
    if (task_.has_deduplication()) {
      RS_ASSIGN_OR_RETURN(duplicates, DuplicateScanner::create(task_, summary_));
    }
    uint64_t end = start;
    if (start < offsets_.end) {
      const auto add_row = [&](const sort::RowContent& row, uint64_t offset) {
        if (offset >= unchecked_offset_) {
          RS_RETURN_IF_ERROR(check_entries(offset));
          RS_RETURN_IF_ERROR(
              on_progress(static_cast<double>(offset - offsets_.begin) / offsets_.get_count()));
        }
        if (record_count_++ == 0) summary_.set_first_key(std::string(sort::truncate_key(row.key)));
        const uint64_t hash = XXH3_64bits(row.record.data(), row.record.size());
        checksum_ += hash;
        check_order(row.key, offset);
        last_key_ = row.key;
        if (duplicates) RS_RETURN_IF_ERROR(duplicates->add_row(row));
        return sources ? sources->add_record(std::as_bytes(std::span(row.record)), hash) : Status();
      };
      RS_ASSIGN_OR_RETURN(
          end, output::visit_range_rows(syntax_, reader_, {start, offsets_.end}, buffer, add_row));
      RS_RETURN_IF_ERROR(check_next_record(end, buffer));
    }
    summary_.set_end_offset(end);
    summary_.set_record_count(record_count_);
    summary_.set_checksum(checksum_);
    summary_.set_last_key(std::string(sort::truncate_key(last_key_)));
    return check_entries(UINT64_MAX);
  }

 private:
  Status check_header(std::span<std::byte> buffer) const {
    std::string_view header = syntax_.layout.header;
    for (uint64_t offset = 0; !header.empty(); offset += kMaxBlockBytes) {
      const output::RecordInterval block = reader_.find_block(offset);
      RS_RETURN_IF_ERROR(reader_.read_blocks(block, buffer.first(block.get_count())));
      const size_t size = std::min(header.size(), block.get_count());
      if (!header.starts_with({reinterpret_cast<const char*>(buffer.data()), size})) {
        return make_path_error(StatusCode::kDataLoss, reader_.get_url(),
                               "file={}: its header differs from the manifest's",
                               reader_.get_url());
      }
      header.remove_prefix(size);
    }
    return {};
  }

  // Checks the remaining entries of the extent up to the block of the next record.
  Status check_entries(uint64_t record_offset) {
    for (; unchecked_offset_ <= std::min(record_offset, offsets_.end - 1);
         unchecked_offset_ += kMaxBlockBytes) {
      RS_ASSIGN_OR_RETURN(const output::BlockEntry entry,
                          reader_.read_block_entry(unchecked_offset_ / kMaxBlockBytes));
      if (entry.record_index != summary_.first_record_index() + record_count_ ||
          entry.record_offset.value_or(kMaxBlockBytes) !=
              std::min<uint64_t>(record_offset - unchecked_offset_, kMaxBlockBytes)) {
        return make_path_error(StatusCode::kDataLoss, reader_.get_url(),
                               "file={}: its block index is wrong at offset_bytes={}",
                               reader_.get_url(), unchecked_offset_);
      }
    }
    return {};
  }

  void check_order(std::string_view key, uint64_t offset) {
    if (key < last_key_ && !summary_.has_first_inversion_offset_bytes()) {
      summary_.set_first_inversion_offset_bytes(offset);
    }
  }

  // A summary has too little of a long key for this comparison.
  Status check_next_record(uint64_t start, std::span<std::byte> buffer) {
    if (last_key_.size() < sort::kMaxCutKeySize) return {};
    const auto check_row = [&](const sort::RowContent& row, uint64_t offset) {
      check_order(row.key, offset);
      return Status();
    };
    const uint64_t end = std::min(start + 1, reader_.get_unit_count());
    return output::visit_range_rows(syntax_, reader_, {start, end}, buffer, check_row).status();
  }

  const text::RecordSyntax& syntax_;
  const proto::ScanTask& task_;
  const int extent_index_;
  const output::RecordInterval offsets_;
  output::ChecksumFileReader checksums_;
  const output::RangeReader reader_;
  proto::ScanSummary& summary_;
  uint64_t unchecked_offset_;  // Of the first block whose entry is still to be checked.
  uint64_t record_count_ = 0;
  uint64_t checksum_ = 0;
  std::string last_key_;
};

// Summarizes one extent of an input file.
class InputScanner final : public input::TextConsumer {
 public:
  InputScanner(proto::ScanSummary& summary, const ProgressCallback& on_progress)
      : summary_(summary), on_progress_(on_progress) {}

  Status add_row(const sort::RowContent&, uint64_t) override { return {}; }
  Status set_progress(double fraction) override { return on_progress_(fraction); }

  Status end_extent(int, proto::MappedSplit::Content content, const Status& status, bool) override {
    const proto::TextPart& part = content.text_part();
    summary_.set_corruption(get_message(status));
    summary_.set_record_count(content.digest().record_count());
    summary_.set_checksum(content.digest().checksum());
    summary_.set_identity_checksum(content.digest().identity_checksum());
    summary_.set_start_offset(part.start_offset());
    summary_.set_end_offset(part.end_offset());
    summary_.set_rejected_count(part.rejected_records_size());
    for (const proto::BadRecord& record : part.rejected_records()) {
      summary_.set_rejected_checksum(summary_.rejected_checksum() +
                                     XXH3_64bits(record.content().data(), record.content().size()));
    }
    return input::is_malformed_input(status) ? Status() : status;
  }

 private:
  proto::ScanSummary& summary_;
  const ProgressCallback& on_progress_;
};

Status scan_input(const text::RecordSyntax& syntax, const proto::Extent& extent,
                  std::span<std::byte> buffer, const input::DecompressionMemory& memory,
                  proto::ScanSummary& summary, const ProgressCallback& on_progress) {
  // One extent at a time, since the size of the bad records of each call is limited.
  storage::ExtentList extents;
  *extents.Add() = extent;
  InputScanner scanner(summary, on_progress);
  return input::read_text_extents(
      extents, syntax,
      {.memory = memory, .checks_hashes = true, .max_bad_record_count = UINT64_MAX}, buffer,
      scanner);
}

}  // namespace

Status scan_text(const proto::ScanTask& task, std::span<std::byte> buffer,
                 const input::DecompressionMemory& memory, proto::TaskResult& result,
                 const ProgressCallback& on_progress) {
  RS_ASSIGN_OR_RETURN(const auto schema, text::read_schema(task.text_format(), task.key()));
  RS_ASSIGN_OR_RETURN(const text::RecordSyntax syntax, text::RecordSyntax::parse(schema));
  buffer = buffer.first(input::get_stream_buffer_bytes(buffer.size(), 1));
  result.clear_scans();
  for (int index = 0; index < task.extents_size(); ++index) {
    const ProgressCallback on_extent_progress = [&](double fraction) {
      return on_progress ? on_progress((index + fraction) / task.extents_size()) : Status();
    };
    const proto::Extent& extent = task.extents(index);
    proto::ScanSummary& summary = *result.add_scans();
    if (index >= task.block_indexes_size()) {
      RS_RETURN_IF_ERROR(scan_input(syntax, extent, buffer, memory, summary, on_extent_progress));
      continue;
    }
    const Status status =
        RangeScanner(syntax, task, index, extent, task.block_indexes(index), summary)
            .scan_records(buffer, on_extent_progress);
    if (!absl::IsDataLoss(status)) RS_RETURN_IF_ERROR(status);
    if (!status.ok()) summary.set_corruption(get_message(status));
  }
  return {};
}

}  // namespace rangesort::tools
