// The records of one key that two readers have had different numbers of times.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/sizes.h"
#include "base/status.h"
#include "output/fingerprint_set.h"
#include "output/record_difference.h"

namespace rangesort::output {

// Beyond `max_memory_bytes`, divides the records among temporary files by their hash, so that equal
// ones still cancel. Errors are those of these files and of the visitor. Not thread-safe.
class UnmatchedRecords {
 public:
  explicit UnmatchedRecords(size_t max_memory_bytes = 128 * kMiB, uint64_t hash_seed = 0)
      : max_memory_bytes_(max_memory_bytes), hash_seed_(hash_seed) {}

  // `count` is positive for insertions, and negative for deletions.
  Status add_record(std::string_view record, int64_t count);

  // Visits the records that have not cancelled, deletions first, and forgets them.
  Status flush_records(const ChangeVisitor& visit_change);

 private:
  using CountVisitor = std::function<Status(std::string_view record, int64_t count)>;

  struct Entry {
    int64_t count;
    uint64_t order;
  };

  // Creates its file only once its buffer is full.
  class CountFile {
   public:
    Status append_record(std::string_view record, int64_t count);
    Status visit_records(const CountVisitor& visit_record) const;

   private:
    SpillFile file_;
    std::vector<size_t> block_sizes_;  // Each block has whole entries.
    uint64_t size_bytes_ = 0;
    std::string buffer_;
  };

  Status spill_entries();
  // Deletions come first within the entries, and within each bucket.
  Status take_counts(const CountVisitor& visit_record);

  size_t max_memory_bytes_;
  uint64_t hash_seed_;
  absl::flat_hash_map<std::string, Entry> entries_;
  uint64_t next_order_ = 0;
  size_t size_bytes_ = 0;
  std::vector<CountFile> buckets_;  // Empty until the first spill.
};

}  // namespace rangesort::output
