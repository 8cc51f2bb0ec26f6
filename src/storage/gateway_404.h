// Marks the error of a request whose reply was a 404 without an S3 error code or request id.
#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace rangesort::storage {

inline constexpr char kGateway404Payload[] = "rangesort/gateway_404";

inline Status mark_gateway_404(Status status) {
  status.SetPayload(kGateway404Payload, absl::Cord());
  return status;
}

inline bool is_gateway_404_error(const Status& status) {
  return status.GetPayload(kGateway404Payload).has_value();
}

}  // namespace rangesort::storage
