#pragma once

#include <algorithm>
#include <cstdint>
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
  // It never raises the budget: other tasks would spend it, for almost no gain in time.
  void resize_task(uint64_t estimated_bytes, uint64_t size_bytes) {
    task_sizes_bytes_.extract(estimated_bytes);
    add_task(std::min(estimated_bytes, size_bytes));
  }

  // Returns false, and charges nothing, if `size_bytes` exceeds what is left, or if the log has
  // yet to reserve it. The caller tries again at the next tick. A trial has no evidence of a fault,
  // so it must leave half of the budget.
  bool try_charge(uint64_t size_bytes, bool is_trial = false) {
    const uint64_t limit_bytes =
        std::max(static_cast<uint64_t>(job_.input_bytes() * kPolicy.optional_work_fraction),
                 kPolicy.min_optional_task_count * *task_sizes_bytes_.rbegin());
    const uint64_t required_bytes = spent_bytes_ + size_bytes;
    if (required_bytes > (is_trial ? limit_bytes / 2 : limit_bytes)) return false;
    if (context_.is_durable(reservation_sequence_)) reserved_bytes_ = job_.optional_bytes();
    if (required_bytes > job_.optional_bytes()) {
      proto::LogRecord record;
      record.set_optional_bytes(
          std::clamp(spent_bytes_ + limit_bytes / kReservationCount, required_bytes, limit_bytes));
      reservation_sequence_ = context_.update_job(job_, std::move(record));
    }
    if (required_bytes > reserved_bytes_) return false;
    spent_bytes_ = required_bytes;
    return true;
  }

 private:
  // Each reservation delays optional work by a log write, and a takeover forfeits its unspent rest.
  static constexpr uint64_t kReservationCount = 2;

  Context& context_;
  const proto::JobRecord& job_;
  std::multiset<uint64_t> task_sizes_bytes_;
  uint64_t spent_bytes_;
  uint64_t reserved_bytes_;  // Durably.
  uint64_t reservation_sequence_ = 0;
};

}  // namespace rangesort::scheduler
