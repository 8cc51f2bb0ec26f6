// Tells the repair of a malformed file from another file that has taken its name.
#pragma once

#include "proto/dataset.pb.h"

namespace rangesort::dataset {

// Returns whether the good `file` repairs the malformed one of `pending`: a checksum file confirms
// it, or it starts with that one's readable records. Without any, nothing shows that, but an
// upload under a temporary name ends with any file that is no alias.
bool is_repair(const proto::PendingFile& pending, const proto::SourceFile& file, bool is_alias);

}  // namespace rangesort::dataset
