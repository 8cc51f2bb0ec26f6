#include "scheduler/jobs/cut_distribution.h"

#include <algorithm>

#include "base/sizes.h"
#include "scheduler/jobs/map_messages.h"

namespace rangesort::scheduler {
namespace {

// Before compression. That is about a fifth of a link of 1 Gbit/s.
constexpr uint64_t kMaxBytesPerTick = 4 * kMiB;

}  // namespace

CutDistribution::CutDistribution(ExecutionContext& job, bool has_new_cuts)
    : job_(job), join_message_(create_context_message(job.job, /*requests_inventory=*/true)) {
  const uint64_t total_bytes =
      join_message_->ByteSizeLong() * job.cluster.workers.get_connected_count();
  if (!has_new_cuts || total_bytes <= kMaxBytesPerTick) return;
  const auto message = std::make_shared<proto::CoordinatorMessage>(*join_message_);
  message->mutable_job_context()->clear_partitioning();
  join_message_ = message;
}

void CutDistribution::handle_worker_joined(const Worker& worker) {
  job_.context.add_effect(SendMessage{worker.session_id, join_message_});
  pending_indexes_.erase(worker.index);
}

void CutDistribution::start_distribution() {
  if (!job_.job.has_partitioning() || join_message_->job_context().has_partitioning()) return;
  join_message_ = create_context_message(job_.job, /*requests_inventory=*/true);
  cuts_message_ = create_context_message(job_.job, /*requests_inventory=*/false);
  for (const Worker& worker : job_.cluster.workers.get_workers()) {
    if (worker.is_connected()) pending_indexes_.insert(worker.index);
  }
  send_pending_cuts();
}

void CutDistribution::handle_map_start(WorkerIndex index) {
  if (pending_indexes_.erase(index) > 0) send_cuts(index);
}

void CutDistribution::send_pending_cuts() {
  if (pending_indexes_.empty()) return;
  const auto is_map = [](const Attempt* attempt) {
    return attempt->identity.kind() == proto::MAP_TASK;
  };
  const uint64_t max_count =
      std::max<uint64_t>(kMaxBytesPerTick / cuts_message_->ByteSizeLong(), 1);
  uint64_t count = 0;
  std::erase_if(pending_indexes_, [&](WorkerIndex index) {
    if (std::ranges::none_of(job_.cluster.attempts.get_attempts_on(index), is_map) &&
        ++count > max_count) {
      return false;
    }
    send_cuts(index);
    return true;
  });
}

void CutDistribution::send_cuts(WorkerIndex index) {
  const Worker& worker = job_.cluster.workers.get_worker(index);
  if (worker.is_connected()) job_.context.add_effect(SendMessage{worker.session_id, cuts_message_});
}

}  // namespace rangesort::scheduler
