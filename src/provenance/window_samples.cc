#include "provenance/window_samples.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>
#include <vector>

#include "provenance/float_code.h"

namespace rangesort::provenance {
namespace {

constexpr int kFractionBits = 26;
constexpr uint32_t kMinSizeBits = 12;
constexpr uint64_t kMinTargetBytes = 64 << 10;
constexpr uint64_t kBaseWindowCount = 512;
constexpr uint64_t kMaxWindowCount = 1 << 16;
constexpr uint64_t kMaxBaseWindowCountPerJob = 1 << 25;

// With fewer, a minority of records that is shared in bursts would too often have all samples.
constexpr int kMinSharedCount = 4;
// A window's sample is also one of the smaller file only if that file's windows are smaller. So
// the larger file's windows are enlarged until the smaller file fills at most this many.
constexpr uint64_t kMaxComparedWindowCount = 32;
// In a shared block, windows with a shared sample outnumber the others by this many.
constexpr int64_t kMinBlockMargin = 6;
// One window in ten of a shared block lacks a shared sample, so longer gaps end the block.
constexpr int64_t kMaxBlockGapCount = 6;

// Returns the smallest window size that the limits allow for a file with a record at `offset`.
uint32_t select_size_bits(uint64_t offset, const proto::SampleRates& rates) {
  const uint64_t base_count =
      rates.base_window_count() > 0 ? rates.base_window_count() : kBaseWindowCount;
  uint32_t bits = kMinSizeBits;
  while (offset >> bits >=
         (rates.target_window_bytes() > 0 && uint64_t{1} << bits >= rates.target_window_bytes()
              ? kMaxWindowCount
              : base_count)) {
    ++bits;
  }
  return bits;
}

void enlarge_windows(uint32_t size_bits, proto::WindowSamples& windows) {
  if (size_bits <= windows.size_bits()) return;
  const uint32_t shift = size_bits - windows.size_bits();
  const uint64_t first_index = windows.first_index() >> shift;
  auto& hashes = *windows.mutable_hashes();
  int count = 0;
  for (int index = 0; index < hashes.size(); ++index) {
    const auto target = static_cast<int>(((windows.first_index() + index) >> shift) - first_index);
    hashes[target] = target < count ? std::min(hashes[target], hashes[index]) : hashes[index];
    count = target + 1;
  }
  hashes.Truncate(count);
  windows.set_size_bits(size_bits);
  windows.set_first_index(first_index);
}

void add_to_last_window(uint32_t hash, proto::WindowSamples& windows) {
  uint32_t& last_hash = *windows.mutable_hashes()->rbegin();
  last_hash = std::min(last_hash, hash);
}

// The indexes of the windows with one hash in two files.
struct HashPositions {
  static constexpr int kAbsent = -1;
  static constexpr int kRepeated = -2;  // Filler, or records from a small set of values.

