#include "run/run_writer.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/file_writer.h"
#include "base/memory_layout.h"
#include "run/run_format.h"
#include "sort/checksum.h"

namespace rangesort::run {
namespace {

// Returns whether reading the trailer from a disk would take more than 1.5% of the file. The
// footer, the cut index and the key index each start and end inside a page.
bool is_trailer_costly(uint64_t trailer_bytes, uint64_t file_bytes) {
  return trailer_bytes + 48 * kKiB > file_bytes / 64;
}

size_t get_source_offset_bytes(const sort::RecordFormat& format) {
  return format.stores_sources() && !format.has_rows() ? kMaxSourceOffsetBytes : 0;
}

// A merge of chunks holds the source offsets of their current blocks outside the task's memory.
uint64_t get_block_capacity(const sort::RecordFormat& format) {
  const uint64_t count =
      kMaxBlockRecordBytes / (format.get_unit_size() + get_source_offset_bytes(format));
  return format.stores_sources() ? std::clamp<uint64_t>(count, 1, 4096) : count;
}

// A row that just exceeds a block ends the previous one, and takes two.
uint64_t get_max_block_count(const RunPlan& plan, uint64_t unit_count) {
  const uint64_t units_per_block =
      plan.format.has_rows() ? kMaxBlockRecordBytes / 3 : get_block_capacity(plan.format);
  return std::min(unit_count, unit_count / units_per_block + plan.partition_cuts.size() + 1);
}

uint64_t get_max_index_entry_count(const RunPlan& plan, uint64_t unit_count) {
  return plan.partition_cuts.size() + get_max_block_count(plan, unit_count);
}

std::string encode_annotation(const RunWriteOptions& options) {
  if (options.omitted.record_count == 0) return options.annotation;
  const PartialCopyHeader header = {options.omitted.record_count, options.omitted.min_key.size()};
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) +
         options.omitted.min_key + options.annotation;
}

class RunWriter {
 public:
  RunWriter(const RunPlan& plan, const RunWriteOptions& options)
      : plan_(plan),
        options_(options),
        encoder_(get_stored_record_size(plan.format), options.codec,
                 options.staging.first(kCodecWorkspaceBytes), options.stored_byte_cost,
                 options.unit_count * plan.format.get_unit_size(), plan.field_plans.get()) {}

  template <typename Source>
  Result<RunSummary> write_file(Source& source) {
    std::span<std::byte> staging = options_.staging.subspan(kCodecWorkspaceBytes);
    const std::span<std::byte> record_buffer = take_prefix(staging, kMaxBlockRecordBytes);
    key_index_.emplace(
        plan_.format, options_.unit_count, sort::hash_with_context({}, {options_.name}),
        take_prefix(staging, staging.size() / kKeyIndexStagingDivisor / kPageBytes * kPageBytes));
    allocate_index(staging);
    const FileWriterOptions file_options = {
        .use_direct_io = options_.use_direct_io,
        .min_span_bytes = kMaxBlockBytes,
        .expected_size_bytes =
            options_.on_growth ? 0 : get_max_run_file_bytes(plan_, options_.unit_count),
        .fault_point = "scratch.write",
        .mode = 0600};
    if (options_.create_stream) {
      stream_ = options_.create_stream(staging);
    } else {
      RS_ASSIGN_OR_RETURN(file_, FileWriter::create_file(options_.path, staging, file_options));
    }
    RS_RETURN_IF_ERROR(write_blocks(source, record_buffer));
    while (cut_index_ < plan_.partition_cuts.size()) index_[cut_index_++] = end_;
    const std::string key_index =
        key_index_->encode_index(end_.file_offset, options_.staging.first(kCodecWorkspaceBytes));
    const size_t annotation_bytes = annotation_.empty() ? 0 : annotation_.size() + sizeof(uint64_t);
    RS_RETURN_IF_ERROR(report_growth(end_.file_offset + key_index.size() + annotation_bytes +
                                     sizeof(RunFooter) +
                                     get_index_bytes(plan_.partition_cuts.size() + block_count_)));
    RS_RETURN_IF_ERROR(write_trailer(key_index));
    const uint64_t stored_bytes = get_stream().get_size_bytes();
    RS_RETURN_IF_ERROR(file_ ? file_->close_file(/*make_durable=*/false) : stream_->flush_chunks());
    // A file without an annotation is a chunk of a map. No query reads that, or a partial copy.
    const bool keeps_key_index = !options_.annotation.empty() && !is_partial() &&
                                 is_trailer_costly(stored_bytes - end_.file_offset, stored_bytes);
    return RunSummary{
        options_.name,
        record_count_,
        record_checksum_,
        stored_bytes,
        options_.annotation,
        keeps_key_index ? pack_key_index(key_index_->get_shape(), end_.ordinal, key_index) : "",
        plan_.format.has_rows() ? end_.ordinal : 0,
        max_row_bytes_,
        is_partial() ? options_.omitted : OmittedRecords()};
  }

