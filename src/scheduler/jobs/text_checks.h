#pragma once

#include <optional>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::scheduler {

// Returns the files whose parts together exceed input::RejectionLimits. Requires: as
// proto::visit_text_parts, if the job is one of text.
std::vector<proto::BadFile> find_files_above_limits(const proto::JobRecord& job);

// Returns the files of many records of which none has one of the key's fields, although other files
// may have it. Requires: likewise.
std::vector<proto::BadFile> find_files_without_key(const proto::JobRecord& job);

// Returns why a job of text must not be sealed with `counts`: it has rejected too many records, or
// no record has one of the key's fields. Requires: as proto::visit_text_parts.
std::optional<proto::JobError> check_text_input(const proto::JobRecord& job,
                                                const proto::RecordCounts& counts);

}  // namespace rangesort::scheduler
