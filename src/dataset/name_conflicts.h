// Finds the files that may be a recorded file under another URL: they have its name apart from a
// compression extension, or are in a directory that may be a copy of its own.
#pragma once

#include <functional>

#include "base/status.h"
#include "dataset/source_lookup.h"

namespace rangesort::dataset {

// Completes `result`, which has the previous and the equal sources of its files. A file with the
// content of such a recorded one gets that as `previous`. Other content gets an `ambiguity`, as
// does a changed file whose old content is in such a directory too.
Status find_name_conflicts(const PartitionView& view, const proto::JobRequest& request,
                           const LookupOptions& options,
                           const std::function<bool(const SourceKey&)>& is_live,
                           LookupResult& result);

}  // namespace rangesort::dataset
