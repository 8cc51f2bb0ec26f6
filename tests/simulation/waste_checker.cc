#include "waste_checker.h"

#include "model_task.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

// The documented limits. They are not taken from the scheduler, so that a change there is noticed.
constexpr uint64_t kOptionalPercent = 5;
constexpr uint64_t kMinOptionalTaskCount = 2;

uint64_t get_range_bytes(const proto::Range& range) {
  uint64_t record_count = 0;
  for (const proto::Window& window : range.windows()) record_count += window.record_count();
  return record_count * kRecordSize;
}

}  // namespace

uint64_t WasteChecker::TaskHistory::get_optional_bytes() const {
  return size_bytes * (attempt_count - std::min(attempt_count, 1 + loss_count));
}

WasteChecker::Totals WasteChecker::compute_totals() const {
  Totals totals;
  for (const auto& [job_id, job] : jobs_) {
    for (const auto& [key, task] : job.tasks) {
      if (task.attempt_count == 0) continue;
      const bool is_map = key.first == proto::MAP_TASK;
      ++(is_map ? totals.map_count : totals.reduce_count);
      (is_map ? totals.map_attempt_count : totals.reduce_attempt_count) += task.attempt_count;
      totals.map_rerun_count += task.rerun_count;
      totals.reexecuted_bytes += task.size_bytes * (task.attempt_count - 1);
      totals.optional_bytes += task.get_optional_bytes();
    }
  }
  return totals;
}

void WasteChecker::handle_assignment(Node node, const proto::Task& task,
                                     const proto::PersistentState& state) {
  if (!task.has_map() && !task.has_reduce()) return;
  const proto::Attempt& attempt = task.attempt();
  const proto::JobRecord& record = *proto::find_job(state, attempt.job_id());
  plan_job_ids_[record.partitioning().plan_hash()] = attempt.job_id();
  attempts_[attempt.attempt_id()] = attempt;
  JobHistory& job = jobs_[attempt.job_id()];
  TaskHistory& history = job.tasks[{attempt.kind(), attempt.index()}];
  history.size_bytes =
      task.has_map() ? sum_bytes(task.map().extents()) : get_range_bytes(task.reduce().range());
  if (task.has_map()) {
    if (record.runs().contains(attempt.index())) ++history.rerun_count;
    // The earlier attempts are lost if they read other versions and logged no run.
    std::vector<std::string> versions;
    for (const proto::Extent& extent : task.map().extents())
      versions.push_back(extent.file().version());
    if (history.attempted_versions.insert(std::move(versions)).second &&
        !record.runs().contains(attempt.index()) && history.attempt_count > history.loss_count) {
      ++history.loss_count;
    }
  }
  job.input_bytes = record.input_bytes();
  ++history.attempt_count;
  if (history.get_optional_bytes() > 0) {
    world_.record_event("repeated_without_loss",
                        fmt::format("kind={} index={} node={} logged_optional_bytes={}",
                                    proto::TaskKind_Name(attempt.kind()), attempt.index(), node,
                                    record.optional_bytes()));
    optional_attempt_ids_.insert(attempt.attempt_id());
    check_budget(job, attempt);
  }
}

void WasteChecker::check_budget(const JobHistory& job, const proto::Attempt& attempt) {
  uint64_t optional_bytes = 0;
  for (const auto& [key, task] : job.tasks) optional_bytes += task.get_optional_bytes();
  const uint64_t budget_bytes = std::max(job.input_bytes * kOptionalPercent / 100,
                                         kMinOptionalTaskCount * job.largest_task_bytes);
  if (optional_bytes <= budget_bytes) return;
  world_.checker.check_condition(false,
                                 "I6: re-executed work exceeds lost work by more than the budget:",
                                 fmt::format("optional_bytes={} budget_bytes={} attempt_id={}",
                                             optional_bytes, budget_bytes, attempt.attempt_id()));
}

// The attempt that a job's error names was optional if some worker has its result, or has been
// computing it since before.
void WasteChecker::check_failure(const proto::JobError& error) {
  constexpr std::string_view kPrefix = "attempt_id=";
  const size_t position = error.message().rfind(kPrefix);
  if (position == std::string::npos) return;
  const std::string attempt_id = error.message().substr(position + kPrefix.size());
  if (!optional_attempt_ids_.contains(attempt_id)) return;
  const proto::Attempt& failed = attempts_.at(attempt_id);
  const TaskHistory& history = jobs_[failed.job_id()].tasks[{failed.kind(), failed.index()}];
  const auto is_original = [&](const ModelTask& task) {
    const proto::Attempt& attempt = task.get_task().attempt();
    return !task.is_aborted() && attempt.kind() == failed.kind() &&
           attempt.index() == failed.index() && attempt.job_id() == failed.job_id() &&
           !optional_attempt_ids_.contains(attempt.attempt_id());
  };
  // Any loss but that of the failed attempt may have made it necessary.
  const bool has_original =
      history.loss_count == 1 && std::ranges::any_of(world_.workers, [&](const auto& worker) {
        return worker->get_disk().has_run(failed) ||
               std::ranges::any_of(worker->get_tasks(), is_original);
      });
  world_.checker.check_condition(!has_original, "I8: optional work failed a job:", error.message());
}

void WasteChecker::handle_record(const proto::LogRecord& record) {
  const std::string& job_id = record.job().job_id();
  // Running maps are aborted, and another plan may follow.
  if (record.job().size_state() == proto::SIZE_MISSTATED || record.discards_plan())
    jobs_[job_id].tasks.clear();
  for (const proto::Range& range : record.job().ranges()) {
    uint64_t& largest_bytes = jobs_[job_id].largest_task_bytes;
    largest_bytes = std::max(largest_bytes, get_range_bytes(range));
  }
  uint64_t split_start = 0;
  for (const uint64_t split_end : record.job().plan().split_ends()) {
    uint64_t& largest_bytes = jobs_[job_id].largest_task_bytes;
    largest_bytes =
        std::max(largest_bytes, (split_end - std::exchange(split_start, split_end)) * kRecordSize);
  }
  for (const uint32_t index : record.revoked_range_indexes()) {
    ++jobs_[job_id].tasks[{proto::REDUCE_TASK, index}].loss_count;
  }
  if (record.job().state() == proto::FAILED) check_failure(record.job().error());
}

void WasteChecker::handle_state_rollback() {
  for (auto& [job_id, job] : jobs_) job.tasks.clear();
  optional_attempt_ids_.clear();
}

void WasteChecker::handle_result(const proto::TaskResult& result) {
  const proto::Attempt& attempt = result.attempt();
  if (result.has_failure() && result.failure().cause() != proto::TaskFailure::ABORTED) {
    record_loss(attempt);
  }
}

void WasteChecker::record_run_loss(uint64_t plan_hash, uint32_t run_id) {
  const auto job_id = plan_job_ids_.find(plan_hash);
  if (job_id != plan_job_ids_.end())
    ++jobs_[job_id->second].tasks[{proto::MAP_TASK, run_id}].loss_count;
}

void WasteChecker::record_loss(const proto::Attempt& attempt) {
  if (!attempts_.contains(attempt.attempt_id())) return;
  ++jobs_[attempt.job_id()].tasks[{attempt.kind(), attempt.index()}].loss_count;
}

}  // namespace rangesort::simulation
