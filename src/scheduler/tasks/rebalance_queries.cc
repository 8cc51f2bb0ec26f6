#include "scheduler/tasks/rebalance_queries.h"

#include <algorithm>
#include <random>

namespace rangesort::scheduler {
namespace {

constexpr int64_t kMinQueryTimeoutMs = 5000;
// Each holder gets its own copy of a query, so this bounds the coordinator's memory.
constexpr size_t kMaxCutsInFlight = 2'000'000;

}  // namespace

RebalanceQueries::RebalanceQueries(Context& context, WorkerTable& workers, RunTable& runs,
                                   FetchHealth& health, std::string job_id,
                                   const partition::Rebalancer::Parameters& parameters,
                                   const proto::Partitioning& partitioning)
    : context_(context),
      workers_(workers),
      runs_(runs),
      health_(health),
      job_id_(std::move(job_id)),
      run_count_(parameters.run_count),
      rebalancer_(parameters, partitioning) {
  start_round();
}

RebalanceQueries::~RebalanceQueries() {
  for (const auto& [attempt_id, run_ids] : asked_runs_) {
    if (workers_.has_attempt(attempt_id)) workers_.abort_attempt(attempt_id);
  }
}

void RebalanceQueries::start_round() {
  if (rebalancer_.is_finished()) return;
  ++round_count_;
  slowest_answer_ms_ = -1;
  for (uint32_t run_id = 0; run_id < run_count_; ++run_id) {
    unasked_runs_.insert(unasked_runs_.end(), run_id);
  }
}

void RebalanceQueries::send_queries() {
  const proto::Task& query = rebalancer_.get_query();
  const size_t cut_count = query.count_query().cuts_size() + 2 * query.sample_query().items_size();
  const size_t max_query_count = 2 + kMaxCutsInFlight / (cut_count + 1);
  if (2 * asked_runs_.size() > max_query_count) return;
  std::map<WorkerIndex, std::vector<uint32_t>> runs_by_holder;
  std::erase_if(unasked_runs_, [&](uint32_t run_id) {
    const std::optional<WorkerIndex> holder = runs_.find_best_holder(run_id);
    const bool has_room = asked_runs_.size() + runs_by_holder.size() < max_query_count;
    if (!holder || !(has_room || runs_by_holder.contains(*holder))) return false;
    runs_by_holder[*holder].push_back(run_id);
    return true;
  });
  for (auto& [holder, run_ids] : runs_by_holder) {
    proto::Task task = query;
    task.mutable_attempt()->set_job_id(job_id_);
    task.mutable_attempt()->set_kind(proto::QUERY_TASK);
    if (task.has_count_query()) {
      task.mutable_count_query()->mutable_run_ids()->Add(run_ids.begin(), run_ids.end());
    } else {
      task.mutable_sample_query()->mutable_run_ids()->Add(run_ids.begin(), run_ids.end());
      // With equal offsets, the holders' rounding errors would add up instead of cancelling.
      std::mt19937_64 random(++query_count_);
      for (auto& item : *task.mutable_sample_query()->mutable_items()) item.set_seed(random());
    }
    const RunningAttempt& attempt =
        workers_.start_attempt(workers_.get_worker(holder), std::move(task));
    asked_runs_[attempt.identity.attempt_id()] = std::move(run_ids);
  }
}

void RebalanceQueries::handle_tick() {
  const bool has_few_left = asked_runs_.size() <= 1 + workers_.get_connected_count() / 20;
  const int64_t timeout_ms = slowest_answer_ms_ >= 0 && has_few_left
                                 ? kMinQueryTimeoutMs + 4 * slowest_answer_ms_
                                 : 60 * kMinQueryTimeoutMs;
  std::erase_if(asked_runs_, [&](const auto& entry) {
    const RunningAttempt& attempt = workers_.get_attempt(entry.first);
    const Worker& holder = workers_.get_worker(attempt.worker_index);
    if (context_.get_time() - attempt.start_ms > timeout_ms) health_.mark_slow(holder);
    const bool is_replaceable =
        !holder.is_responsive() ||
        (health_.is_degraded(holder.index) && std::ranges::all_of(entry.second, [&](uint32_t id) {
           return runs_.has_healthy_copy(id);
         }));
    if (is_replaceable) {
      workers_.abort_attempt(entry.first);
      unasked_runs_.insert(entry.second.begin(), entry.second.end());
    }
    return is_replaceable;
  });
}

std::vector<uint32_t> RebalanceQueries::handle_attempt_end(const RunningAttempt& attempt,
                                                           const proto::TaskResult* result) {
  auto query = asked_runs_.extract(attempt.identity.attempt_id());
  if (!query) return {};
  if (result == nullptr || result->has_failure() || !rebalancer_.add_answer(*result)) {
    unasked_runs_.insert(query.mapped().begin(), query.mapped().end());
    const bool is_explained = result == nullptr ||
                              result->failure().cause() == proto::TaskFailure::RUN_MISSING ||
                              result->failure().cause() == proto::TaskFailure::ABORTED;
    return is_explained ? std::vector<uint32_t>() : std::move(query.mapped());
  }
  slowest_answer_ms_ = std::max(slowest_answer_ms_, context_.get_time() - attempt.start_ms);
  if (asked_runs_.empty() && unasked_runs_.empty()) {
    rebalancer_.finish_round();
    start_round();
  }
  return {};
}

}  // namespace rangesort::scheduler
