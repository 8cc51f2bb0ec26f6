// The path of block checksums from the reducers to the checksum files of a published output.
//
// A range's checksums travel in its RangeFile, and so reach the state log, if they fit in the
// range's share of a fixed budget. Otherwise the reducer stages them in a file beside the range.
// The publisher concatenates logged checksums. It publishes a staged file without reading it, since
// one host needs minutes for the thousands of files of a large job.
#pragma once

#include <cstdint>

#include "base/status.h"
#include "output/block_checksums.h"
#include "output/block_index.h"
#include "output/manifest.h"
#include "proto/state.pb.h"
#include "storage/output_storage.h"

namespace rangesort::output {

// Sets the digest and the location of the checksums in `file`, which has its URL and is one of
// `range_count`. A staged file is durable on return. Only text has an `index`.
Status stage_block_checksums(storage::Storage& storage, const BlockHasher& hasher,
                             uint32_t range_count, proto::RangeFile& file,
                             const BlockIndexBuilder* index = nullptr);

// Reads the staged checksums of `file`, at most `size_bytes`. Returns kDataLoss if they differ from
// its block_digest.
Status verify_staged_checksums(storage::Storage& storage, const proto::RangeFile& file,
                               uint64_t size_bytes);

// Returns the size of the block checksums of `file`.
uint64_t get_checksum_bytes(const proto::RangeFile& file, uint32_t record_size);

// Adds the block checksums to `manifest`, which has its ranges, and their files to `publication`.
// Adds nothing if rangesort 1.0 wrote one of the ranges.
void add_checksum_files(storage::OutputStorage& storage, const proto::JobRecord& job,
                        Manifest& manifest, storage::PublishRequest& publication);

}  // namespace rangesort::output
