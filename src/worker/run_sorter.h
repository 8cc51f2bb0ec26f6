#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "run/run_plan.h"
#include "sort/record_sorter.h"
#include "worker/sorted_file.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Sorts one run of fixed-width records, which arrive in loads of memory. If there are several
// loads, each is spilled as a sorted chunk, and the chunks are merged. Errors have a failure cause.
class RunSorter final : public RunBuilder {
 public:
  struct Options {
    const ActiveRunSet& run_set;
    ScratchSpace& scratch;
    float scratch_load;  // As in MapTask.
    // Gets the number of records after each part of each pass. Its error ends the pass.
    std::function<Status(uint64_t record_count)> on_written;
    std::function<void(Activity)> set_activity;
    std::string min_key;            // As in MapTask.
    std::string run_directory_url;  // Likewise.
  };

  // Returns how many times a sorter with `memory_bytes` writes each of `record_count` records.
  static uint32_t count_passes(uint64_t memory_bytes, uint32_t record_size, uint64_t record_count);

  // `memory` must outlive the sorter.
  RunSorter(const Options& options, std::span<std::byte> memory);

  // Spills any records, and returns a buffer for 1 to `max_record_count` more.
  Result<std::span<std::byte>> start_load(uint64_t max_record_count);

  // Takes the next records of that buffer, which should still be in the processor's cache.
  void add_records(uint64_t record_count);

  // Says that the next records, which are not the run's first, are those of another file.
  void start_source();

  // Drops all records so far.
  void discard_records() {
    load_record_count_ = 0;
    source_starts_.clear();
    chunks_.clear();
  }

  void start_sort() override;
  Result<SortedFile> write_run(const run::RunPlan& plan, const run::RunSummary& expected) override;

 private:
  void omit_records();
  Status spill_load();
  Result<SortedFile> write_load(const run::RunPlan& plan, const run::RunSummary& summary);
  Result<SortedFile> write_unchecked_run(const run::RunPlan& plan, const run::RunSummary& summary);
  Result<SortedFile> merge_chunks(std::span<const SortedFile> chunks, const run::RunPlan& plan,
                                  run::RunSummary summary);

  const SortedFileOptions options_;
  const uint32_t record_size_;
  const std::span<std::byte> memory_;
  const std::span<std::byte> staging_;  // Its start.
  // Chunks are only scanned, so they need no cuts.
  const std::shared_ptr<const run::RunPlan> chunk_plan_;
  std::unique_ptr<sort::RecordSorter> sorter_;  // Of the current load.
  std::span<std::byte> load_;
  uint64_t load_record_count_ = 0;
  // By source offset from 1 on, its first record in the load. 0 if it began in an earlier one.
  std::vector<uint32_t> source_starts_;
  bool is_load_filtered_ = false;
  run::OmittedRecords omitted_;
  uint64_t omitted_checksum_ = 0;
  std::vector<SortedFile> chunks_;
};

}  // namespace rangesort::worker
