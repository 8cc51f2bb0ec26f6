#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/status.h"
#include "fetch/batch.h"
#include "output/range_writer.h"
#include "proto/fetch.pb.h"
#include "worker/external_window.h"
#include "worker/range_checker.h"
#include "worker/range_deduplicator.h"
#include "worker/row_chunks.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Merges the batches of a range of rows, checks their order, and writes their records.
//
// Rows whose keys agree in kMaxCutKeySize bytes may exceed a window. The cuts among them do not
// follow their order, so such windows are stored in scratch, and merged once the last has arrived.
class RowBatchWriter {
 public:
  // All arguments must outlive this object. `deduplicator` may be null.
  RowBatchWriter(ScratchSpace& scratch, TaskContext& context, RangeChecker& checker,
                 output::RangeWriter& writer, std::span<const uint32_t> first_source_indexes,
                 RangeDeduplicator* deduplicator = nullptr);

  // Call it at most once, and first.
  Status write_header(std::span<const std::byte> header);

  // Takes the range's next batch, which `cuts` describes. `later_bytes` estimates the batches after
  // it. `memory` is the task's: its staging, and then that of `batch`, which this call may
  // overwrite. Returns kInvalidArgument if the range ends within a truncated key.
  Status write_batch(fetch::Batch& batch, const proto::FetchRequest& cuts, bool is_last,
                     uint64_t later_bytes, std::span<std::byte> memory);

  // Likewise for a batch of one window that has external runs.
  Status write_steps(ExternalWindow& window, const proto::FetchRequest& cuts, bool is_last,
                     std::span<std::byte> memory);

 private:
  Result<bool> needs_chunks(const proto::FetchRequest& cuts, bool is_last) const;
  Status write_chunks(bool is_last, std::span<std::byte> staging, std::span<std::byte> memory);
  Status write_rows(sort::RowSource& source, uint64_t row_bytes, bool is_last,
                    std::span<std::byte> staging, std::span<std::byte> key_buffer,
                    std::optional<std::string_view> previous_key = {});

  const std::span<const uint32_t> first_source_indexes_;  // As in RunRanks.
  TaskContext& context_;
  RangeChecker& checker_;
  output::RangeWriter& writer_;
  RangeDeduplicator* const deduplicator_;
  const SortedFileOptions chunk_options_;
  RowChunks chunks_{chunk_options_};
};

}  // namespace rangesort::worker
