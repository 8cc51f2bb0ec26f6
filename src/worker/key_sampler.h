// Collects the keys that a range's manifest entry lists, by which a later merge divides its output.
#pragma once

#include <cstdint>
#include <string_view>

#include "proto/job.pb.h"

namespace rangesort::worker {

// The samples depend only on the records and the range count. Copyable.
class KeySampler {
 public:
  KeySampler(uint32_t unit_size, uint32_t range_count);

  // The first record that starts at or after this offset, in units, is the next sample.
  uint64_t get_next_offset() const { return next_offset_; }
  void add_sample(uint64_t offset, std::string_view key);

  const proto::KeySamples& get_samples() const { return samples_; }

 private:
  uint64_t max_bytes_;
  uint64_t stride_;
  uint64_t next_offset_;
  uint64_t size_bytes_ = 0;
  proto::KeySamples samples_;
};

}  // namespace rangesort::worker
