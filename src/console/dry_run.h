#pragma once

#include "base/status.h"
#include "client/coordinator_client.h"
#include "console/console.h"

namespace rangesort::console {

// Prints the plan for `job`, sample keys, and the workers that cannot reach storage. The result is
// kFailure if there is such a worker.
Result<ExitStatus> run_dry_run(client::CoordinatorClient& client, const proto::JobRequest& job,
                               bool json);

}  // namespace rangesort::console
