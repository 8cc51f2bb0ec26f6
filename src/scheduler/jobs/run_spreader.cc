#include "scheduler/jobs/run_spreader.h"

#include <algorithm>

#include "scheduler/tasks/slot_allocator.h"

namespace rangesort::scheduler {
namespace {

// The old hosts must serve this many times their share of the cluster's threads. Less may be as
// fast, since a host's link need not be the limit.
constexpr double kMinImbalanceFactor = 3;
// find_loaded_hosts passes over all runs.
constexpr int kHeartbeatsPerCount = 4;

}  // namespace

bool RunSpreader::must_move(RunName name) const {
  const auto source = sources_.find(name);
  return source != sources_.end() && runs_.find_best_holder(name) == source->second;
}

void RunSpreader::find_old_hosts() {
  if (!first_map_time_) {
    first_map_time_ = job_.context.get_now();
    for (const auto& [split_id, split] : job_.job.mapped_splits()) {
      first_map_time_ = std::min(*first_map_time_, convert_to_instant(split.stage_start_unix_ms()));
    }
  }
  old_host_indexes_.clear();
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (worker.join_time <= *first_map_time_) old_host_indexes_.insert(worker.host_index);
  }
  if (!old_host_indexes_.empty()) return;
  // A takeover or a new session has reset the join times.
  if (job_.context.get_now() >= next_count_time_) {
    next_count_time_ = job_.context.get_now() + kHeartbeatsPerCount * kPolicy.heartbeat_interval;
    loaded_host_indexes_ = find_loaded_hosts();
  }
  old_host_indexes_ = loaded_host_indexes_;
}

// Returns the hosts that hold at least their threads' share of the runs.
std::set<uint32_t> RunSpreader::find_loaded_hosts() const {
  std::map<uint32_t, double> held_bytes;  // By host, like thread_counts.
  std::map<uint32_t, double> thread_counts;
  double total_thread_count = 0;
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (!worker.is_connected()) continue;
    thread_counts[worker.host_index] += worker.hello.thread_count();
    total_thread_count += worker.hello.thread_count();
  }
  for (uint32_t index = 0; index < catalog_.get_split_count(); ++index) {
    for (const auto& [name, stored_bytes] : catalog_.get_entry(index).stored_bytes_by_run) {
      if (const std::optional<WorkerIndex> holder = runs_.find_best_holder(name)) {
        held_bytes[job_.cluster.workers.get_worker(*holder).host_index] += stored_bytes;
      }
    }
  }
  std::set<uint32_t> host_indexes;
  for (const auto& [host_index, size_bytes] : held_bytes) {
    if (size_bytes * total_thread_count >= thread_counts[host_index] * job_.job.shuffle_bytes()) {
      host_indexes.insert(host_index);
    }
  }
  return host_indexes;
}

RunSpreader::Capacity RunSpreader::measure_capacity() const {
  Capacity capacity;
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (job_.cluster.health.get_health(worker.index).state != HealthState::kHealthy ||
        worker.draining) {
      continue;
    }
    const proto::Heartbeat& heartbeat = worker.heartbeat;
    capacity.fetching_surplus +=
        int64_t{heartbeat.fetching_reduce_count()} - heartbeat.merging_reduce_count();
    const uint32_t thread_count = worker.hello.thread_count();
    if (!old_host_indexes_.contains(worker.host_index)) {
      capacity.new_thread_count += thread_count;
      continue;
    }
    capacity.old_thread_count += thread_count;
    capacity.served_bytes += heartbeat.served_bytes();
    capacity.map_bytes_per_ms =
        std::max(capacity.map_bytes_per_ms,
                 worker.get_map_bytes_per_ms() * worker.hello.max_task_count() / thread_count);
  }
  // An earlier leader has seen the maps.
  const auto map_ms = job_.job.phase_ms().find(proto::MAP);
  if (capacity.map_bytes_per_ms == 0 && capacity.old_thread_count > 0 &&
      map_ms != job_.job.phase_ms().end() && map_ms->second > 0) {
    capacity.map_bytes_per_ms = job_.job.input_bytes() / capacity.old_thread_count / map_ms->second;
  }
  return capacity;
}

