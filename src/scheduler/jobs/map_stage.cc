#include "scheduler/jobs/map_stage.h"

#include <algorithm>

#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "proto/record_sizes.h"
#include "scheduler/jobs/input_reconciliation.h"
#include "scheduler/jobs/map_messages.h"
#include "scheduler/jobs/plan_stage.h"
#include "scheduler/jobs/run_eviction.h"

namespace rangesort::scheduler {
namespace {

using Failure = proto::TaskFailure;

// Bounds the number of runs into which a shortage divides one of the full size.
constexpr uint64_t kMaxRunDivisor = 32;
// The stored size of a run beyond that of its records, with room for its index.
constexpr double kMaxStoredRatio = 1.1;

// The first heartbeats of a new process precede its first probe, and report that as late.
bool has_late_probe(const Context& context, const Worker& worker) {
  return context.get_now() - worker.join_time < kPolicy.serving_window
             ? worker.hello.is_scratch_probe_late()
             : worker.heartbeat.is_scratch_probe_late();
}

}  // namespace

MapStage::MapStage(ExecutionContext& job, const FailuresByTaskHash& input_failures,
                   bool has_new_cuts)
    : job_(job),
      runs_(job.context, job.cluster),
      catalog_(job, runs_),
      tasks_(job.context, job.cluster, catalog_.get_split_count(), create_policy()),
      recovery_(job, runs_, catalog_, storage_, spreader_, tasks_),
      task_states_(catalog_.get_split_count()),
      cuts_(job, has_new_cuts) {
  if (proto::is_sealed(job.job)) runs_.set_ranks(partition::rank_runs(job.job));
  for (const Worker& worker : job.cluster.workers.get_workers()) {
    if (worker.is_connected()) handle_worker_joined(job.cluster.workers.get_worker(worker.index));
  }
  cuts_.start_distribution();
  for (uint32_t index = 0; index < catalog_.get_split_count(); ++index) {
    const uint64_t task_hash = compute_task_hash(index);
    indexes_by_task_hash_[task_hash] = index;
    if (input_failures.contains(task_hash)) input_failures_[index] = input_failures.at(task_hash);
    update_need(index);
  }
  update_compression();
}

TaskSet::Policy MapStage::create_policy() {
  return {
      .job_id = job_.job.job_id(),
      .kind = proto::MAP_TASK,
      .memory = {job_.job.plan().slot_bytes()},
      .fill_task = [this](proto::Task& task) { fill_task(task); },
      .rate_worker = [this](const Worker& worker,
                            uint32_t index) { return rate_worker(worker, index); },
      // Each window costs one request per holder. But once reducers wait, a spare worker is
      // better: it starts at once, whereas a reducer first finishes its upload.
      .occupies_host_cpus =
          [this](const Worker& worker) {
            return job_.job.phase() != proto::REDUCE &&
                   worker.heartbeat.scratch_free_bytes() >= get_run_bytes(0);
          },
      // Reducers wait for the last rerun, which would be one of the slowest host's equal share.
      .limits_host_cpus = [this] { return job_.job.phase() == proto::REDUCE; },
      .handle_start =
          [this](Attempt& attempt, bool is_backup) {
            const uint32_t index = attempt.identity.index();
            const bool is_rerun = job_.job.mapped_splits().contains(get_entry(index).split.id());
            job_.statistics.record_start(attempt, is_rerun, is_backup);
            cuts_.handle_map_start(attempt.worker_index);
            if (is_rerun || is_backup) attempt.repeated_bytes = get_task_bytes(index);
            if (is_long_stream(index)) attempt.spare_bytes = attempt.memory.memory_bytes;
            if (insufficient_free_bytes_.contains(attempt.worker_index)) {
              record_insufficient_scratch(attempt.worker_index);
            }
          },
      .try_charge_budget =
          [this](uint32_t index, bool is_trial) {
            if (!get_entry(index).is_size_estimated)
              return job_.budget.try_charge(get_task_bytes(index), is_trial);
            return job_.budget.try_charge_unknown_size(index, is_trial,
                                                       tasks_.runs_on_degraded_worker(index));
          },
      // A stream is one map, however large it is.
      .get_relative_size =
          [this](uint32_t index) {
            const uint64_t median_bytes =
                catalog_.get_entry(catalog_.get_split_count() / 2).size_bytes;
            return std::max(1.0, 1.0 * get_task_bytes(index) / std::max<uint64_t>(median_bytes, 1));
          }};
}

uint32_t MapStage::get_split_index(uint32_t task_index) const {
  const RunRecovery::SegmentTask* task = recovery_.find_segment_task(task_index);
  return task == nullptr ? task_index : task->split_index;
}

uint64_t MapStage::get_task_bytes(uint32_t task_index) const {
  const RunRecovery::SegmentTask* task = recovery_.find_segment_task(task_index);
  return task == nullptr ? get_entry(task_index).size_bytes : task->segment.size_bytes;
}

const std::vector<RunName>& MapStage::get_missing_names(uint32_t task_index) const {
  const RunRecovery::SegmentTask* task = recovery_.find_segment_task(task_index);
  return task == nullptr ? task_states_[task_index].missing_names : task->missing_names;
}

uint64_t MapStage::compute_task_hash(uint32_t index) const {
  const RunCatalog::Entry& entry = catalog_.get_entry(index);
  return compute_map_hash(job_.job.request(), entry.split.id(), entry.version_hash);
}

std::optional<uint32_t> MapStage::find_task(const proto::Attempt& identity) const {
  const auto match = indexes_by_task_hash_.find(identity.task_hash());
  return match == indexes_by_task_hash_.end() ? recovery_.find_task_by_hash(identity.task_hash())
                                              : match->second;
}

void MapStage::fill_task(proto::Task& task) const {
  const uint32_t task_index = task.attempt().index();
  const uint32_t index = get_split_index(task_index);
  const RunCatalog::Entry& entry = catalog_.get_entry(index);
  task.mutable_attempt()->set_task_hash(compute_task_hash(index));
  proto::MapTask& map = *task.mutable_map();
  map = create_map_task(job_.job, entry.split, catalog_.get_extents(index));
  map.set_version_hash(entry.version_hash);
  map.set_ignores_versions(proto::is_sealed(job_.job));
  if (!storage_.needs_whole_copies()) map.set_min_key(catalog_.choose_min_key());
  map.set_run_directory_url(storage_.choose_map_directory());
  if (!proto::is_sealed(job_.job)) {
    map.set_largest_split_factor(static_cast<float>(catalog_.get_entry(0).size_bytes) /
                                 static_cast<float>(std::max<uint64_t>(entry.size_bytes, 1)));
  }
  map.set_scratch_load(scratch_load_);
  map.set_checks_input_if_full(checks_input_if_full(index));
  for (const std::string& url : task_states_[index].reference_urls) map.add_reference_urls(url);
  const auto skip_if_stored = [&](RunName name) {
    // Its disk may be found slow within seconds, and the split would then be read once more.
    const std::optional<WorkerIndex> holder = runs_.find_best_holder(name);
    if (!entry.is_mapped && holder &&
        has_late_probe(job_.context, job_.cluster.workers.get_worker(*holder)))
      return;
    if (!std::ranges::binary_search(get_missing_names(task_index), name)) {
      map.add_skipped_run_names(name);
    }
  };
  if (const RunRecovery::SegmentTask* segment_task = recovery_.find_segment_task(task_index)) {
    task.mutable_attempt()->set_task_hash(segment_task->task_hash);
    restrict_to_segment(segment_task->segment, map);
    std::ranges::for_each(segment_task->segment.run_names, skip_if_stored);
  } else {
    for (const auto& [name, stored_bytes] : entry.stored_bytes_by_run) skip_if_stored(name);
  }
}

// Such a map would end last, unless it reads its next run while it sorts the previous one. See
// journal/long-streams.md.
bool MapStage::is_long_stream(uint32_t index) const {
  const uint64_t size_bytes = get_task_bytes(index);
  if (proto::is_sealed(job_.job) || size_bytes <= get_run_bytes(index)) return false;
  uint64_t thread_count = 0;
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (worker.is_connected()) thread_count += worker.hello.thread_count();
  }
  return size_bytes * thread_count > job_.job.input_bytes();
}

