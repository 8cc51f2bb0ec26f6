#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Bounds the bytes that a job processes again although it has not lost them. Only bytes that the
// log has reserved are spent, so that a takeover does not renew the budget.
class OptionalWorkBudget {
 public:
  OptionalWorkBudget(Context& context, const proto::JobRecord& job)
      : context_(context),
        job_(job),
        spent_bytes_(job.optional_bytes()),
        reserved_bytes_(spent_bytes_) {}

  // Call with the size of each task, before any is charged.
  void add_task(uint64_t size_bytes) { task_sizes_bytes_.insert(size_bytes); }
  // Call once a task that was added with `estimated_bytes` turns out to have `size_bytes`.
  // That raises the budget only if the task was charged: other tasks would spend it, for almost no
  // gain in time.
  void resize_task(uint64_t task_id, uint64_t estimated_bytes, uint64_t size_bytes) {
    const auto [begin, end] = provisional_bytes_.equal_range(task_id);
    task_sizes_bytes_.extract(estimated_bytes);
    add_task(begin == end ? std::min(estimated_bytes, size_bytes) : size_bytes);
    for (auto charge = begin; charge != end; ++charge) spent_bytes_ += size_bytes - charge->second;
    provisional_bytes_.erase(begin, end);
  }

  // Like try_charge, for a task whose size is only an estimate. It may be overdue because it is far
  // larger, so until resize_task it counts as one of the tasks that the budget always covers. If a
  // fault explains its delay, it counts as the largest known task, so that a host can be replaced.
  bool try_charge_unknown_size(uint64_t task_id, bool is_trial, bool has_fault) {
    const uint64_t size_bytes = has_fault ? *task_sizes_bytes_.rbegin()
                                          : get_limit_bytes() / kPolicy.min_optional_task_count;
    if (!try_charge(size_bytes, is_trial)) return false;
    provisional_bytes_.emplace(task_id, size_bytes);
    return true;
  }

  // Returns false, and charges nothing, if `size_bytes` exceeds what is left, or if the log has
  // yet to reserve it. The caller tries again at the next tick. A trial has no evidence of a fault,
  // so it needs more than half of the budget to be left.
  bool try_charge(uint64_t size_bytes, bool is_trial = false) {
    const uint64_t limit_bytes = get_limit_bytes();
    const uint64_t required_bytes = spent_bytes_ + size_bytes;
    if (required_bytes > limit_bytes || (is_trial && 2 * spent_bytes_ >= limit_bytes)) return false;
    last_charge_time_ = context_.get_now();
    if (context_.is_durable(reservation_sequence_)) reserved_bytes_ = job_.optional_bytes();
    if (required_bytes > job_.optional_bytes()) {
      log_reservation(
          std::clamp(spent_bytes_ + limit_bytes / kReservationCount, required_bytes, limit_bytes));
    }
    if (required_bytes > reserved_bytes_) return false;
    spent_bytes_ = required_bytes;
    return true;
  }

  // Releases an unused reservation, and logs what resize_task has changed.
  void handle_tick() {
    const bool is_idle = context_.get_now() - last_charge_time_ > kPolicy.reservation_lifetime;
    if (spent_bytes_ > job_.optional_bytes() || (spent_bytes_ < job_.optional_bytes() && is_idle))
      log_reservation(spent_bytes_);
  }

 private:
  // Each reservation delays optional work by a log write. A takeover or a new execution forfeits
  // its unspent rest, until handle_tick has released that.
  static constexpr uint64_t kReservationCount = 4;

  uint64_t get_limit_bytes() const {
    return std::max(static_cast<uint64_t>(job_.input_bytes() * kPolicy.optional_work_fraction),
                    kPolicy.min_optional_task_count * *task_sizes_bytes_.rbegin());
  }

  void log_reservation(uint64_t size_bytes) {
    proto::LogRecord record;
    record.set_optional_bytes(size_bytes);
    reservation_sequence_ = context_.update_job(job_, std::move(record));
    reserved_bytes_ = std::min(reserved_bytes_, size_bytes);
  }

  Context& context_;
  const proto::JobRecord& job_;
  std::multiset<uint64_t> task_sizes_bytes_;
  std::multimap<uint64_t, uint64_t> provisional_bytes_;  // Charged, by task id.
  uint64_t spent_bytes_;
  uint64_t reserved_bytes_;  // Durably.
  uint64_t reservation_sequence_ = 0;
  Instant last_charge_time_;  // Includes charges that wait for their reservation.
};

}  // namespace rangesort::scheduler
