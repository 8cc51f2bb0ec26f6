// Finds the inputs through which two partitions of a series would list one file. No I/O.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace rangesort::sync {

struct PartitionInputs {
  std::vector<std::string> dated_urls;     // From the command's templates.
  std::vector<std::string> recorded_urls;  // In the log.
};

struct InputConflict {
  size_t index = 0;  // Of the partition whose `url` equals, matches or holds `other_url`.
  std::string url;
  bool is_dated = false;  // Otherwise `url` is only recorded.
  size_t other_index = 0;
  std::string other_url;  // One of that partition's dated_urls.
};

std::vector<InputConflict> find_input_conflicts(std::span<const PartitionInputs> partitions);

}  // namespace rangesort::sync
