// Lets a few files be compared with many tables of sources without indexing them again for each.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "proto/job.pb.h"
#include "provenance/overlap.h"

namespace rangesort::provenance {

// Not thread-safe.
class CandidateFilter {
 public:
  explicit CandidateFilter(std::span<const proto::SourceFile* const> files);

  // Returns false only if `source` has no effect on what match_sources finds for the files, given
  // that they are its last group. Returns true for every source if the files have too many keys.
  bool may_match(const proto::SourceFile& source);

 private:
  bool accepts_all_ = false;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> identities_;
  std::vector<uint32_t> hashes_;  // Of the files' keys; sorted.
  std::vector<uint64_t> bits_;    // One is set for each of hashes_. The size is a power of two.
  std::vector<IndexKey> keys_;    // A workspace.
};

}  // namespace rangesort::provenance