  int index = kAbsent;
  int other_index = kAbsent;
};

void add_position(int index, int& position) {
  position = position == HashPositions::kAbsent ? index : HashPositions::kRepeated;
}

// A sample that each of two files has once.
struct SharedSample {
  int64_t offset = 0;  // Of its window in the smaller file.
  int64_t other_offset = 0;
};

// Returns them in the order of `other`, whose windows it enlarges to at least `size_bits`. Sets
// `size_bits` to their size.
std::vector<SharedSample> find_shared_samples(proto::WindowSamples other,
                                              const proto::WindowSamples& windows,
                                              uint32_t& size_bits) {
  enlarge_windows(size_bits, other);
  size_bits = other.size_bits();
  absl::flat_hash_map<uint32_t, HashPositions> positions(windows.hashes_size());
  for (int index = 0; index < windows.hashes_size(); ++index) {
    add_position(index, positions[windows.hashes(index)].index);
  }
  positions.erase(kEmptyWindowHash);
  for (int index = 0; index < other.hashes_size(); ++index) {
    const auto entry = positions.find(other.hashes(index));
    if (entry != positions.end()) add_position(index, entry->second.other_index);
  }
  std::vector<SharedSample> samples;
  for (const uint32_t hash : other.hashes()) {
    const auto entry = positions.find(hash);
    if (entry == positions.end()) continue;
    const auto [index, other_index] = entry->second;
    if (index < 0 || other_index < 0) continue;
    samples.push_back({int64_t{index} << windows.size_bits(), int64_t{other_index} << size_bits});
  }
  return samples;
}

// Returns how many samples from `first` on follow `start` and each other closely in both files.
size_t count_adjoining_samples(auto first, auto end, SharedSample start, int64_t max_gap_bytes) {
  size_t count = 0;
  for (; first != end; ++first) {
    const SharedSample& sample = *first;
    if (std::abs(sample.offset - start.offset) > max_gap_bytes ||
        std::abs(sample.other_offset - start.other_offset) > max_gap_bytes) {
      break;
    }
    start = sample;
    ++count;
  }
  return count;
}

}  // namespace

void set_window_limits(uint64_t input_bytes, uint64_t file_count, proto::SampleRates& rates) {
  const auto target_bytes = static_cast<uint64_t>(std::sqrt(static_cast<double>(input_bytes)) / 2);
  rates.set_target_window_bytes(std::max(std::bit_floor(target_bytes), kMinTargetBytes));
  rates.set_base_window_count(std::clamp<uint64_t>(
      kMaxBaseWindowCountPerJob / std::max<uint64_t>(file_count, 1), 1, kBaseWindowCount));
}

void WindowSampler::store_pair(uint64_t pair_hash, uint64_t offset, proto::WindowSamples& windows) {
  if (offset >= end_offset_) {
    extend_windows(offset, windows);
    end_offset_ = ((offset >> windows.size_bits()) + 1) << windows.size_bits();
  }
  add_to_last_window(encode_float(pair_hash, kFractionBits), windows);
  min_pair_hash_ = decode_float_maximum(*windows.hashes().rbegin(), kFractionBits);
}

void extend_windows(uint64_t offset, proto::WindowSamples& windows) {
  enlarge_windows(select_size_bits(offset, windows.rates()), windows);
  const uint64_t index = offset >> windows.size_bits();
  if (windows.hashes().empty()) windows.set_first_index(index);
  windows.mutable_hashes()->Resize(static_cast<int>(index - windows.first_index() + 1),
                                   kEmptyWindowHash);
}

void append_windows(const proto::WindowSamples& next, std::optional<uint64_t> first_pair_hash,
                    proto::WindowSamples& total) {
  enlarge_windows(next.size_bits(), total);
  uint64_t index = next.first_index();
  if (first_pair_hash) {
    WindowSampler().add_pair(*first_pair_hash, index << next.size_bits(), total);
  }
  for (const uint32_t hash : next.hashes()) {
    extend_windows(index++ << next.size_bits(), total);
    add_to_last_window(hash, total);
  }
}

bool has_too_few_windows(const proto::WindowSamples& windows) {
  return windows.hashes_size() < kMinSharedCount;
}

bool has_embedded_copy(const proto::SourceFile& other, const proto::SourceFile& file) {
  const proto::WindowSamples& windows = file.digest().windows();
  if (has_too_few_windows(windows) || other.size_bytes() <= file.size_bytes()) return false;
  uint32_t size_bits = std::bit_width(file.size_bytes() / kMaxComparedWindowCount);
  const std::vector<SharedSample> samples =
      find_shared_samples(other.digest().windows(), windows, size_bits);
  if (std::cmp_less(samples.size(), kMinSharedCount)) return false;
  const auto [first, last] = std::ranges::minmax(samples, {}, &SharedSample::offset);
  const int64_t span_bytes = last.offset - first.offset - (int64_t{1} << windows.size_bits());
  return std::cmp_greater_equal(2 * span_bytes, file.size_bytes()) &&
         2 * (samples.size() << size_bits) >= file.size_bytes();
}

bool has_shared_block(const proto::SourceFile& other, const proto::SourceFile& file) {
  const proto::WindowSamples& windows = file.digest().windows();
  if (windows.hashes_size() < kMinBlockMargin) return false;
  uint32_t size_bits = windows.size_bits() + 1;
  const std::vector<SharedSample> all_samples =
      find_shared_samples(other.digest().windows(), windows, size_bits);
  const int64_t max_gap_bytes = kMaxBlockGapCount << size_bits;
  std::span<const SharedSample> samples = all_samples;
  samples =
      samples.subspan(count_adjoining_samples(samples.begin(), samples.end(), {}, max_gap_bytes));
  const SharedSample end = {static_cast<int64_t>(file.size_bytes()),
                            static_cast<int64_t>(other.size_bytes())};
  samples = samples.first(samples.size() - count_adjoining_samples(samples.rbegin(), samples.rend(),
                                                                   end, max_gap_bytes));
  int64_t margin = 1;
  for (size_t index = 1; index < samples.size(); ++index) {
    const int64_t gap_count =
        ((samples[index].other_offset - samples[index - 1].other_offset) >> size_bits) - 1;
    margin = std::max<int64_t>(margin - gap_count, 0) + 1;
    if (margin >= kMinBlockMargin) return true;
  }
  return false;
}

}  // namespace rangesort::provenance
