#include "scheduler/jobs/run_table.h"

#include <algorithm>

namespace rangesort::scheduler {

void RunTable::mark_changed(RunName name) {
  changed_runs_.insert(name);
  const auto run_id = run_ids_.find(name);
  if (!subscribers_.empty() && run_id != run_ids_.end()) unsent_run_ids_.insert(run_id->second);
}

void RunTable::add_copy(RunName name, WorkerIndex holder) {
  if (!runs_by_holder_[holder].insert(name).second) return;
  holders_[name].insert(holders_[name].begin(), holder);
  mark_changed(name);
  if (subscribers_without_ranks_.erase(holder) > 0) send_ranks(holder);
}

bool RunTable::remove_copy(RunName name, WorkerIndex holder) {
  if (runs_by_holder_[holder].erase(name) == 0) return false;
  std::erase(holders_[name], holder);
  mark_changed(name);
  return true;
}

void RunTable::remove_worker(WorkerIndex holder) {
  const std::set<RunName>& names = runs_by_holder_[holder];
  while (!names.empty()) remove_copy(*names.begin(), holder);
  subscribers_.erase(holder);
  new_subscribers_.erase(holder);
  subscribers_without_ranks_.erase(holder);
}

void RunTable::handle_holder_changed(WorkerIndex holder) {
  for (const RunName name : runs_by_holder_[holder]) mark_changed(name);
}

const std::vector<WorkerIndex>& RunTable::get_holders(RunName name) const {
  static const std::vector<WorkerIndex> kEmpty;
  const auto match = holders_.find(name);
  return match == holders_.end() ? kEmpty : match->second;
}

const std::set<RunName>& RunTable::get_runs_on(WorkerIndex holder) const {
  static const std::set<RunName> kEmpty;
  const auto match = runs_by_holder_.find(holder);
  return match == runs_by_holder_.end() ? kEmpty : match->second;
}

std::pair<Availability, bool> RunTable::rank_holder(WorkerIndex holder) const {
  return {cluster_.health.get_health(holder).runs, cluster_.workers.get_worker(holder).draining};
}

std::optional<WorkerIndex> RunTable::find_best_holder(RunName name) const {
  if (get_holders(name).empty()) return std::nullopt;
  return std::ranges::min(get_holders(name), {},
                          [&](WorkerIndex holder) { return rank_holder(holder); });
}

Availability RunTable::get_availability(RunName name) const {
  const std::optional<WorkerIndex> holder = find_best_holder(name);
  return holder ? rank_holder(*holder).first : Availability::kLost;
}

void RunTable::set_ranks(const partition::RankedRuns& runs) {
  const auto message = std::make_shared<proto::CoordinatorMessage>();
  message->mutable_run_ranks()->set_seal_hash(runs.seal_hash);
  message->mutable_run_ranks()->mutable_run_names()->Add(runs.names.begin(), runs.names.end());
  message->mutable_run_ranks()->mutable_first_source_indexes()->Add(
      runs.first_source_indexes.begin(), runs.first_source_indexes.end());
  message->mutable_run_ranks()->set_source_count(runs.source_count);
  ranks_message_ = message;
  for (uint32_t run_id = 0; run_id < runs.names.size(); ++run_id) {
    run_ids_[runs.names[run_id]] = run_id;
  }
  for (const WorkerIndex index : new_subscribers_) {
    // Any worker may search the external runs.
    if (get_runs_on(index).empty() && runs.external_runs.empty()) {
      subscribers_without_ranks_.insert(index);
    } else {
      send_ranks(index);
    }
  }
}

void RunTable::subscribe_worker(WorkerIndex index) {
  new_subscribers_.insert(index);
  if (has_ranks()) send_ranks(index);
}

void RunTable::send_ranks(WorkerIndex index) {
  context_.add_effect(SendMessage{cluster_.workers.get_worker(index).session_id, ranks_message_});
}

void RunTable::send_locations() {
  for (const WorkerIndex index : std::exchange(subscribers_without_ranks_, {})) send_ranks(index);
  if (!unsent_run_ids_.empty() && context_.get_now() >= next_update_time_) {
    send_update(std::exchange(unsent_run_ids_, {}), subscribers_);
    const std::chrono::duration<double> delay(static_cast<double>(subscribers_.size()) /
                                              kPolicy.location_messages_per_second);
    next_update_time_ = context_.get_now() + std::chrono::floor<Duration>(delay);
  }
  if (new_subscribers_.empty()) return;
  std::set<uint32_t> run_ids;
  for (uint32_t run_id = 0; run_id < run_ids_.size(); ++run_id)
    run_ids.insert(run_ids.end(), run_id);
  send_update(run_ids, new_subscribers_);
  subscribers_.insert(new_subscribers_.begin(), new_subscribers_.end());
  new_subscribers_.clear();
}

void RunTable::send_update(const std::set<uint32_t>& run_ids,
                           const std::set<WorkerIndex>& recipients) {
  const auto message = std::make_shared<proto::CoordinatorMessage>();
  proto::RunLocations& update = *message->mutable_run_locations();
  update.set_seal_hash(ranks_message_->run_ranks().seal_hash());
  std::set<WorkerIndex> named_holders;
  for (const uint32_t run_id : run_ids) {
    std::vector<WorkerIndex> holders = get_holders(get_name(run_id));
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
