// Finds the outputs of `submit --series` that hold a file which has stayed in the input.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/source_matching.h"
#include "output/sources.h"
#include "proto/job.pb.h"
#include "proto/pinned_inputs.h"

namespace rangesort::input {

// Returns an element for each of `output_urls` that has sorted or skipped one of `files` at a URL
// that `request` selects. Its skipped_copies name those files and their holders; it has no `files`.
// A file is looked up by its name, or by its size and time, and must equal or overlap that entry.
// Ignores the entries for which `is_held` returns true. Adds a line to `notices` for each output
// that is damaged. Fails only for an outage or a stop request.
Result<std::vector<output::OutputSources>> find_series_holders(
    const std::vector<std::string>& output_urls, const proto::JobRequest& request,
    const proto::PinnedInputs& files, const std::function<bool(const proto::SourceFile&)>& is_held,
    const ListingContext& context, std::vector<std::string>& notices);

}  // namespace rangesort::input