uint64_t MapStage::get_run_bytes(uint32_t index) const {
  return std::min(get_task_bytes(index),
                  get_entry(index).split.run_record_count() * job_.format.get_unit_size());
}

Rating MapStage::rate_worker(const Worker& worker, uint32_t index) const {
  const Task& task = task_states_[get_split_index(index)];
  const std::set<RunName>& held_names = runs_.get_runs_on(worker.index);
  if (!has_memory_for_plan(worker, job_.job.plan()) || tasks_.lacks_arena(worker, index) ||
      (get_entry(index).is_mapped &&
       std::ranges::all_of(get_missing_names(index),
                           [&](RunName name) { return held_names.contains(name); }))) {
    return Rating::kUnable;
  }
  const Health& health = job_.cluster.health.get_health(worker.index);
  // The new run would be lost from the start, and its map would run again.
  if (health.runs == Availability::kLost) return Rating::kSuspended;
  if (must_wait_for_scratch(worker, index)) return Rating::kSuspended;
  if (health.runs == Availability::kAtRisk || job_.cluster.workers.has_unroutable_address(worker) ||
      job_.cluster.health.get_serving().is_probe_hung(worker.index)) {
    return Rating::kLastResort;
  }
  const uint64_t running_count = std::ranges::count_if(
      job_.cluster.attempts.get_attempts_on(worker.index),
      [](const Attempt* attempt) { return attempt->identity.kind() == proto::MAP_TASK; });
  const bool lacks_scratch =
      worker.heartbeat.scratch_free_bytes() < (running_count + 1) * get_run_bytes(index);
  const bool is_repeated = !get_entry(index).stored_bytes_by_run.empty();
  const bool is_avoided =
      lacks_scratch || (is_repeated && has_late_probe(job_.context, worker)) ||
      task.unreadable_host_indexes.contains(worker.host_index) || spreader_.is_source(worker) ||
      (get_entry(index).is_mapped && job_.cluster.health.is_host_degraded(worker.host_index));
  return is_avoided ? Rating::kAvoided : Rating::kPreferred;
}

