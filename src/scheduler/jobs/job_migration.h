#pragma once

#include "scheduler/context.h"

namespace rangesort::scheduler {

// Logs a replacement for each job that release 1.0 or 1.1 left. One whose commit is decided can be
// published as it is. Any other keeps its files, counters and events, and is planned again, since
// the runs of those releases have another format.
void migrate_jobs(Context& context);

}  // namespace rangesort::scheduler
