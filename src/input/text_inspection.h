// What a listing finds out about text files.
#pragma once

#include "base/status.h"
#include "input/input_selection.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns the format of `request` with the kind that the extensions give, canonical options, and
// the columns of the first file that has any. It keeps columns that it has already. `known_format`
// is that of the output's job, if any: it applies without files, and keeps its spelling of a
// header. Errors are kInvalidArgument, or kUnavailable.
Result<proto::RecordFormat> resolve_text_format(const proto::JobRequest& request,
                                                const InputSelection& selection,
                                                const proto::TextFormat* known_format);

}  // namespace rangesort::input
