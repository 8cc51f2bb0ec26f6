// The overlap rule: two files overlap if most of the distinct records of one occur in the other,
// or if they share a block of records with which they neither both start nor both end. Their
// digests have samples that estimate this. See "Duplicates" in docs/input.md for the limits.
// No function performs I/O.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/file_version.h"
#include "base/s3_url.h"
#include "proto/job.pb.h"

namespace rangesort::provenance {

// In order of precedence.
enum class Relation : uint8_t {
  kEqual,        // They have the same records, in any order.
  kOverlapping,  // One is a grown, cut, corrected or requoted copy, or may be by a legacy digest.
  kDifferent,
};

// Symmetric. An empty file is different from every file. A file without a digest, as release 1.0
// recorded it, is equal to one with its get_version_identity, and different from all others.
Relation compare_sources(const proto::SourceFile& left, const proto::SourceFile& right);

// The URL, the size and the modification time. An ETag identifies an object under any name.
using VersionIdentity = std::tuple<std::string_view, uint64_t, std::string_view>;
template <typename File>  // SourceFile or InputFile.
VersionIdentity get_version_identity(const File& file) {
  return {is_s3_url(file.url()) ? std::string_view() : file.url(), file.size_bytes(),
          get_version_time_or_etag(file.version())};
}

// Of the 16 first records but the very first, and of the 16 last. Each is 0 if those are unknown,
// fewer, or filler. A copy that has grown or was cut at one end keeps the other checksum.
struct EndChecksums {
  uint64_t head = 0;
  uint64_t tail = 0;
  // For a copy that has changed at both ends: the first entries of the unquoted sketch whose
  // records occur once, or 0.
  std::array<uint32_t, 4> sketch_entries{};
};
EndChecksums compute_end_checksums(const proto::ContentDigest& digest);

struct IndexKey {
  uint32_t hash = 0;
  bool is_weak = false;  // Many unrelated files share one such key by chance.
};

// Replaces `keys` by those of `file`, which may repeat. Two files that overlap share two keys, or
// one that is not weak. Requires: `file` has a digest.
void compute_index_keys(const proto::SourceFile& file, std::vector<IndexKey>& keys);

}  // namespace rangesort::provenance