// Otherwise one task would read a whole stream, as slowly as on the old hosts.
bool RunSpreader::is_divisible(const RunCatalog::Entry& entry) const {
  return entry.stored_bytes_by_run.size() == 1 ||
         job_.cluster.run_starts.find_starts(entry.split.id()) != nullptr;
}

std::vector<RunName> RunSpreader::select_runs() {
  const Instant now = job_.context.get_now();
  if (job_.job.phase() != proto::REDUCE || now < next_check_time_) return {};
  next_check_time_ = now + kPolicy.heartbeat_interval;
  std::erase_if(sources_, [&](const auto& entry) { return !must_move(entry.first); });
  if (!sources_.empty()) return {};
  find_old_hosts();
  const Capacity capacity = measure_capacity();
  if (capacity.fetching_surplus <= 0 || capacity.map_bytes_per_ms == 0 ||
      capacity.new_thread_count < (kMinImbalanceFactor - 1) * capacity.old_thread_count) {
    sample_.reset();
    return {};
  }
  if (!sample_) sample_ = {now, capacity.served_bytes};
  if (now - sample_->time < 2 * kPolicy.heartbeat_interval) return {};
  const Sample first = std::exchange(*sample_, {now, capacity.served_bytes});
  // A holder that serves nothing is stalled, which more holders need not help.
  if (capacity.served_bytes <= first.served_bytes) return {};
  return select_excess_runs(
      capacity, 1.0 * (capacity.served_bytes - first.served_bytes) / (now - first.time).count());
}

std::vector<RunName> RunSpreader::select_excess_runs(const Capacity& capacity,
                                                     double served_bytes_per_ms) {
  const proto::JobRecord& job = job_.job;
  const double kept_fraction =
      capacity.old_thread_count / (capacity.old_thread_count + capacity.new_thread_count);
  std::map<RunName, WorkerIndex> sources;
  std::map<WorkerIndex, double> kept_bytes;  // Beyond `kept_fraction` of the runs so far.
  double old_bytes = 0;
  double moved_bytes = 0;
  double mapped_bytes = 0;
  for (uint32_t index = 0; index < catalog_.get_split_count(); ++index) {
    const RunCatalog::Entry& entry = catalog_.get_entry(index);
    for (const auto& [name, stored_bytes] : entry.stored_bytes_by_run) {
      const std::optional<WorkerIndex> holder = runs_.find_best_holder(name);
      if (!holder ||
          !old_host_indexes_.contains(job_.cluster.workers.get_worker(*holder).host_index)) {
        continue;
      }
      old_bytes += stored_bytes;
      const bool has_object = job.run_objects().contains(name);
      const bool is_moved = kept_bytes[*holder] > 0 && (has_object || is_divisible(entry));
      kept_bytes[*holder] += ((is_moved ? 0 : 1) - kept_fraction) * stored_bytes;
      if (!is_moved) continue;
      sources[name] = *holder;
      moved_bytes += stored_bytes;
      if (!has_object) mapped_bytes += 1.0 * entry.size_bytes / entry.stored_bytes_by_run.size();
    }
  }
  const double remaining_fraction = 1 - 1.0 * job.accepted_files_size() / job.ranges_size();
  const double saved_ms = remaining_fraction * moved_bytes / served_bytes_per_ms;
  const double map_ms = mapped_bytes / (capacity.map_bytes_per_ms * capacity.new_thread_count);
  // Both times are estimates, and the new hosts' own limits take part of the saving.
  if (old_bytes < kMinImbalanceFactor * kept_fraction * job.shuffle_bytes() ||
      saved_ms < 2 * map_ms + kPolicy.max_holder_delay.count()) {
    return {};
  }
  sources_ = std::move(sources);
  job_.context.record_event(
      job, "runs_spread",
      fmt::format("run_count={} move from host_count={} to the hosts that have joined since",
                  sources_.size(), old_host_indexes_.size()));
  std::vector<RunName> names;
  for (const auto& [name, holder] : sources_) names.push_back(name);
  return names;
}

}  // namespace rangesort::scheduler
