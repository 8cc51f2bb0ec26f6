#include "scheduler/jobs/rebalance_stage.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/sizes.h"

namespace rangesort::scheduler {
namespace {

// Bounds the answer of one holder, which builds it outside its arena.
constexpr uint64_t kSampleBytesPerHolder = 2 * kMiB;
// These two bound the coordinator's memory. Each holder gets its own copy of a query.
constexpr uint64_t kMaxSampleBytes = 256 * kMiB;
constexpr size_t kMaxCutsInFlight = 2'000'000;
// The size of a proto::Cut in memory, without its key.
constexpr uint64_t kCutOverheadBytes = 64;

partition::Rebalancer::Parameters create_parameters(const JobContext& job) {
  const proto::Plan& plan = job.job.plan();
  const uint64_t holder_count =
      std::min<uint64_t>(job.cluster.workers.get_connected_count(), plan.split_ends_size());
  const uint64_t sample_bytes = std::min(holder_count * kSampleBytesPerHolder, kMaxSampleBytes);
  return {job.input.get_record_count(),
          plan.range_count(),
          plan.window_capacity(),
          static_cast<uint32_t>(plan.split_ends_size()),
          job.layout.get_key_size(),
          job.layout.get_first_field_size(),
          sample_bytes / (job.layout.get_key_size() + kCutOverheadBytes)};
}

}  // namespace

RebalanceStage::RebalanceStage(JobContext& job, MapStage& maps)
    : job_(job),
      maps_(maps),
      rebalancer_(create_parameters(job), job.job.partitioning()),
      group_id_(job.cluster.attempts.create_group()),
      queries_(job.cluster.attempts.get_group(group_id_)) {
  start_round();
}

RebalanceStage::~RebalanceStage() { job_.cluster.attempts.delete_group(group_id_); }

void RebalanceStage::start_round() {
  if (rebalancer_.is_finished()) return;
  ++round_count_;
  answer_count_ = 0;
  slowest_answer_ = {};
  for (int run_id = 0; run_id < job_.job.plan().split_ends_size(); ++run_id) {
    unqueried_run_ids_.insert(unqueried_run_ids_.end(), run_id);
  }
}

void RebalanceStage::advance() {
  if (!rebalancer_.is_finished()) return send_queries();
  proto::JobRecord update;
  size_t window_count = 0;
  for (const proto::Range& range : rebalancer_.get_ranges()) {
    *update.add_ranges() = range;
    window_count += range.windows_size();
  }
  job_.context.update_job(job_.job, std::move(update));
  job_.context.record_event(job_.job, "rebalanced",
                            fmt::format("query_rounds={} ranges={} windows={}", round_count_,
                                        job_.job.ranges_size(), window_count));
}

void RebalanceStage::send_queries() {
  Cluster& cluster = job_.cluster;
  const proto::Task& query = rebalancer_.get_query();
  const size_t cut_count = query.count_query().cuts_size() + 2 * query.sample_query().items_size();
  const size_t max_query_count = 2 + kMaxCutsInFlight / (cut_count + 1);
  if (2 * queries_.size() > max_query_count) return;
  std::map<WorkerIndex, std::vector<uint32_t>> runs_by_holder;
  std::erase_if(unqueried_run_ids_, [&](uint32_t run_id) {
    const std::optional<WorkerIndex> holder = maps_.get_runs().find_best_holder(run_id);
    const bool has_capacity = queries_.size() + runs_by_holder.size() < max_query_count;
    if (!holder || !(has_capacity || runs_by_holder.contains(*holder))) return false;
    runs_by_holder[*holder].push_back(run_id);
    return true;
  });
  for (auto& [holder, run_ids] : runs_by_holder) {
    proto::Task task = query;
    task.mutable_attempt()->set_attempt_id(cluster.attempts.create_attempt_id());
    task.mutable_attempt()->set_job_id(job_.job.job_id());
    task.mutable_attempt()->set_kind(proto::QUERY_TASK);
    task.mutable_attempt()->set_index(++query_count_);
    if (task.has_count_query()) {
      task.mutable_count_query()->mutable_run_ids()->Add(run_ids.begin(), run_ids.end());
    } else {
      task.mutable_sample_query()->mutable_run_ids()->Add(run_ids.begin(), run_ids.end());
      // With equal offsets, the holders' rounding errors would add up instead of cancelling.
      std::mt19937_64 random(query_count_);
      for (auto& item : *task.mutable_sample_query()->mutable_items()) item.set_seed(random());
    }
    cluster.attempts.start_attempt(group_id_, cluster.workers.get_worker(holder), std::move(task))
        .run_ids = std::move(run_ids);
  }
}

void RebalanceStage::report_lagging_query(const Attempt& attempt) {
  const FailurePolicy& policy = job_.context.get_policy();
  if (!job_.cluster.is_responsive(attempt.worker_index)) return;
  // After a pause of the holder or of the coordinator, the answer needs time to arrive.
  const Duration age =
      job_.context.get_now() -
      std::max(attempt.start_time, job_.cluster.health.get_responsive_since(attempt.worker_index));
  // If the holder that replaces a lagging one lags too, all disks may have stalled.
  if (unconfirmed_lag_time_ && attempt.start_time >= *unconfirmed_lag_time_ &&
      age <= policy.widespread_fault_timeout)
    return;
  const Duration excess_time = age - policy.stall_duration_factor * slowest_answer_;
  ServingMonitor& serving = job_.cluster.health.get_serving();
  if (age > policy.widespread_fault_timeout ||
      (queries_.size() <= answer_count_ && excess_time > policy.stall_timeout)) {
    serving.report_stall(attempt.worker_index, job_.context.get_now() - age);
  } else if (answer_count_ > 0 && excess_time > policy.min_query_timeout &&
             queries_.size() <= 1 + answer_count_ / policy.workers_per_lagging_query) {
    if (!unconfirmed_lag_time_) unconfirmed_lag_time_ = job_.context.get_now();
    serving.mark_slow(attempt.worker_index);
  }
}

void RebalanceStage::handle_tick() {
  const RunTable& runs = maps_.get_runs();
  std::vector<Attempt*> replaceable_queries;
  for (const auto& [index, attempts] : queries_) {
    Attempt& attempt = *attempts[0];
    report_lagging_query(attempt);
    const Availability availability = job_.cluster.health.get_health(attempt.worker_index).runs;
    if (std::ranges::all_of(attempt.run_ids, [&](uint32_t run_id) {
          return runs.get_availability(run_id) < availability;
        })) {
      replaceable_queries.push_back(&attempt);
    }
  }
  for (Attempt* attempt : replaceable_queries) {
    unqueried_run_ids_.insert(attempt->run_ids.begin(), attempt->run_ids.end());
    job_.cluster.attempts.abort_attempt(*attempt);
  }
}

void RebalanceStage::handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result) {
  if (attempt.group_id != group_id_) return;
  if (result == nullptr || result->has_failure() || !rebalancer_.add_answer(*result)) {
    unqueried_run_ids_.insert(attempt.run_ids.begin(), attempt.run_ids.end());
    const bool has_known_cause = result == nullptr ||
                                 result->failure().cause() == proto::TaskFailure::RUN_MISSING ||
                                 result->failure().cause() == proto::TaskFailure::ABORTED;
    if (has_known_cause) return;
    for (const uint32_t run_id : attempt.run_ids) {
      maps_.handle_run_lost(job_.cluster.workers.get_worker(attempt.worker_index), run_id,
                            result->failure().message());
    }
    return;
  }
  ++answer_count_;
  unconfirmed_lag_time_.reset();
  job_.cluster.health.get_serving().record_delivery();
  slowest_answer_ = std::max(slowest_answer_, job_.context.get_now() - attempt.start_time);
  if (queries_.empty() && unqueried_run_ids_.empty()) {
    rebalancer_.finish_round();
    start_round();
  }
}

}  // namespace rangesort::scheduler
