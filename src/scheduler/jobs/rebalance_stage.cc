#include "scheduler/jobs/rebalance_stage.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/sizes.h"
#include "partition/cut_memory.h"
#include "sort/cut_message.h"

namespace rangesort::scheduler {
namespace {

// Bounds the answer of one holder, which builds it outside its arena.
constexpr uint64_t kSampleBytesPerHolder = 2 * kMiB;
// Bounds the coordinator's work for a round to about a second. It keeps samples in a fifth of this.
constexpr uint64_t kMaxSampleBytes = 256 * kMiB;
// The size of a sort::Cut in memory, without its key.
constexpr uint64_t kCutOverheadBytes = 64;
// Each holder gets its own copy of a query, which the coordinator keeps until it is sent.
constexpr uint64_t kMaxQueryBytesInFlight = 64 * kMiB;
// Progress is a half after this many rounds. Good hints need two, and useless ones about seven.
constexpr double kHalfProgressRoundCount = 3;

// Each holder supplies samples in proportion to its records, so the largest decides.
uint64_t compute_sample_bytes(const RunTable& runs, uint32_t run_count) {
  std::map<WorkerIndex, uint32_t> run_counts;
  uint32_t max_run_count = 1;
  for (uint32_t run_id = 0; run_id < run_count; ++run_id) {
    if (const auto holder = runs.find_best_holder(runs.get_name(run_id))) {
      max_run_count = std::max(max_run_count, ++run_counts[*holder]);
    }
  }
  const uint64_t holder_count = std::max<uint64_t>(run_counts.size(), 1);
  return std::min({kSampleBytesPerHolder * run_count / max_run_count,
                   kSampleBytesPerHolder * holder_count, kMaxSampleBytes});
}

// Search tasks supply samples as holders do, and the holders then supply only their share.
uint64_t compute_merge_sample_bytes(const Cluster& cluster, const partition::RankedRuns& runs,
                                    uint64_t holder_bytes) {
  const auto unit_count = static_cast<double>(runs.unit_count);
  const uint64_t mapped_count = runs.unit_count - partition::sum_unit_counts(runs.external_runs);
  return static_cast<uint64_t>(std::min<double>(
      {holder_bytes * unit_count / std::max<uint64_t>(mapped_count, 1),
       kSampleBytesPerHolder * unit_count / estimate_search_task_units(cluster, runs.external_runs),
       kMaxSampleBytes}));
}

// With the hints, this is all that rebalancing takes from the job.
partition::Rebalancer::Parameters create_parameters(const ExecutionContext& job,
                                                    const RunTable& runs, const proto::Plan& plan,
                                                    const partition::RankedRuns& ranked_runs) {
  const uint32_t run_count = ranked_runs.names.size();
  uint64_t sample_bytes = compute_sample_bytes(runs, run_count);
  uint64_t samples_per_tolerance = partition::kSamplesPerTolerance;
  if (!ranked_runs.external_runs.empty()) {
    sample_bytes = compute_merge_sample_bytes(job.cluster, ranked_runs, sample_bytes);
    // Each sample costs a read. These keep three standard errors within the tolerance.
    samples_per_tolerance =
        std::min<uint64_t>(std::ceil(3 * std::sqrt(run_count / 6.0)), samples_per_tolerance);
  }
  const sort::RecordFormat& format = job.format;
  const uint64_t key_size =
      format.has_rows() ? std::min<uint64_t>(ranked_runs.max_key_bytes, sort::kMaxCutKeySize)
                        : format.get_key_size();
  return {.record_count = ranked_runs.unit_count,
          .range_count = plan.range_count(),
          .window_capacity = plan.window_capacity(),
          .run_count = run_count,
          .key_size = format.get_key_size(),
          .value_size = format.has_rows() ? 0 : format.get_layout().get_first_field_size(),
          .max_samples_per_round = sample_bytes / (key_size + kCutOverheadBytes),
          .max_cut_bytes_per_round = partition::get_max_cut_bytes(plan.slot_bytes()),
          .max_row_bytes = plan.max_row_bytes(),
          .first_field = job.first_field,
          .groups = job.duplicate_rule ? std::optional(job.duplicate_rule->groups) : std::nullopt,
          .samples_per_tolerance = samples_per_tolerance};
}

}  // namespace

RebalanceStage::RebalanceStage(ExecutionContext& job, MapStage& maps, const proto::Plan& plan,
                               const partition::RankedRuns& runs)
    : job_(job),
      maps_(maps),
      parameters_(create_parameters(job, maps.get_runs(), plan, runs)),
      external_runs_(runs.external_runs),
      external_cuts_(external_runs_.empty()
                         ? partition::ExternalCuts()
                         : partition::choose_external_cuts(job.job, external_runs_, parameters_)),
      rebalancer_(parameters_, 2 * partition::sum_unit_counts(external_runs_) > runs.unit_count
                                   ? std::move(external_cuts_.hints)
                                   : sort::read_cut_messages(job.job.partitioning().cuts())) {
  if (!rebalancer_.is_finished() && external_cuts_.ranges.empty()) start_round();
}

double RebalanceStage::get_progress() const {
  const double round_count =
      finished_round_count_ + static_cast<double>(answered_run_count_) / parameters_.run_count;
  return 1 - std::exp2(-round_count / kHalfProgressRoundCount);
}

void RebalanceStage::start_round() {
  for (uint32_t run_id = 0; run_id < parameters_.run_count; ++run_id) {
    ungrouped_run_ids_.insert(ungrouped_run_ids_.end(), run_id);
  }
  for (const partition::ExternalRun& run : external_runs_) ungrouped_run_ids_.erase(run.run_id);
  if (!external_runs_.empty())
    search_.emplace(job_, external_runs_, rebalancer_, finished_round_count_);
  const auto get_group_holder = [this](uint32_t index) { return groups_.at(index).holder; };
  tasks_.emplace(
      job_.context, job_.cluster, parameters_.run_count,
      TaskSet::Policy{.job_id = job_.job.job_id(),
                      .kind = proto::QUERY_TASK,
                      .fill_task =
                          [this](proto::Task& task) {
                            const uint32_t index = task.attempt().index();
                            const std::vector<uint32_t>& run_ids = groups_.at(index).run_ids;
                            proto::Query& query = *task.mutable_query() = rebalancer_.get_query();
                            query.mutable_run_ids()->Add(run_ids.begin(), run_ids.end());
                            // With equal seeds, the holders' rounding errors would add up instead
                            // of cancelling.
                            query.set_seed(uint64_t{finished_round_count_} << 32 | index);
                          },
                      .rate_worker =
                          [get_group_holder](const Worker& worker, uint32_t index) {
                            return worker.index == get_group_holder(index) ? Rating::kPreferred
                                                                           : Rating::kUnable;
                          },
                      .find_required_worker = get_group_holder});
}

std::optional<WorkerIndex> RebalanceStage::find_holder(uint32_t run_id) const {
  return maps_.get_runs().find_best_holder(maps_.get_runs().get_name(run_id));
}

bool RebalanceStage::try_finish(google::protobuf::RepeatedPtrField<proto::Range>& ranges) {
  if (search_ && search_->find_tasks()->get_required_count() == 0) {
    search_.reset();
    answered_run_count_ += external_runs_.size();
  }
  if (answered_run_count_ == parameters_.run_count) {
    tasks_.reset();
    if (!rebalancer_.try_finish_round()) return false;
    ++finished_round_count_;
    answered_run_count_ = answer_count_ = 0;
    if (!rebalancer_.is_finished()) start_round();
  }
  if (!tasks_) {
    size_t window_count = 0;
    for (proto::Range& range :
         rebalancer_.is_finished() ? rebalancer_.take_ranges() : std::move(external_cuts_.ranges)) {
      window_count += range.windows_size();
      *ranges.Add() = std::move(range);
    }
    job_.context.record_event(
        job_.job, "rebalanced",
        fmt::format("query_rounds={} record_stride={} ranges={} windows={}", finished_round_count_,
                    rebalancer_.get_record_stride(), ranges.size(), window_count));
    return true;
  }
  std::vector<uint32_t> outdated_indexes;
  for (const auto& [index, group] : groups_) {
    if (!tasks_->is_running(index) && has_moved_run(group)) {
      outdated_indexes.push_back(index);
    }
  }
  for (const uint32_t index : outdated_indexes) dissolve_group(index);
  create_groups();
  tasks_->assign_tasks();
  if (search_) search_->find_tasks()->assign_tasks();
  return false;
}

void RebalanceStage::create_groups() {
  const proto::Query& query = rebalancer_.get_query();
  const size_t max_group_count =
      2 + kMaxQueryBytesInFlight / (query.cuts().size() + 2 * query.sample_strides().size() + 1);
  std::erase_if(ungrouped_run_ids_, [&](uint32_t run_id) {
    const std::optional<WorkerIndex> holder = find_holder(run_id);
    if (holder) waiting_run_ids_[*holder].push_back(run_id);
    return holder.has_value();
  });
  while (!waiting_run_ids_.empty() && groups_.size() < max_group_count) {
    auto entry = waiting_run_ids_.extract(waiting_run_ids_.begin());
    RunGroup group{entry.key(), std::move(entry.mapped())};
    if (has_moved_run(group)) {
      ungrouped_run_ids_.insert(group.run_ids.begin(), group.run_ids.end());
      continue;
    }
    std::ranges::sort(group.run_ids);
    const uint32_t index = group.run_ids.front();
    groups_[index] = std::move(group);
    tasks_->set_need(index, Need::kRequired);
  }
}

bool RebalanceStage::has_moved_run(const RunGroup& group) const {
  return std::ranges::any_of(group.run_ids,
                             [&](uint32_t run_id) { return find_holder(run_id) != group.holder; });
}

void RebalanceStage::dissolve_group(uint32_t task_index) {
  tasks_->set_need(task_index, Need::kNone);
  const RunGroup group = std::move(groups_.extract(task_index).mapped());
  ungrouped_run_ids_.insert(group.run_ids.begin(), group.run_ids.end());
}

// A backup needs other copies of the runs, which the holder's health causes. They cost maps, so a
// query is late only once it has taken as long as a map, and far longer than half of the others.
void RebalanceStage::report_late_holder(const Attempt& attempt) {
  const auto get_median = [](TaskSet& tasks) {
    return tasks.get_stragglers().get_median_duration().value_or(Duration());
  };
  const Duration age = job_.context.get_now() - attempt.start_time;
  const bool is_late =
      answer_count_ >= groups_.size() && tasks_->is_awaiting_backup(attempt.identity.index()) &&
      age > get_median(maps_.get_tasks()) && age > kPolicy.slow_rate_factor * get_median(*tasks_);
  if (!attempt.is_stalled && !is_late) return;
  job_.cluster.health.get_serving().report_delay(attempt.worker_index, attempt.start_time,
                                                 attempt.is_stalled);
}

void RebalanceStage::handle_tick() {
  if (!tasks_) return;
  tasks_->handle_tick();
  std::vector<uint32_t> replaceable_indexes;
  for (const auto& [index, group] : groups_) {
    for (const Attempt* attempt : job_.cluster.attempts.get_attempts_on(group.holder)) {
      if (tasks_->owns_attempt(*attempt) && job_.cluster.is_responsive(group.holder)) {
        report_late_holder(*attempt);
      }
    }
    const Availability availability = job_.cluster.health.get_health(group.holder).runs;
    // Run storage replaces a holder as soon as its heartbeat is late.
    const bool is_late =
        !job_.job.run_objects().empty() && job_.cluster.health.is_heartbeat_late(group.holder);
    if (std::ranges::all_of(group.run_ids, [&, holder = group.holder](uint32_t run_id) {
          return (is_late && find_holder(run_id) != holder) ||
                 maps_.get_runs().get_availability(maps_.get_runs().get_name(run_id)) <
                     availability;
        })) {
      replaceable_indexes.push_back(index);
    }
  }
  for (const uint32_t index : replaceable_indexes) dissolve_group(index);
}

void RebalanceStage::handle_success(const Attempt& attempt, const proto::TaskResult& result) {
  const uint32_t index = attempt.identity.index();
  if (!rebalancer_.add_answer(result)) {
    return report_lost_runs(index, "the answer does not fit the query");
  }
  job_.cluster.health.get_serving().record_delivery();
  tasks_->set_need(index, Need::kNone);
  ++answer_count_;
  answered_run_count_ += groups_.extract(index).mapped().run_ids.size();
}

bool RebalanceStage::handle_failure(const Attempt& attempt, const proto::TaskFailure& failure,
                                    bool is_final) {
  if (failure.is_timeout()) {
    const RunGroup& group = groups_.at(attempt.identity.index());
    for (const uint32_t run_id : group.run_ids) {
      maps_.handle_run_timeout(job_.cluster.workers.get_worker(group.holder),
                               maps_.get_runs().get_name(run_id), failure.message());
    }
    return false;
  }
  // After RUN_MISSING the holder has named the missing run, and the others are intact.
  if (is_final && failure.cause() != proto::TaskFailure::RUN_MISSING) {
    report_lost_runs(attempt.identity.index(), failure.message());
  }
  return false;
}

void RebalanceStage::report_lost_runs(uint32_t task_index, const std::string& reason) {
  const RunGroup& group = groups_.at(task_index);
  for (const uint32_t run_id : group.run_ids) {
    maps_.handle_run_lost(job_.cluster.workers.get_worker(group.holder),
                          maps_.get_runs().get_name(run_id), reason);
  }
}

}  // namespace rangesort::scheduler
