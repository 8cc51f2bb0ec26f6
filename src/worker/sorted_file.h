// Sorted files: runs, and the chunks that a task merges. Errors have a failure cause.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "run/run_plan.h"
#include "run/run_reader.h"
#include "sort/record_source.h"
#include "sort/row.h"
#include "worker/task_context.h"

namespace rangesort::worker {

struct SortedFile {
  ScratchFile file;
  run::RunSummary summary;
  std::optional<proto::RunObject> object;  // If the run is there, `file` has no path.
};

struct SortedFileOptions {
  ScratchSpace& scratch;
  bool is_shuffle_local;  // As in ActiveRunSet.
  // The share of the job's scratch that all its runs would take uncompressed, if they resembled
  // this one. For records of fixed width, it is MapTask.scratch_load.
  float scratch_load;
  // Gets the number of units after each part of each file. Its error ends the write.
  std::function<Status(uint64_t unit_count)> on_written;
  std::function<void(Activity)> set_activity;
  std::string run_directory_url;  // As in MapTask. Chunks always need scratch.
};

// Has the records of one run.
class RunBuilder {
 public:
  virtual ~RunBuilder() = default;

  // Optional. Does a part of the work of write_run, for which no cuts are needed.
  virtual void start_sort() = 0;

  // Returns a file with the name and the annotation of `expected`, or an error if its records do
  // not have that count and checksum. Call it once. Requires: the last load has records.
  virtual Result<SortedFile> write_run(const run::RunPlan& plan,
                                       const run::RunSummary& expected) = 0;
};

// Both take the name, the annotation and `omitted` from `summary`, and expect its record_count or
// row_bytes. `staging` is as for run::write_run.
Result<SortedFile> write_sorted_file(const SortedFileOptions& options, const run::RunPlan& plan,
                                     const run::RunSummary& summary, sort::RecordSource& source,
                                     std::span<std::byte> staging);
Result<SortedFile> write_sorted_file(const SortedFileOptions& options, const run::RunPlan& plan,
                                     const run::RunSummary& summary, sort::RowSource& source,
                                     std::span<std::byte> staging);

// Returns kDataLoss unless `written` has the record count and the checksum of `expected`.
Status check_sorted_records(const run::RunSummary& written, const run::RunSummary& expected);

// Reads chunks for a merger, one block or long row at a time.
class ChunkScanner {
 public:
  static size_t get_buffer_bytes(const SortedFile& chunk);

  // `memory` holds kRunWorkspaceBytes, and get_buffer_bytes for each chunk. It and `options` must
  // outlive the scanner.
  static Result<std::unique_ptr<ChunkScanner>> open(const SortedFileOptions& options,
                                                    const std::shared_ptr<const run::RunPlan>& plan,
                                                    std::span<const SortedFile> chunks,
                                                    std::span<std::byte> memory);

  // See sort::RefillFunction and RunReader::read_next_block.
  Result<std::span<const std::byte>> read_block(size_t chunk_index,
                                                std::vector<uint32_t>* source_offsets);

 private:
  struct Scan {
    std::unique_ptr<run::RunReader> reader;
    std::span<std::byte> buffer;
    run::BlockBoundary cursor;
  };

  ChunkScanner(const SortedFileOptions& options, std::span<std::byte> workspace)
      : options_(options), workspace_(workspace) {}

  const SortedFileOptions& options_;
  const std::span<std::byte> workspace_;
  run::RunIndexCache unused_cache_{0};
  std::vector<Scan> scans_;
};

}  // namespace rangesort::worker
