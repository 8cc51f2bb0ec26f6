#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "output/block_checksums.h"
#include "proto/job.pb.h"
#include "sort/contiguous_key.h"
#include "sort/key_words.h"
#include "sort/record_layout.h"
#include "storage/storage.h"

namespace rangesort::worker {

// Checks the order of the records that a reducer writes, and computes their checksums.
class RangeChecker {
 public:
  // What is known about the records added so far.
  struct State {
    proto::RangeFile summary;
    output::BlockHasher block_hasher;
  };

  // `layout` must outlive the checker.
  explicit RangeChecker(const sort::RecordLayout& layout);

  // Returns kDataLoss if a key is below its predecessor. Requires: `records` is not empty.
  Status add_records(std::span<const std::byte> records);

  const State& get_state() const { return state_; }

  // Discards the records added since get_state() returned `state`.
  void restore_state(const State& state) { state_ = state; }

  // Returns the description of the finished file at `url`, one of the job's `range_count`. May
  // stage its block checksums beside it.
  Result<proto::RangeFile> describe_file(storage::Storage& storage, const std::string& url,
                                         uint32_t range_count) const;

 private:
  const sort::RecordLayout& layout_;
  const std::vector<sort::KeyWord> key_words_;
  const std::optional<sort::ContiguousKey> contiguous_key_;
  State state_;
};

}  // namespace rangesort::worker
