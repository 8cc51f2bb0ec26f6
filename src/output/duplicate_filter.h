// Applies a DuplicateRule to records in key order. Reducers, readers and the verifier share it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/random_number.h"
#include "base/status.h"
#include "output/duplicate_rule.h"
#include "output/fingerprint_set.h"

namespace rangesort::output {

// Errors are those of spill files, which only Keep::kDistinct needs, and for add_record that of
// DuplicateRule::check_padding. Not thread-safe.
class DuplicateFilter {
 public:
  using Bytes = std::span<const std::byte>;

  DuplicateFilter(DuplicateRule rule, SpillFileFactory create_spill_file)
      : rule_(std::move(rule)), group_records_(std::move(create_spill_file)) {}

  // Takes the next record. `item` is what stands for it in the result, and is not empty. Returns
  // the next item that remains, which may be an earlier one, or no bytes.
  Result<Bytes> add_record(std::string_view key, Bytes record, Bytes item);

  // Call it before the last `item` becomes invalid. It invalidates earlier results.
  void copy_pending_item();

  // Returns the item that the next record would decide on. At the end, it remains.
  Bytes take_pending_item() { return std::exchange(pending_item_, {}); }
  size_t get_pending_bytes() const { return pending_item_.size(); }

  // Returns whether a record is no duplicate of an earlier one. Use either this or add_record.
  Result<bool> is_new_record(std::string_view key, Bytes record);

 private:
  bool start_group(std::string_view group);

  DuplicateRule rule_;
  const uint64_t seed_ = generate_random_number();
  bool has_group_ = false;
  // The current group: its start, and the fingerprint of one that is longer.
  std::string group_start_;
  Fingerprint group_fingerprint_;
  FingerprintSet group_records_;
  Bytes pending_item_;
  std::vector<std::byte> pending_copy_;
};

}  // namespace rangesort::output