 private:
  BackgroundWriter& get_stream() { return file_ ? file_->get_stream() : *stream_; }
  bool is_partial() const { return options_.omitted.record_count > 0; }

  Status report_growth(uint64_t file_bytes) const {
    return options_.on_growth ? options_.on_growth(file_bytes) : Status();
  }

  // An index that would take more than half of `staging` goes on the heap.
  void allocate_index(std::span<std::byte>& staging) {
    const size_t entry_count = get_max_index_entry_count(plan_, options_.unit_count);
    const size_t index_bytes = round_up(entry_count * sizeof(BlockBoundary), kPageBytes);
    if (index_bytes <= staging.size() / 2) {
      index_ = {reinterpret_cast<BlockBoundary*>(take_prefix(staging, index_bytes).data()),
                entry_count};
    } else {
      heap_index_.resize(entry_count);
      index_ = heap_index_;
    }
  }

  Status write_blocks(sort::RecordSource& source, std::span<std::byte> buffer) {
    const size_t record_size = plan_.format.get_layout().get_record_size();
    const size_t capacity_bytes = get_block_capacity(plan_.format) * record_size;
    buffer = buffer.first(capacity_bytes);
    size_t kept_bytes = 0;
    for (bool is_last = false; !is_last;) {
      RS_ASSIGN_OR_RETURN(const size_t count, source.read_records(buffer.subspan(kept_bytes)));
      const std::span<const uint32_t> offsets = source.get_sources();
      source_offsets_.insert(source_offsets_.end(), offsets.begin(), offsets.end());
      std::span<std::byte> records = buffer.first(kept_bytes + count * record_size);
      is_last = records.size() < capacity_bytes;
      RS_RETURN_IF_ERROR(check_unit_count(end_.ordinal + records.size() / record_size, is_last));
      RS_RETURN_IF_ERROR(write_complete_partitions(records));
      // The start of a partition waits for more records, so that a small partition is one block.
      kept_bytes = is_last || records.size() == capacity_bytes ? 0 : records.size();
      if (kept_bytes > 0) {
        std::memmove(buffer.data(), records.data(), kept_bytes);
      } else {
        RS_RETURN_IF_ERROR(write_records(records));
      }
    }
    return absl::OkStatus();
  }

  // Writes the records on the left of the last cut that lies in `records`, and removes them.
  Status write_complete_partitions(std::span<std::byte>& records) {
    const size_t record_size = plan_.format.get_unit_size();
    while (cut_index_ < plan_.partition_cuts.size()) {
      const size_t left_count =
          sort::count_records_left_of_cut(plan_.format.get_layout(), records, /*run_id=*/0,
                                          end_.ordinal, plan_.partition_cuts[cut_index_]);
      if (left_count * record_size == records.size()) break;
      if (left_count > 0 && may_block_cross_cut()) {
        index_[cut_index_++] = {end_.ordinal + left_count, BlockBoundary::kUnknownOffset};
        continue;
      }
      RS_RETURN_IF_ERROR(write_records(take_prefix(records, left_count * record_size)));
      index_[cut_index_++] = end_;
    }
    return absl::OkStatus();
  }

  // Each block of columns has its own dictionaries, so one for a range is smaller than one for each
  // window. Measurements: journal/reduce-on-vms.md.
  bool may_block_cross_cut() const {
    // Unless a range's blocks fit in the memory of one window, it takes several requests.
    return encoder_.get_codec() == BlockCodec::kFast && cut_index_ < plan_.is_inner_cut.size() &&
           plan_.is_inner_cut[cut_index_] &&
           end_.file_offset * windows_per_range_ <= end_.ordinal * plan_.format.get_unit_size();
  }

