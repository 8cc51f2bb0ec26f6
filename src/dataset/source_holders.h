// Finds the files that have delivered a source, from the log alone. See "Corrections" in
// docs/datasets.md.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/status.h"
#include "dataset/source_lookup.h"

namespace rangesort::dataset {

// Whether a declared move, or another compression, has made the file at `old_url` that at `url`.
bool is_same_file(const proto::DatasetSettings& settings, std::string_view old_url,
                  std::string_view url);

// Returns for each of `keys` the recorded files whose last content it is, present or not. The first
// is the *original*: the file that was sorted, also after a declared move or a change of its
// compression. If that has other content by now, the earliest of the others takes its role.
Result<std::map<SourceKey, std::vector<HoldingFile>>> list_holding_files(
    const PartitionView& view, const std::set<SourceKey>& keys);

}  // namespace rangesort::dataset
