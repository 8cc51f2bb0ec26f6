#pragma once

#include <optional>

#include "proto/state.pb.h"

namespace rangesort::scheduler {

// Returns why a job of text must not be sealed with `counts`: it has rejected too many records, or
// no record has one of the key's fields. Requires: as proto::visit_text_parts.
std::optional<proto::JobError> check_text_input(const proto::JobRecord& job,
                                                const proto::RecordCounts& counts);

}  // namespace rangesort::scheduler
