#include "partition/split_placement.h"

#include <algorithm>
#include <utility>

#include "base/sizes.h"

namespace rangesort::partition {

std::set<uint64_t> place_equal_splits(uint64_t record_count, uint64_t split_count) {
  std::set<uint64_t> split_ends;
  for (uint64_t index = 1; index <= split_count; ++index) {
    split_ends.insert(static_cast<uint64_t>(__uint128_t{record_count} * index / split_count));
  }
  return split_ends;
}

std::set<uint64_t> place_splits_at_files(std::span<const uint64_t> file_ends, uint64_t split_count,
                                         uint64_t max_split_records) {
  const uint64_t target_size = divide_rounding_up(file_ends.back(), split_count);
  const uint64_t min_size = target_size - target_size / 3;
  const uint64_t max_size = std::min(target_size + target_size / 3, max_split_records);
  std::set<uint64_t> split_ends;
  for (uint64_t start = 0; start < file_ends.back();) {
    const auto next_file_end =
        std::ranges::lower_bound(file_ends, std::min(start + target_size, file_ends.back()));
    const uint64_t longer_size = *next_file_end - start;
    const uint64_t shorter_size =
        next_file_end == file_ends.begin() ? 0 : std::max(*(next_file_end - 1), start) - start;
    if (longer_size <= max_size &&
        (shorter_size < min_size || longer_size + shorter_size <= 2 * target_size)) {
      start += longer_size;
    } else if (shorter_size >= min_size) {
      start += shorter_size;
    } else {
      // Divides the file evenly, so that a later split ends with it.
      start += divide_rounding_up(longer_size, divide_rounding_up(longer_size, target_size));
    }
    split_ends.insert(split_ends.end(), start);
  }
  return split_ends;
}

void limit_files_per_split(std::span<const uint64_t> file_ends, uint64_t max_file_count,
                           std::set<uint64_t>& split_ends) {
  uint64_t previous_file_end = 0;
  uint64_t file_count = 0;
  auto split_end = split_ends.begin();
  for (const uint64_t file_end : file_ends) {
    if (std::exchange(previous_file_end, file_end) == file_end) continue;
    ++file_count;
    if (*split_end <= file_end) {
      split_end = split_ends.upper_bound(file_end);
      file_count = *std::prev(split_end) == file_end ? 0 : 1;
    } else if (file_count == max_file_count) {
      split_ends.insert(file_end);
      file_count = 0;
    }
  }
}

}  // namespace rangesort::partition
