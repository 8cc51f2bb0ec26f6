#include "worker/key_sampler.h"

#include <utility>

#include "base/sizes.h"

namespace rangesort::worker {
namespace {

// Between half and all of this gives about 2,000 keys of 28 bytes, which prove the balance of a
// merge into 150 ranges. See journal/external-runs.md.
constexpr uint64_t kMaxBytesPerOutput = 96 * kKiB;
constexpr uint64_t kMinStrideBytes = 16 * kKiB;
constexpr uint64_t kOverheadBytes = 6;  // A sample's offset, and the size of its key.

}  // namespace

KeySampler::KeySampler(uint32_t unit_size, uint32_t range_count)
    : max_bytes_(kMaxBytesPerOutput / range_count),
      stride_(divide_rounding_up(kMinStrideBytes, unit_size)),
      next_offset_(stride_) {}

void KeySampler::add_sample(uint64_t offset, std::string_view key) {
  samples_.add_offsets(offset);
  samples_.add_keys(std::string(key));
  size_bytes_ += key.size() + kOverheadBytes;
  while (size_bytes_ > max_bytes_) {
    const proto::KeySamples samples = std::exchange(samples_, {});
    stride_ *= 2;
    size_bytes_ = 0;
    for (int index = 1; index < samples.keys_size(); index += 2) {
      samples_.add_offsets(samples.offsets(index));
      samples_.add_keys(samples.keys(index));
      size_bytes_ += samples.keys(index).size() + kOverheadBytes;
    }
  }
  next_offset_ = (offset / stride_ + 1) * stride_;
}

}  // namespace rangesort::worker
