#include "cost_model_worker.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/memory_layout.h"
#include "sort/extent_digester.h"

namespace rangesort::simulation {
namespace {

constexpr uint64_t kScratchBytes = uint64_t{1} << 44;
constexpr int64_t kRequestLatencyMs = 30;
// A map or a window first receives and then computes and writes, each in this many steps.
constexpr int kStepsPerStage = 4;

std::string create_key(uint64_t position) {
  std::string key(CostModel::kKeySize, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), position);
  return key;
}

uint64_t get_position(const proto::Cut& cut) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(cut.key().data()));
}

uint64_t count_left(uint64_t position, uint64_t record_count) {
  return static_cast<uint64_t>(__uint128_t{position} * record_count >> 64);
}

}  // namespace

void CostModelWorker::start_process() {
  proto::WorkerMessage message;
  proto::Hello& hello = *message.mutable_hello();
  hello.set_worker_id(std::to_string(id_));
  hello.set_host(hello.worker_id());
  hello.set_memory_bytes(costs_.memory_bytes);
  hello.set_thread_count(costs_.thread_count);
  const MemoryLayout layout = compute_memory_layout(costs_.memory_bytes, costs_.thread_count);
  hello.set_arena_bytes(layout.slot_count * (layout.slot_bytes + layout.output_buffer_bytes));
  hello.set_max_task_count(layout.slot_count);
  hello.set_scratch_free_bytes(kScratchBytes);
  send_message_(message);
  send_heartbeat();
}

void CostModelWorker::send_heartbeat() {
  loop_.schedule_action(process_, 400, [this] { send_heartbeat(); });
  proto::WorkerMessage message;
  message.mutable_heartbeat()->set_scratch_free_bytes(kScratchBytes);
  for (const auto& [attempt_id, running] : tasks_) {
    proto::Heartbeat::Progress& progress = *message.mutable_heartbeat()->add_progress();
    progress.set_attempt_id(attempt_id);
    progress.set_fraction(static_cast<float>(running.step) /
                          static_cast<float>(running.step_count + 1));
  }
  send_message_(message);
}

void CostModelWorker::handle_message(const MessagePointer& message) {
  if (!process_->is_alive) return;
  if (message->has_job_context()) context_message_ = message;
  if (message->has_task()) start_task(message);
  if (message->has_abort_attempt_id())
    finish_task(message->abort_attempt_id(), /*is_aborted=*/true);
  for (const auto& location : message->run_locations().locations()) {
    missing_runs_.erase(location.run_id());
    if (location.holder_indexes().empty()) missing_runs_.insert(location.run_id());
  }
}

void CostModelWorker::start_task(const MessagePointer& message) {
  const proto::Task& task = message->task();
  RunningTask& running = tasks_[task.attempt().attempt_id()] = {message};
  for (const proto::Extent& extent :
       task.has_map() ? task.map().extents() : task.sample().extents()) {
    running.record_count += extent.size_bytes() / CostModel::kRecordSize;
  }
  for (const proto::Window& window : task.reduce().range().windows())
    running.record_count += window.record_count();
  running.step_count =
      2 * kStepsPerStage * (task.has_map() ? 1 : task.reduce().range().windows_size());
  const int64_t latency_ms = kRequestLatencyMs * (1 + task.sample().extents_size());
  loop_.schedule_action(process_, latency_ms,
                        [this, id = task.attempt().attempt_id()] { run_step(id); });
}

void CostModelWorker::run_step(const std::string& attempt_id) {
  const auto entry = tasks_.find(attempt_id);
  if (entry == tasks_.end()) return;
  RunningTask& running = entry->second;
  if (running.step == running.step_count) return finish_task(attempt_id, /*is_aborted=*/false);
  const bool starts_merge =
      running.message->task().has_reduce() && running.step % (2 * kStepsPerStage) == kStepsPerStage;
  int64_t delay_ms = 200;
  if (!starts_merge || missing_runs_.empty()) {
    delay_ms = static_cast<int64_t>(reserve_step(running)) - loop_.get_time();
    ++running.step;
  }
  loop_.schedule_action(process_, delay_ms, [this, attempt_id] { run_step(attempt_id); });
}

