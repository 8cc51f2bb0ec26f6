#include "fetch/fetch_schedule.h"

#include <algorithm>

#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {
namespace {

using proto::kFetchTimeouts;

// These bound the bytes in flight, which a reducer's link receives in one burst. A request that
// waits at its holder, or has had no data for activity_timeout, does not count, so that stalled
// holders do not delay those to others.
constexpr uint64_t kMaxActiveBytes = 8 * kMiB;
constexpr size_t kMinActiveRequestCount = 8;

}  // namespace

FetchSchedule::FetchSchedule(const DeliveredRuns& delivered_runs, Options options, Time now)
    : delivered_runs_(delivered_runs),
      options_(std::move(options)),
      random_(options_.seed),
      clock_time_(now) {}

void FetchSchedule::set_locations(std::shared_ptr<const RunLocationSnapshot> locations) {
  for (size_t index = 0; index < holders_.size(); ++index) {
    if (locations->holders[index] == locations_->holders[index]) continue;
    holders_[index] = {};
    std::erase(requested_, index);
  }
  holders_.resize(locations->holders.size());
  // A holder that has moved to the front of a run's list is tried even if it has failed before.
  for (size_t run_id = 0; locations_ && run_id < locations->run_holders.size(); ++run_id) {
    const std::vector<uint32_t>& previous = locations_->run_holders[run_id];
    const std::vector<uint32_t>& current = locations->run_holders[run_id];
    if (!current.empty() && (previous.empty() || previous.front() != current.front())) {
      holders_[current.front()].failure_time = {};
    }
  }
  locations_ = std::move(locations);
  needs_assignment_ = true;
}

void FetchSchedule::advance_time(Time now) {
  const Duration elapsed = now - std::exchange(clock_time_, now);
  const Duration observed = std::min<Duration>(elapsed, kFetchTimeouts.max_observed_interval);
  now_ += observed;
  if (elapsed >= kFetchTimeouts.failover_timeout) {
    pause_time_ = now_;
    return;
  }
  if (!requested_.empty()) silence_ += observed;
  for (const uint32_t index : requested_) {
    holders_[index].silence += observed;
    check_request(index);
  }
}

void FetchSchedule::check_request(uint32_t holder_index) {
  Holder& holder = holders_[holder_index];
  if (now_ - holder.signal_time < kFetchTimeouts.failover_timeout) {
    // The wait doubles each time, so that a slow holder gets to finish if the others keep failing.
    if ((now_ - holder.data_time) / (int64_t{1} << holder.return_count) >=
        kFetchTimeouts.failover_timeout) {
      retry_preferred_holders(holder_index);
    }
  } else if (holder.failure_time == Time()) {
    // Only the first silence counts, or two holders behind slow links would cancel each other's
    // requests forever.
    holder.failure_time = now_;
    needs_assignment_ = true;
  }
}

// Makes the runs of a stalled holder go back to the failed holders that are listed before it.
void FetchSchedule::retry_preferred_holders(uint32_t holder_index) {
  bool has_preferred_holder = false;
  for (const uint32_t run_id : holders_[holder_index].run_ids) {
    for (const uint32_t index : locations_->run_holders[run_id]) {
      if (index == holder_index) break;
      holders_[index].failure_time = {};
      has_preferred_holder = true;
    }
  }
  if (!has_preferred_holder) return;
  ++holders_[holder_index].return_count;
  needs_assignment_ = true;
}

// Returns the first holder that has not failed, or else the one whose failure is the oldest.
std::optional<uint32_t> FetchSchedule::choose_holder(uint32_t run_id) const {
  const std::vector<uint32_t>& candidates = locations_->run_holders[run_id];
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {},
                          [&](uint32_t index) { return holders_[index].failure_time; });
}

bool FetchSchedule::update_assignments() {
  if (!std::exchange(needs_assignment_, false)) return false;
  for (Holder& holder : holders_) holder.run_ids.clear();
  has_unassigned_run_ = false;
  queue_.clear();
  for (uint32_t run_id = 0; run_id < locations_->run_holders.size(); ++run_id) {
    if (delivered_runs_.has_slice(run_id)) continue;
    if (const std::optional<uint32_t> index = choose_holder(run_id)) {
      Holder& holder = holders_[*index];
      if (holder.run_ids.empty() && !holder.has_request) queue_.push_back(*index);
      holder.run_ids.push_back(run_id);
    } else {
      has_unassigned_run_ = true;
    }
  }
  const size_t holder_count = std::max<size_t>(queue_.size() + requested_.size(), 1);
  max_active_count_ =
      std::max({max_active_count_, kMinActiveRequestCount,
                kMaxActiveBytes / std::max<uint64_t>(options_.batch_bytes / holder_count, 1)});
  std::shuffle(queue_.begin(), queue_.end(), random_);
  // Holders that have not been tried go first, so that all of them are tried soon.
  std::stable_partition(queue_.begin(), queue_.end(), [&](uint32_t index) {
    return holders_[index].retry_delay == Duration::zero();
  });
  return true;
}