// A run may compress, so a worker that reports too little space tries it, but one map at a time:
// two that fit only singly would fail each other on every retry. Once a map fits nowhere, it tries
// again only with more space, or before the job fails.
bool MapStage::must_wait_for_scratch(const Worker& worker, uint32_t index) const {
  if (!insufficient_free_bytes_.contains(worker.index) &&
      !storage_.choose_map_directory().empty()) {
    return false;
  }
  uint64_t running_bytes = 0;
  for (const Attempt* attempt : job_.cluster.attempts.get_attempts_on(worker.index)) {
    if (job_.is_map_attempt(attempt->identity) && !attempt->is_stalled && !attempt->is_aborted()) {
      running_bytes += get_run_bytes(attempt->identity.index());
    }
  }
  const uint64_t free_bytes = worker.heartbeat.scratch_free_bytes();
  if (free_bytes >= running_bytes + get_run_bytes(index)) return false;
  const auto insufficient = insufficient_free_bytes_.find(worker.index);
  return running_bytes > 0 ||
         (insufficient != insufficient_free_bytes_.end() && free_bytes <= insufficient->second &&
          job_.context.get_now() < scratch_retry_time_);
}

// Whether all present workers have proved full, while one that has just left may return.
bool MapStage::is_awaiting_departed_worker(uint32_t index) const {
  const WorkerTable& workers = job_.cluster.workers;
  return tasks_.needs_required_attempt(index) &&
         workers.has_recent_departure(&Worker::is_drained) &&
         std::ranges::all_of(workers.get_workers(), [&](const Worker& worker) {
           return !is_usable_worker(job_.cluster, worker) ||
                  (insufficient_free_bytes_.contains(worker.index) &&
                   worker.heartbeat.scratch_free_bytes() < get_run_bytes(index));
         });
}

void MapStage::record_insufficient_scratch(WorkerIndex index) {
  const Worker& worker = job_.cluster.workers.get_worker(index);
  uint64_t& free_bytes = insufficient_free_bytes_[index];
  free_bytes = std::max(free_bytes, worker.heartbeat.scratch_free_bytes());
}

void MapStage::update_compression() {
  scratch_load_ = compute_scratch_load(job_.context, job_.cluster, job_.job);
}

void MapStage::handle_tick() {
  cuts_.send_pending_cuts();
  // A slow holder may have become slower since it was first found slow.
  std::set<uint32_t> indexes;
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (job_.cluster.health.get_health(worker.index).state != HealthState::kSlow) continue;
    for (const RunName name : runs_.get_runs_on(worker.index)) {
      indexes.insert(catalog_.find_split_of_run(name).value());
    }
  }
  for (const uint32_t index : indexes) {
    if (tasks_.get_need(index) < Need::kRelocation) update_need(index);
  }
  if (tasks_.has_queued_tasks()) update_compression();
  if (is_awaiting_scratch()) {
    job_.shortage = "waiting for scratch that times out: " + inventory_error_;
    read_timeout_time_ = job_.context.get_now();
  }
  if (read_timeout_time_ &&
      job_.context.get_now() - *read_timeout_time_ > 2 * kPolicy.max_retry_delay) {
    read_timeout_time_.reset();
    if (tasks_.get_required_count() == 0) job_.shortage.clear();
  }
  check_arena_sizes();
  storage_.handle_tick();
  for (const RunName name : spreader_.select_runs()) {
    storage_.move_run(name);
    runs_.mark_changed(name);
  }
  tasks_.handle_tick();
}

