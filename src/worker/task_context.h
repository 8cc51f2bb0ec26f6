// The resources, the progress and the profile of a running task.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <memory>
#include <stop_token>

#include "base/status.h"
#include "fetch/fetch_client.h"
#include "fetch/run_location_table.h"
#include "proto/worker.pb.h"
#include "sort/record_format.h"
#include "worker/active_run_set.h"
#include "worker/failure_cause.h"
#include "worker/run_store.h"
#include "worker/scratch_space.h"
#include "worker/task_arena.h"

namespace rangesort::worker {

// Shared by all tasks of a worker.
struct WorkerResources {
  ScratchSpace& scratch;
  RunStore& runs;
  TaskArena& arena;
  TaskMemory default_memory;  // For each size that a task does not name.
  fetch::FetchClient& fetch_client;
};

// Shared by the query and reduce tasks of one RunRanks.
struct ActiveJob {
  sort::RecordFormat format;
  std::shared_ptr<const RankedRuns> ranks;
  std::shared_ptr<fetch::RunLocationTable> locations;
  // These two are as in RunRanks.
  std::vector<uint32_t> first_source_indexes;
  uint32_t source_count = 0;
};

// What a task spends its time on. Results and heartbeats report it.
enum class Activity {
  kOther,
  kInputRead,
  kSort,
  kScratchWrite,
  kScratchRead,
  kFetch,
  kMerge,
  kOutputWrite,
};

// The state of one attempt. request_stop, set_progress and the getters are thread-safe; the other
// methods are called by one of the task's threads at a time.
class TaskContext {
 public:
  explicit TaskContext(const TaskMemory& memory) : memory_(memory) {}

  const TaskMemory& get_memory() const { return memory_; }
  void request_stop() { stop_source_.request_stop(); }
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

  // Returns the completed fraction of the task, which never decreases.
  double get_progress() const { return progress_; }

  // States how many bytes the task has yet to move: at its start, and when it has to repeat work.
  void set_remaining_bytes(uint64_t size_bytes);

  // Both return kCancelled after request_stop.
  Status add_progress(uint64_t size_bytes);
  Status set_progress(double fraction);

  // Attributes the time from now on to `activity`.
  void set_activity(Activity activity);
  Activity get_activity() const { return activity_; }

  // Stores the time of each activity in `result`, and `status` if it is an error.
  void finish_result(const Status& status, proto::TaskResult& result);

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr size_t kActivityCount = static_cast<size_t>(Activity::kOutputWrite) + 1;

  const TaskMemory memory_;
  std::stop_source stop_source_;
  std::atomic<double> progress_ = 0;
  double progress_per_byte_ = 0;
  std::atomic<Activity> activity_ = Activity::kOther;
  Clock::time_point activity_start_time_ = Clock::now();
  std::array<std::chrono::duration<double>, kActivityCount> durations_{};
};

}  // namespace rangesort::worker
