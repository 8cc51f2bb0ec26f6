// What a running task can use, and what it tells about itself.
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
#include "run/run_plan.h"
#include "worker/buffer_pool.h"
#include "worker/run_store.h"
#include "worker/scratch_space.h"

namespace rangesort::worker {

// Shared by all tasks of a worker.
struct WorkerResources {
  ScratchSpace& scratch;
  RunStore& runs;
  BufferPool& slots;
  BufferPool& output_buffers;
  fetch::FetchClient& fetch_client;
};

// Shared by the map, query and reduce tasks of one JobContext.
struct ActiveJob {
  std::shared_ptr<const run::RunPlan> plan;
  std::unique_ptr<fetch::RunLocationTable> locations;
  bool is_shuffle_local = false;  // Whether only this host can fetch this worker's runs.
};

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

// The progress of one attempt. request_stop and get_progress are thread-safe; the other methods
// belong to the task's thread.
class TaskContext {
 public:
  void request_stop() { stop_source_.request_stop(); }
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }
  float get_progress() const { return progress_; }

  // Adds to the completed fraction of the task. Returns kCancelled after request_stop.
  Status add_progress(double fraction);

  // Attributes the time from now on, and any error that ends the task, to `activity`.
  void set_activity(Activity activity);

  // Stores the time of each activity in `result`, and `status` if it is an error.
  void finish_result(const Status& status, proto::TaskResult& result);

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr size_t kActivityCount = static_cast<size_t>(Activity::kOutputWrite) + 1;

  std::stop_source stop_source_;
  std::atomic<double> progress_ = 0;
  Activity activity_ = Activity::kOther;
  Clock::time_point activity_start_time_ = Clock::now();
  std::array<std::chrono::duration<double>, kActivityCount> durations_{};
};

}  // namespace rangesort::worker
