#include "worker/sorted_file.h"

#include <algorithm>
#include <utility>

#include "base/aligned_buffer.h"
#include "run/run_writer.h"
#include "worker/cache_share.h"
#include "worker/run_object.h"

namespace rangesort::worker {
namespace {

// Scratch must also have space for reruns and for uneven placement.
constexpr float kMaxUncompressedScratchLoad = 0.5;

// Accounts for the time and the progress of the source of a file that is being written.
class MonitoredRecordSource final : public sort::RecordSource {
 public:
  MonitoredRecordSource(sort::RecordSource& source, const SortedFileOptions& options)
      : source_(source), options_(options) {}

  Result<size_t> read_records(std::span<std::byte> output) override {
    options_.set_activity(Activity::kSort);
    RS_ASSIGN_OR_RETURN(
        const size_t record_count,
        attach_failure_cause(source_.read_records(output), ErrorSource::kComputation));
    options_.set_activity(Activity::kScratchWrite);
    RS_RETURN_IF_ERROR(options_.on_written(record_count));
    return record_count;
  }

  std::span<const uint32_t> get_sources() const override { return source_.get_sources(); }

 private:
  sort::RecordSource& source_;
  const SortedFileOptions& options_;
};

class MonitoredRowSource final : public sort::RowSource {
 public:
  MonitoredRowSource(sort::RowSource& source, const SortedFileOptions& options)
      : source_(source), options_(options) {}

  Result<size_t> read_rows(std::span<sort::Row> rows) override {
    options_.set_activity(Activity::kSort);
    RS_ASSIGN_OR_RETURN(const size_t row_count,
                        attach_failure_cause(source_.read_rows(rows), ErrorSource::kComputation));
    options_.set_activity(Activity::kScratchWrite);
    uint64_t row_bytes = 0;
    for (const sort::Row row : rows.first(row_count)) row_bytes += row.get_size_bytes();
    RS_RETURN_IF_ERROR(options_.on_written(row_bytes));
    return row_count;
  }

