// Identifies the content of a task's input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "proto/job.pb.h"

namespace rangesort::sort {

// The records at the start of a file whose hashes identify a grown, cut or corrected copy: enough
// for a majority beside a header and a few corrections, and one small read.
inline constexpr uint64_t kHeadRecordCount = 16;

// Adds `records`, which start at `first_index` of their file, to the digest of the extent that
// starts at `extent_index`. Returns their compute_record_checksum.
uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index, uint64_t extent_index = 0);

// Extends `total` by the next extent of its file. The result is independent of the division.
void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next);

inline bool is_same_content(const proto::ContentDigest& left, const proto::ContentDigest& right) {
  return left.checksum() == right.checksum() && left.ordered_checksum() == right.ordered_checksum();
}

}  // namespace rangesort::sort
