#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "scheduler/cluster/cluster.h"

namespace rangesort::scheduler {

// Deletes the staged files of released jobs, apart from those that their commit records list.
class StagingCleanup {
 public:
  using JobCallback = std::function<void(const proto::JobRecord&)>;

  // Continues the cleanups of earlier epochs. Calls `handle_published` for a job that has not
  // succeeded but has a manifest, which only a log restored from an older copy can have missed.
  StagingCleanup(Context& context, Cluster& cluster, JobCallback handle_published);

  // The cleanup starts once every record appended so far is durable.
  void add_job(const proto::JobRecord& job);
  // Call when a reduce attempt of the job ended, or may still be writing.
  void repeat_cleanup(const std::string& job_id);
  void advance();

  // Whether the job's cleanup is unfinished and has met no storage error.
  bool is_pending(const std::string& job_id) const;

 private:
  enum class State {
    kWaiting,   // For the release record, and for aborted reduces.
    kDeleting,  // The operation is in flight.
    kOutdated,  // As kDeleting, but a file may have been written since it started.
  };
  struct Cleanup {
    State state = State::kWaiting;
    Instant start_time;
    uint64_t barrier_sequence = 0;
    bool has_failed = false;
  };

  // Returns true once the job is cleaned up.
  bool continue_cleanup(const proto::JobRecord& job, Cleanup& cleanup);
  // S3 may complete a PUT after its sender has died.
  void schedule_delayed_cleanup(const proto::JobRecord& job);

  Context& context_;
  Cluster& cluster_;
  JobCallback handle_published_;
  // Both by job id.
  std::map<std::string, Cleanup> cleanups_;
  std::map<std::string, Instant> delayed_cleanup_times_;
};

}  // namespace rangesort::scheduler
