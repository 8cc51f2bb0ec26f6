#include <algorithm>

#include "base/memory_layout.h"
#include "model_worker.h"

namespace rangesort::simulation {

void ModelWorker::start_task(const proto::Task& task) {
  const proto::Attempt& attempt = task.attempt();
  world_.record_event(
      proto::TaskKind_Name(attempt.kind()),
      fmt::format("node={} index={} attempt_id={}", node_, attempt.index(), attempt.attempt_id()));
  const auto used_slot_count = std::ranges::count_if(memory_.tasks, [&](const auto& entry) {
    const proto::TaskKind kind = entry.second.task.attempt().kind();
    return kind != proto::QUERY_TASK && !(kind == proto::REDUCE_TASK && task.has_map());
  });
  world_.checker.check_condition(
      attempt.kind() == proto::QUERY_TASK ||
          used_slot_count < compute_memory_layout(memory_bytes_, 1).slot_count,
      "I7: a task was assigned without a free slot:", attempt.attempt_id());
  if (task.has_map() && world_.has_only_crashes) check_map_is_needed(attempt.index());
  memory_.tasks[attempt.attempt_id()].task = task;
  schedule_step(attempt.attempt_id(), task.has_map() ? 900 : 100);
}

void ModelWorker::check_map_is_needed(uint32_t run_id) {
  constexpr int64_t kMaxRoundTripMs = 500;
  for (const auto& worker : world_.workers) {
    const auto& times_ms = worker->memory_.run_report_times_ms;
    const auto report = times_ms.find({get_plan_hash(), run_id});
    world_.checker.check_condition(
        report == times_ms.end() || world_.loop.get_time() - report->second < kMaxRoundTripMs,
        "I6: a map reran although its run is on healthy worker", worker->disk_.worker_id);
  }
}

void ModelWorker::schedule_step(const std::string& attempt_id, int64_t max_delay_ms) {
  const int64_t delay_ms = world_.loop.draw_integer(max_delay_ms / 3, max_delay_ms) * slowdown_;
  world_.loop.schedule_action(process_, delay_ms, [this, attempt_id] {
    const auto running = memory_.tasks.find(attempt_id);
    if (running != memory_.tasks.end()) run_step(running->second);
  });
}

void ModelWorker::run_step(RunningTask& running) {
  const proto::Task& task = running.task;
  proto::TaskResult result;
  if (task.attempt().kind() == proto::QUERY_TASK) {
    run_query(task, result);
  } else if (!world_.network.is_connected(node_, kStorageNode)) {
    result.mutable_failure()->set_cause(proto::TaskFailure::STORAGE_UNAVAILABLE);
    result.mutable_failure()->set_message("injected storage outage");
  } else if (world_.loop.draw_percent(world_.fault_rates.task_failure_percent)) {
    result.mutable_failure()->set_cause(static_cast<proto::TaskFailure::Cause>(
        world_.loop.draw_integer(0, proto::TaskFailure::SCRATCH_FAILED)));
    result.mutable_failure()->set_message("injected task failure");
  } else if (task.has_sample()) {
    for (const uint32_t index : world_.input.read_records(task.sample().extents())) {
      result.mutable_sampled_keys()->append(world_.input.get_key(index));
    }
  } else if (task.has_map()) {
    const uint32_t run_id = task.attempt().index();
    const proto::JobRecord* job = world_.loop.draw_percent(world_.fault_rates.input_change_percent)
                                      ? world_.checker.find_logged_job(task.attempt().job_id())
                                      : nullptr;
    const bool is_modified = job != nullptr && job->runs().contains(run_id);
    if (is_modified) world_.record_event("input_changed");
    const RunPointer run = world_.input.create_run(run_id, task.map().extents(), is_modified);
    disk_.runs[get_plan_hash()][run_id] = run;
    memory_.run_report_times_ms[{get_plan_hash(), run_id}] = world_.loop.get_time();
    *result.mutable_run() = run->summary;
  } else if (!continue_reduce(running, result)) {
    return schedule_step(task.attempt().attempt_id(), running.fetched_runs.empty() ? 600 : 300);
  }
  finish_task(task.attempt().attempt_id(), std::move(result));
}

void ModelWorker::run_query(const proto::Task& task, proto::TaskResult& result) {
  std::vector<RunPointer> runs;
  for (const uint32_t run_id :
       task.has_count_query() ? task.count_query().run_ids() : task.sample_query().run_ids()) {
    if (runs.emplace_back(find_run(get_plan_hash(), run_id))) continue;
    return result.mutable_failure()->set_cause(proto::TaskFailure::RUN_MISSING);
  }
  if (task.has_count_query()) {
    const auto& cuts = task.count_query().cuts();
    for (const proto::Cut& cut : cuts.empty() ? memory_.context.partitioning().cuts() : cuts) {
      uint64_t count = 0;
      for (const RunPointer& run : runs) count += run->count_left(cut);
      result.add_counts(count);
    }
  }
  for (const proto::SampleQuery::Item& item : task.sample_query().items()) {
    proto::TaskResult::CutList& samples = *result.add_samples();
    uint64_t position = 0;
    for (const RunPointer& run : runs) {
      for (auto [ordinal, end] = run->find_slice(item.interval()); ordinal < end; ++ordinal) {
        if (position++ % item.stride() != item.seed() % item.stride()) continue;
        proto::Cut& cut = *samples.add_cuts();
        cut.set_key(run->records[ordinal].first);
        cut.set_run_id(run->summary.run_id());
        cut.set_ordinal(ordinal);
      }
    }
  }
}

bool ModelWorker::continue_reduce(RunningTask& running, proto::TaskResult& result) {
  fetch_runs(running);
  if (running.fetched_runs.size() < memory_.context.run_count()) return false;
  const proto::ReduceTask& task = running.task.reduce();
  const proto::Window& window = task.range().windows(running.window_index++);
  auto& output = running.output;
  const std::ptrdiff_t start = std::ssize(output);
  for (const auto& [run_id, run] : std::exchange(running.fetched_runs, {})) {
    const auto [first, end] = run->find_slice(window.interval());
    output.insert(output.end(), run->records.data() + first, run->records.data() + end);
  }
  std::stable_sort(output.begin() + start, output.end(),
                   [](const auto& left, const auto& right) { return left.first < right.first; });
  world_.checker.check_condition(
      output.size() - start == window.record_count() &&
          window.record_count() * kRecordSize < memory_.context.slot_bytes(),
      "I7: a window has the wrong size or exceeds its slot:", task.output_url());
  if (running.window_index < task.range().windows_size()) return false;

  proto::RangeFile& file = *result.mutable_range_file();
  std::string content;
  for (const auto& [key, index] : output) {
    content.append(reinterpret_cast<const char*>(&index), sizeof index);
    file.set_checksum(file.checksum() + hash_record(index));
  }
  file.set_url(task.output_url());
  file.set_record_count(output.size());
  file.set_first_key(output.front().first);
  file.set_last_key(output.back().first);
  world_.checker.check_condition(world_.storage.create_if_absent(file.url(), content).ok(),
                                 "two attempts wrote one file:", file.url());
  return true;
}

void ModelWorker::fetch_runs(RunningTask& running) {
  std::set<std::string> unreachable_ids;
  std::set<std::string> slow_ids;
  for (const auto& [run_id, location] : memory_.locations) {
    for (const uint32_t holder_index : location.holder_indexes()) {
      if (running.fetched_runs.contains(run_id)) break;
      const proto::RunLocations::Holder& entry = memory_.holders.at(holder_index);
      ModelWorker& holder = *world_.workers[std::stoul(entry.address())];
      if (!holder.process_->is_alive || holder.process_->is_paused ||
          holder.disk_.worker_id != entry.worker_id() ||
          !world_.network.is_connected(node_, holder.node_)) {
        unreachable_ids.insert(entry.worker_id());
      } else if (&holder != this && !world_.loop.draw_percent(100 / holder.slowdown_)) {
        slow_ids.insert(entry.worker_id());
      } else if (RunPointer run = holder.find_run(get_plan_hash(), run_id)) {
        running.fetched_runs[run_id] = std::move(run);
      }
    }
  }
  const int64_t now_ms = world_.loop.get_time();
  if ((unreachable_ids.empty() && slow_ids.empty()) || now_ms < running.next_report_ms) return;
  running.next_report_ms = now_ms + 1000;
  proto::WorkerMessage message;
  proto::FetchProblem& problem = *message.mutable_fetch_problem();
  problem.mutable_unreachable_worker_ids()->Add(unreachable_ids.begin(), unreachable_ids.end());
  problem.mutable_slow_worker_ids()->Add(slow_ids.begin(), slow_ids.end());
  send_message(message);
}

RunPointer ModelWorker::find_run(uint64_t plan_hash, uint32_t run_id) {
  const auto plan = disk_.runs.find(plan_hash);
  if (plan != disk_.runs.end() && plan->second.contains(run_id)) return plan->second.at(run_id);
  proto::WorkerMessage message;
  message.mutable_runs_lost()->set_plan_hash(plan_hash);
  message.mutable_runs_lost()->add_run_ids(run_id);
  send_message(message);
  return nullptr;
}

void ModelWorker::finish_task(const std::string& attempt_id, proto::TaskResult result) {
  const auto running = memory_.tasks.extract(attempt_id);
  if (!running) return;
  *result.mutable_attempt() = running.mapped().task.attempt();
  if (result.has_range_file()) memory_.unacknowledged_results[running.key()] = result;
  proto::WorkerMessage message;
  *message.mutable_result() = std::move(result);
  send_message(message);
}

void ModelWorker::abort_task(const std::string& attempt_id) {
  proto::TaskResult result;
  result.mutable_failure()->set_cause(proto::TaskFailure::ABORTED);
  finish_task(attempt_id, std::move(result));
}

}  // namespace rangesort::simulation