double CostModelWorker::reserve_step(const RunningTask& running) {
  const int64_t now_ms = loop_.get_time();
  const bool is_map = running.message->task().has_map();
  const double variation = static_cast<double>(loop_.draw_integer(80, 120)) / 100;
  const double gb = 2 * variation * static_cast<double>(running.record_count) *
                    CostModel::kRecordSize / 1e9 / running.step_count;
  const double link_seconds = gb / costs_.network_gb_per_second;
  const double disk_seconds = gb / costs_.compression_ratio / costs_.disk_gb_per_second;
  if (running.step % (2 * kStepsPerStage) < kStepsPerStage) {
    if (is_map) return inbound_link_.reserve_time(now_ms, link_seconds);
    return std::max({inbound_link_.reserve_time(now_ms, link_seconds / costs_.compression_ratio),
                     outbound_link_.reserve_time(now_ms, link_seconds / costs_.compression_ratio),
                     disk_.reserve_time(now_ms, disk_seconds)});
  }
  const uint64_t memory_bytes = running.message->task().memory_bytes();
  const bool merges =
      !is_map || running.record_count > get_chunk_capacity(memory_bytes, CostModel::kRecordSize);
  const double cpu_seconds = gb * ((is_map ? costs_.map_cpu_seconds_per_gb : 0) +
                                   (merges ? costs_.reduce_cpu_seconds_per_gb : 0));
  return std::max({Resource().reserve_time(now_ms, cpu_seconds),  // A task has one thread.
                   processor_.reserve_time(now_ms, cpu_seconds / costs_.thread_count),
                   is_map ? disk_.reserve_time(now_ms, disk_seconds * (merges ? 3 : 1))
                          : outbound_link_.reserve_time(now_ms, link_seconds)});
}

void CostModelWorker::finish_task(const std::string& attempt_id, bool is_aborted) {
  const auto entry = tasks_.extract(attempt_id);
  if (!entry) return;
  proto::WorkerMessage message;
  proto::TaskResult& result = *message.mutable_result();
  *result.mutable_attempt() = entry.mapped().message->task().attempt();
  if (is_aborted) {
    result.mutable_failure()->set_cause(proto::TaskFailure::ABORTED);
  } else {
    fill_result(entry.mapped(), result);
  }
  send_message_(message);
}

void CostModelWorker::fill_result(const RunningTask& running, proto::TaskResult& result) {
  const proto::Task& task = running.message->task();
  if (task.has_sample()) {
    for (uint64_t index = 0; index < running.record_count; ++index) {
      result.mutable_sampled_keys()->append(create_key(loop_.draw_bits()));
    }
  } else if (task.has_map()) {
    run_sizes_[task.attempt().index()] = running.record_count;
    result.mutable_run()->set_run_id(task.attempt().index());
    result.mutable_run()->set_record_count(running.record_count);
    result.mutable_run()->set_version_hash(sort::compute_version_hash(task.map().extents()));
  } else if (task.has_reduce()) {
    proto::RangeFile& file = *result.mutable_range_file();
    file.set_url(task.reduce().output_url());
    file.set_record_count(running.record_count);
    file.set_first_key(create_key(task.attempt().index()));
    file.set_last_key(file.first_key());
  } else if (task.has_count_query()) {
    const auto& cuts = task.count_query().cuts();
    std::map<uint64_t, uint64_t> run_counts;  // By size.
    for (const uint32_t run_id : task.count_query().run_ids()) ++run_counts[run_sizes_.at(run_id)];
    for (const proto::Cut& cut :
         cuts.empty() ? context_message_->job_context().partitioning().cuts() : cuts) {
      uint64_t count = 0;
      for (const auto& [size, run_count] : run_counts)
        count += run_count * count_left(get_position(cut), size);
      result.add_counts(count);
    }
  }
  uint64_t record_count = 0;
  for (const uint32_t run_id : task.sample_query().run_ids()) record_count += run_sizes_.at(run_id);
  for (const proto::SampleQuery::Item& item : task.sample_query().items()) {
    const proto::Interval& interval = item.interval();
    const uint64_t lower = interval.has_lower() ? get_position(interval.lower()) : 0;
    const uint64_t width =
        (interval.has_upper() ? get_position(interval.upper()) : UINT64_MAX) - lower;
    proto::TaskResult::CutList& samples = *result.add_samples();
    for (uint64_t rank = item.seed() % item.stride(); rank < count_left(width, record_count);
         rank += item.stride()) {
      samples.add_cuts()->set_key(create_key(lower + loop_.draw_bits() % width));
    }
  }
}

}  // namespace rangesort::simulation