void MapStage::check_arena_sizes() {
  for (const auto& [index, failure] : tasks_.get_arena_failures()) {
    const auto can_decode = [this, index = index](const Worker& worker) {
      return is_usable_worker(job_.cluster, worker) && !tasks_.lacks_arena(worker, index);
    };
    if (tasks_.needs_required_attempt(index) &&
        std::ranges::none_of(job_.cluster.workers.get_workers(), can_decode)) {
      return job_.report_shortage(proto::create_job_error(proto::ErrorCode::kPlanImpossible,
                                                          failure.message(), failure.path()),
                                  arena_timer_);
    }
  }
  if (arena_timer_.stop_timer()) job_.shortage.clear();
}

void MapStage::clear_shortage() {
  job_.shortage.clear();
  scratch_timer_.stop_timer();
  scratch_retry_time_ = {};
}

void MapStage::handle_worker_joined(Worker& worker) {
  cuts_.handle_worker_joined(worker);
  runs_.subscribe_worker(worker.index);
  if (!worker.draining) storage_.handle_worker_changed(worker);
  if (!worker.run_set_ids.insert(job_.job.run_set_id()).second) {
    inventory_deadlines_[worker.index] = job_.context.get_now() + kPolicy.inventory_timeout;
  }
}

void MapStage::handle_worker_changed(const Worker& worker) {
  runs_.handle_holder_changed(worker.index);
  storage_.handle_worker_changed(worker);
}

void MapStage::handle_worker_lost(const Worker& worker) {
  storage_.handle_worker_changed(worker);
  runs_.remove_worker(worker.index);
  inventory_deadlines_.erase(worker.index);
  incomplete_inventories_.erase(worker.index);
  split_request_indexes_.erase(worker.index);
}

// Reruns would need the same scratch, so they wait if it times out on most workers.
bool MapStage::is_awaiting_scratch() const {
  const size_t waiting_count =
      std::ranges::count_if(incomplete_inventories_, [&](const auto& entry) {
        return job_.context.get_now() - entry.second < kPolicy.hang_timeout;
      });
  return 2 * waiting_count > job_.cluster.workers.get_connected_count();
}

void MapStage::handle_inventory(const Worker& worker, const proto::RunInventory& inventory) {
  // A reply to an earlier stage does not stand for the inventory that this one awaits.
  if (inventory.is_continuation() && !split_request_indexes_.erase(worker.index)) return;
  const size_t count = catalog_.add_stored_runs(worker, inventory.runs());
  // An inventory that no assignment waited for lists only runs that were written meanwhile.
  const bool was_awaited = inventory_deadlines_.erase(worker.index) > 0;
  if (catalog_.exchange_results(worker, inventory)) {
    split_request_indexes_.insert(worker.index);
    if (was_awaited)
      inventory_deadlines_[worker.index] = job_.context.get_now() + kPolicy.inventory_timeout;
  }
  if (inventory.is_continuation()) return;
  if (was_awaited && count > 0) {
    job_.context.record_event(job_.job, "runs_adopted",
                              fmt::format("worker_id={} run_count={}", worker.get_id(), count));
  }
  if (inventory.transient_error().empty()) {
    incomplete_inventories_.erase(worker.index);
  } else if (was_awaited) {
    incomplete_inventories_.try_emplace(worker.index, job_.context.get_now());
    inventory_error_ = inventory.transient_error();
  }
}

bool MapStage::is_awaiting_runs() const {
  return job_.cluster.workers.is_awaiting_workers() || is_awaiting_scratch() ||
         std::ranges::any_of(inventory_deadlines_, [&](const auto& entry) {
           return job_.context.get_now() < entry.second &&
                  job_.cluster.health.get_health(entry.first).runs != Availability::kLost;
         });
}

