// Named points at which a test makes a real process fail.
//
// RANGESORT_FAULTS holds comma-separated rules POINT=ACTION[@N[+]]. A rule applies to the N-th time
// (from 1) that this process reaches POINT, with `+` also to all later times, or to every time if N
// is omitted. ACTION is `kill` (SIGKILL), `stop` (SIGSTOP), `sleep:MILLISECONDS`, `block:PATH`
// (blocks the calling thread while PATH exists), `eio`, `enospc` or `etimedout`. Each injection
// first logs "fault injected point=POINT action=ACTION", so that a test can assert it.
#pragma once

#include <string_view>

#include "base/status.h"

namespace rangesort {

// Applies the rules for `point`. Returns an error naming `path` for the error actions.
// Thread-safe.
Status inject_fault(std::string_view point, std::string_view path = {});

}  // namespace rangesort