 private:
  sort::RowSource& source_;
  const SortedFileOptions& options_;
};

// `file` is unused.
template <typename Source>
Result<SortedFile> write_object(const std::string& directory_url, const run::RunPlan& plan,
                                run::RunWriteOptions options, Source& source, ScratchFile file) {
  file.retain_file();
  RunObjectWriter writer(directory_url, options.name);
  options.create_stream = std::bind_front(&RunObjectWriter::create_stream, &writer);
  RS_ASSIGN_OR_RETURN(
      const run::RunSummary written,
      attach_failure_cause(run::write_run(plan, options, source), ErrorSource::kRunStorage));
  return SortedFile{std::move(file), written, writer.finish_object(written.stored_bytes)};
}

template <typename Source>
Result<SortedFile> write_file(const SortedFileOptions& options, const run::RunPlan& plan,
                              const run::RunSummary& summary, Source source,
                              std::span<std::byte> staging) {
  options.set_activity(Activity::kScratchWrite);
  ScratchSpace& scratch = options.scratch;
  const uint64_t unit_count = plan.format.has_rows() ? summary.row_bytes : summary.record_count;
  const uint64_t max_bytes = run::get_max_run_file_bytes(plan, unit_count) +
                             summary.annotation.size() + sizeof(uint64_t) +
                             (summary.omitted.record_count > 0
                                  ? sizeof(run::PartialCopyHeader) + summary.omitted.min_key.size()
                                  : 0);
  RS_ASSIGN_OR_RETURN(ScratchFile file,
                      attach_failure_cause(scratch.create_file(max_bytes), ErrorSource::kScratch));
  // As much again is left for the chunks of other tasks.
  const bool needs_object =
      !options.run_directory_url.empty() && !summary.annotation.empty() &&
      (scratch.get_free_bytes() < 2 * max_bytes || !scratch.try_reserve_bytes(file, max_bytes));
  // If scratch is scarce, only what is written is reserved.
  const bool is_scarce = needs_object || options.scratch_load > kMaxUncompressedScratchLoad ||
                         !scratch.try_reserve_bytes(file, max_bytes);
  // Runs beyond the share would evict earlier ones. Half of it is left for reading those runs.
  const bool is_cached = scratch.get_used_bytes() <= estimate_cache_share_bytes() / 2;
  const double local_byte_cost =
      is_cached ? run::kInMemoryStoredByteCost : run::kLocalDiskStoredByteCost;
  run::RunWriteOptions write_options = {.path = file.get_path(),
                                        .name = summary.name,
                                        .unit_count = unit_count,
                                        .stored_byte_cost = options.is_shuffle_local && !is_scarce
                                                                ? local_byte_cost
                                                                : run::kDefaultStoredByteCost,
                                        .use_direct_io = !is_cached,
                                        .staging = staging,
                                        .annotation = summary.annotation,
                                        .omitted = summary.omitted};
  if (needs_object) {
    return write_object(options.run_directory_url, plan, write_options, source, std::move(file));
  }
  if (is_scarce) {
    write_options.on_growth = [&](uint64_t file_bytes) {
      return scratch.extend_file(file, file_bytes);
    };
  }
  Result<run::RunSummary> written = run::write_run(plan, write_options, source);
  if (!written.ok()) {
    scratch.record_write_error(written.status());
    return attach_failure_cause(written.status(), ErrorSource::kScratch);
  }
  return SortedFile{std::move(file), *std::move(written)};
}

}  // namespace

Result<SortedFile> write_sorted_file(const SortedFileOptions& options, const run::RunPlan& plan,
                                     const run::RunSummary& summary, sort::RecordSource& source,
                                     std::span<std::byte> staging) {
  return write_file(options, plan, summary, MonitoredRecordSource(source, options), staging);
}

Result<SortedFile> write_sorted_file(const SortedFileOptions& options, const run::RunPlan& plan,
                                     const run::RunSummary& summary, sort::RowSource& source,
                                     std::span<std::byte> staging) {
  return write_file(options, plan, summary, MonitoredRowSource(source, options), staging);
}

Status check_sorted_records(const run::RunSummary& written, const run::RunSummary& expected) {
  if (written.record_count == expected.record_count && written.checksum == expected.checksum) {
    return {};
  }
  return make_error(StatusCode::kDataLoss,
                    "run_name={:016x}: the sorted records have record_count={} checksum={:016x}, "
                    "expected {} {:016x}",
                    expected.name, written.record_count, written.checksum, expected.record_count,
                    expected.checksum);
}

size_t ChunkScanner::get_buffer_bytes(const SortedFile& chunk) {
  return std::max(chunk.summary.max_row_bytes, run::kMaxBlockRecordBytes);
}

Result<std::unique_ptr<ChunkScanner>> ChunkScanner::open(
    const SortedFileOptions& options, const std::shared_ptr<const run::RunPlan>& plan,
    std::span<const SortedFile> chunks, std::span<std::byte> memory) {
  std::unique_ptr<ChunkScanner> scanner(
      new ChunkScanner(options, take_prefix(memory, run::kRunWorkspaceBytes)));
  for (const SortedFile& chunk : chunks) {
    Scan& scan = scanner->scans_.emplace_back();
    RS_ASSIGN_OR_RETURN(
        scan.reader,
        attach_failure_cause(run::RunReader::open(chunk.file.get_path(), plan, {chunk.summary.name},
                                                  scanner->unused_cache_),
                             ErrorSource::kScratch));
    scan.buffer = take_prefix(memory, get_buffer_bytes(chunk));
  }
  return scanner;
}

Result<std::span<const std::byte>> ChunkScanner::read_block(size_t chunk_index,
                                                            std::vector<uint32_t>* source_offsets) {
  Scan& scan = scans_[chunk_index];
  options_.set_activity(Activity::kScratchRead);
  auto records = scan.reader->read_next_block(scan.cursor, scan.buffer, workspace_, source_offsets);
  options_.set_activity(Activity::kSort);
  return attach_failure_cause(std::move(records), ErrorSource::kScratch);
}

}  // namespace rangesort::worker
