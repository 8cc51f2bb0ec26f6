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

// Adds an omission for each deleted object without an extension in the listed prefixes, if the data
// files have one. Errors mean that the listing is incomplete.
Status refuse_deleted_markers(const proto::InputOptions& options, UrlExpansion& expansion);

// Returns the outputs that match `glob`, but that a present or deleted object hides from its
// `expansion`. Their manifests can still be opened.
Result<std::vector<std::string>> find_hidden_outputs(const std::string& glob,
                                                     const UrlExpansion& expansion);

}  // namespace rangesort::input
