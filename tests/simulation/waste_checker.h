// Checks that re-executed work is at most the work that was lost plus the budget for optional work.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "event_loop.h"
#include "model_input.h"
#include "proto/state.pb.h"
#include "proto/worker.pb.h"

namespace rangesort::simulation {

struct World;

// Whether `job` may still read a record that a partial copy with the min_key `key` omits.
bool needs_key_below(const proto::JobRecord& job, const std::string& key);

class WasteChecker {
 public:
  struct Totals {
    uint64_t map_count = 0;
    uint64_t map_attempt_count = 0;
    uint64_t map_rerun_count = 0;  // Attempts that started after another had stored the run.
    // Those of them that no change of the split's files and no deletion of its runs explains.
    uint64_t unexplained_rerun_count = 0;
    uint64_t reduce_count = 0;
    uint64_t reduce_attempt_count = 0;
    uint64_t reexecuted_bytes = 0;
    uint64_t optional_bytes = 0;  // Re-executed without a loss of the same task.
  };

  explicit WasteChecker(World& world) : world_(world) {}

  // Over all jobs.
  Totals compute_totals() const;

  // What coordinators decide. `state` is that of the deciding one.
  void handle_assignment(Node node, const proto::Task& task, const proto::PersistentState& state);
  void handle_record(const proto::LogRecord& record, const proto::PersistentState& state);
  // The log has forgotten work and the spent budget, so the counts restart.
  void handle_state_rollback();

  void handle_result(Node node, const proto::TaskResult& result);
  void handle_session_end(Node node) { ++session_end_counts_[node]; }
  void handle_stored_run(const proto::StoredRun& run);
  // A partial copy is deleted, because it lacks needed records. Those of a split are one loss.
  void record_insufficient_copy(const std::string& job_id, uint64_t name);
  // Each loss justifies one more attempt of its task.
  void record_loss(const proto::Attempt& attempt);
  // For each split, that is one attempt of it, or one of each segment with any of these runs.
  void record_run_losses(uint64_t run_set_id, const std::vector<uint64_t>& names);
  // The same, if a third party has deleted the run.
  void record_run_deletion(uint64_t run_set_id, uint64_t name);
  // Each of these runs of one holder counts as lost, but only once in a job.
  void record_slow_copies(uint64_t run_set_id, const std::map<uint64_t, RunPointer>& runs);
  // The job may plan it again, if its files come back.
  void record_dropped_split(const std::string& job_id, uint64_t split_id);
  // The files of `task` have changed under their versions, so all their splits may be read again.
  void record_modification(const proto::Task& task);

 private:
  using TaskKey = std::pair<proto::TaskKind, uint64_t>;  // With a split id or a range index.
  // The runs of one split that one loss has taken, and that no attempt has been assigned since.
  struct LostRuns {
    std::set<uint64_t> names;
    bool is_whole_split = false;  // Its runs were unknown, and are not yet in `names`.
    bool is_divided = false;      // A segment has used the attempt that the loss justifies.
  };
  struct TaskHistory {
    std::vector<uint64_t> attempt_bytes;  // The true size of each attempt.
    // Of those that no loss had justified when they started. A later attempt may read other files.
    std::vector<uint64_t> optional_attempt_bytes;
    uint64_t attempt_count = 0;
    uint64_t rerun_count = 0;
    uint64_t explained_rerun_count = 0;  // Includes the repetitions of those that were lost.
    uint64_t loss_count = 0;             // Of attempts, stored runs and accepted files.
    std::set<std::vector<std::string>> attempted_versions;  // Of a map's files.
    std::vector<std::string> last_versions;
    // Of a result that no inventory has, because the map skipped its last run, wrote it to run
    // storage, or ignored versions.
    std::optional<uint64_t> unstored_version_hash;
    // At its last assignment.
    Node node = 0;
    uint64_t session_end_count = 0;
    std::set<RunPointer> slow_copies;
    std::string last_attempt_id;
    bool is_last_attempt_lost = false;
    bool is_last_attempt_segment = false;
    std::vector<LostRuns> lost_runs;
    std::set<uint64_t> deleted_partial_names;      // Since its last assignment.
    std::set<std::string> unfinished_segment_ids;  // Of attempts.

    uint64_t count_optional_attempts() const;
    uint64_t get_optional_bytes() const;
    void record_loss(LostRuns runs);
    // Adds to loss_count if `task` continues a recovery whose first segment has used the loss.
    void match_lost_runs(const proto::Task& task, const proto::MappedSplit& result);
    // Counts as a loss, unless the last attempt is lost already.
    void record_outdated_result();
  };
  struct JobHistory {
    uint64_t input_bytes = 0;
    uint64_t largest_task_bytes = 0;
    std::vector<uint64_t> sealed_content;  // The ids of the splits and the checksums of the files.
    std::map<TaskKey, TaskHistory> tasks;
  };
  struct AttemptHistory {
    std::string job_id;
    TaskKey key;
    std::set<uint64_t> segment_run_names;  // Those to store. Empty unless it is of a segment.
  };

  void handle_map(const proto::Task& task, const proto::JobRecord& record, JobHistory& job);
  static void handle_seal(const proto::Seal& seal, const proto::JobRecord& record, JobHistory& job);
  void check_failure(const proto::JobError& error);
  void check_budget(const JobHistory& job, const proto::Attempt& attempt);

  World& world_;
  std::map<std::string, JobHistory> jobs_;               // By job id.
  std::map<uint64_t, std::string> job_ids_;              // By run set id.
  std::map<uint64_t, uint64_t> split_ids_;               // By run name.
  std::map<std::string, AttemptHistory> attempts_;       // By attempt id.
  std::map<std::string, uint32_t> modification_counts_;  // By URL.
  std::map<Node, uint64_t> session_end_counts_;
  std::set<std::string> optional_attempt_ids_;
};

}  // namespace rangesort::simulation
