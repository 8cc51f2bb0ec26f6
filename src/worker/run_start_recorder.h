#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "input/input_reader.h"
#include "proto/run_starts.h"

namespace rangesort::worker {

// Follows the read of a split, and finds the runs at which another map could start: those in a raw
// file, and those that follow a checkpoint or the start of an extent by less than a run.
class RunStartRecorder {
 public:
  // A recomputation skips half of this on average, and each checkpoint costs a map about 0.1 ms.
  static uint64_t choose_checkpoint_interval(uint64_t run_bytes) { return run_bytes / 8 + 1; }

  // The starts take at most `max_bytes`; see proto::thin_run_starts.
  explicit RunStartRecorder(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // For ReadCallbacks. `run_index` is that of the block's records.
  void add_checkpoint(int extent_index, input::Checkpoint checkpoint);
  void add_records(const input::RecordBlock& block, uint32_t run_index);

  void move_starts(proto::TaskResult& result);

 private:
  const uint64_t max_bytes_;
  std::deque<std::pair<int, input::Checkpoint>> later_checkpoints_;  // With their extents.
  // The last since the start of the current run. Empty for the start of an extent.
  std::optional<std::string> checkpoint_;
  int extent_index_ = 0;
  uint32_t run_index_ = 0;
  uint64_t min_run_count_ = 1;
  proto::RunStarts starts_;
};

}  // namespace rangesort::worker
