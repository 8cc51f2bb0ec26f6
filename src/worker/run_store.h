#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "fetch/run_source.h"
#include "proto/worker.pb.h"
#include "run/run_index_cache.h"
#include "run/run_plan.h"
#include "run/run_reader.h"
#include "worker/scratch_space.h"

namespace rangesort::worker {

// The runs of one set in the order of a seal.
struct RankedRuns {
  uint64_t seal_hash = 0;
  std::vector<uint64_t> names;  // By run id.
};

// The runs in a worker's scratch, and those that it has attached, by set and name. Runs are added
// only to the active set, and read only under its active ranks. Destruction leaves the files for
// the next process. Thread-safe; no lock is held during I/O.
class RunStore final : public fetch::RunSource {
 public:
  struct Options {
    size_t index_cache_bytes = 0;
    // Further runs are opened for each use. Access is cyclic, so eviction would gain no hit.
    size_t max_open_run_count = 0;
    // Called for each loss, before a replacement of the run can be added. Must not block. If
    // `reason` is kUnavailable, the run is kept, and is reported again each second that it fails.
    std::function<void(uint64_t run_set_id, uint64_t run_name, const Status& reason)> on_run_lost;
    run::ReadCache::Limits read_cache_limits = {[] { return kHugePageBytes; }};
    // As on_run_lost, for an attached run, which is dropped after any error.
    std::function<void(uint64_t run_set_id, const proto::StoredRun& run, const Status& reason)>
        on_object_lost;
  };

  struct ActiveSet {
    uint64_t run_set_id = 0;
    std::shared_ptr<const run::RunPlan> plan;
    std::shared_ptr<const RankedRuns> ranks;  // Null before the seal.
  };

  // Has one of its two members.
  struct Copy {
    const std::string& get_path() const {
      return file ? file->get_path() : attached->object().url();
    }

    std::optional<ScratchFile> file;
    std::shared_ptr<const proto::StoredRun> attached;
  };

  // Destruction closes and deletes the run, and so may wait for a disk.
  struct RemovedRun {
    Copy copy;
    std::shared_ptr<const run::RunReader> reader;  // Null unless the run was open.
  };
  using RemovedRuns = std::vector<RemovedRun>;

  // The runs that may be complete, but could not be read.
  struct UnreadableRuns {
    Status transient_error;  // Such as EMFILE.
    size_t count = 0;
  };

  // Adopts the runs that earlier processes left in `scratch`, which must outlive the store.
  RunStore(ScratchSpace& scratch, Options options);
  ~RunStore() override;

  // Closes all runs, unless `set` has the pointers of the active one.
  void activate_set(ActiveSet set);

  // Returns the sets that have runs, and the active one.
  std::vector<uint64_t> get_run_set_ids() const;

  run::ReadCache& get_read_cache() { return read_cache_; }
  const run::RunIndexCache& get_index_cache() const { return index_cache_; }

  // Visits the complete runs of a set in scratch, and deletes its other files. A later process
  // counts the retention of the set from this call.
  UnreadableRuns visit_runs(uint64_t run_set_id, const std::shared_ptr<const run::RunPlan>& plan,
                            const std::function<void(const run::RunSummary&)>& visit_run);

  std::vector<proto::StoredRun> list_attached_runs(uint64_t run_set_id) const;

  // Returns a reader of its own, without a run id.
  Result<std::unique_ptr<run::RunReader>> open_copy(
      uint64_t run_set_id, uint64_t run_name, const std::shared_ptr<const run::RunPlan>& plan);

  // Stores `file`, replacing any copy of the run. Returns kCancelled unless the set is active.
  Status add_run(uint64_t run_set_id, const run::RunSummary& summary, ScratchFile file);
  // Likewise, for a run that is read from run.object.
  Status attach_run(uint64_t run_set_id, const proto::StoredRun& run);
  // As attach_run, if the object opens. It stays open, so that no fetch waits for that.
  Status open_object(uint64_t run_set_id, const proto::StoredRun& run);

