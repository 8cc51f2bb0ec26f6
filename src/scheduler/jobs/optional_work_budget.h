#pragma once

#include <algorithm>
#include <cstdint>

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Bounds the bytes that a job processes again although it has not lost them. The amount spent is
// in the job's record, so that a takeover does not renew it.
class OptionalWorkBudget {
 public:
  OptionalWorkBudget(Context& context, const proto::JobRecord& job)
      : context_(context), job_(job) {}

  // Call with the size of each task, before any is charged.
  void add_task(uint64_t size_bytes) { max_task_bytes_ = std::max(max_task_bytes_, size_bytes); }

  // Returns false, and charges nothing, if `size_bytes` exceeds what is left.
  bool try_charge(uint64_t size_bytes) {
    const FailurePolicy& policy = context_.get_policy();
    const uint64_t limit_bytes =
        std::max(static_cast<uint64_t>(job_.input_bytes() * policy.optional_work_fraction),
                 policy.min_optional_task_count * max_task_bytes_);
    if (job_.optional_bytes() + size_bytes > limit_bytes) return false;
    proto::JobRecord update;
    update.set_optional_bytes(job_.optional_bytes() + size_bytes);
    context_.update_job(job_, std::move(update));
    return true;
  }

 private:
  Context& context_;
  const proto::JobRecord& job_;
  uint64_t max_task_bytes_ = 0;
};

}  // namespace rangesort::scheduler
