// The encoders of RFC 8878, section 4. Requires has_avx2().
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/avx2.h"

namespace rangesort::compression {

// Finite state entropy, which encodes symbols from last to first. The transition of a symbol and a
// state is at index symbol * 2^accuracy_log + state. Its low byte is the next state. The next 4
// bits are the number of the old state's low bits to write, and the other 4 are free.
struct FseTable {
  static constexpr size_t kMaxSymbolCount = 64;
  static constexpr int kMaxAccuracyLog = 8;
  static constexpr uint32_t kAbsentBitCount = 15;  // Of a symbol whose count was 0.
  static constexpr size_t kMaxDescriptionBytes = 96;

  // Requires: `accuracy_log` is at least 5, and from 1 to 2^accuracy_log counts are positive.
  RS_AVX2 void build_from_counts(std::span<const uint32_t> counts, int accuracy_log);

  std::vector<uint16_t> transitions;
  std::vector<std::byte> description;
};

// A prefix code for all bytes, also those that its sample lacks.
class HuffmanTable {
 public:
  static constexpr size_t kSymbolCount = 256;
  static constexpr uint32_t kMaxCodeBits = 11;
  static constexpr size_t kMaxDescriptionBytes = 128;

  // Returns false if the code saves too little on `sample`, or has no valid description.
  RS_AVX2 bool build_from_sample(std::span<const std::byte> sample);

  std::span<const std::byte> get_description() const { return description_; }

  // Writes a jump table and four streams, and returns their end. May modify a word after that.
  // Requires: 16 to 2^17 `symbols`.
  RS_AVX2 std::byte* write_streams(std::span<const std::byte> symbols, std::byte* output) const;

 private:
  RS_AVX2 std::byte* write_stream(const std::byte* symbols, size_t symbol_count,
                                  std::byte* output) const;

  // With these types, instructions take them from memory.
  uint64_t codes_[kSymbolCount]{};
  uint32_t code_lengths_[kSymbolCount]{};
  std::vector<std::byte> description_;
};

}  // namespace rangesort::compression