  // Returns the key index that add_run kept in memory, if it is still there.
  std::optional<run::KeyIndexReader> find_key_index(uint64_t seal_hash, uint32_t run_id) const;

  // Neither waits for a disk.
  RemovedRuns remove_runs(uint64_t run_set_id, std::span<const uint64_t> run_names);
  RemovedRuns remove_set(uint64_t run_set_id);

  // Returns the wall time at construction plus the time since then, so it ignores clock steps.
  ScratchSpace::TimePoint get_time() const {
    return start_time_ + (std::chrono::steady_clock::now() - steady_start_time_);
  }

  // Counts as a use of the set, if it is stored.
  void renew_set(uint64_t run_set_id);

  // Deletes the runs of the sets that were last activated, read or written before `cutoff`, by
  // get_time.
  void delete_unused_runs(ScratchSpace::TimePoint cutoff);

  Result<std::shared_ptr<const run::RunReader>> get_run_reader(uint64_t seal_hash,
                                                               uint32_t run_id) override;
  void report_lost_run(uint64_t seal_hash, uint32_t run_id, const run::RunReader* reader,
                       const Status& reason) override;

 private:
  using ReadersByName = std::map<uint64_t, std::shared_ptr<const run::RunReader>>;

  struct StoredSet {
    ScratchSpace::TimePoint last_use_time;
    std::map<uint64_t, Copy> copies;  // By run name.
  };

  // Stores the runs of the subdirectories that `scratch_` has locked since the last call.
  void adopt_runs();
  bool is_active(uint64_t run_set_id) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns kUnavailable unless the ranks of `seal_hash` are active.
  Result<uint64_t> get_run_name(uint64_t seal_hash, uint32_t run_id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  const Copy* find_copy(uint64_t run_set_id, uint64_t run_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Both move runs to `removed`. An absent run is ignored.
  void extract_run(uint64_t run_set_id, uint64_t run_name, RemovedRuns& removed)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void extract_all_runs(uint64_t run_set_id, RemovedRuns& removed)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Status add_copy(uint64_t run_set_id, uint64_t run_name, Copy copy);
  bool try_keep_open(const ActiveSet& set, const std::shared_ptr<const run::RunReader>& reader);
  // `attached` is null for a file in scratch.
  Result<std::unique_ptr<run::RunReader>> open_reader(
      const std::string& path, const proto::StoredRun* attached,
      const std::shared_ptr<const run::RunPlan>& plan, run::RunIdentity identity,
      run::ReadCache* read_cache = nullptr);
  Result<std::shared_ptr<const run::RunReader>> open_run(const ActiveSet& set,
                                                         run::RunIdentity identity,
                                                         const std::string& path,
                                                         const proto::StoredRun* attached);
  // Reports the loss of the copy at `path`, unless another copy has replaced it. Deletes it, or
  // after a transient error of scratch only closes it.
  void discard_copy(uint64_t run_set_id, uint64_t run_name, const std::string& path,
                    const Status& reason);

  ScratchSpace& scratch_;
  const Options options_;
  const ScratchSpace::TimePoint start_time_ = std::chrono::system_clock::now();
  const std::chrono::steady_clock::time_point steady_start_time_ = std::chrono::steady_clock::now();
  run::RunIndexCache index_cache_;
  run::ReadCache read_cache_{options_.read_cache_limits};

  mutable Mutex mutex_;
  std::map<uint64_t, StoredSet> sets_ ABSL_GUARDED_BY(mutex_);
  ActiveSet active_ ABSL_GUARDED_BY(mutex_);            // Its plan is null if no set is active.
  ReadersByName open_readers_ ABSL_GUARDED_BY(mutex_);  // Under `active_`.
  // By run name, when the next transient error under `active_` is reported.
  std::map<uint64_t, std::chrono::steady_clock::time_point> next_report_times_
      ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::worker
