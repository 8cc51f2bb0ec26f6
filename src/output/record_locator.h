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
#include "output/output_format.h"
#include "output/search_block.h"

namespace rangesort::output {

// Searches only whole, checked blocks, and caches them so that nearby searches are cheap. `files`
// and `format` must outlive it. Not thread-safe.
class RecordLocator {
 public:
  // `output_count` locators search at the same time.
  RecordLocator(OutputFiles& files, const OutputFormat& format, size_t output_count);

  uint64_t get_record_count() const { return files_.get_manifest().record_count; }

  // Return the first of `positions` whose normalized key, truncated to the size of `key_prefix`, is
  // at least (lower bound) or above (upper bound) `key_prefix`; positions.end if there is none.
  Result<uint64_t> find_lower_bound(std::string_view key_prefix, RecordInterval positions);
  Result<uint64_t> find_upper_bound(std::string_view key_prefix, RecordInterval positions);

  // As find_upper_bound, for a whole value of the first key field.
  Result<uint64_t> find_value_end(std::string_view first_value, RecordInterval positions);

  // Returns the normalized first key field at `position`.
  Result<std::string> read_first_value(uint64_t position);

  // Returns the unit positions of the records at `positions`, which are not empty.
  Result<RecordInterval> locate_units(RecordInterval positions);

 private:
  using KeyPredicate = std::function<bool(std::string_view key)>;

  // Returns the first of `positions` whose key does not satisfy `is_left`, which compares it with
  // `bound`.
  Result<uint64_t> find_partition_point(const KeyPredicate& is_left, std::string_view bound,
                                        RecordInterval positions);

  Result<uint64_t> locate_unit(uint64_t position);

  // Returns what is left of `candidates`, the positions whose side is unknown, given the cache.
  RecordInterval search_cached_blocks(RecordInterval candidates, const KeyPredicate& is_left) const;

  // Adds the blocks of `positions`, which are increasing, to the cache.
  Status load_blocks(const std::vector<uint64_t>& positions);

  OutputFiles& files_;
  const OutputFormat& format_;
  const uint64_t fan_out_;
  std::map<uint64_t, SearchBlock> blocks_;  // By the position of the first record.
  uint64_t cached_bytes_ = 0;
};

}  // namespace rangesort::output
