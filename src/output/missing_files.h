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

// Removes from each of `manifests` the late and omitted files that another of the outputs holds, or
// that a job which merges them reads from `read_urls`. An equal URL alone proves nothing: a depot
// may use one name every day. `sources` has one element for each manifest.
void remove_held_files(std::span<const OutputSources> sources,
                       const absl::flat_hash_set<std::string_view>& read_urls,
                       std::span<Manifest> manifests);

}  // namespace rangesort::output
