#pragma once

#include <cstddef>
#include <memory>

#include "base/mutex.h"
#include "columnar/plan.h"
#include "run/row_layout.h"

namespace rangesort::run {

struct LearnedPlan {
  columnar::Plan plan;
  double stored_byte_cost = 0;
  size_t sample_bytes = 0;
  double stored_fraction = 0;  // Of the block that the sample starts.
  RowLayout row_layout;        // For rows, `plan` is that of their padded records.
};

// Keeps the plan that the encoders of a set of runs have learned last. Thread-safe.
class FieldPlanCache {
 public:
  // Returns null before the first add_plan.
  std::shared_ptr<const LearnedPlan> get_plan() const {
    const MutexLock lock(&mutex_);
    return plan_;
  }

  // Ignores a plan from a much smaller sample than the present one's.
  void add_plan(std::shared_ptr<const LearnedPlan> plan) {
    const MutexLock lock(&mutex_);
    if (plan_ == nullptr || plan_->sample_bytes < 2 * plan->sample_bytes) plan_ = std::move(plan);
  }

 private:
  mutable Mutex mutex_;
  std::shared_ptr<const LearnedPlan> plan_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::run