void MapStage::handle_worker_message(const Worker& worker, const proto::WorkerMessage& message) {
  const proto::JobRecord& job = job_.job;
  if (job_.is_map_attempt(message.result().attempt())) {
    handle_result(worker, message.result());
  } else if (message.has_inventory() && message.inventory().run_set_id() == job.run_set_id()) {
    handle_inventory(worker, message.inventory());
  } else if (const proto::RunStorageReport& report = message.run_storage_report();
             message.has_run_storage_report() && report.run_set_id() == job.run_set_id()) {
    if (storage_.handle_report(worker, report)) {
      handle_run_lost(worker, report.run().name(), report.error());
    }
  } else if (message.has_runs_lost() && message.runs_lost().run_set_id() == job.run_set_id()) {
    for (const RunName name : message.runs_lost().run_names()) {
      if (message.runs_lost().is_transient()) {
        handle_run_timeout(worker, name, message.runs_lost().reason());
      } else {
        handle_run_lost(worker, name, message.runs_lost().reason());
      }
    }
  }
}

void MapStage::handle_result(const Worker& worker, const proto::TaskResult& result) {
  // Several maps may finish before the next heartbeat reports their runs.
  proto::Heartbeat& heartbeat = job_.cluster.workers.get_worker(worker.index).heartbeat;
  for (const proto::StoredRun& run : result.stored_runs()) {
    if (result.has_failure() || run.has_object()) break;
    const uint64_t stored_bytes = std::min(run.stored_bytes(), heartbeat.scratch_free_bytes());
    heartbeat.set_scratch_free_bytes(heartbeat.scratch_free_bytes() - stored_bytes);
    heartbeat.set_scratch_used_bytes(heartbeat.scratch_used_bytes() + stored_bytes);
  }
  if (catalog_.add_stored_runs(worker, result.stored_runs()) > 0) clear_shortage();
  if (result.has_failure() || !result.has_split() || catalog_.try_add_result(result.split()))
    return;
  const uint32_t index = catalog_.find_split(result.split().split_id()).value();
  const proto::Split& split = catalog_.get_entry(index).split;
  Failure failure;
  failure.set_cause(Failure::INPUT_CHANGED);
  failure.set_path(catalog_.get_extents(index)[0].file().url());
  failure.set_message(fmt::format(
      "input changed: path={}{} has other records from offset={} than when it was first read",
      failure.path(), split.file_count() > 1 ? " or a small file after it" : "",
      split.offset_bytes()));
  if (result.split().version_hash() == 0 || proto::is_sealed(job_.job)) {
    return handle_input_failure(index, failure);
  }
  // No listing shows such a change, and the file's other splits may hold either content.
  if (job_.try_change_input(proto::convert_to_job_error(failure, worker.get_id()))) {
    std::set<uint32_t> file_indexes;
    for (uint32_t offset = 0; offset < split.file_count(); ++offset) {
      file_indexes.insert(split.first_file_index() + offset);
    }
    reread_files(job_.context, job_.job, file_indexes);
  }
}

void MapStage::handle_success(const Attempt& attempt, const proto::TaskResult& result) {
  inherited_rerun_indexes_.erase(attempt.identity.index());
  insufficient_free_bytes_.erase(attempt.worker_index);
  failed_disk_indexes_.erase(attempt.worker_index);
  // The start of a predecessor's attempt is unknown, and a map that skips its runs only reads.
  if (result.stored_runs().empty() || !result.has_split() ||
      !attempt.identity.attempt_id().starts_with(job_.context.get_options().epoch_id)) {
    return;
  }
  Worker& worker = job_.cluster.workers.get_worker(attempt.worker_index);
  worker.recent_map_bytes /= 2;
  for (const proto::RunSummary& run : result.split().runs())
    worker.recent_map_bytes += proto::get_record_bytes(run, job_.format.get_unit_size());
  worker.recent_map_ms =
      worker.recent_map_ms / 2 + (job_.context.get_now() - attempt.start_time).count();
}

void MapStage::add_results(const std::vector<proto::MappedSplit>& results) {
  for (const proto::MappedSplit& result : results) catalog_.try_add_result(result);
}

void MapStage::handle_run_timeout(const Worker& worker, RunName name, const std::string& reason) {
  if (read_timeouts_.record_timeout(worker.index)) return handle_run_lost(worker, name, reason);
  if (!worker.heartbeat.is_scratch_probe_late()) return;
  job_.shortage = "waiting for scratch that times out: " + reason;
  read_timeout_time_ = job_.context.get_now();
}

