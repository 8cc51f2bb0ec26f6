// A job leaves out the files that the outputs in --exclude-sorted hold, and takes the others. Once
// such an output is deleted or sorted again, its replacement may hold the job's files, or they may
// have been withdrawn. All calls block.
#pragma once

#include <span>

#include "base/status.h"
#include "proto/state.pb.h"

namespace rangesort::coordinator {

// Sets request.excluded_outputs. Call it before the input is listed. Fails only for an outage: the
// listing refuses an output that cannot be read.
Status pin_excluded_outputs(proto::JobRequest& request);

// Returns an error that names an excluded output which is no longer the pinned one, or
// kUnavailable.
Status check_excluded_outputs(const proto::JobRequest& request);

// Refuses a request without an --exclude-sorted of the `published` job, if that output holds one of
// the listed `files` in its place. Outputs that are gone or hold other input make no difference.
Status check_dropped_exclusions(const proto::JobRecord& published, const proto::JobRequest& request,
                                std::span<const proto::InputFile> files);

}  // namespace rangesort::coordinator
