#include "scheduler/cluster/attempt_table.h"

#include <algorithm>

namespace rangesort::scheduler {

GroupId AttemptTable::create_group() { return groups_.try_emplace(++last_group_id_).first->first; }

void AttemptTable::delete_group(GroupId group_id) {
  for (Attempt* attempt : take_attempts(group_id)) abort_attempt(*attempt);
  groups_.erase(group_id);
}

AttemptTable::AttemptList AttemptTable::take_attempts(GroupId group_id) {
  AttemptList taken_attempts;
  for (const auto& [task_index, attempts] : std::exchange(groups_.at(group_id), {}))
    taken_attempts.insert(taken_attempts.end(), attempts.begin(), attempts.end());
  for (Attempt* attempt : taken_attempts) attempt->group_id = 0;
  return taken_attempts;
}

const AttemptTable::AttemptList& AttemptTable::get_attempts_on(WorkerIndex worker_index) const {
  static const AttemptList kEmpty;
  return worker_index < attempts_by_worker_.size() ? attempts_by_worker_[worker_index] : kEmpty;
}

bool AttemptTable::is_hung(const Attempt& attempt) const {
  return (attempt.is_aborted() || attempt.is_stalled) &&
         context_.get_now() - std::max(attempt.abort_time, attempt.progress.time) >
             kPolicy.progress_timeout;
}

bool AttemptTable::is_hung_for(const Attempt& attempt, Duration timeout) const {
  return is_hung(attempt) &&
         context_.get_now() - std::max(attempt.abort_time, attempt.progress.time) > timeout;
}

std::string AttemptTable::create_attempt_id() {
  return fmt::format("{}-{}", context_.get_options().epoch_id, ++attempt_count_);
}

Attempt& AttemptTable::start_attempt(GroupId group_id, const Worker& worker, proto::Task task) {
  Attempt& attempt = add_attempt(worker, task.attempt());
  attempt.memory = {task.memory_bytes(), task.output_buffer_bytes()};
  attempt.initial_fraction = 0;
  add_to_group(group_id, attempt);
  proto::CoordinatorMessage message;
  *message.mutable_task() = std::move(task);
  context_.send_message(worker.session_id, std::move(message));
  return attempt;
}

Attempt& AttemptTable::add_attempt(const Worker& worker, const proto::Attempt& identity) {
  const Attempt::ProgressSample start{context_.get_now()};
  const auto [entry, is_new] =
      attempts_.try_emplace(identity.attempt_id(), Attempt{.identity = identity,
                                                           .worker_index = worker.index,
                                                           .start_time = start.time,
                                                           .progress = start,
                                                           .older_progress = start,
                                                           .newer_progress = start});
  RS_CHECK(is_new);
  attempts_by_worker_.resize(workers_.get_workers().size());
  attempts_by_worker_[worker.index].push_back(&entry->second);
  return entry->second;
}

void AttemptTable::add_to_group(GroupId group_id, Attempt& attempt) {
  attempt.group_id = group_id;
  groups_.at(group_id)[attempt.identity.index()].push_back(&attempt);
}

void AttemptTable::remove_from_group(const Attempt& attempt) {
  if (attempt.is_aborted()) return;
  Group& group = groups_.at(attempt.group_id);
  const auto task = group.find(attempt.identity.index());
  std::erase(task->second, &attempt);
  if (task->second.empty()) group.erase(task);
}

void AttemptTable::abort_attempt(Attempt& attempt) {
  remove_from_group(attempt);
  attempt.group_id = 0;
  if (!attempt.is_stalled) attempt.abort_time = context_.get_now();
  proto::CoordinatorMessage message;
  message.set_abort_attempt_id(attempt.identity.attempt_id());
  context_.send_message(workers_.get_worker(attempt.worker_index).session_id, std::move(message));
}

std::optional<Attempt> AttemptTable::remove_attempt(const Worker& worker,
                                                    const std::string& attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.worker_index != worker.index) return std::nullopt;
  remove_from_group(entry->second);
  std::erase(attempts_by_worker_[worker.index], &entry->second);
  released_workers_.push_back(worker.index);
  return std::move(attempts_.extract(entry).mapped());
}

void AttemptTable::store_progress(const Worker& worker, const proto::Heartbeat& heartbeat) {
  const Instant now = context_.get_now();
  for (const proto::Heartbeat::Progress& progress : heartbeat.progress()) {
    const auto entry = attempts_.find(progress.attempt_id());
    if (entry == attempts_.end() || entry->second.worker_index != worker.index) continue;
    Attempt& attempt = entry->second;
    if (!attempt.initial_fraction) attempt.initial_fraction = progress.fraction();
    // Progress falls when a task repeats a step. A task that only does that has stalled.
    if (progress.fraction() > attempt.progress.fraction && progress.fraction() <= 1) {
      attempt.progress = {now, progress.fraction()};
    }
    if (now - attempt.newer_progress.time >= kPolicy.progress_window) {
      attempt.older_progress =
          std::exchange(attempt.newer_progress, {now, attempt.progress.fraction});
    }
  }
}

void AttemptTable::check_invariants() const {
  size_t indexed_count = 0;
  size_t active_count = 0;
  for (WorkerIndex index = 0; index < attempts_by_worker_.size(); ++index) {
    for (const Attempt* attempt : attempts_by_worker_[index]) {
      RS_CHECK(attempt == &attempts_.at(attempt->identity.attempt_id()));
      RS_CHECK(attempt->worker_index == index && workers_.get_worker(index).is_connected());
      ++indexed_count;
      active_count += attempt->is_aborted() ? 0 : 1;
    }
  }
  RS_CHECK(indexed_count == attempts_.size());
  for (const auto& [group_id, group] : groups_) {
    for (const auto& [task_index, attempts] : group) {
      RS_CHECK(!attempts.empty());
      for (const Attempt* attempt : attempts) {
        RS_CHECK(attempt->group_id == group_id && attempt->identity.index() == task_index);
      }
      active_count -= attempts.size();
    }
  }
  RS_CHECK(active_count == 0);
}

}  // namespace rangesort::scheduler
