// Finds the new files that may correct a deleted file under another name. Such a correction need
// share no record with it, and so looks like a late file.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <span>

#include "base/status.h"
#include "dataset/source_lookup.h"

namespace rangesort::dataset {

struct AbsentSources {
  bool has_any = false;
  std::map<size_t, SourceKey> keys_by_file_index;
};

// A live source of the view's partition is absent if no listed file has its URL or its records, and
// no exclusion hides it. A new file of its directory may correct it if that file's name contains
// the source's. One with as many records may too, and so may one with its name in any directory,
// unless the source counts as archived, because all files that were sorted with it have left its
// directory.
Result<AbsentSources> match_absent_sources(const PartitionView& view,
                                           const proto::InputOptions& options,
                                           const absl::flat_hash_set<uint64_t>& listed_url_hashes,
                                           const std::function<bool(const SourceKey&)>& is_live,
                                           std::span<const FileFacts> files);

}  // namespace rangesort::dataset
