#include "run/read_ahead_tuner.h"

#include <gtest/gtest.h>

namespace rangesort::run {
namespace {

constexpr size_t kRunCount = 100;
constexpr uint64_t kSliceBytes = 16 * kKiB;

// Serves 1 GiB in key order with a cache of `cache_bytes`, and returns the bytes read for each.
double measure_amplification(ReadAheadTuner& tuner, uint64_t cache_bytes) {
  uint64_t loaded_bytes = 0;
  uint64_t cached_end = 0;
  for (uint64_t offset = 0; offset < kGiB / kRunCount; offset += kSliceBytes) {
    const uint64_t read_bytes = std::max(tuner.get_read_bytes(), kSliceBytes);
    const bool is_cached = offset < cached_end;
    for (size_t count = 0; count < kRunCount; ++count) {
      tuner.record_slice(kSliceBytes, kRunCount);
      if (!is_cached) tuner.record_read(read_bytes);
    }
    if (is_cached) continue;
    loaded_bytes += kRunCount * read_bytes;
    if (kRunCount * read_bytes <= cache_bytes) cached_end = offset + read_bytes;
  }
  return static_cast<double>(loaded_bytes) / kGiB;
}

TEST(ReadAheadTunerTest, FollowsWhatThePageCacheKeeps) {
  ReadAheadTuner tuner;
  EXPECT_LT(measure_amplification(tuner, kGiB), 1.2);
  EXPECT_EQ(tuner.get_read_bytes(), ReadAheadTuner::kMaxReadBytes);
  // The largest size would read each byte 128 times.
  measure_amplification(tuner, 32 * kMiB);
  EXPECT_LT(measure_amplification(tuner, 32 * kMiB), 2);
  for (int count = 0; count < 4; ++count) measure_amplification(tuner, kGiB);
  EXPECT_EQ(tuner.get_read_bytes(), ReadAheadTuner::kMaxReadBytes);
}

}  // namespace
}  // namespace rangesort::run
