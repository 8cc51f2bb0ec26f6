// Marks the error of Storage::check_not_hidden for an object that is hidden, as opposed to that of
// a listing that has failed.
#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace rangesort::storage {

inline constexpr char kHiddenObjectPayload[] = "rangesort/hidden_object";

inline Status mark_hidden_object(Status status) {
  status.SetPayload(kHiddenObjectPayload, absl::Cord());
  return status;
}

inline bool is_hidden_object_error(const Status& status) {
  return status.GetPayload(kHiddenObjectPayload).has_value();
}

}  // namespace rangesort::storage
