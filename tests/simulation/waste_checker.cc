#include "waste_checker.h"

#include <numeric>

#include "model_task.h"
#include "partition/external_runs.h"
#include "partition/splits.h"
#include "proto/persistent_state.h"

namespace rangesort::simulation {
namespace {

// The documented limits. They are not taken from the scheduler, so that a change there is noticed.
constexpr uint64_t kOptionalPercent = 5;
constexpr uint64_t kMinOptionalTaskCount = 2;

uint64_t get_range_bytes(const proto::Range& range) {
  uint64_t record_count = 0;
  for (const proto::Window& window : range.windows()) record_count += window.unit_count();
  return record_count * kRecordSize;
}

bool has_same_leader(const std::string& attempt_id, const std::string& other_id) {
  return other_id.starts_with(attempt_id.substr(0, attempt_id.find('-')));
}

std::set<uint64_t> list_segment_runs(const proto::MapTask& map) {
  std::set<uint64_t> names(map.expected_run_names().begin(), map.expected_run_names().end());
  for (const uint64_t name : map.skipped_run_names()) names.erase(name);
  return names;
}

}  // namespace

bool needs_key_below(const proto::JobRecord& job, const std::string& key) {
  for (int index = 0; index < job.ranges_size(); ++index) {
    if (!job.accepted_files().contains(index) &&
        job.ranges(index).windows(0).interval().lower().key() < key) {
      return true;
    }
  }
  return !proto::is_sealed(job) && !key.empty();
}

void WasteChecker::TaskHistory::record_loss(LostRuns runs) {
  ++loss_count;
  lost_runs.push_back(std::move(runs));
}

void WasteChecker::TaskHistory::match_lost_runs(const proto::Task& task,
                                                const proto::MappedSplit& result) {
  const proto::MapTask& map = task.map();
  const std::string& attempt_id = task.attempt().attempt_id();
  const bool follows_segment = std::exchange(is_last_attempt_segment, proto::is_segment(map));
  if (!proto::is_segment(map)) {
    // A new leader has no run starts, so it reads the whole split instead of adopting segments.
    const bool continues_recovery =
        std::ranges::any_of(unfinished_segment_ids,
                            [&](const auto& id) { return !has_same_leader(attempt_id, id); }) ||
        std::ranges::any_of(lost_runs, [&](const LostRuns& lost) {
          return follows_segment && std::ranges::any_of(lost.names, [&](uint64_t name) {
                   return std::ranges::count(map.skipped_run_names(), name) == 0;
                 });
        });
    if (continues_recovery && attempt_count > loss_count) ++loss_count;
    unfinished_segment_ids.clear();
    std::erase_if(lost_runs, [](const LostRuns& lost) { return lost.is_divided; });
    if (!lost_runs.empty()) lost_runs.erase(lost_runs.begin());
    return;
  }
  unfinished_segment_ids.insert(attempt_id);
  for (LostRuns& lost : lost_runs) {
    if (std::exchange(lost.is_whole_split, false)) {
      for (const proto::RunSummary& run : result.runs()) lost.names.insert(run.name());
    }
    size_t count = 0;
    for (const uint64_t name : list_segment_runs(map)) count += lost.names.erase(name);
    if (count == 0) continue;
    if (std::exchange(lost.is_divided, true) || attempt_count > loss_count) ++loss_count;
    return;
  }
}

uint64_t WasteChecker::TaskHistory::count_optional_attempts() const {
  return attempt_count - std::min(attempt_count, 1 + loss_count);
}

uint64_t WasteChecker::TaskHistory::get_optional_bytes() const {
  const auto begin = optional_attempt_bytes.begin();
  return std::reduce(begin, begin + static_cast<ptrdiff_t>(count_optional_attempts()));
}

void WasteChecker::TaskHistory::record_outdated_result() {
  if (attempt_count > 0 && !std::exchange(is_last_attempt_lost, true)) ++loss_count;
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
      totals.unexplained_rerun_count +=
          task.rerun_count - std::min(task.rerun_count, task.explained_rerun_count);
      totals.reexecuted_bytes +=
          std::reduce(task.attempt_bytes.begin() + 1, task.attempt_bytes.end());
      totals.optional_bytes += task.get_optional_bytes();
    }
  }
  return totals;
}

