#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <vector>

#include "model_fetch.h"
#include "model_split_reader.h"

namespace rangesort::simulation {

// One attempt. Computes its real result from the model input, and takes the time that the queues
// of its worker's hardware and of the store give it.
class ModelTask {
 public:
  ModelTask(World& world, ModelWorker& worker, proto::Task task,
            std::shared_ptr<const ActiveRunSet> run_set, std::shared_ptr<ActiveJob> job)
      : world_(world),
        worker_(worker),
        task_(std::move(task)),
        run_set_(std::move(run_set)),
        job_(std::move(job)) {}

  const proto::Task& get_task() const { return task_; }
  double get_progress() const;
  // Returns null unless it is fetching a window.
  const ModelFetch* get_fetch() const { return fetch_ ? &*fetch_ : nullptr; }
  bool has_provisional_runs() const { return !result_.stored_runs().empty(); }
  bool has_memory() const { return has_memory_; }
  bool is_aborted() const { return is_aborted_; }
  bool is_retrying_storage() const { return is_retrying_storage_; }

  // Blocks the calling fiber.
  proto::TaskResult run_task();
  // The task takes a while to notice, and may finish first.
  void request_abort() { is_aborted_ = true; }
  void handle_process_killed() const;

 private:
  using Reservations = absl::InlinedVector<Reservation, 2>;

  // After an error, result_ has its failure.
  Status run_sample();
  Status run_verify();
  Status run_map();
  Status check_window_sizes();
  bool draw_modification();
  Status write_run(std::vector<Record> records, ModelSplitReader& reader, double progress_share);
  Status wait_for_cuts();
  Status run_query();
  Status run_search();
  // Returns the records of `files`, of which `omitted_count` is the first ordinal.
  Result<StoredRun> read_external_files(const proto::ExternalFiles& files);
  Status run_reduce();
  std::vector<size_t> plan_batches() const;
  // Returns false if it gave its memory to a map before the batch was complete.
  Result<bool> try_write_batch(int begin_index, int end_index, std::vector<Record>& output);
  // Returns the version that the write gave the file.
  Result<std::string> finish_upload(const std::vector<Record>& output);

  Status check_scratch_space(uint64_t size_bytes);
  Status check_run_storage();
  Status acquire_memory();
  void release_memory();
  Status transfer_with_store(ModelResource& link, uint64_t size_bytes, int64_t request_count,
                             double progress_share);
  Status wait_for_storage();
  Status wait_for_work(Reservations reservations, double progress_share);
  Status sleep_for(int64_t duration_ms);
  Status fail_task(proto::TaskFailure::Cause cause, std::string_view message);
  Status draw_failure();

  World& world_;
  ModelWorker& worker_;
  const proto::Task task_;
  const std::shared_ptr<const ActiveRunSet> run_set_;
  const std::shared_ptr<ActiveJob> job_;
  proto::TaskResult result_;
  bool is_aborted_ = false;
  bool is_retrying_storage_ = false;
  bool has_cuts_ = false;
  bool has_memory_ = false;
  bool is_upload_sent_ = false;
  double progress_ = 0;    // Before the current step.
  double step_share_ = 0;  // Of the current step in the whole task.
  Reservations step_work_;
  std::optional<ModelFetch> fetch_;
};

}  // namespace rangesort::simulation
