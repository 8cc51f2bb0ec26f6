// Unless it is mounted with dir_cache=no, sshfs answers listings and stat from a cache in its own
// process, which no system call bypasses or invalidates without writing.
#pragma once

#include <stop_token>

#include "proto/job.pb.h"

namespace rangesort::storage {

// Returns once a listing of the request's input and excluded outputs would show every change made
// before this call, or after a stop request. Does not follow symbolic links below these URLs.
void wait_for_listing_caches(const proto::JobRequest& request, const std::stop_token& stop_token);

}  // namespace rangesort::storage
