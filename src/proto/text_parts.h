#pragma once

#include <cstdint>
#include <functional>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Calls `visit` for each part of the job's text files, in input order, with the number of its first
// line. Requires: every split has a result, and each part starts where its predecessor ends.
void visit_text_parts(
    const JobRecord& job,
    const std::function<void(const InputFile&, const TextPart&, uint64_t first_line)>& visit);

// Likewise, with all that the map has found in the part.
void visit_text_contents(
    const JobRecord& job,
    const std::function<void(const InputFile&, const MappedSplit::Content&)>& visit);

}  // namespace rangesort::proto