bool FetchSchedule::is_request_current(uint32_t holder_index,
                                       std::span<const uint32_t> run_ids) const {
  return holders_[holder_index].has_request && std::ranges::all_of(run_ids, [&](uint32_t run_id) {
           return choose_holder(run_id) == holder_index;
         });
}

bool FetchSchedule::has_request_capacity() const {
  if (silence_ < kFetchTimeouts.fan_out_timeout) {
    size_t unconfirmed_count = 0;
    size_t active_count = 0;
    for (const uint32_t index : requested_) {
      if (holders_[index].is_waiting) continue;
      ++unconfirmed_count;
      active_count += now_ - holders_[index].data_time < kFetchTimeouts.activity_timeout;
    }
    if (unconfirmed_count >= options_.max_request_count || active_count >= max_active_count_ ||
        requested_.size() >= std::max(options_.max_request_count, options_.max_waiting_count)) {
      return false;
    }
  }
  return requested_.size() < options_.max_request_count ||
         requested_.size() < options_.get_fan_out_count();
}

std::optional<FetchSchedule::Request> FetchSchedule::start_request() {
  const auto entry = std::ranges::find_if(
      queue_, [&](uint32_t index) { return holders_[index].retry_time <= now_; });
  if (entry == queue_.end() || !has_request_capacity()) return std::nullopt;
  const uint32_t index = *entry;
  queue_.erase(entry);
  requested_.push_back(index);
  Holder& holder = holders_[index];
  holder.has_request = true;
  holder.is_waiting = false;
  holder.request_time = holder.signal_time = holder.data_time = now_;
  const size_t run_count = std::min(holder.run_ids.size(), kMaxRunsPerRequest);
  return Request{index,
                 {holder.run_ids.begin(), holder.run_ids.begin() + run_count},
                 holder.sent_corrupt_block};
}

void FetchSchedule::record_signal(uint32_t holder_index, Signal signal) {
  Holder& holder = holders_[holder_index];
  if (!holder.has_request) return;  // The index has been redefined.
  holder.has_answered = true;
  holder.is_waiting = signal == Signal::kConfirmation;
  holder.silence = silence_ = {};
  holder.signal_time = now_;
  if (signal == Signal::kData) holder.data_time = now_;
}

bool FetchSchedule::has_timed_out(uint32_t holder_index) const {
  const Holder& holder = holders_[holder_index];
  return holder.has_request && now_ - holder.signal_time >=
                                   kFetchTimeouts.connection_timeout * (1 + holder.timeout_count);
}

void FetchSchedule::finish_request(uint32_t holder_index, Outcome outcome) {
  Holder& holder = holders_[holder_index];
  if (!holder.has_request) return;  // The index has been redefined.
  const bool is_complete = outcome == Outcome::kDelivered || outcome == Outcome::kRefused;
  if (is_complete) record_signal(holder_index, Signal::kData);
  holder.has_request = holder.has_answered = false;
  std::erase(requested_, holder_index);
  std::erase_if(holder.run_ids, [&](uint32_t run_id) { return delivered_runs_.has_slice(run_id); });
  if (!holder.run_ids.empty()) queue_.push_back(holder_index);
  if (is_complete) holder.error_count = 0;
  if (outcome == Outcome::kDelivered) holder.retry_delay = {};
  if (outcome == Outcome::kDelivered || outcome == Outcome::kCancelled) return;
  // A holder closes the connections of a reducer that has stopped reading.
  if (outcome == Outcome::kBroken && holder.request_time < pause_time_) return;

  if (!is_complete) ++holder.error_count;
  if (outcome == Outcome::kTimedOut) ++holder.timeout_count;
  if (outcome == Outcome::kCorrupt) holder.sent_corrupt_block = true;
  holder.failure_time = now_;
  holder.retry_delay = std::clamp<Duration>(2 * holder.retry_delay, kFetchTimeouts.min_retry_delay,
                                            kFetchTimeouts.max_retry_delay);
  holder.retry_time = now_ + holder.retry_delay;
  needs_assignment_ = true;
}

bool FetchSchedule::is_blocked() const {
  return has_unassigned_run_ || std::ranges::any_of(holders_, [&](const Holder& holder) {
           return !holder.run_ids.empty() &&
                  (holder.retry_delay > Duration::zero() ||
                   (holder.has_request &&
                    now_ - holder.data_time >= kFetchTimeouts.failover_timeout));
         });
}

bool FetchSchedule::is_unreachable(const Holder& holder) const {
  return holder.silence >= kFetchTimeouts.unreachable_timeout ||
         (holder.error_count >= kFetchTimeouts.unreachable_error_count && !holder.has_answered);
}

std::optional<proto::FetchProblem> FetchSchedule::take_report() {
  if (now_ < next_report_time_) return std::nullopt;
  proto::FetchProblem problem;
  for (size_t index = 0; index < holders_.size(); ++index) {
    if (!holders_[index].run_ids.empty() && is_unreachable(holders_[index])) {
      problem.add_unreachable_worker_ids(locations_->holders[index].worker_id);
    }
  }
  if (problem.unreachable_worker_ids().empty()) return std::nullopt;
  next_report_time_ = now_ + kFetchTimeouts.report_interval;
  return problem;
}

}  // namespace rangesort::fetch
