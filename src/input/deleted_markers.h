// On a versioned MinIO bucket, a deleted object still hides the prefix of its name.
#pragma once

#include "base/status.h"
#include "input/url_expansion.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Adds an omission for each deleted object without an extension in the listed prefixes, if the data
// files have one. Errors mean that the listing is incomplete.
Status refuse_deleted_markers(const proto::InputOptions& options, UrlExpansion& expansion);

}  // namespace rangesort::input
