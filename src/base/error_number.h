#pragma once

#include "base/status.h"

namespace rangesort {

// Returns whether make_errno_error made `status` from `error_number`.
bool has_error_number(const Status& status, int error_number);

}  // namespace rangesort
