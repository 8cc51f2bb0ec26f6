// Finds records in a sorted output. A position is a record's index in the concatenated ranges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "output/manifest.h"
#include "proto/job.pb.h"
#include "sort/record_layout.h"

namespace rangesort::output {

// Remembers the keys and file versions that it has read, so that nearby searches are cheap and a
// file that changes is detected. `layout` and `manifest` must outlive it. Not thread-safe.
class RecordLocator {
 public:
  RecordLocator(std::string output_url, const Manifest& manifest, const sort::RecordLayout& layout);

  // Returns the position of a range's first record; for the range count, the record count.
  uint64_t get_range_start(size_t range_index) const { return range_starts_[range_index]; }

  // Requires: `position` is below the record count.
  size_t find_range_index(uint64_t position) const;

  // Return the first position whose normalized key, truncated to the size of `key_prefix`, is at
  // least (lower bound) or above (upper bound) `key_prefix`.
  Result<uint64_t> find_lower_bound(std::string_view key_prefix);
  Result<uint64_t> find_upper_bound(std::string_view key_prefix);

  // Returns the nearest position at which the first key field changes, the lower one in a tie.
  // Requires: begin < position < end. `begin` and `end` count as such positions.
  Result<uint64_t> find_field_boundary(uint64_t position, uint64_t begin, uint64_t end);

  // Returns the files of the ranges from `first_index` to `last_index`, inclusive.
  Result<std::span<const proto::InputFile>> pin_files(size_t first_index, size_t last_index);

 private:
  // Returns the first position whose key does not satisfy `is_left`.
  Result<uint64_t> find_partition_point(const std::function<bool(std::string_view key)>& is_left);

  // Adds the keys of `record_count` records from each of `positions`, which are in one range.
  Status read_keys(const std::vector<uint64_t>& positions, uint64_t record_count);

  std::string output_url_;
  const Manifest& manifest_;
  const sort::RecordLayout& layout_;
  std::vector<uint64_t> range_starts_;
  std::vector<proto::InputFile> files_;         // By range; the URL is empty until it is pinned.
  std::map<uint64_t, std::string> known_keys_;  // By position.
};

}  // namespace rangesort::output
