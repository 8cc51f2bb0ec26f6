// The first records of a malformed file, by which its repair is recognized.
#pragma once

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns the first records that the malformed file at `url` has. It has none if it is gone, or is
// no file of records. Fails only for an outage.
Result<proto::ReadableHead> read_readable_head(const std::string& url,
                                               const proto::JobRequest& request);

// Gives the bad files of a standalone job their heads, by which a merge recognizes the repairs. A
// dataset keeps this evidence in its log. `needs_versions` is for a call after the files' listing,
// when the next delivery may have replaced one: only a file that has its recorded version counts.
Status add_readable_heads(const proto::JobRequest& request, bool needs_versions,
                          proto::Provenance& provenance);

// Returns whether a file whose first records have `hashes` starts with most records of `head`.
bool starts_with_head(const google::protobuf::RepeatedField<uint32_t>& hashes,
                      const proto::ReadableHead& head);

}  // namespace rangesort::input
