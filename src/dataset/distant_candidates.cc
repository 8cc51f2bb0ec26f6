#include "dataset/distant_candidates.h"

#include <algorithm>

#include "provenance/content_digest.h"

namespace rangesort::dataset {
namespace {

// More sources that match alike share a header, a trailer or a reference block.
constexpr size_t kMaxCandidateCount = 8;
// These include the first entries of an original that has grown to about four times its size.
constexpr size_t kSearchedEntryCount = 16;

// A list stops growing once it exceeds kMaxCandidateCount.
void add_key(const std::string& table_id, uint32_t index, std::vector<SourceKey>& keys) {
  if (keys.size() <= kMaxCandidateCount) keys.emplace_back(table_id, index);
}

}  // namespace

void DistantCandidates::add_file(const proto::ContentDigest& digest) {
  const provenance::EndChecksums checksums = provenance::compute_end_checksums(digest);
  for (const uint64_t checksum : {checksums.head, checksums.tail}) {
    if (checksum != 0) keys_by_checksum_.try_emplace(checksum);
  }
  for (const std::span<const uint32_t> sketch :
       {provenance::get_base_sketch(digest), provenance::get_unquoted_sketch(digest)}) {
    for (const uint32_t entry : sketch.first(std::min(sketch.size(), kSearchedEntryCount))) {
      if (entry != 0) files_by_entry_.try_emplace(entry, file_count_);
    }
  }
  ++file_count_;
}

void DistantCandidates::add_table(const std::string& table_id,
                                  std::span<const provenance::EndChecksums> rows) {
  std::vector<uint32_t> file_indexes;
  for (uint32_t index = 0; index < rows.size(); ++index) {
    for (const uint64_t checksum : {rows[index].head, rows[index].tail}) {
      const auto keys = keys_by_checksum_.find(checksum);
      if (keys != keys_by_checksum_.end()) add_key(table_id, index, keys->second);
    }
    // An entry has about 27 significant bits, so a single one often matches by chance.
    file_indexes.clear();
    for (const uint32_t entry : rows[index].sketch_entries) {
      const auto file = files_by_entry_.find(entry);
      if (file == files_by_entry_.end()) continue;
      file_indexes.push_back(file->second);
      if (std::ranges::count(file_indexes, file->second) == 2) {
        add_key(table_id, index, keys_by_file_[file->second]);
      }
    }
  }
}

std::set<SourceKey> DistantCandidates::list_keys() const {
  std::set<SourceKey> all_keys;
  for (const KeyLists* const lists : {&keys_by_checksum_, &keys_by_file_}) {
    for (const auto& [sample, keys] : *lists) {
      if (keys.size() <= kMaxCandidateCount) all_keys.insert(keys.begin(), keys.end());
    }
  }
  return all_keys;
}

}  // namespace rangesort::dataset
