#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "proto/job.pb.h"
#include "sort/key_words.h"
#include "sort/record_layout.h"

namespace rangesort::worker {

// Checks the order of the records that a reducer writes, and summarizes them.
class RangeChecker {
 public:
  // `layout` must outlive the checker.
  explicit RangeChecker(const sort::RecordLayout& layout);

  // Returns kDataLoss if a key is below its predecessor. Requires: `records` is not empty.
  Status add_records(std::span<const std::byte> records);

  // Has every field but `url`.
  const proto::RangeFile& get_summary() const { return summary_; }

  // Forgets the records added since get_summary() returned `summary`.
  void restore_summary(const proto::RangeFile& summary) { summary_ = summary; }

 private:
  bool is_inverted(const std::byte* previous_record, const std::byte* record) const;

  const sort::RecordLayout& layout_;
  const std::vector<sort::KeyWord> key_words_;
  proto::RangeFile summary_;
};

}  // namespace rangesort::worker
