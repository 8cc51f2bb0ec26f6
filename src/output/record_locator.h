// Finds records in a sorted output. A position is a record's index in the concatenated ranges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/output_files.h"
#include "sort/record_layout.h"

namespace rangesort::output {

// Searches only whole, checked blocks, and caches them so that nearby searches are cheap. `files`
// and `layout` must outlive it. Not thread-safe.
class RecordLocator {
 public:
  // `output_count` locators search at the same time.
  RecordLocator(OutputFiles& files, const sort::RecordLayout& layout, size_t output_count);

  uint64_t get_record_count() const { return files_.get_manifest().record_count; }

  // Return the first of `positions` whose normalized key, truncated to the size of `key_prefix`, is
  // at least (lower bound) or above (upper bound) `key_prefix`; positions.end if there is none.
  Result<uint64_t> find_lower_bound(std::string_view key_prefix, RecordInterval positions);
  Result<uint64_t> find_upper_bound(std::string_view key_prefix, RecordInterval positions);

  // Returns the normalized key at `position`.
  Result<std::string> read_key(uint64_t position);

 private:
  using KeyPredicate = std::function<bool(std::string_view key)>;

  // Returns the first of `positions` whose key does not satisfy `is_left`.
  Result<uint64_t> find_partition_point(const KeyPredicate& is_left, RecordInterval positions);

  // Returns what is left of `candidates`, the positions whose side is unknown, given the cache.
  RecordInterval search_cached_blocks(RecordInterval candidates, const KeyPredicate& is_left) const;

  // Adds the blocks of `positions`, which are increasing and in one range, to the cache.
  Status load_blocks(const std::vector<uint64_t>& positions);

  OutputFiles& files_;
  const sort::RecordLayout& layout_;
  const uint64_t fan_out_;
  std::map<uint64_t, std::vector<std::byte>> blocks_;  // By the position of the first record.
};

}  // namespace rangesort::output
