// Reads input files on the coordinator, in bounded memory, to compare them with recorded digests.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "provenance/content_digest.h"

namespace rangesort::input {

// The digests of this many files take up to 25 MB.
inline constexpr size_t kDigestBatchFileCount = 16384;

// Returns each of `files` with the size and the digest of its first `max_bytes`, or of all of it if
// it is shorter. Fails as a whole only for an outage or a stop request.
// Requires: format.record_size divides `max_bytes`.
Result<std::vector<Result<proto::SourceFile>>> digest_files(std::span<const proto::InputFile> files,
                                                            const proto::RecordFormat& format,
                                                            uint64_t max_bytes,
                                                            const std::stop_token& stop_token);

// Returns a whole text file with its digest, if it passes the checks of a map that rejects no
// record.
Result<proto::SourceFile> read_text_source(const proto::InputFile& file,
                                           const proto::RecordFormat& format,
                                           const std::stop_token& stop_token);

// As digest_files, for as many first records as the overlap rule needs to find a file that starts
// alike. That takes one small request for each file.
inline Result<std::vector<Result<proto::SourceFile>>> sample_files(
    std::span<const proto::InputFile> files, const proto::RecordFormat& format,
    const std::stop_token& stop_token = {}) {
  return digest_files(files, format, provenance::get_head_sample_bytes(format.record_size()),
                      stop_token);
}

}  // namespace rangesort::input