  Status write_records(std::span<const std::byte> records) {
    if (records.empty()) return absl::OkStatus();
    const uint32_t record_size = plan_.format.get_unit_size();
    key_index_->add_records(records, end_.ordinal);
    record_count_ += records.size() / record_size;
    record_checksum_ += sort::compute_record_checksum(records, record_size);
    if (!source_offsets_.empty()) {
      const auto end = source_offsets_.begin() + std::ssize(records) / record_size;
      encode_source_offsets({source_offsets_.begin(), end}, block_source_offsets_);
      source_offsets_.erase(source_offsets_.begin(), end);
    }
    return write_block(records);
  }

  Status write_blocks(sort::RowSource& source, std::span<std::byte> buffer) {
    std::array<sort::Row, sort::kRowsPerRead> rows;
    size_t buffered_bytes = 0;
    while (true) {
      RS_ASSIGN_OR_RETURN(const size_t row_count, source.read_rows(rows));
      if (row_count == 0) break;
      for (const sort::Row row : std::span(rows).first(row_count)) {
        RS_RETURN_IF_ERROR(add_row(row, buffer, buffered_bytes));
      }
    }
    RS_RETURN_IF_ERROR(check_unit_count(end_.ordinal + buffered_bytes, /*is_last=*/true));
    return write_block(buffer.first(buffered_bytes));
  }

  // The first `buffered_bytes` of `buffer` are the rows of the next block.
  Status add_row(sort::Row row, std::span<std::byte> buffer, size_t& buffered_bytes) {
    const std::span<const std::byte> bytes = row.get_bytes();
    const uint64_t ordinal = end_.ordinal + buffered_bytes;
    RS_RETURN_IF_ERROR(check_unit_count(ordinal + bytes.size(), /*is_last=*/false));
    key_index_->add_row(row.get_key(), ordinal + bytes.size());
    ++record_count_;
    record_checksum_ += row.hash_record();
    max_row_bytes_ = std::max(max_row_bytes_, bytes.size());
    const auto follows_cut = [&] {
      return cut_index_ < plan_.partition_cuts.size() &&
             !sort::is_left_of_cut(row.get_key(), /*run_id=*/0, ordinal,
                                   plan_.partition_cuts[cut_index_]);
    };
    const bool is_full = buffered_bytes + bytes.size() > buffer.size();
    while (!is_full && buffered_bytes > 0 && follows_cut() && may_block_cross_cut()) {
      index_[cut_index_++] = {ordinal, BlockBoundary::kUnknownOffset};
    }
    if (is_full || follows_cut()) {
      RS_RETURN_IF_ERROR(write_block(buffer.first(std::exchange(buffered_bytes, 0))));
      while (follows_cut()) index_[cut_index_++] = end_;
    }
    if (bytes.size() <= buffer.size()) {
      std::memcpy(&buffer[buffered_bytes], bytes.data(), bytes.size());
      buffered_bytes += bytes.size();
      return absl::OkStatus();
    }
    for (size_t offset = 0; offset < bytes.size(); offset += kMaxBlockRecordBytes) {
      RS_RETURN_IF_ERROR(
          write_block(bytes.subspan(offset, std::min(bytes.size() - offset, kMaxBlockRecordBytes)),
                      offset / kMaxBlockRecordBytes));
    }
    return absl::OkStatus();
  }

  Status check_unit_count(uint64_t read_count, bool is_last) const {
    if (is_last ? read_count == options_.unit_count : read_count <= options_.unit_count) return {};
    return make_error(StatusCode::kInternal,
                      "run_name={:016x}: read {} units, expected unit_count={}", options_.name,
                      read_count, options_.unit_count);
  }

  Status write_block(std::span<const std::byte> units, uint16_t part_index = 0) {
    if (units.empty()) return absl::OkStatus();
    RS_ASSIGN_OR_RETURN(const std::span<std::byte> output, get_stream().acquire_buffer());
    const BlockHeader header = encoder_.encode_records(units, {options_.name, end_.ordinal}, output,
                                                       part_index, block_source_offsets_);
    end_.ordinal += header.record_count;
    end_.file_offset += header.block_bytes;
    const size_t entry_index = plan_.partition_cuts.size() + block_count_++;
    RS_CHECK(entry_index < index_.size());
    index_[entry_index] = end_;
    RS_RETURN_IF_ERROR(report_growth(end_.file_offset));
    return get_stream().append_buffer(header.block_bytes);
  }

