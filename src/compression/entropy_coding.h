// The encoders of RFC 8878, section 4. Requires has_avx512().
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/avx512.h"

namespace rangesort::compression {

// Finite state entropy, which encodes symbols from last to first. To encode one, write the lowest
// (state + bit_count_biases[symbol]) / kMaxStateCount bits of the state, and then replace that by
// next_states[symbol * kMaxStateCount + state].
struct FseTable {
  static constexpr size_t kMaxSymbolCount = 64;
  static constexpr int kMaxAccuracyLog = 8;
  static constexpr uint32_t kMaxStateCount = 1 << kMaxAccuracyLog;
  static constexpr size_t kMaxDescriptionBytes = 96;

  // Requires: `accuracy_log` is at least 5, and from 1 to 2^accuracy_log counts are positive.
  RS_AVX512 void build_from_counts(std::span<const uint32_t> counts, int accuracy_log);

  // A symbol whose count was 0 has no code. Its bias gives over 200 bits.
  uint16_t bit_count_biases[kMaxSymbolCount]{};
  std::vector<uint8_t> next_states;
  std::vector<std::byte> description;
};

// A prefix code for all bytes, also those that its sample lacks.
class HuffmanTable {
 public:
  static constexpr size_t kSymbolCount = 256;
  static constexpr uint32_t kMaxCodeBits = 11;
  static constexpr size_t kMaxDescriptionBytes = 128;

  // Returns false if the code saves too little on `sample`, or has no valid description.
  RS_AVX512 bool build_from_sample(std::span<const std::byte> sample);

  std::span<const std::byte> get_description() const { return description_; }

  // Writes a jump table and four streams, and returns their end. May modify 64 bytes after that.
  // Requires: 16 to 2^17 `symbols`.
  RS_AVX512 std::byte* write_streams(std::span<const std::byte> symbols, std::byte* output) const;

 private:
  static constexpr int kLengthShift = 12;

  RS_AVX512 std::byte* write_stream(const std::byte* symbols, size_t symbol_count,
                                    std::byte* output) const;

  uint16_t entries_[kSymbolCount]{};  // The code, and its length above kLengthShift.
  std::vector<std::byte> description_;
};

}  // namespace rangesort::compression
