// Identifies the content and the version of a task's input.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "proto/job.pb.h"

namespace rangesort::sort {

using Extents = google::protobuf::RepeatedPtrField<proto::Extent>;
using ContentDigests = google::protobuf::RepeatedPtrField<proto::ContentDigest>;

// The records at the start of a file whose hashes identify a grown, cut or corrected copy: enough
// for a majority beside a header and a few corrections, and one small read.
inline constexpr uint64_t kHeadRecordCount = 16;

// Adds `records`, which start at `first_index` of their file, to the digest of the extent that
// starts at `extent_index`. Returns their compute_record_checksum.
uint64_t add_to_digest(proto::ContentDigest& digest, std::span<const std::byte> records,
                       uint32_t record_size, uint64_t first_index, uint64_t extent_index = 0);

// Computes one digest for each extent, hashing each record once. Not thread-safe.
class ExtentDigester {
 public:
  // `extents` must outlive this object.
  ExtentDigester(const Extents& extents, uint32_t record_size);

  // Adds the whole records at `offset_bytes` of the concatenated extents, in any order of calls.
  // Returns their compute_record_checksum.
  uint64_t add_records(uint64_t offset_bytes, std::span<const std::byte> records);

  const ContentDigests& get_digests() const { return digests_; }

 private:
  const Extents& extents_;
  uint32_t record_size_;
  std::vector<uint64_t> extent_ends_;  // In bytes of the concatenation.
  ContentDigests digests_;
};

// Extends `total` by the next extent of its file. The result is independent of the division.
void append_digest(proto::ContentDigest& total, const proto::ContentDigest& next);

inline bool is_same_content(const proto::ContentDigest& left, const proto::ContentDigest& right) {
  return left.checksum() == right.checksum() && left.ordered_checksum() == right.ordered_checksum();
}

// Returns RunSummary.version_hash for a map of `extents`.
uint64_t compute_version_hash(const Extents& extents);

}  // namespace rangesort::sort
