#include "scheduler/jobs/run_table.h"

#include <algorithm>

namespace rangesort::scheduler {

RunTable::RunTable(Context& context, const Cluster& cluster, uint32_t run_count, uint64_t plan_hash)
    : context_(context), cluster_(cluster), plan_hash_(plan_hash), holders_(run_count) {
  for (uint32_t run_id = 0; run_id < run_count; ++run_id) mark_changed(run_id);
}

void RunTable::mark_changed(uint32_t run_id) {
  changed_runs_.insert(run_id);
  if (!subscribers_.empty()) unsent_runs_.insert(run_id);
}

void RunTable::add_copy(uint32_t run_id, WorkerIndex holder) {
  if (!runs_by_holder_[holder].insert(run_id).second) return;
  holders_[run_id].insert(holders_[run_id].begin(), holder);
  mark_changed(run_id);
}

bool RunTable::remove_copy(uint32_t run_id, WorkerIndex holder) {
  if (runs_by_holder_[holder].erase(run_id) == 0) return false;
  std::erase(holders_[run_id], holder);
  mark_changed(run_id);
  return true;
}

void RunTable::remove_worker(WorkerIndex holder) {
  const std::set<uint32_t>& run_ids = runs_by_holder_[holder];
  while (!run_ids.empty()) remove_copy(*run_ids.begin(), holder);
  subscribers_.erase(holder);
  new_subscribers_.erase(holder);
}

void RunTable::handle_holder_changed(WorkerIndex holder) {
  for (const uint32_t run_id : runs_by_holder_[holder]) mark_changed(run_id);
}

const std::set<uint32_t>& RunTable::get_runs_on(WorkerIndex holder) const {
  static const std::set<uint32_t> kEmpty;
  const auto match = runs_by_holder_.find(holder);
  return match == runs_by_holder_.end() ? kEmpty : match->second;
}

std::pair<Availability, bool> RunTable::rank_holder(WorkerIndex holder) const {
  return {cluster_.health.get_health(holder).runs, cluster_.workers.get_worker(holder).draining};
}

std::optional<WorkerIndex> RunTable::find_best_holder(uint32_t run_id) const {
  if (holders_[run_id].empty()) return std::nullopt;
  return std::ranges::min(holders_[run_id], {},
                          [&](WorkerIndex holder) { return rank_holder(holder); });
}

Availability RunTable::get_availability(uint32_t run_id) const {
  const std::optional<WorkerIndex> holder = find_best_holder(run_id);
  return holder ? rank_holder(*holder).first : Availability::kLost;
}

void RunTable::send_locations() {
  if (!unsent_runs_.empty() && context_.get_now() >= next_update_time_) {
    send_update(std::exchange(unsent_runs_, {}), subscribers_);
    const std::chrono::duration<double> delay(static_cast<double>(subscribers_.size()) /
                                              context_.get_policy().location_messages_per_second);
    next_update_time_ = context_.get_now() + std::chrono::floor<Duration>(delay);
  }
  if (new_subscribers_.empty()) return;
  std::set<uint32_t> run_ids;
  for (uint32_t run_id = 0; run_id < holders_.size(); ++run_id)
    run_ids.insert(run_ids.end(), run_id);
  send_update(run_ids, new_subscribers_);
  subscribers_.insert(new_subscribers_.begin(), new_subscribers_.end());
  new_subscribers_.clear();
}

void RunTable::send_update(const std::set<uint32_t>& run_ids,
                           const std::set<WorkerIndex>& recipients) {
  const auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::RunLocations& update = *message->mutable_run_locations();
  update.set_plan_hash(plan_hash_);
  std::set<WorkerIndex> named_holders;
  for (const uint32_t run_id : run_ids) {
    std::vector<WorkerIndex> holders = holders_[run_id];
    std::ranges::stable_sort(holders, {}, [&](WorkerIndex holder) { return rank_holder(holder); });
    proto::RunLocations::Location& location = *update.add_locations();
    location.set_run_id(run_id);
    location.mutable_holder_indexes()->Add(holders.begin(), holders.end());
    named_holders.insert(holders.begin(), holders.end());
  }
  for (const WorkerIndex index : named_holders) {
    proto::RunLocations::Holder& holder = *update.add_holders();
    holder.set_holder_index(index);
    holder.set_worker_id(cluster_.workers.get_worker(index).get_id());
    holder.set_address(cluster_.workers.get_worker(index).hello.address());
  }
  for (const WorkerIndex index : recipients) {
    context_.add_effect(SendMessage{cluster_.workers.get_worker(index).session_id, message});
  }
}

}  // namespace rangesort::scheduler
