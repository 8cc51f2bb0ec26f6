// What a listing finds out about text files.
#pragma once

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/state.pb.h"

namespace rangesort::input {

// Returns the format of `request` with canonical options, and with the kind and the columns that
// the files of `selection` give, unless the request has them. That is the format of a new job.
//
// `known_job` is the output's job, if any. Its format applies without files. It also applies if the
// job's own files still have it, or if this is the job's own listing; `selection` then gets a
// refusal if a new job would have another one. Errors are kInvalidArgument, or kUnavailable.
Result<proto::RecordFormat> resolve_text_format(const proto::JobRequest& request,
                                                const proto::JobRecord& known_job,
                                                bool is_own_listing, InputSelection& selection);

}  // namespace rangesort::input
