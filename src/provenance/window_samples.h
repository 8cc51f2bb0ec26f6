// Samples that find a file in the middle of a much larger one. A file's bytes are divided into
// windows of one size. Each window keeps the smallest hash of two adjacent records, of which the
// second starts in that window. Outputs and datasets store the result; see "Input list" in
// docs/formats.md. journal/window-samples.md has the costs and the rates.
#pragma once

#include <cstdint>
#include <optional>

#include "proto/job.pb.h"

namespace rangesort::provenance {

inline constexpr uint32_t kEmptyWindowHash = UINT32_MAX;

// Sets the window limits of `rates`. The job then has about 4 * sqrt(`input_bytes`) + 2^25
// windows at most.
void set_window_limits(uint64_t input_bytes, uint64_t file_count, proto::SampleRates& rates);

// Records that two files share by chance are seldom adjacent in both.
inline uint64_t hash_record_pair(uint32_t first_hash, uint64_t second_hash) {
  return second_hash ^ (uint64_t{first_hash} << 32);
}

// Adds consecutive pairs of one file. It caches the last window, so each call needs the same
// `windows`.
class WindowSampler {
 public:
  // `offset` is that of the pair's second record.
  void add_pair(uint64_t pair_hash, uint64_t offset, proto::WindowSamples& windows) {
    if (pair_hash < min_pair_hash_ || offset >= end_offset_) [[unlikely]] {
      store_pair(pair_hash, offset, windows);
    }
  }

 private:
  void store_pair(uint64_t pair_hash, uint64_t offset, proto::WindowSamples& windows);

  uint64_t min_pair_hash_ = 0;
  uint64_t end_offset_ = 0;
};

// Makes the window of the record at `offset` the last one, and enlarges the windows as the limits
// of windows.rates() require. Requires: no later window exists.
void extend_windows(uint64_t offset, proto::WindowSamples& windows);

// Extends `total` by the windows of the next extent, and by the pair that ends with its first
// record. Requires: `next` has a window.
void append_windows(const proto::WindowSamples& next, std::optional<uint64_t> first_pair_hash,
                    proto::WindowSamples& total);

// Returns whether the windows of a whole file are too few for has_embedded_copy.
bool has_too_few_windows(const proto::WindowSamples& windows);

// Returns whether `other` has samples of `file` that span at least half of it, in as many windows
// as that half would fill. One block of shared records that is under half of `file` never does.
bool has_embedded_copy(const proto::SourceFile& other, const proto::SourceFile& file);

// Returns whether both have one block of consecutive records, other than a reference block with
// which both start or both end. Requires: `other` is at least as large as `file`.
bool has_shared_block(const proto::SourceFile& other, const proto::SourceFile& file);

}  // namespace rangesort::provenance
