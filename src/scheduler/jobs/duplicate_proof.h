#pragma once

#include <optional>
#include <string>

#include "output/duplicate_rule.h"
#include "proto/state.pb.h"

namespace rangesort::scheduler {

// Returns why the accepted files of a job with deduplication may lack a record that is no
// duplicate, or hold one that is. The caller compares the input totals of their audits with the
// runs. Requires: every range has an accepted file.
std::optional<std::string> verify_dropped_records(const proto::JobRecord& job,
                                                  const output::DuplicateRule& rule);

}  // namespace rangesort::scheduler