void MapStage::handle_run_lost(const Worker& worker, RunName name, const std::string& reason) {
  if (!runs_.remove_copy(name, worker.index)) return;
  const uint32_t index = catalog_.find_split_of_run(name).value();
  recovery_.record_lost_copy(worker, name, reason);
  tasks_.record_lost_output(worker.index, index);
  update_need(index);
  if (const std::optional<uint32_t> task_index = recovery_.find_task_of_run(index, name)) {
    tasks_.record_lost_output(worker.index, *task_index);
  }
}

bool MapStage::has_other_host(uint32_t index) const {
  return std::ranges::any_of(job_.cluster.workers.get_workers(), [&](const Worker& worker) {
    return is_usable_worker(job_.cluster, worker) && !tasks_.is_hung_on(worker, index) &&
           !task_states_[index].unreadable_host_indexes.contains(worker.host_index) &&
           rate_worker(worker, index) != Rating::kUnable;
  });
}

// A stream shows only at its end that it is bad, and that the job needs no space for it.
bool MapStage::checks_input_if_full(uint32_t index) const {
  const proto::JobRequest& request = job_.job.request();
  return (request.prepare() || request.input_options().max_bad_file_count() > 0) &&
         catalog_.get_entry(index).is_size_estimated && !task_states_[index].last_shortage;
}

bool MapStage::is_checking_input() const {
  for (uint32_t index = 0; index < task_states_.size(); ++index) {
    if (checks_input_if_full(index) && tasks_.is_running(index) &&
        !tasks_.needs_required_attempt(index)) {
      return true;
    }
  }
  return false;
}

// A repaired file may start with the same runs, so they stay until their space is needed.
bool MapStage::try_delete_bad_runs() {
  bool has_deleted = false;
  for (const auto& [index, failure] : input_failures_) {
    if (failure.bad_files().empty() || catalog_.get_entry(index).is_mapped) continue;
    has_deleted |= catalog_.try_delete_provisional_runs(index);
  }
  return has_deleted;
}

// If the workers together have space for the waiting maps, halves the raw splits that fit on none.
// A split with an earlier result stays, since ranges may depend on its run.
bool MapStage::try_halve_splits() {
  const proto::JobRecord& job = job_.job;
  const FreeScratch scratch = compute_free_scratch(job_.cluster, job.plan(), failed_disk_indexes_);
  uint64_t waiting_bytes = 0;
  std::set<uint64_t> split_ids;
  for (uint32_t index = 0; index < catalog_.get_split_count(); ++index) {
    if (!tasks_.needs_required_attempt(index)) continue;
    const RunCatalog::Entry& entry = catalog_.get_entry(index);
    waiting_bytes += entry.size_bytes;
    const uint64_t half_count = entry.size_bytes / job_.format.get_unit_size() / 2;
    if (!entry.is_size_estimated && !job.mapped_splits().contains(entry.split.id()) &&
        half_count > entry.split.run_record_count() / kMaxRunDivisor &&
        kMaxStoredRatio * entry.size_bytes > scratch.max_disk_bytes) {
      const partition::Extents extents = catalog_.get_extents(index);
      if (extents.size() == 1 && !partition::is_divisible(job.request(), extents[0].file()))
        continue;
      split_ids.insert(entry.split.id());
    }
  }
  if (split_ids.empty() || scratch.total_bytes < waiting_bytes) return false;
  halve_splits(job_.context, job, split_ids, "their runs fit on no worker");
  job_.needs_restart = true;
  return true;
}

// For a map that has failed on all workers. A new plan for smaller ones needs no wait.
bool MapStage::try_await_scratch(uint32_t index, const proto::TaskFailure& failure) {
  const std::optional<Instant> start_time = task_states_[index].first_timeout_time;
  if (!start_time || job_.context.get_now() - *start_time > kPolicy.hang_timeout ||
      !list_replaceable_workers(job_).empty()) {
    return false;
  }
  job_.shortage = "waiting for scratch that times out: " + failure.message();
  return true;
}

