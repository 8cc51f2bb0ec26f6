// The URLs of other outputs that an input list records, after the outputs were moved or copied.
#pragma once

#include <map>
#include <string>

#include "output/input_list.h"

namespace rangesort::output {

// Maps the URLs below the directory from which an output was moved to its present directory. The
// original may still exist, but its outputs no longer belong to the same series.
class Relocation {
 public:
  Relocation() = default;  // Changes no URL.
  // `list` was read from `output_url`.
  Relocation(const std::string& output_url, const InputList& list);

  // An output that exists only at `url` keeps it, unless it was beside a moved one that left no
  // link. Not thread-safe.
  std::string relocate_url(const std::string& url) const;

 private:
  std::string old_directory_url_;  // Empty unless the output was moved.
  std::string new_directory_url_;
  std::string old_parent_url_;
  mutable std::map<std::string, bool> has_stayed_;  // By URL.
};

}  // namespace rangesort::output
