#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/status.h"
#include "run/run_plan.h"
#include "sort/row.h"
#include "worker/row_chunks.h"
#include "worker/sorted_file.h"

namespace rangesort::worker {

// As RunSorter, for one run of rows. It spills a sorted chunk whenever its memory is full. Errors
// other than kInvalidArgument have a failure cause.
class RowRunSorter final : public RunBuilder {
 public:
  // `memory`, which is page-aligned, must outlive the sorter. `options` has the scratch_load of the
  // text itself.
  RowRunSorter(const SortedFileOptions& options, std::span<std::byte> memory);

  // Copies the next row. Returns kInvalidArgument if it exceeds sort::get_max_row_bytes.
  Status add_row(const sort::RowContent& content);

  // Makes up to `size_bytes` of its memory not resident, until more rows are added.
  Status release_memory(uint64_t size_bytes);

  void start_sort() override;
  Result<SortedFile> write_run(const run::RunPlan& plan, const run::RunSummary& expected) override;

 private:
  Status spill_load();
  void update_scratch_load();

  SortedFileOptions options_;
  const float text_scratch_load_ = options_.scratch_load;
  const uint64_t max_row_bytes_;
  const std::span<std::byte> staging_;
  const std::span<std::byte> load_memory_;  // The rows, and then the workspace for their sort.
  uint64_t record_bytes_ = 0;               // Of all rows.
  size_t load_bytes_ = 0;
  size_t load_row_count_ = 0;
  std::unique_ptr<sort::RowSource> sorted_load_;
  RowChunks chunks_{options_};
};

}  // namespace rangesort::worker
