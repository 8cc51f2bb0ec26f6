// The part of a map that does not depend on the format of its input.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <optional>
#include <span>
#include <thread>

#include "base/status.h"
#include "storage/extents.h"
#include "storage/outage_detector.h"
#include "worker/sorted_file.h"
#include "worker/task_context.h"

namespace rangesort::worker {

// Counts reading and each pass of writing alike. Thread-safe.
class MapProgress {
 public:
  MapProgress(TaskContext& context, uint32_t pass_count, double end_fraction)
      : context_(context),
        start_fraction_(context.get_progress()),
        end_fraction_(std::max(start_fraction_, end_fraction)),
        pass_count_(pass_count) {}

  void add_read_records(uint64_t record_count) { read_count_ += record_count; }
  Status set_read_fraction(double fraction) {
    read_fraction_ = fraction;
    return add_written_records(0);
  }
  Status skip_records(uint64_t record_count) {
    return add_written_records(record_count * pass_count_);
  }
  Status add_written_records(uint64_t record_count) {
    const double passes = static_cast<double>(written_count_ += record_count) /
                          static_cast<double>(std::max<uint64_t>(read_count_, 1));
    const double fraction = read_fraction_ * (1 + passes) / (1 + pass_count_);
    return context_.set_progress(start_fraction_ + (end_fraction_ - start_fraction_) * fraction);
  }

 private:
  TaskContext& context_;
  const double start_fraction_;
  const double end_fraction_;
  const uint32_t pass_count_;
  std::atomic<double> read_fraction_ = 0;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> written_count_ = 0;
};

// What a map keeps when it starts again for a larger zstd window.
struct MapState {
  const proto::MapTask& task;
  storage::ExtentList extents;
  const ActiveRunSet& run_set;
  const WorkerResources& resources;
  TaskContext& context;
  proto::TaskResult& result;
  storage::OutageDetector outage_detector;
  // By name, the stored size of each run that is not to be written; 0 for a skipped one.
  absl::flat_hash_map<uint64_t, uint64_t> finished_runs;
  ActiveRunSet::Plan plan;                    // The latest that the map has seen.
  std::optional<uint64_t> verified_checksum;  // Of a divided file; see verify_divided_file.
  bool checks_hashes = false;

  bool confirms_hashes(const proto::Extent& extent) const {
    return checks_hashes && extent.offset_bytes() == 0 && !extent.file().expected_hashes().empty();
  }

  // Once a map has cuts, it never waits again: a new sample may need its memory.
  bool try_update_plan() {
    if (ActiveRunSet::Plan latest = run_set.get_plan()) plan = std::move(latest);
    return plan != nullptr;
  }
  Status wait_for_plan() {
    if (task.writes_no_runs() || try_update_plan()) return {};
    context.set_activity(Activity::kOther);
    RS_ASSIGN_OR_RETURN(plan, run_set.wait_for_plan(context.get_stop_token()));
    return {};
  }
};

// Stores the runs of a split, and gives the task its result. Where the arena has idle memory, the
// caller reads the next run while other threads write the previous ones.
class SplitWriter {
 public:
  // The caller adds the contents and the runs to `split`. `pass_count` is how often a sorter writes
  // each record. All arguments must outlive this object.
  SplitWriter(MapState& state, std::span<std::byte> memory, proto::MappedSplit& split,
              uint32_t pass_count, double end_fraction);

  bool has_bad_file() const { return !first_file_error_.ok(); }
  // Otherwise the records are only checked and digested.
  bool is_sorting() const { return !task_.writes_no_runs() && !has_bad_file() && shortage_.ok(); }
  MapProgress& get_progress() { return progress_; }
  const SortedFileOptions& get_file_options() const { return file_options_; }

  // Returns the memory for the sorter of the next run, which has the size of the constructor's.
  Result<std::span<std::byte>> start_run();
  // Requires: `run` is the last of the split so far; if `is_last`, all extents have ended.
  Status finish_run(std::unique_ptr<RunBuilder> sorter, const proto::RunSummary& run, bool is_last);

  // As ReadCallbacks::end_extent. Requires: the split has the extent's digest.
  Status end_extent(int extent_index, const Status& status);

  // Returns `status`, unless scratch is full and the task checks the rest of its input.
  Status defer_shortage(Status status);
  // Call it last, with the status of the read.
  Status finish_split(Status status);

 private:
  struct BackgroundRun {
    bool uses_own_memory;
    std::future<Result<proto::StoredRun>> run;
  };

  Status check_segment(bool has_ended) const;
  void set_sorter_activity(Activity activity);
  Result<proto::StoredRun> store_run(RunBuilder& sorter, const run::RunPlan& plan,
                                     const run::RunSummary& expected) const;
  Status finish_background_run();
  Status record_run(const Result<proto::StoredRun>& run);
  proto::StoredRun describe_run(uint64_t name) const;
  proto::MappedSplit describe_split();

  MapState& state_;
  const proto::MapTask& task_;
  TaskContext& context_;
  const std::thread::id task_thread_id_ = std::this_thread::get_id();
  const std::span<std::byte> own_memory_;
  proto::MappedSplit& split_;
  MapProgress progress_;
  const SortedFileOptions file_options_;
  TaskArena::Lease borrowed_memory_;  // Of the run that is being read. Null for own_memory_.
  Status first_file_error_;           // The first that has the cause of `file_failure_`.
  proto::TaskFailure file_failure_;
  Status shortage_;  // Of scratch.
  std::optional<bool> needs_second_read_;
  std::deque<BackgroundRun> background_runs_;  // In input order.
};

}  // namespace rangesort::worker
