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

// A file whose head is filler is identified by the records at indexes 16, 32, 64 and so on, below
// this count.
inline constexpr uint64_t kBodyRecordCount = 128 * kHeadRecordCount + 1;

// The records at the end of a file that identify a copy with more or fewer records at its start.
inline constexpr uint64_t kTailRecordCount = 16;

// Adds `records`, which start at `first_index` of their file, to the digest of the extent that
// starts at `extent_index`. Returns their compute_record_checksum.
uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index, uint64_t extent_index = 0);

// Extends `total` by the next extent of its file. The result is independent of the division.
void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next);

// Returns the body_hashes up to the second distinct one that is not in the head, if there is one
// and the head is filler: too few of its records are distinct for a majority. A single record may
// be the end of a constant header.
std::span<const uint32_t> get_identifying_body(const proto::ContentDigest& digest);

// Returns a hash of the last kTailRecordCount records. Returns 0 if they are unknown or fewer, or
// if at most half of them are distinct, as with filler.
uint64_t get_tail_checksum(const proto::ContentDigest& digest);

inline bool is_same_content(const proto::ContentDigest& left, const proto::ContentDigest& right) {
  return left.checksum() == right.checksum() && left.ordered_checksum() == right.ordered_checksum();
}

}  // namespace rangesort::sort
