// On MinIO an object hides the prefix of its name, and in a versioned bucket a deleted one does
// too.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "input/url_expansion.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns the deleted objects without an extension that hide a directory in `prefixes`.
Result<std::set<std::string>> find_deleted_markers(const proto::InputOptions& options,
                                                   std::span<const ListedPrefix> prefixes);

// Returns whether `expansion` has listed a prefix and has a data file with an extension, so that an
// object without one probably marks a prefix.
bool may_have_markers(const UrlExpansion& expansion);

// Adds an omission for each result of find_deleted_markers.
void refuse_deleted_markers(const std::set<std::string>& marker_urls, UrlExpansion& expansion);

// Returns the outputs that match `glob`, but that a present or deleted object hides from its
// `expansion`. Their manifests can still be opened.
Result<std::vector<std::string>> find_hidden_outputs(const std::string& glob,
                                                     const UrlExpansion& expansion);

}  // namespace rangesort::input
