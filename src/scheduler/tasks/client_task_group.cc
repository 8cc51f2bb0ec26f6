#include "scheduler/tasks/client_task_group.h"

namespace rangesort::scheduler {
namespace {

std::vector<WorkerIndex> find_targets(const WorkerTable& workers,
                                      const proto::BatchRequest& request) {
  std::vector<WorkerIndex> targets;
  for (const Worker& worker : workers.get_workers()) {
    if (request.on_every_worker() && !request.tasks().empty() && worker.is_connected() &&
        !worker.draining) {
      targets.push_back(worker.index);
    }
  }
  return targets;
}

uint32_t count_tasks(const proto::BatchRequest& request, const std::vector<WorkerIndex>& targets) {
  return request.on_every_worker() ? targets.size() : request.tasks_size();
}

}  // namespace

ClientTaskGroup::ClientTaskGroup(Context& context, Cluster& cluster, std::string batch_id,
                                 proto::BatchRequest request)
    : cluster_(cluster),
      batch_id_(std::move(batch_id)),
      request_(std::move(request)),
      targets_(find_targets(cluster.workers, request_)),
      tasks_(context, cluster, count_tasks(request_, targets_), create_policy()) {
  for (uint32_t index = 0; index < count_tasks(request_, targets_); ++index) {
    reply_.add_results();
    reply_.add_worker_ids();
    tasks_.set_need(index, Need::kRequired);
    if (!targets_.empty()) tasks_.start_attempt(cluster.workers.get_worker(targets_[index]), index);
  }
}

TaskSet::Policy ClientTaskGroup::create_policy() {
  return {
      .job_id = batch_id_,
      .kind = proto::BATCH_TASK,
      .fill_task =
          [this](proto::Task& task) {
            const auto index = static_cast<int>(task.attempt().index());
            task.MergeFrom(request_.tasks(targets_.empty() ? index : 0));
          },
      .rate_worker =
          [this](const Worker&, uint32_t) {
            return targets_.empty() ? Rating::kPreferred : Rating::kUnable;
          },
      .occupies_host_cpus = [](const Worker&) { return true; },
      // Two attempts to generate a file write the same name, and a store may lose the winner's
      // object when the loser is aborted.
      .try_charge_budget = [this](uint32_t, bool) { return !request_.tasks(0).has_generate(); }};
}

void ClientTaskGroup::store_result(uint32_t index, const Worker& worker,
                                   const proto::TaskResult& result) {
  *reply_.mutable_results(static_cast<int>(index)) = result;
  reply_.set_worker_ids(static_cast<int>(index), worker.get_id());
  tasks_.set_need(index, Need::kNone);
}

void ClientTaskGroup::handle_attempt_end(const Attempt& attempt, const proto::TaskResult* result) {
  if (!tasks_.owns_attempt(attempt)) return;
  const Worker& worker = cluster_.workers.get_worker(attempt.worker_index);
  const uint32_t index = attempt.identity.index();
  if (result != nullptr && !result->has_failure()) {
    tasks_.handle_success(attempt);
    store_result(index, worker, *result);
  } else if (!targets_.empty()) {
    proto::TaskResult lost;
    lost.mutable_failure()->set_message("the worker was lost before it answered");
    tasks_.handle_loss(attempt);
    store_result(index, worker, result == nullptr ? lost : *result);
  } else if (result == nullptr) {
    tasks_.handle_loss(attempt);
  } else if (tasks_.handle_failure(attempt, result->failure())) {
    store_result(index, worker, *result);
    has_failed_ = true;
  }
}

double ClientTaskGroup::compute_progress() const {
  const double remaining_count = tasks_.get_required_count() - tasks_.sum_progress();
  return reply_.results().empty() ? 1 : 1 - remaining_count / reply_.results_size();
}

std::optional<proto::BatchReply> ClientTaskGroup::take_reply() {
  if (!has_failed_ && tasks_.get_required_count() > 0) return std::nullopt;
  return std::move(reply_);
}

}  // namespace rangesort::scheduler
