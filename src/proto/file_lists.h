// The lists of a manifest and of a job's status that say how an output differs from its input.
#pragma once

#include <string>
#include <string_view>

#include "proto/state.pb.h"

namespace rangesort::proto {

// Adds the entries of `other` that `lists` lacks, and its input_warning.
void add_file_lists(const FileLists& other, FileLists& lists);

// Returns the lists of `job` and then those of its earlier outputs. Their input_warning starts with
// `own_warning`, and also reports the removed sources.
FileLists get_file_lists(const JobRecord& job, const std::string& own_warning);

// Returns a manifest's `input_warning` without its report of removed sources.
std::string strip_removal_warning(std::string_view input_warning, const Provenance& provenance);

}  // namespace rangesort::proto
