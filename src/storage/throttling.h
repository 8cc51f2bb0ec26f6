// Marks the error of a request that the store refused only because of the request rate.
#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace rangesort::storage {

inline constexpr char kThrottlingPayload[] = "rangesort/throttling";

inline Status mark_throttled(Status status) {
  status.SetPayload(kThrottlingPayload, absl::Cord());
  return status;
}

inline bool is_throttled(const Status& status) {
  return status.GetPayload(kThrottlingPayload).has_value();
}

}  // namespace rangesort::storage
