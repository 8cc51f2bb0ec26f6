#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "output/block_checksums.h"
#include "output/block_index.h"
#include "output/source_column.h"
#include "proto/job.pb.h"
#include "sort/checksum.h"
#include "sort/record_format.h"
#include "sort/row.h"
#include "storage/storage.h"
#include "worker/head_sampler.h"
#include "worker/key_sampler.h"

namespace rangesort::worker {

// Checks the order of the records that a reducer writes, computes their checksums, and passes their
// source indexes on.
class RangeChecker {
 public:
  // What is known about the records added so far.
  struct State {
    proto::RangeFile summary;
    output::BlockHasher block_hasher;
    KeySampler key_sampler;
    uint64_t source_checksum = 0;  // As in SourceColumnFile.
    std::optional<HeadSampler> head_sampler;
  };

  // `column`, which may be null, must outlive the checker.
  explicit RangeChecker(sort::RecordFormat format, uint32_t range_count = 1,
                        output::SourceColumnWriter* column = nullptr);

  // Lets describe_file set head_sample. Requires: nothing has been added.
  void sample_head(bool has_quoted_fields) {
    state_.head_sampler.emplace(format_.get_unit_size(), has_quoted_fields);
  }

  // Returns kDataLoss if a key is below its predecessor. Requires: `records` is not empty, and
  // with a column, `sources` has their indexes.
  Status add_records(std::span<const std::byte> records, std::span<const uint32_t> sources = {});

  // Likewise for rows. `previous_key` is the whole key of their predecessor. Without it, they must
  // not share a truncated key with that. Requires: there are 1 to kRowsPerRead.
  Status add_rows(std::span<const sort::Row> rows, std::optional<std::string_view> previous_key);
  // Takes what precedes the first row in the file.
  void add_header(std::span<const std::byte> header);
  // Takes the records of those rows, in parts of any size.
  void add_record_bytes(std::span<const std::byte> bytes);

  const State& get_state() const { return state_; }

  // Discards the records added since get_state() returned `state`.
  void restore_state(const State& state) { state_ = state; }

  // Returns the description of the finished file at `url`, one of the job's `range_count`. May
  // stage its block checksums beside it.
  Result<proto::RangeFile> describe_file(storage::Storage& storage, const std::string& url,
                                         uint32_t range_count) const;

 private:
  // Adds to the totals the next records, which have these hashes and source indexes.
  Status add_hashes(std::span<const uint64_t> hashes, std::span<const uint32_t> sources);

  const sort::RecordFormat format_;
  output::SourceColumnWriter* const column_;
  std::optional<sort::OrderChecker> order_checker_;  // Not for rows.
  State state_;
  // Of rows, which are never added again.
  output::BlockIndexBuilder block_index_;
  uint64_t header_bytes_ = 0;
  uint64_t next_record_offset_ = 0;  // From the end of the header.
};

}  // namespace rangesort::worker
