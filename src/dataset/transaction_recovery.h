// Ends an open transaction without its job's cooperation. Each step is safe for any writer at any
// time, because a job renews its claim between creating a permit and publishing.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// Returns the commit of `transaction` if its claim's output is published, and makes that durable.
// Marks the outputs that it makes stale; see dataset/stale_outputs.h.
Result<std::optional<proto::DatasetChange>> find_publication(const Log& log,
                                                             const proto::Transaction& transaction);

// As find_publication, but first stops all publishers of the claim. Without a result, the claim is
// not published unless it is renewed. Call it inside a Log::ChangeBuilder, so that a renewal
// repeats it, and append a result instead of the abort or of the next claim.
Result<std::optional<proto::DatasetChange>> stop_publication(const Log& log,
                                                             const proto::Transaction& transaction);

// Commits each open transaction whose output is published.
Status commit_published_transactions(Log& log);

// Aborts the transaction, or commits it if its output is published. Succeeds if it has ended.
Status abort_transaction(Log& log, const std::string& transaction_id);

}  // namespace rangesort::dataset
