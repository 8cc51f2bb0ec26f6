// Finds the input files that are copies of a range file of an excluded output.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "base/mutex.h"
#include "base/status.h"
#include "input/file_digest.h"
#include "input/input_selection.h"
#include "sort/record_layout.h"

namespace rangesort::input {

// A manifest has no heads, so a range is read only if some file has its size or its first key.
class RangeCopyFinder {
 public:
  // `outputs` must outlive this object.
  RangeCopyFinder(std::span<const ListedOutput> outputs, uint32_t record_size);

  // Returns the visitor for a read of the files' heads that precedes refuse_copies.
  FirstRecordVisitor get_visitor();

  // Refuses each file of `selection` that has the size or the first key of a range, and duplicates
  // it. Fails only for an outage or a stop request.
  Status refuse_copies(InputSelection& selection, const ListingContext& context);

 private:
  // Of the outputs with one key specification.
  struct FirstKeys {
    sort::RecordLayout layout;
    absl::flat_hash_map<std::string_view, bool> is_found_by_key;
  };

  void add_first_record(const proto::InputFile& file, std::span<const std::byte> record);

  const std::span<const ListedOutput> outputs_;
  const uint32_t record_size_;
  Mutex mutex_;
  std::map<std::string_view, FirstKeys> first_keys_ ABSL_GUARDED_BY(mutex_);  // By specification.
  // Of the files that start with one of those keys.
  absl::flat_hash_set<size_t> url_hashes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::input
