#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "scheduler/jobs/loss_forecast.h"
#include "scheduler/jobs/run_catalog.h"

namespace rangesort::scheduler {

// Decides how the running job uses its run storage. A holder uploads its runs while it drains, and
// all do while losses are frequent. A run that has an object, but no healthy holder, is attached by
// the worker with the fewest runs. A map replaces either once it fails or is overdue. See
// journal/run-storage.md.
class RunStorage {
 public:
  // The arguments must outlive this object.
  RunStorage(ExecutionContext& job, RunTable& runs, RunCatalog& catalog)
      : job_(job), runs_(runs), catalog_(catalog) {}

  // Whether the run gets the new copy that it may need without a map.
  bool replaces_map(RunName name) const;
  // Whether the run's last holder may leave.
  bool needs_no_holder(RunName name) const;
  // A partial copy is never uploaded.
  bool needs_whole_copies() const { return uploads_all_runs_; }

  // Returns MapTask.run_directory_url.
  std::string choose_map_directory() const;
  void record_map_failure();
  // Call when scratch has failed a map that started at `start_time` on every worker. Returns
  // whether further attempts may succeed, because they can use run storage.
  bool try_replace_scratch(Instant start_time);
  bool is_scratch_replaced() const { return scratch_shortage_time_.has_value(); }

  // Call when the run's copies or holders have changed.
  void update_run(RunName name);
  // Attaches the run on another worker although its holder is healthy, if it has an object.
  void move_run(RunName name) {
    if (has_object(name)) attachments_[name].is_move = true;
  }
  void handle_worker_changed(const Worker& worker);
  // Returns true if the worker has lost the run.
  bool handle_report(const Worker& worker, const proto::RunStorageReport& report);
  void handle_tick();
  void send_requests();

 private:
  struct Attachment {
    std::optional<WorkerIndex> target;
    Instant time;  // Of the request to `target`, or else the earliest of the next.
    bool is_overdue = false;
    bool is_move = false;
  };
  struct Uploads {
    std::set<RunName> queued_names;
    std::map<RunName, Instant> request_times;
  };

  bool has_object(RunName name) const { return job_.job.run_objects().contains(name); }
  bool has_failed(WorkerIndex index) const { return retry_times_.contains(index); }
  bool is_healthy(WorkerIndex index) const;
  std::optional<WorkerIndex> find_uploader(RunName name) const;
  void record_failure(const Worker& worker, RunName name, const std::string& error);
  void mark_runs_changed(WorkerIndex index);
  void expire_requests();
  void request_attachments(std::map<WorkerIndex, proto::RunStorageRequest>& requests);
  void request_uploads(std::map<WorkerIndex, proto::RunStorageRequest>& requests);

  ExecutionContext& job_;
  RunTable& runs_;
  RunCatalog& catalog_;
  LossForecast losses_;
  bool has_high_loss_rate_ = false;
  bool uploads_all_runs_ = false;
  std::map<RunName, Attachment> attachments_;
  // The attachments that were made for lack of a healthy holder.
  std::set<std::pair<RunName, WorkerIndex>> substitutes_;
  bool has_unassigned_attachment_ = false;
  std::map<WorkerIndex, Uploads> uploads_;
  std::map<WorkerIndex, Instant> retry_times_;  // Of the workers whose last request has failed.
  std::map<RunName, uint32_t> read_failure_counts_;
  std::set<WorkerIndex> late_indexes_;
  Instant map_retry_time_;
  std::optional<Instant> scratch_shortage_time_;
};

// Logs the objects that a message names, whether or not their job is running. Returns that job if
// it is released, and otherwise null.
const proto::JobRecord* record_run_objects(Context& context, const proto::WorkerMessage& message);

// Sends `request` with the job's run set and directory.
void send_run_storage_request(Context& context, const proto::JobRecord& job, const Worker& worker,
                              proto::RunStorageRequest request);

}  // namespace rangesort::scheduler
