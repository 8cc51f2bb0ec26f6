// The one pass that a map makes over its records in input order.
#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "input/input_reader.h"
#include "input/record_framing.h"
#include "proto/job.pb.h"

namespace rangesort::input {

// Checks the framing, and computes the digests of the extents and the names of the runs, block by
// block, so that each record is loaded into the cache once.
class RecordScanner {
 public:
  // The first record is that of the split's run `first_run_index`.
  RecordScanner(uint64_t split_id, int extent_count, const RecordFormat& format,
                uint32_t first_run_index = 0, proto::SampleRates sample_rates = {});

  // For ReadCallbacks. An error of add_records is one of FramingChecker.
  Status add_records(const RecordBlock& block);
  void end_extent(int extent_index, const proto::InputFile& file);

  // Removes added records from the current run, but not from the digests.
  void omit_records(uint64_t record_count, uint64_t checksum);
  bool has_run_records() const { return run_.record_count() > 0; }

  // Makes the records since the previous call the next run of the split.
  proto::RunSummary& finish_run();

  proto::MappedSplit& get_split() { return split_; }

 private:
  const RecordFormat format_;
  const uint64_t first_run_index_;
  const proto::SampleRates sample_rates_;
  proto::MappedSplit split_;
  std::optional<FramingChecker> checker_;  // Of the current extent.
  uint64_t file_weight_ = 0;               // Of the current extent.
  proto::RunSummary run_;                  // The current one, without its name.
  uint64_t run_digest_ = 0;
};

}  // namespace rangesort::input