bool MapStage::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                              bool is_final) {
  const uint32_t index = attempt.identity.index();
  const Worker& worker = job_.cluster.workers.get_worker(attempt.worker_index);
  Failure::Cause cause = failure.cause();
  if (failure.is_of_run_storage()) storage_.record_map_failure();
  if (const RunRecovery::SegmentTask* task = recovery_.find_segment_task(index)) {
    if (cause == Failure::ABORTED) return false;
    recovery_.forbid_division(task->split_index);
    update_need(task->split_index);
    return false;
  }
  if (cause == Failure::ARENA_TOO_SMALL) return false;  // See check_arena_sizes.
  if (cause == Failure::INPUT_UNREADABLE) {
    // The first such attempt had no references, and one host's errors say nothing about the file.
    std::set<uint32_t>& host_indexes = task_states_[index].unreadable_host_indexes;
    const bool is_first = host_indexes.empty();
    host_indexes.insert(worker.host_index);
    task_states_[index].reference_urls = catalog_.select_reference_urls(index, failure.path());
    if (is_first || (host_indexes.size() < 2 && has_other_host(index))) return false;
  }
  if (failure.is_timeout() && !task_states_[index].first_timeout_time) {
    task_states_[index].first_timeout_time = job_.context.get_now();
  }
  std::optional<Shortage>& shortage = task_states_[index].last_shortage;
  if (cause == Failure::SCRATCH_FULL) {
    shortage = {worker.index, proto::convert_to_job_error(failure, worker.get_id())};
    failed_disk_indexes_.erase(worker.index);
    record_insufficient_scratch(worker.index);
  } else if (cause == Failure::SCRATCH_FAILED && !failure.is_timeout()) {
    failed_disk_indexes_.insert(worker.index);
    // The map would succeed with more space on a working disk, whichever worker has tried it last.
    if (shortage && !failed_disk_indexes_.contains(shortage->worker_index) &&
        is_usable_worker(job_.cluster, job_.cluster.workers.get_worker(shortage->worker_index))) {
      cause = Failure::SCRATCH_FULL;
    }
  }
  if (cause == Failure::SCRATCH_FULL) {
    is_final = is_final || (!attempt.is_optional && is_awaiting_departed_worker(index));
    if (try_delete_bad_runs() ||
        (is_final && (storage_.try_replace_scratch(attempt.start_time) || is_checking_input() ||
                      try_await_deletions(job_, attempt.start_time)))) {
      return false;
    }
    if (is_final && job_.context.get_now() >= scratch_retry_time_) {
      scratch_retry_time_ = job_.context.get_now() + kPolicy.shortage_timeout;
    }
  }
  if (!is_final) return false;
  const std::vector<RunName>& missing_names = task_states_[index].missing_names;
  const auto has_holder = [&](RunName name) {
    return std::ranges::any_of(runs_.get_holders(name), [&](WorkerIndex holder) {
      return !job_.cluster.health.get_serving().is_disk_unresponsive(holder);
    });
  };
  if (cause != Failure::INPUT_CHANGED && catalog_.get_entry(index).is_mapped &&
      std::ranges::all_of(missing_names, has_holder)) {
    // The runs are intact on workers that are paused, cut off or draining.
    if (delayed_indexes_.contains(index)) {
      job_.shortage = "waiting for the holder of a run whose map fails on all other workers: " +
                      failure.message();
    }
  } else if (cause == Failure::INPUT_CHANGED || cause == Failure::INPUT_UNREADABLE ||
             cause == Failure::INPUT_MALFORMED) {
    // The files are at fault, so their failures must not slow down the verdicts on other files.
    if (cause == Failure::INPUT_UNREADABLE) job_.cluster.health.clear_histories(proto::MAP_TASK);
    handle_input_failure(index, failure);
  } else if (cause == Failure::SCRATCH_FULL) {
    if (job_.needs_restart || try_delete_unknown_runs(job_) || try_halve_splits() ||
        try_delete_failed_runs(job_)) {
      return false;
    }
    job_.report_shortage(shortage.value().error, scratch_timer_);
  } else {
    return cause != Failure::SCRATCH_FAILED || !try_await_scratch(index, failure);
  }
  return false;
}

void MapStage::handle_input_failure(uint32_t index, const proto::TaskFailure& failure) {
  input_failures_[index] = failure;
  recovery_.end_division(index);
  update_need(index);
  if (failure.cause() != Failure::INPUT_CHANGED || failure.path().empty()) return;
  // The other parts of the file would fail alike.
  const uint32_t file_index = catalog_.get_entry(index).split.first_file_index();
  for (uint32_t other = 0; other < catalog_.get_split_count(); ++other) {
    const RunCatalog::Entry& entry = catalog_.get_entry(other);
    if (!entry.is_mapped && entry.split.first_file_index() == file_index &&
        input_failures_.emplace(other, failure).second) {
      update_need(other);
    }
  }
}

