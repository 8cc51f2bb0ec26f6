#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/background_writer.h"
#include "base/status.h"
#include "run/block_encoder.h"
#include "run/run_plan.h"
#include "sort/record_source.h"
#include "sort/row.h"

namespace rangesort::run {

struct RunWriteOptions {
  std::string path;
  uint64_t name = 0;
  uint64_t unit_count = 0;  // Of all that the source yields; see sort/record_format.h.
  // The most expensive codec that the writer may choose; see BlockEncoder.
  BlockCodec codec = BlockCodec::kStrong;
  double stored_byte_cost = kDefaultStoredByteCost;
  bool use_direct_io = false;
  std::span<std::byte> staging;  // At least 1 MiB, aligned to 4 KiB.
  std::string annotation;        // Opaque bytes, stored with the run.
  OmittedRecords omitted;        // What the source lacks of the run.
  // If set, gets the size of the file before each write, and its error is returned. If not, space
  // for the largest possible file may be allocated at the start.
  std::function<Status(uint64_t file_bytes)> on_growth;
  // If set, the run goes to the stream that it returns, instead of to `path`. It gets the stream's
  // buffer. The stream offers spans of kMaxBlockBytes.
  std::function<std::unique_ptr<BackgroundWriter>(std::span<std::byte> buffer)> create_stream;
};

// Returns an upper bound of the size of a run's file, without its annotation.
uint64_t get_max_run_file_bytes(const RunPlan& plan, uint64_t unit_count);

// Writes the sorted records of `source` to a new run file, without fsync. To cancel or to measure
// progress, wrap `source`: it is read in parts of at most kMaxBlockRecordBytes, and its errors are
// returned unchanged. After an error, the caller deletes the file, which no reader accepts.
Result<RunSummary> write_run(const RunPlan& plan, const RunWriteOptions& options,
                             sort::RecordSource& source);
// Likewise for a plan of rows, which are read in parts of kRowsPerRead.
Result<RunSummary> write_run(const RunPlan& plan, const RunWriteOptions& options,
                             sort::RowSource& source);

}  // namespace rangesort::run
