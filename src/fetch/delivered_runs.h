#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/status.h"

namespace rangesort::fetch {

// The runs whose slice of one batch has arrived completely.
class DeliveredRuns {
 public:
  explicit DeliveredRuns(uint32_t run_count)
      : is_delivered_(run_count), missing_count_(run_count) {}

  bool is_complete() const { return missing_count_ == 0; }
  bool has_slice(uint32_t run_id) const { return is_delivered_[run_id]; }

  void complete_slice(uint32_t run_id) {
    RS_CHECK(!is_delivered_[run_id]);
    is_delivered_[run_id] = true;
    --missing_count_;
  }

 private:
  std::vector<bool> is_delivered_;
  size_t missing_count_;
};

}  // namespace rangesort::fetch
