// A late or omitted file of an output is reported until another output holds it. Readers of several
// outputs and jobs that merge them share this rule.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <string_view>
#include <vector>

#include "output/manifest.h"
#include "output/sources.h"

namespace rangesort::output {

// Removes the late and omitted files that have one of `held_urls`, or are uploads of one.
void remove_held_files(const absl::flat_hash_set<std::string_view>& held_urls, Manifest& manifest);

// Removes from each of `manifests` the late and omitted files that another of the outputs holds.
// `sources` has one element for each manifest.
void remove_files_of_other_outputs(std::span<const OutputSources> sources,
                                   std::span<Manifest> manifests);

}  // namespace rangesort::output
