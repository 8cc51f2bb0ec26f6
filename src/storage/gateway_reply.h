// Marks the error of a request that a gateway answered itself, which says nothing about the object.
#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace rangesort::storage {

inline constexpr char kGatewayReplyPayload[] = "rangesort/gateway_reply";

inline Status mark_gateway_reply(Status status) {
  status.SetPayload(kGatewayReplyPayload, absl::Cord());
  return status;
}

inline bool is_gateway_reply_error(const Status& status) {
  return status.GetPayload(kGatewayReplyPayload).has_value();
}

}  // namespace rangesort::storage