void MapStage::fail_file(uint32_t file_index, const proto::TaskFailure& failure) {
  for (uint32_t index = 0; index < catalog_.get_split_count(); ++index) {
    const RunCatalog::Entry& entry = catalog_.get_entry(index);
    if (entry.is_mapped || entry.split.first_file_index() != file_index) continue;
    input_failures_[index] = failure;
    update_need(index);
  }
}

MapStage::FailuresByTaskHash MapStage::export_input_failures() const {
  FailuresByTaskHash failures;
  for (const auto& [index, failure] : input_failures_) failures[compute_task_hash(index)] = failure;
  return failures;
}

bool MapStage::has_read_all_splits() const {
  return catalog_.get_unmapped_count() <= input_failures_.size() &&
         std::cmp_equal(catalog_.get_unmapped_count(),
                        std::ranges::count_if(input_failures_, [&](const auto& entry) {
                          return !catalog_.get_entry(entry.first).is_mapped;
                        }));
}

double MapStage::compute_progress() const {
  if (catalog_.get_unmapped_count() == 0) return 1;
  const double running_bytes = tasks_.sum_progress(
      [&](uint32_t index) { return get_entry(index).is_mapped ? 0 : get_task_bytes(index); });
  return (catalog_.get_mapped_bytes() + running_bytes) /
         std::max<uint64_t>(job_.job.input_bytes(), 1);
}

double MapStage::compute_net_progress() const {
  const double remaining_count =
      static_cast<double>(tasks_.get_required_count()) - tasks_.sum_progress([&](uint32_t index) {
        return tasks_.get_need(index) == Need::kRequired ? 1 : 0;
      });
  return 1 - remaining_count / std::max<uint32_t>(catalog_.get_split_count(), 1);
}

void MapStage::update_need(uint32_t index, bool may_divide) {
  for (const auto& [name, stored_bytes] : catalog_.get_entry(index).stored_bytes_by_run) {
    storage_.update_run(name);
  }
  RunRecovery::Demand demand = recovery_.assess_split(index);
  task_states_[index].missing_names = std::move(demand.missing_names);
  delayed_indexes_.erase(index);
  if (demand.delays_reducers) delayed_indexes_.insert(index);
  Need need = demand.need;
  // Another attempt has succeeded, or a holder has returned.
  if (need == Need::kNone) {
    input_failures_.erase(index);
    task_states_[index].first_timeout_time.reset();
  }
  if (inherited_rerun_indexes_.contains(index)) need = std::max(need, Need::kOptional);
  const bool has_input_failure = input_failures_.contains(index);
  if (may_divide && need != Need::kNone && !has_input_failure && !tasks_.is_running(index)) {
    recovery_.try_divide_split(index);
  }
  const bool is_divided = recovery_.update_segments(index);
  tasks_.set_need(index, has_input_failure || is_divided ? Need::kNone : need);
  if (tasks_.get_required_count() == 0) clear_shortage();
  if (has_input_failure && demand.has_lost_run && job_.job.phase() == proto::REDUCE &&
      !job_.needs_restart) {
    job_.context.record_event(job_.job, "job_unsealed", input_failures_.at(index).message());
    job_.set_phase(proto::MAP);
    job_.needs_restart = true;
  }
}

void MapStage::prepare_adoption(uint32_t index, bool is_of_earlier_epoch) {
  if (recovery_.find_segment_task(index) != nullptr || !catalog_.get_entry(index).is_mapped ||
      recovery_.has_running_segment(index)) {
    return;
  }
  if (is_of_earlier_epoch) inherited_rerun_indexes_.insert(index);
  recovery_.end_division(index);
  update_need(index, /*may_divide=*/false);
}

void MapStage::update_needs() {
  std::set<uint32_t> indexes = catalog_.take_changed_splits();
  std::erase_if(inherited_rerun_indexes_, [&](uint32_t index) {
    if (!tasks_.is_running(index)) indexes.insert(index);
    return !tasks_.is_running(index);
  });
  for (const RunName name : runs_.take_changed_runs()) {
    if (const std::optional<uint32_t> index = catalog_.find_split_of_run(name))
      indexes.insert(*index);
  }
  if (recovery_.follow_phase()) {
    for (uint32_t index = 0; index < task_states_.size(); ++index) indexes.insert(index);
  }
  for (const uint32_t index : indexes) update_need(index);
}

void MapStage::assign_tasks() {
  storage_.send_requests();
  tasks_.assign_tasks();
}

}  // namespace rangesort::scheduler
