#include "worker/run_start_recorder.h"

#include "base/fault_injection.h"
#include "proto/input_file.h"

namespace rangesort::worker {

void RunStartRecorder::add_checkpoint(int extent_index, input::Checkpoint checkpoint) {
  if (!inject_fault("map.checkpoint").ok()) checkpoint.data[checkpoint.data.size() / 2] ^= 1;
  later_checkpoints_.emplace_back(extent_index, std::move(checkpoint));
}

void RunStartRecorder::add_records(const input::RecordBlock& block, uint32_t run_index) {
  if (block.records.empty()) return;
  if (std::exchange(extent_index_, block.extent_index) != block.extent_index ||
      !proto::is_compressed(block.file)) {
    checkpoint_.emplace();
  }
  for (; !later_checkpoints_.empty(); later_checkpoints_.pop_front()) {
    auto& [extent_index, checkpoint] = later_checkpoints_.front();
    if (std::pair(extent_index, checkpoint.offset_bytes) >
        std::pair(block.extent_index, block.offset_bytes)) {
      break;
    }
    if (extent_index == block.extent_index) checkpoint_ = std::move(checkpoint.data);
  }
  if (std::exchange(run_index_, run_index) == run_index || !checkpoint_) return;

  proto::RunStart& start = starts_.emplace_back();
  start.set_run_index(run_index);
  start.set_extent_index(block.extent_index);
  start.set_offset_bytes(block.offset_bytes);
  start.set_checkpoint(std::move(*checkpoint_));
  checkpoint_.reset();
  proto::thin_run_starts(starts_, min_run_count_);
  while (proto::sum_memory_bytes(starts_) > max_bytes_) {
    proto::thin_run_starts(starts_, min_run_count_ *= 2);
  }
}

void RunStartRecorder::move_starts(proto::TaskResult& result) {
  for (proto::RunStart& start : std::exchange(starts_, {}))
    *result.add_run_starts() = std::move(start);
}

}  // namespace rangesort::worker
