#include "fetch/fetch_schedule.h"

#include <algorithm>

#include "fetch/fetch_protocol.h"

namespace rangesort::fetch {
namespace {

using namespace std::chrono_literals;

// After this silence, another copy of a run is preferred.
constexpr auto kStallThreshold = 1s;
constexpr auto kUnreachableThreshold = 3s;
constexpr int kUnreachableErrorCount = 3;
constexpr auto kSlowThreshold = 1s;
// At most one holder for this many deliveries counts as slow; more mean a busy network.
constexpr size_t kDeliveriesPerSlowHolder = 20;
constexpr auto kFirstRetryDelay = 8ms;
constexpr int kMaxRetryDelayDoublings = 6;

}  // namespace

void FetchSchedule::set_locations(std::shared_ptr<const RunLocationSnapshot> locations) {
  for (size_t index = 0; index < holders_.size(); ++index) {
    if (locations->holders[index] != locations_->holders[index]) holders_[index] = {};
  }
  holders_.resize(locations->holders.size());
  locations_ = std::move(locations);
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
    if (window_.has_slice(run_id)) continue;
    if (const std::optional<uint32_t> index = choose_holder(run_id)) {
      Holder& holder = holders_[*index];
      if (holder.run_ids.empty() && !holder.has_request) queue_.push_back(*index);
      holder.run_ids.push_back(run_id);
    } else {
      has_unassigned_run_ = true;
    }
  }
  std::shuffle(queue_.begin(), queue_.end(), random_);
  return true;
}

bool FetchSchedule::is_request_current(uint32_t holder_index,
                                       std::span<const uint32_t> run_ids) const {
  return holders_[holder_index].has_request && std::ranges::all_of(run_ids, [&](uint32_t run_id) {
           return choose_holder(run_id) == holder_index;
         });
}

std::optional<FetchSchedule::Request> FetchSchedule::start_request(Time now) {
  const auto entry = std::ranges::find_if(
      queue_, [&](uint32_t index) { return holders_[index].retry_time <= now; });
  if (entry == queue_.end()) return std::nullopt;
  const uint32_t index = *entry;
  queue_.erase(entry);
  Holder& holder = holders_[index];
  holder.has_request = true;
  holder.request_time = now;
  const size_t run_count = std::min(holder.run_ids.size(), kMaxRunsPerRequest);
  return Request{index,
                 {holder.run_ids.begin(), holder.run_ids.begin() + run_count},
                 holder.sent_corrupt_block,
                 holder.timeout_count};
}

void FetchSchedule::record_silence(uint32_t holder_index, Duration silence, Time now) {
  Holder& holder = holders_[holder_index];
  holder.silence = silence;
  // Only the first stall counts, or two slow holders would cancel each other's requests forever.
  if (silence >= kStallThreshold && holder.failure_time == Time()) {
    holder.failure_time = now;
    needs_assignment_ = true;
  }
}

void FetchSchedule::finish_request(uint32_t holder_index, Outcome outcome, Time now) {
  Holder& holder = holders_[holder_index];
  if (!std::exchange(holder.has_request, false)) return;  // The index has been redefined.
  holder.silence = {};
  std::erase_if(holder.run_ids, [&](uint32_t run_id) { return window_.has_slice(run_id); });
  if (!holder.run_ids.empty()) queue_.push_back(holder_index);
  if (outcome == Outcome::kCancelled) return;
  if (outcome == Outcome::kDelivered) {
    holder.failure_count = holder.error_count = 0;
    last_delivery_time_ = now;
    ++delivery_count_;
    return;
  }
  holder.error_count = outcome == Outcome::kRefused ? 0 : holder.error_count + 1;
  if (outcome == Outcome::kTimedOut) ++holder.timeout_count;
  if (outcome == Outcome::kCorrupt) holder.sent_corrupt_block = true;
  holder.failure_time = now;
  holder.retry_time =
      now + kFirstRetryDelay * (1 << std::min(holder.failure_count++, kMaxRetryDelayDoublings));
  needs_assignment_ = true;
}

bool FetchSchedule::is_blocked() const {
  return has_unassigned_run_ || std::ranges::any_of(holders_, [](const Holder& holder) {
           return !holder.run_ids.empty() &&
                  (holder.failure_count > 0 || holder.silence >= kStallThreshold);
         });
}

proto::FetchProblem FetchSchedule::get_problem(Time now) const {
  proto::FetchProblem problem;
  // One of the deliveries can be the reducer's own, which is no measure for a remote holder.
  const bool is_delayed =
      delivery_count_ >= 2 && !has_unassigned_run_ &&
      now - last_delivery_time_ >
          std::max<Duration>(kSlowThreshold, (last_delivery_time_ - start_time_) / 2);
  size_t awaited_count = 0;
  for (size_t index = 0; index < holders_.size(); ++index) {
    const Holder& holder = holders_[index];
    if (holder.run_ids.empty()) continue;
    ++awaited_count;
    const std::string& worker_id = locations_->holders[index].worker_id;
    if (holder.error_count >= kUnreachableErrorCount || holder.silence >= kUnreachableThreshold) {
      problem.add_unreachable_worker_ids(worker_id);
    } else if (is_delayed && holder.has_request && now - holder.request_time > kSlowThreshold) {
      problem.add_slow_worker_ids(worker_id);
    }
  }
  if (awaited_count > std::max<size_t>(1, delivery_count_ / kDeliveriesPerSlowHolder)) {
    problem.clear_slow_worker_ids();
  }
  return problem;
}

}  // namespace rangesort::fetch
