#include "run/read_ahead_tuner.h"

#include <algorithm>

namespace rangesort::run {
namespace {

constexpr uint64_t kMinReadBytes = 4 * kKiB;
// With fewer runs, a decision would rest on too few reads: a few scattered requests are normal.
constexpr size_t kMinRunCount = 128;
// In reads for each run. Growth is the rarer step, since a size that is too large wastes every read
// until the next decision.
constexpr uint64_t kShrinkReadCount = 4;
constexpr uint64_t kGrowReadCount = 16;
// Bytes read for each byte served. Ranges of two batches alone make it 2, and a hard disk reads
// several times the size of a small slice in the time of one seek.
constexpr uint64_t kShrinkAmplification = 8;
constexpr uint64_t kGrowAmplification = 3;

}  // namespace

uint64_t ReadAheadTuner::get_read_bytes() const {
  const MutexLock lock(&mutex_);
  return read_bytes_;
}

void ReadAheadTuner::record_slice(uint64_t size_bytes, size_t run_count) {
  const MutexLock lock(&mutex_);
  served_bytes_ += size_bytes;
  run_count_ = std::max(run_count_, run_count);
}

void ReadAheadTuner::record_read(uint64_t size_bytes) {
  const MutexLock lock(&mutex_);
  loaded_bytes_ += size_bytes;
  const uint64_t read_count = loaded_bytes_ / read_bytes_ / std::max(run_count_, kMinRunCount);
  if (read_count >= kShrinkReadCount && loaded_bytes_ > kShrinkAmplification * served_bytes_) {
    read_bytes_ = std::max(read_bytes_ / 2, kMinReadBytes);
  } else if (read_count < kGrowReadCount) {
    return;
  } else if (loaded_bytes_ < kGrowAmplification * served_bytes_) {
    read_bytes_ = std::min(2 * read_bytes_, kMaxReadBytes);
  }
  loaded_bytes_ = served_bytes_ = 0;
}

}  // namespace rangesort::run
