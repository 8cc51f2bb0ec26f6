#pragma once

#include <sys/types.h>

#include <string>

#include "base/status.h"

namespace rangesort {

// Whether `user_id` owns the files that this process creates in `directory_path`. A mount may give
// them another owner than the process has, as NFS does with root_squash.
bool is_owner_of_new_files(uid_t user_id, const std::string& directory_path);

// Returns kInvalidArgument if a component of the absolute `path`, or of its target, is another
// user's entry in a sticky directory such as /tmp, unless that user is root or owns the sticky
// directory, or the entry is a mounted volume. Elsewhere, whoever could have created an entry can
// also replace it. Components that cannot be examined are left to the operation that follows.
Status check_path_owners(const std::string& path);

}  // namespace rangesort