void WasteChecker::handle_assignment(Node node, const proto::Task& task,
                                     const proto::PersistentState& state) {
  const proto::Attempt& attempt = task.attempt();
  if (attempt.kind() != proto::MAP_TASK && !task.has_reduce()) return;
  const proto::JobRecord& record = *proto::find_job(state, attempt.job_id());
  const TaskKey key = {attempt.kind(), task.has_map() ? task.map().split_id() : attempt.index()};
  if (std::exchange(job_ids_[record.run_set_id()], attempt.job_id()) != attempt.job_id()) {
    world_.losses.record_inherited_losses(record.run_set_id());
  }
  attempts_[attempt.attempt_id()] = {attempt.job_id(), key, list_segment_runs(task.map())};
  JobHistory& job = jobs_[attempt.job_id()];
  if (task.has_map()) handle_map(task, record, job);
  TaskHistory& history = job.tasks[key];
  world_.checker.check_condition(
      !needs_key_below(record, task.map().min_key()),
      "a map omits records of an unaccepted range:", attempt.attempt_id());
  if (!history.deleted_partial_names.empty())
    history.record_loss({std::exchange(history.deleted_partial_names, {})});
  if (history.attempt_count > history.loss_count || proto::is_segment(task.map()))
    world_.losses.handle_repeated_assignment();
  if (task.has_reduce()) history.attempt_bytes.push_back(get_range_bytes(task.reduce().range()));
  job.input_bytes = std::max(job.input_bytes, record.input_bytes());
  history.optional_attempt_bytes.resize(history.count_optional_attempts());
  if (const auto result = record.mapped_splits().find(key.second);
      task.has_map() && result != record.mapped_splits().end()) {
    history.match_lost_runs(task, result->second);
  }
  ++history.attempt_count;
  if (history.count_optional_attempts() > history.optional_attempt_bytes.size())
    history.optional_attempt_bytes.push_back(history.attempt_bytes.back());
  history.node = node;
  history.session_end_count = session_end_counts_[node];
  history.last_attempt_id = attempt.attempt_id();
  history.is_last_attempt_lost = false;
  if (history.get_optional_bytes() > 0) {
    world_.record_event("repeated_without_loss",
                        fmt::format("kind={} index={} node={} size_bytes={} logged_bytes={}",
                                    proto::TaskKind_Name(attempt.kind()), attempt.index(), node,
                                    history.attempt_bytes.back(), record.optional_bytes()));
    optional_attempt_ids_.insert(attempt.attempt_id());
    check_budget(job, attempt);
  }
}

void WasteChecker::handle_map(const proto::Task& task, const proto::JobRecord& record,
                              JobHistory& job) {
  const proto::MapTask& map = task.map();
  TaskHistory& history = job.tasks[{proto::MAP_TASK, map.split_id()}];
  std::vector<std::string> versions;
  uint32_t modification_count = 0;
  uint64_t size_bytes = 0;
  for (const proto::Extent& extent : map.extents()) {
    versions.push_back(extent.file().version());
    modification_count += modification_counts_[extent.file().url()];
    size_bytes += world_.input.get_records(extent, versions.back()).size() * kRecordSize;
  }
  job.largest_task_bytes = std::max(job.largest_task_bytes, size_bytes);
  const auto result = record.mapped_splits().find(map.split_id());
  const bool has_result = result != record.mapped_splits().end();
  if (has_result && world_.has_only_preemptions) {
    for (const proto::RunSummary& run : result->second.runs()) {
      const bool is_stored =
          std::ranges::count(map.skipped_run_names(), run.name()) == 0 &&
          (!proto::is_segment(map) || std::ranges::count(map.expected_run_names(), run.name()) > 0);
      world_.checker.check_condition(
          !is_stored || !record.run_objects().contains(run.name()),
          "I6: a map recomputes a run that has an object:", task.attempt().attempt_id());
    }
  }
  const bool is_mapped = has_result && result->second.version_hash() == map.version_hash();
  history.attempt_bytes.push_back(size_bytes);
  if (has_result) ++history.rerun_count;
  if (has_result && !is_mapped && !proto::is_sealed(record)) ++history.explained_rerun_count;
  if (proto::is_segment(map)) return;
  const bool has_other_session =
      session_end_counts_[history.node] != history.session_end_count ||
      !has_same_leader(task.attempt().attempt_id(), history.last_attempt_id);
  // That result ended with its session, before it was logged.
  if (std::exchange(history.unstored_version_hash, std::nullopt) == map.version_hash() &&
      !is_mapped && has_other_session) {
    ++history.loss_count;
  }
  if (map.ignores_versions()) history.unstored_version_hash = map.version_hash();
  // The earlier attempts are lost if they read other versions, or other content under them.
  const auto split = std::ranges::find(record.splits(), map.split_id(), &proto::Split::id);
  versions.push_back(std::to_string(std::min(split->reread_count(), modification_count)));
  // A late submission may pin an earlier version again, whose first request then fails.
  const bool has_switched = std::exchange(history.last_versions, versions) != versions;
  if (history.attempted_versions.insert(std::move(versions)).second ||
      (has_switched && !map.ignores_versions() && world_.input.has_other_version(map.extents()))) {
    history.record_outdated_result();
  }
}

