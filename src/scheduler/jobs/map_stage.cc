#include "scheduler/jobs/map_stage.h"

#include <algorithm>

#include "proto/job_error.h"

namespace rangesort::scheduler {
namespace {

constexpr int64_t kInventoryTimeoutMs = 10'000;
constexpr uint32_t kMaxLossesPerRun = 16;

std::shared_ptr<const proto::CoordinatorMessage> create_context_message(
    const proto::JobRecord& job) {
  auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::JobContext& context = *message->mutable_job_context();
  context.set_job_id(job.job_id());
  context.set_key(job.request().key());
  context.set_record_size(job.request().record_size());
  context.set_run_count(job.plan().split_ends_size());
  context.set_slot_bytes(job.plan().slot_bytes());
  *context.mutable_partitioning() = job.partitioning();
  context.mutable_partitioning()->clear_boundary_cut_indexes();
  return message;
}

}  // namespace

MapStage::MapStage(Context& context, WorkerTable& workers, const proto::JobRecord& job,
                   const partition::InputIndex& input, JobStatistics& statistics)
    : context_(context),
      workers_(workers),
      job_(job),
      input_(input),
      statistics_(statistics),
      run_count_(job.plan().split_ends_size()),
      context_message_(create_context_message(job)),
      health_(context, workers),
      runs_(context, workers, health_, run_count_, job.partitioning().plan_hash()),
      tasks_(context, workers, run_count_, create_policy()) {
  for (const Worker& worker : workers.get_workers()) {
    if (worker.is_connected()) handle_worker_joined(workers.get_worker(worker.index));
  }
  update_needed_maps();
  update_surplus_workers();
}

TaskSet::Policy MapStage::create_policy() {
  return {.create_task =
              [this](uint32_t run_id) {
                proto::Task task;
                task.mutable_attempt()->set_job_id(job_.job_id());
                task.mutable_attempt()->set_kind(proto::MAP_TASK);
                task.mutable_attempt()->set_index(run_id);
                task.mutable_attempt()->set_task_hash(job_.partitioning().plan_hash());
                input_.append_split_extents(run_id, *task.mutable_map()->mutable_extents());
                return task;
              },
          .rate_worker = [this](const Worker& worker,
                                uint32_t run_id) { return rate_worker(worker, run_id); },
          .handle_start =
              [this](const RunningAttempt& attempt, bool is_backup) {
                const uint32_t run_id = attempt.identity.index();
                const bool is_rerun = job_.runs().contains(run_id);
                statistics_.record_start(attempt, workers_.get_worker(attempt.worker_index),
                                         is_rerun, is_backup);
                if (is_rerun) statistics_.add_reexecuted_bytes(get_split_bytes(run_id));
              },
          .preempts_reducers = true};
}

uint64_t MapStage::get_split_bytes(uint32_t run_id) const {
  return input_.get_split_record_count(run_id) * job_.request().record_size();
}

Rating MapStage::rate_worker(const Worker& worker, uint32_t run_id) const {
  if (!has_memory_for_plan(worker, job_.plan()) || runs_.has_copy(run_id, worker.index)) {
    return Rating::kUnable;
  }
  const bool is_avoided = surplus_workers_.contains(worker.index) ||
                          health_.is_degraded(worker.index) || health_.is_isolated(worker.index) ||
                          worker.heartbeat.scratch_free_bytes() < get_split_bytes(run_id);
  return is_avoided ? Rating::kAvoided : Rating::kPreferred;
}

void MapStage::update_surplus_workers() {
  surplus_workers_ = workers_.find_surplus_workers([this](const Worker& worker) {
    return run_count_ > 0 && has_memory_for_plan(worker, job_.plan()) &&
           worker.heartbeat.scratch_free_bytes() >= get_split_bytes(0);
  });
}

void MapStage::handle_worker_joined(Worker& worker) {
  if (!has_memory_for_plan(worker, job_.plan())) return;
  context_.add_effect(SendMessage{worker.session_id, context_message_});
  runs_.subscribe_worker(worker.index);
  if (!worker.plan_hashes.insert(job_.partitioning().plan_hash()).second) {
    inventory_deadlines_ms_[worker.index] = context_.get_time() + kInventoryTimeoutMs;
  }
}

void MapStage::handle_worker_lost(const Worker& worker) {
  runs_.remove_worker(worker.index);
  health_.forget_worker(worker.index);
  inventory_deadlines_ms_.erase(worker.index);
}

bool MapStage::is_awaiting_runs() const {
  return workers_.is_awaiting_workers() ||
         std::ranges::any_of(inventory_deadlines_ms_, [&](const auto& entry) {
           return context_.get_time() < entry.second &&
                  workers_.get_worker(entry.first).is_responsive();
         });
}

bool MapStage::matches_recorded_run(const proto::RunSummary& run) const {
  const auto recorded = job_.runs().find(run.run_id());
  return run.run_id() < run_count_ &&
         run.record_count() == input_.get_split_record_count(run.run_id()) &&
         (recorded == job_.runs().end() || recorded->second.checksum() == run.checksum());
}

void MapStage::add_copy(const Worker& worker, const proto::RunSummary& run) {
  runs_.add_copy(run.run_id(), worker.index);
  if (job_.runs().contains(run.run_id())) return;
  proto::JobRecord update;
  (*update.mutable_runs())[run.run_id()] = run;
  update.set_shuffle_bytes(job_.shuffle_bytes() + run.stored_bytes());
  context_.update_job(job_, std::move(update));
}

void MapStage::handle_inventory(const Worker& worker, const proto::RunInventory& inventory) {
  if (inventory.plan_hash() != job_.partitioning().plan_hash()) return;
  inventory_deadlines_ms_.erase(worker.index);
  size_t adopted_count = 0;
  for (const proto::RunSummary& run : inventory.runs()) {
    if (!matches_recorded_run(run)) continue;
    add_copy(worker, run);
    ++adopted_count;
  }
  if (adopted_count == 0) return;
  context_.record_event(job_, "runs_adopted",
                        fmt::format("worker_id={} run_count={}", worker.get_id(), adopted_count));
}

void MapStage::handle_run_stored(const Worker& worker, const proto::RunSummary& run) {
  if (run.run_id() >= run_count_) return;
  if (matches_recorded_run(run)) return add_copy(worker, run);
  partition::InputIndex::Extents extents;
  input_.append_split_extents(run.run_id(), extents);
  const std::string& url = extents.Get(0).file().url();
  error_ = proto::create_job_error(
      "input_changed",
      fmt::format("input changed: run_id={}, which starts in path={} at offset={}, now has "
                  "record_count={} checksum={:016x}, unlike when it was first read",
                  run.run_id(), url, extents.Get(0).offset_bytes(), run.record_count(),
                  run.checksum()),
      url);
  error_->set_worker(worker.get_id());
  error_->set_retryable(false);
}

void MapStage::handle_run_lost(const Worker& worker, uint32_t run_id, const std::string& reason) {
  if (run_id >= run_count_ || !runs_.remove_copy(run_id, worker.index)) return;
  const std::string message =
      fmt::format("run_id={} worker_id={}: {}", run_id, worker.get_id(), reason);
  context_.record_event(job_, "run_lost", message);
  tasks_.record_failure(worker.index, run_id);
  const int accepted_count = job_.accepted_files_size();
  if (std::exchange(last_accepted_count_, accepted_count) != accepted_count) loss_counts_.clear();
  if (++loss_counts_[run_id] < kMaxLossesPerRun) return;
  error_ = proto::create_job_error(
      "scratch_failed", fmt::format("scratch lost a run {} times: {}", kMaxLossesPerRun, message),
      worker.hello.scratch_path());
  error_->set_worker(worker.get_id());
}

void MapStage::set_runs_required(bool required) {
  if (std::exchange(runs_required_, required) == required) return;
  for (uint32_t run_id = 0; run_id < run_count_; ++run_id) update_needed_map(run_id);
}

void MapStage::update_needed_map(uint32_t run_id) {
  const bool is_needed = runs_required_ && !runs_.has_healthy_copy(run_id);
  if (is_needed && runs_.find_best_holder(run_id)) {
    if (!active_copies_.contains(run_id)) queued_copies_.insert(run_id);
    return;
  }
  queued_copies_.erase(run_id);
  active_copies_.erase(run_id);
  tasks_.set_needed(run_id, is_needed);
}

void MapStage::update_needed_maps() {
  for (const uint32_t run_id : runs_.take_changed_runs()) update_needed_map(run_id);
  const size_t max_copy_count = std::max<size_t>(4, workers_.get_connected_count() / 4);
  while (!queued_copies_.empty() && active_copies_.size() < max_copy_count) {
    const uint32_t run_id = queued_copies_.extract(queued_copies_.begin()).value();
    active_copies_.insert(run_id);
    tasks_.set_needed(run_id, true);
  }
}

}  // namespace rangesort::scheduler
