#include "scheduler/tasks/slot_allocator.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>

namespace rangesort::scheduler {
namespace {

// With fewer workers, the requests to additional holders cost less than idle workers do.
constexpr size_t kMinLargeClusterSize = 64;
// A reduce mostly waits for holders and for the store, so a host needs this many to stay busy. More
// would only add connections and lengthen the last wave.
constexpr uint32_t kReduceThreadsPerCpu = 2;
// The shuffle's requests grow with the square of the hosts that map and reduce. Beyond this many,
// they cost more than the further hosts gain.
constexpr uint32_t kMaxShuffleHostCount = 1024;

uint64_t get_reserved_bytes(const Worker& worker, const TaskMemory& memory) {
  return memory.memory_bytes == 0 ? worker.hello.arena_bytes() / worker.hello.max_task_count()
                                  : memory.memory_bytes + memory.output_buffer_bytes;
}

// Reducers may be waiting for a map, and the map for a digest.
bool preempts_reducers(proto::TaskKind kind) {
  return kind == proto::MAP_TASK || kind == proto::DIGEST_TASK;
}

}  // namespace

bool SlotAllocator::fits_arena(const Worker& worker) const { return has_free_slot(worker, {}); }

void SlotAllocator::add_usage(const Worker& worker, const Attempt& attempt, Usage& usage) const {
  const proto::TaskKind kind = attempt.identity.kind();
  if (kind == proto::QUERY_TASK) return;
  ++usage.task_count;
  usage.reduce_count += kind == proto::REDUCE_TASK ? 1 : 0;
  usage.reserved_bytes += kind == proto::REDUCE_TASK && preempts_reducers(kind_)
                              ? attempt.memory.output_buffer_bytes
                              : get_reserved_bytes(worker, attempt.memory) + attempt.spare_bytes;
}

SlotAllocator::Usage SlotAllocator::compute_usage(const Worker& worker) const {
  Usage usage;
  for (const Attempt* attempt : cluster_.attempts.get_attempts_on(worker.index)) {
    add_usage(worker, *attempt, usage);
  }
  return usage;
}

bool SlotAllocator::is_blocked(const Worker& worker, Duration timeout) const {
  Usage usage;
  bool has_hung_attempt = false;
  for (const Attempt* attempt : cluster_.attempts.get_attempts_on(worker.index)) {
    const bool is_hung = cluster_.attempts.is_hung_for(*attempt, timeout);
    has_hung_attempt |= is_hung;
    // A reduce may be waiting for this task, and then keeps its output buffer.
    if (is_hung || (attempt->identity.kind() == proto::REDUCE_TASK && preempts_reducers(kind_))) {
      add_usage(worker, *attempt, usage);
    }
  }
  return has_hung_attempt && !has_free_slot(worker, usage);
}

bool SlotAllocator::has_free_slot(const Worker& worker, const Usage& usage) const {
  const uint32_t yielding_count = preempts_reducers(kind_) ? usage.reduce_count : 0;
  return usage.task_count - yielding_count < worker.hello.max_task_count() &&
         usage.reserved_bytes + get_reserved_bytes(worker, memory_) <= worker.hello.arena_bytes();
}

bool SlotAllocator::has_free_slot(const Worker& worker) const {
  return has_free_slot(worker, compute_usage(worker));
}

void SlotAllocator::update_unfilled_workers() {
  const std::vector<WorkerIndex>& released = cluster_.attempts.get_released_workers();
  const size_t worker_count = cluster_.workers.get_workers().size();
  if (clear_count_ == cluster_.attempts.get_clear_count() && worker_count_ == worker_count) {
    for (const WorkerIndex index : std::span(released).subspan(release_count_)) {
      const auto position = std::ranges::lower_bound(unfilled_indexes_, index);
      if (position == unfilled_indexes_.end() || *position != index) {
        unfilled_indexes_.insert(position, index);
      }
    }
  } else {
    unfilled_indexes_.resize(worker_count);
    std::iota(unfilled_indexes_.begin(), unfilled_indexes_.end(), 0);
  }
  clear_count_ = cluster_.attempts.get_clear_count();
  release_count_ = released.size();
  worker_count_ = worker_count;
  // A worker that reconnects may have more memory.
  std::erase_if(unfilled_indexes_, [&](WorkerIndex index) {
    return !cluster_.attempts.get_attempts_on(index).empty() &&
           !has_free_slot(cluster_.workers.get_worker(index));
  });
}

std::vector<const Worker*> SlotAllocator::list_candidates() {
  update_unfilled_workers();
  std::vector<std::tuple<uint32_t, uint32_t, uint64_t, uint32_t, WorkerIndex>> entries;
  for (const WorkerIndex index : unfilled_indexes_) {
    const Worker& worker = cluster_.workers.get_worker(index);
    if (!cluster_.is_responsive(worker.index) || !accepts_tasks(worker)) continue;
    const bool has_lasting_result = kind_ == proto::MAP_TASK || kind_ == proto::REDUCE_TASK;
    if (has_lasting_result && !cluster_.workers.is_join_durable(worker)) continue;
    const Usage usage = compute_usage(worker);
    if (!has_free_slot(worker, usage)) continue;
    // Otherwise the few maps of each preparation would all leave their runs on the same workers.
    const uint64_t held_bytes =
        kind_ == proto::MAP_TASK ? worker.heartbeat.scratch_used_bytes() : 0;
    entries.emplace_back(usage.task_count - usage.reduce_count, usage.reduce_count, held_bytes,
                         worker.index_on_host, worker.index);
  }
  std::ranges::sort(entries);
  std::vector<const Worker*> candidates;
  candidates.reserve(entries.size());
  for (const auto& entry : entries) {
    candidates.push_back(&cluster_.workers.get_worker(std::get<4>(entry)));
  }
  return candidates;
}

bool is_usable_worker(const Cluster& cluster, const Worker& worker) {
  return worker.is_connected() && !worker.draining &&
         !SlotAllocator(cluster, proto::BATCH_TASK, {}).is_blocked(worker, kPolicy.hang_timeout);
}

HostCpuLimit::HostCpuLimit(const Cluster& cluster, const AttemptTable::Group& attempts)
    : applies_(cluster.workers.get_connected_count() >= kMinLargeClusterSize),
      thread_counts_(cluster.workers.get_host_count()) {
  for (const auto& [task_index, task_attempts] : attempts) {
    for (const Attempt* attempt : task_attempts) {
      if (!attempt->is_stalled && cluster.is_responsive(attempt->worker_index))
        record_start(cluster.workers.get_worker(attempt->worker_index));
    }
  }
}

bool HostCpuLimit::has_room(const Worker& worker) const {
  return !applies_ || busy_indexes_.contains(worker.index) ||
         thread_counts_[worker.host_index] < std::max(worker.hello.host_cpu_count(), 1U);
}

void HostCpuLimit::record_start(const Worker& worker) {
  if (busy_indexes_.insert(worker.index).second)
    thread_counts_[worker.host_index] += worker.hello.thread_count();
}

std::vector<bool> find_oversubscribed_workers(const Cluster& cluster, proto::TaskKind kind,
                                              const std::function<bool(const Worker&)>& is_usable) {
  std::vector<bool> is_oversubscribed(cluster.workers.get_workers().size());
  if (cluster.workers.get_connected_count() < kMinLargeClusterSize) return is_oversubscribed;
  const uint32_t threads_per_cpu = kind == proto::REDUCE_TASK ? kReduceThreadsPerCpu : 1;
  std::vector<uint32_t> thread_counts(cluster.workers.get_host_count());
  uint32_t free_host_count =
      kind == proto::MAP_TASK || kind == proto::REDUCE_TASK ? kMaxShuffleHostCount : UINT32_MAX;
  const auto& workers = cluster.workers.get_workers();
  for (size_t index = 0; index < workers.size(); ++index) {
    // Reduces take a host's last workers, so that those with runs have idle memory to cache them.
    const Worker& worker = workers[kind == proto::REDUCE_TASK ? workers.size() - 1 - index : index];
    uint32_t& thread_count = thread_counts[worker.host_index];
    if (thread_count > 0 ? thread_count >= threads_per_cpu * worker.hello.host_cpu_count()
                         : free_host_count == 0) {
      is_oversubscribed[worker.index] = true;
    } else if (cluster.health.get_health(worker.index).state == HealthState::kHealthy &&
               !worker.draining && is_usable(worker)) {
      free_host_count -= thread_count == 0 ? 1 : 0;
      thread_count += worker.hello.thread_count();
    }
  }
  return is_oversubscribed;
}

}  // namespace rangesort::scheduler
