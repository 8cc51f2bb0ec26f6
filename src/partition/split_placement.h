// Chooses where splits end. All positions are record indexes in the concatenated input.
#pragma once

#include <cstdint>
#include <set>
#include <span>

namespace rangesort::partition {

// Returns the ends of `split_count` splits that differ by at most one record.
std::set<uint64_t> place_equal_splits(uint64_t record_count, uint64_t split_count);

// Returns the ends of about `split_count` splits of at most `max_split_records`, each of which ends
// with a file if that changes its size by less than a third. `file_ends` is nondecreasing.
// Requires: `split_count` splits of `max_split_records` hold the input, which is not empty.
std::set<uint64_t> place_splits_at_files(std::span<const uint64_t> file_ends, uint64_t split_count,
                                         uint64_t max_split_records);

// Adds split ends until no split has more than `max_file_count` nonempty files.
void limit_files_per_split(std::span<const uint64_t> file_ends, uint64_t max_file_count,
                           std::set<uint64_t>& split_ends);

}  // namespace rangesort::partition
