// What the earlier outputs in a job's input lack, which its own output lacks too.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "input/input_selection.h"
#include "output/sources.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns the lists in the manifests of `selection.outputs`, without the late and omitted files
// that another of them holds or that the job reads. `sources` has one element for each output.
// Adds the outputs' remaining warnings to `notices`.
// Also adds the sources of their late outputs, other than the job's own output, to late_files.
// Searches as a reader does, so needs no permission to list the outputs' parents.
Result<proto::FileLists> inherit_file_lists(const proto::JobRequest& request,
                                            const InputSelection& selection,
                                            std::span<const output::OutputSources> sources,
                                            const ListingContext& context,
                                            std::vector<std::string>& notices);

}  // namespace rangesort::input
