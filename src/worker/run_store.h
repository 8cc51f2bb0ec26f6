#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "fetch/run_source.h"
#include "run/run_index_cache.h"
#include "run/run_plan.h"
#include "run/run_reader.h"
#include "worker/scratch_space.h"

namespace rangesort::worker {

// The runs in a worker's scratch, by plan. Only those of the active plan can be read or added.
// Destruction leaves the files for the next process. Thread-safe; no lock is held during I/O.
class RunStore final : public fetch::RunSource {
 public:
  struct Options {
    size_t index_cache_bytes = 0;
    // Further runs are opened for each use. Access is cyclic, so eviction would gain no hit.
    size_t max_open_run_count = 0;
    // Called for each loss, before a replacement of the run can be added. Must not block.
    std::function<void(uint64_t plan_hash, uint32_t run_id, const Status& reason)> on_run_lost;
    std::function<uint64_t()> get_read_cache_bytes = [] { return kHugePageBytes; };
  };

  // Adopts the runs that earlier processes left in `scratch`, which must outlive the store.
  RunStore(ScratchSpace& scratch, Options options);
  ~RunStore() override;

  void activate_plan(std::shared_ptr<const run::RunPlan> plan);

  // Returns the plans that have runs, and the active one.
  std::vector<uint64_t> get_plan_hashes() const;

  // Returns the complete runs of the active plan `plan_hash`, and deletes its other files.
  std::vector<run::RunSummary> read_inventory(uint64_t plan_hash);

  // Stores `file`, replacing any copy of the run. Returns kCancelled unless the plan is active.
  Status add_run(uint64_t plan_hash, const run::RunSummary& summary, ScratchFile file);

  // Removes a plan without waiting for a disk. Destroying the result deletes its runs.
  std::vector<ScratchFile> remove_plan(uint64_t plan_hash);

  // Deletes the runs of the plans that were last activated, read or written before `cutoff`.
  void delete_unused_runs(ScratchSpace::TimePoint cutoff);

  Result<std::shared_ptr<const run::RunReader>> get_run_reader(uint64_t plan_hash,
                                                               uint32_t run_id) override;
  void report_lost_run(uint64_t plan_hash, uint32_t run_id, const run::RunReader* reader,
                       const Status& reason) override;

 private:
  using FilesByRun = std::map<uint32_t, ScratchFile>;
  using ReadersByRun = std::map<uint32_t, std::shared_ptr<const run::RunReader>>;

  struct StoredPlan {
    ScratchSpace::TimePoint last_use_time;
    FilesByRun files;
  };

  bool is_active(uint64_t plan_hash) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  const ScratchFile* find_file(uint64_t plan_hash, uint32_t run_id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Result<std::shared_ptr<const run::RunReader>> open_run(
      const std::shared_ptr<const run::RunPlan>& plan, uint32_t run_id, const std::string& path);
  // Deletes the copy at `path` and reports the loss, unless another copy has replaced it.
  void discard_copy(uint64_t plan_hash, uint32_t run_id, const std::string& path,
                    const Status& reason);

  const Options options_;
  run::RunIndexCache index_cache_;
  run::ReadCache read_cache_{options_.get_read_cache_bytes};

  mutable Mutex mutex_;
  std::map<uint64_t, StoredPlan> plans_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const run::RunPlan> active_plan_ ABSL_GUARDED_BY(mutex_);
  ReadersByRun open_readers_ ABSL_GUARDED_BY(mutex_);  // Of the active plan.
};

}  // namespace rangesort::worker