  Status write_trailer(const std::string& key_index) {
    RunFooter footer = {.name = options_.name,
                        .unit_count = end_.ordinal,
                        .record_checksum = record_checksum_,
                        .index_offset = end_.file_offset,
                        .block_count = block_count_,
                        .key_index = key_index_->get_shape(),
                        .cuts_hash = plan_.cuts_hash,
                        .cut_count = plan_.partition_cuts.size(),
                        .record_size = get_stored_record_size(plan_.format),
                        .magic = is_partial() ? kPartialRunMagic : kRunMagic};
    footer.checksum = compute_footer_checksum(footer);
    const size_t entry_count = footer.cut_count + block_count_;
    for (size_t first = 0; first < entry_count; first += kEntriesPerIndexPage) {
      IndexPage page;
      std::copy_n(&index_[first], std::min(kEntriesPerIndexPage, entry_count - first),
                  page.entries.begin());
      page.checksum = compute_page_checksum(page, first / kEntriesPerIndexPage, footer);
      RS_RETURN_IF_ERROR(get_stream().append_copy(std::as_bytes(std::span(&page, 1))));
    }
    RS_RETURN_IF_ERROR(get_stream().append_copy(std::as_bytes(std::span(key_index))));
    if (const auto annotation = std::as_bytes(std::span(annotation_)); !annotation.empty()) {
      const uint64_t checksum = compute_annotation_checksum(annotation, footer);
      RS_RETURN_IF_ERROR(get_stream().append_copy(annotation));
      RS_RETURN_IF_ERROR(get_stream().append_copy(std::as_bytes(std::span(&checksum, 1))));
    }
    return get_stream().append_copy(std::as_bytes(std::span(&footer, 1)));
  }

  const RunPlan& plan_;
  const RunWriteOptions& options_;
  const std::string annotation_ = encode_annotation(options_);
  const uint64_t windows_per_range_ =
      (plan_.is_inner_cut.size() + 1) / (std::ranges::count(plan_.is_inner_cut, false) + 1);
  BlockEncoder encoder_;
  std::span<BlockBoundary> index_;
  std::vector<BlockBoundary> heap_index_;
  std::optional<KeyIndexWriter> key_index_;
  std::unique_ptr<FileWriter> file_;
  std::vector<uint32_t> source_offsets_;  // Of the records that are read and not written, if any.
  std::vector<std::byte> block_source_offsets_;
  std::unique_ptr<BackgroundWriter> stream_;  // Instead of file_.
  BlockBoundary end_;
  size_t cut_index_ = 0;  // The first cut whose position is unknown.
  uint64_t block_count_ = 0;
  uint64_t record_count_ = 0;
  uint64_t record_checksum_ = 0;
  uint64_t max_row_bytes_ = 0;
};

}  // namespace

uint64_t get_max_run_file_bytes(const RunPlan& plan, uint64_t unit_count) {
  const uint64_t block_bytes =
      unit_count * (plan.format.get_unit_size() + get_source_offset_bytes(plan.format)) +
      get_max_block_count(plan, unit_count) * kBlockHeaderBytes;
  return block_bytes + block_bytes / kKeyIndexSizeDivisor + sizeof(RunFooter) +
         get_index_bytes(get_max_index_entry_count(plan, unit_count));
}

Result<RunSummary> write_run(const RunPlan& plan, const RunWriteOptions& options,
                             sort::RecordSource& source) {
  RS_CHECK(options.staging.size() >= kCodecWorkspaceBytes);
  return RunWriter(plan, options).write_file(source);
}

Result<RunSummary> write_run(const RunPlan& plan, const RunWriteOptions& options,
                             sort::RowSource& source) {
  RS_CHECK(options.staging.size() >= kCodecWorkspaceBytes && plan.format.has_rows());
  return RunWriter(plan, options).write_file(source);
}

}  // namespace rangesort::run
