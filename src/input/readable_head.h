// The first records of a malformed file, by which its repair is recognized.
#pragma once

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns the first records that the malformed file at `url` has. It has none if it is gone, or is
// no file of records. Fails only for an outage.
Result<proto::ReadableHead> read_readable_head(const std::string& url,
                                               const proto::JobRequest& request);

// Returns whether a file whose first records have `hashes` starts with most records of `head`.
bool starts_with_head(const google::protobuf::RepeatedField<uint32_t>& hashes,
                      const proto::ReadableHead& head);

}  // namespace rangesort::input