void WasteChecker::check_budget(const JobHistory& job, const proto::Attempt& attempt) {
  uint64_t optional_bytes = 0;
  for (const auto& [key, task] : job.tasks) optional_bytes += task.get_optional_bytes();
  const uint64_t budget_bytes = std::max(job.input_bytes * kOptionalPercent / 100,
                                         kMinOptionalTaskCount * job.largest_task_bytes);
  if (optional_bytes <= budget_bytes) return;
  world_.checker.check_limit(false,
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
  const AttemptHistory& failed = attempts_.at(attempt_id);
  const TaskHistory& history = jobs_[failed.job_id].tasks[failed.key];
  const auto is_original = [&](const ModelTask& task) {
    const auto other = attempts_.find(task.get_task().attempt().attempt_id());
    return !task.is_aborted() && other != attempts_.end() && other->second.key == failed.key &&
           other->second.job_id == failed.job_id && !optional_attempt_ids_.contains(other->first);
  };
  // Any loss but that of the failed attempt may have made it necessary.
  const bool has_original =
      history.loss_count == 1 && std::ranges::any_of(world_.workers, [&](const auto& worker) {
        return (failed.key.first == proto::MAP_TASK &&
                worker->get_disk().has_split(failed.key.second)) ||
               std::ranges::any_of(worker->get_tasks(), is_original);
      });
  world_.checker.check_condition(!has_original, "I8: optional work failed a job:", error.message());
}

void WasteChecker::handle_record(const proto::LogRecord& record,
                                 const proto::PersistentState& state) {
  const proto::JobRecord* before = proto::find_job(state, record.job_id());
  if (before == nullptr) return;
  JobHistory& job = jobs_[record.job_id()];
  if (record.has_seal()) handle_seal(record.seal(), *before, job);
  if (record.request_change().discards_plan()) job.sealed_content.clear();
  const proto::PinnedInputs inputs(*before);
  for (const proto::Split& split : record.plan_change().added_splits()) {
    job.largest_task_bytes =
        std::max(job.largest_task_bytes, sum_bytes(partition::get_split_extents(inputs, split)));
  }
  for (const uint32_t index : record.revocation().range_indexes()) {
    ++job.tasks[{proto::REDUCE_TASK, index}].loss_count;
  }
  if (record.event().type() == "runs_spread") {
    world_.losses.record_spread_runs(*before);
  }
  if (record.event().type() == "runs_evicted" && before->state() == proto::FAILED) {
    world_.losses.record_evicted_runs(before->run_set_id());
  }
  if (record.state_change().state() == proto::FAILED) check_failure(record.state_change().error());
}

// Other runs or another plan give other ranges. The maps of unchanged files are not lost with them.
void WasteChecker::handle_seal(const proto::Seal& seal, const proto::JobRecord& record,
                               JobHistory& job) {
  for (const proto::Range& range : seal.ranges()) {
    job.largest_task_bytes = std::max(job.largest_task_bytes, get_range_bytes(range));
  }
  std::vector<uint64_t> content;
  for (const proto::Split& split : record.splits()) {
    content.push_back(split.id());
    const proto::MappedSplit result = proto::unpack_contents(record.mapped_splits().at(split.id()));
    for (const auto& extent : result.contents()) {
      content.push_back(extent.digest().ordered_checksum());
    }
  }
  for (const partition::ExternalRun& run : partition::list_external_runs(record)) {
    content.push_back(run.name);
  }
  if (std::exchange(job.sealed_content, content) == content) return;
  for (auto& [key, task] : job.tasks) {
    if (key.first == proto::REDUCE_TASK) task.record_outdated_result();
  }
}

void WasteChecker::record_dropped_split(const std::string& job_id, uint64_t split_id) {
  jobs_[job_id].tasks[{proto::MAP_TASK, split_id}].record_outdated_result();
}

void WasteChecker::handle_state_rollback() {
  for (auto& [job_id, job] : jobs_) job.tasks.clear();
  optional_attempt_ids_.clear();
}

void WasteChecker::handle_result(Node node, const proto::TaskResult& result) {
  const proto::Attempt& attempt = result.attempt();
  if (result.has_failure() && result.failure().cause() != proto::TaskFailure::ABORTED) {
    record_loss(attempt);
  }
  if (attempt.kind() != proto::MAP_TASK || result.has_failure()) return;
  if (!result.has_split()) {
    jobs_[attempt.job_id()]
        .tasks[attempts_.at(attempt.attempt_id()).key]
        .unfinished_segment_ids.erase(attempt.attempt_id());
    return;
  }
  const proto::MappedSplit& split = result.split();
  TaskHistory& task = jobs_[attempt.job_id()].tasks[{proto::MAP_TASK, split.split_id()}];
  if (split.runs().empty() || split.runs().rbegin()->stored_bytes() == 0 ||
      result.stored_runs().rbegin()->has_object()) {
    task.unstored_version_hash = split.version_hash();
  } else if (world_.losses.has_lost_runs(node)) {
    // What is lost is its run, which the map of a later version with equal content skips.
    task.is_last_attempt_lost = false;
  }
}

void WasteChecker::handle_stored_run(const proto::StoredRun& run) {
  split_ids_[run.name()] = run.split_id();
}

void WasteChecker::record_insufficient_copy(const std::string& job_id, uint64_t name) {
  jobs_[job_id].tasks[{proto::MAP_TASK, split_ids_.at(name)}].deleted_partial_names.insert(name);
}

void WasteChecker::record_run_losses(uint64_t run_set_id, const std::vector<uint64_t>& names) {
  const auto job_id = job_ids_.find(run_set_id);
  if (job_id == job_ids_.end()) return;
  std::map<uint64_t, LostRuns> losses;  // By split id.
  for (const uint64_t name : names) losses[split_ids_.at(name)].names.insert(name);
  for (auto& [split_id, runs] : losses)
    jobs_[job_id->second].tasks[{proto::MAP_TASK, split_id}].record_loss(std::move(runs));
}

void WasteChecker::record_run_deletion(uint64_t run_set_id, uint64_t name) {
  record_run_losses(run_set_id, {name});
  const auto job_id = job_ids_.find(run_set_id);
  if (job_id != job_ids_.end())
    ++jobs_[job_id->second].tasks[{proto::MAP_TASK, split_ids_.at(name)}].explained_rerun_count;
}

void WasteChecker::record_slow_copies(uint64_t run_set_id,
                                      const std::map<uint64_t, RunPointer>& runs) {
  const auto job_id = job_ids_.find(run_set_id);
  if (job_id == job_ids_.end()) return;
  std::vector<uint64_t> names;
  for (const auto& [name, run] : runs) {
    TaskHistory& task = jobs_[job_id->second].tasks[{proto::MAP_TASK, run->description.split_id()}];
    if (task.slow_copies.insert(run).second) names.push_back(name);
  }
  record_run_losses(run_set_id, names);
}

void WasteChecker::record_modification(const proto::Task& task) {
  record_loss(task.attempt());  // No coordinator accepts its result.
  for (const proto::Extent& extent : task.map().extents())
    ++modification_counts_[extent.file().url()];
}

void WasteChecker::record_loss(const proto::Attempt& attempt) {
  const auto history = attempts_.find(attempt.attempt_id());
  if (history == attempts_.end()) return;
  TaskHistory& task = jobs_[attempt.job_id()].tasks[history->second.key];
  const std::set<uint64_t>& names = history->second.segment_run_names;
  task.record_loss({names, /*is_whole_split=*/names.empty()});
  if (task.explained_rerun_count > 0) ++task.explained_rerun_count;
  if (attempt.attempt_id() == task.last_attempt_id) task.is_last_attempt_lost = true;
}

}  // namespace rangesort::simulation
