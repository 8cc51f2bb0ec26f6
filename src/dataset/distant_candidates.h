// Selects, from the end indexes of distant partitions, the sources that new files may overlap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "dataset/source_lookup.h"
#include "provenance/overlap.h"

namespace rangesort::dataset {

// A candidate starts or ends like a new file, or shares two sketch entries with one. Not
// thread-safe.
class DistantCandidates {
 public:
  // Requires: no table was added.
  void add_file(const proto::ContentDigest& digest);

  // Whether any source can become a candidate.
  bool has_samples() const { return !keys_by_checksum_.empty() || !files_by_entry_.empty(); }

  void add_table(const std::string& table_id, std::span<const provenance::EndChecksums> rows);

  std::set<SourceKey> list_keys() const;

 private:
  using KeyLists = absl::flat_hash_map<uint64_t, std::vector<SourceKey>>;

  uint32_t file_count_ = 0;
  absl::flat_hash_map<uint32_t, uint32_t> files_by_entry_;  // The index of the first file with it.
  KeyLists keys_by_checksum_;
  KeyLists keys_by_file_;
};

}  // namespace rangesort::dataset
