// A job's record is only a cache of its manifest: the log may have been lost, or restored from a
// backup that precedes the publication.
#pragma once

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Returns `record` as a succeeded and released job, with all that `published`, a result of
// output::read_published_job, says about its request, input and output.
proto::JobRecord merge_published_job(proto::JobRecord record, const proto::JobRecord& published);

// Logs that result as the job's record. Requires: `job` has succeeded.
void log_published_job(Context& context, const proto::JobRecord& job,
                       const proto::JobRecord& published);

}  // namespace rangesort::scheduler
