// Reads input files on the coordinator, in bounded memory, to compare them with recorded digests.
#pragma once

#include <cstdint>
#include <stop_token>

#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Returns `file` with the size and the digest of its first `max_bytes`, or of all of it if it is
// shorter. The size of a compressed file need not be known. Thread-safe.
// Requires: `record_size` divides `max_bytes`.
Result<proto::SourceFile> digest_file(const proto::InputFile& file, uint32_t record_size,
                                      uint64_t max_bytes, const std::stop_token& stop_token);

}  // namespace rangesort::input
