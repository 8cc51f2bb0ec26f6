#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "partition/splits.h"
#include "scheduler/jobs/execution_context.h"
#include "scheduler/jobs/run_table.h"

namespace rangesort::scheduler {

// Decides which results of maps the job logs, and which stored runs belong to which split. A run is
// *provisional* until a result for the pinned versions of its split names it; workers delete it if
// that result does not. Splits have the indexes of their maps: the largest comes first.
class RunCatalog {
 public:
  struct Entry {
    proto::Split split;
    uint64_t version_hash = 0;
    uint64_t size_bytes = 0;  // Estimated until it has a result, if it has a compressed file.
    bool is_size_estimated = false;
    bool is_mapped = false;                           // It has a result for the pinned versions.
    std::map<RunName, uint64_t> stored_bytes_by_run;  // Provisional ones, unless is_mapped.
  };

  // `runs` must outlive this object.
  RunCatalog(ExecutionContext& job, RunTable& runs);

  uint32_t get_split_count() const { return entries_.size(); }
  const Entry& get_entry(uint32_t index) const { return entries_[index]; }
  uint32_t get_unmapped_count() const { return unmapped_count_; }
  uint64_t get_mapped_bytes() const { return mapped_bytes_; }
  size_t get_run_count() const { return indexes_by_run_.size(); }
  partition::Extents get_extents(uint32_t index) const;
  // Returns the references for the file `url` of a split; see storage/outage_detector.h.
  std::vector<std::string> select_reference_urls(uint32_t index, std::string_view url) const;
  std::optional<uint32_t> find_split(uint64_t split_id) const;
  std::optional<uint32_t> find_split_of_run(RunName name) const;

  // Returns the least key that an unaccepted range may hold, if enough ranges precede it for a map
  // to gain by omitting their records. Otherwise returns an empty key.
  std::string choose_min_key() const;
  bool is_partial_copy(RunName name, WorkerIndex holder) const {
    return min_keys_.contains({name, holder});
  }
  // Returns the workers that have held a run that is read from run storage.
  const std::set<WorkerIndex>& get_store_readers() const { return store_readers_; }
  // Call after a range is revoked. Deletes the partial copies that lack records of it.
  void delete_insufficient_copies();

  // Returns the number of `runs` that the job has a use for.
  size_t add_stored_runs(const Worker& holder,
                         const google::protobuf::RepeatedPtrField<proto::StoredRun>& runs);
  // Takes the results that follow an inventory, and asks `holder` for those of its others that the
  // job lacks. Returns whether a reply is due.
  bool exchange_results(const Worker& holder, const proto::RunInventory& inventory);
  // Logs the first result for the pinned versions. Returns false if the split has a result with
  // other runs, and `result` is for the same versions or ignored them.
  bool try_add_result(const proto::MappedSplit& result);
  // Returns whether the split had any. Requires: it is not mapped.
  bool try_delete_provisional_runs(uint32_t index);
  // Returns the splits that have got a result since the last call.
  std::set<uint32_t> take_changed_splits() { return std::exchange(changed_indexes_, {}); }

 private:
  void set_result(uint32_t index, const proto::MappedSplit& result);
  void delete_copies(const std::map<RunName, uint64_t>& stored_bytes_by_run);
  void log_input_size();
  void delete_partial_copy(RunName name, WorkerIndex holder);

  ExecutionContext& job_;
  RunTable& runs_;
  const proto::PinnedInputs inputs_;
  const Instant start_time_;
  const bool has_retracted_records_;
  std::vector<Entry> entries_;
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_split_id_;
  absl::flat_hash_map<RunName, uint32_t> indexes_by_run_;
  // Of partial copies, also of some that `runs_` no longer has.
  std::map<std::pair<RunName, WorkerIndex>, std::string> min_keys_;
  std::set<WorkerIndex> store_readers_;
  std::set<uint32_t> changed_indexes_;
  uint32_t unmapped_count_ = 0;
  uint32_t estimated_count_ = 0;
  uint64_t input_bytes_ = 0;
  uint64_t mapped_bytes_ = 0;
};

// An aborted map may store one more run after its job has stopped, and so has no RunCatalog.
// Deletes such runs of `result` if the job has dropped their split.
void delete_dropped_runs(Context& context, WorkerTable& workers, WorkerIndex holder,
                         const proto::TaskResult& result);

}  // namespace rangesort::scheduler
