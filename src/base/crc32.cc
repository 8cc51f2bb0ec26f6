// The CRC's polynomial divides x^300 + x^155 + x^117 + x^89 + 1, and so that polynomial of x^256.
// Adding a word of 256 bits to the words 145, 183, 211 and 300 after it therefore replaces it
// without changing the CRC. That leaves 300 words for libdeflate, whose carry-less multiplications
// are slower: see journal/inflate.md.
#include "base/crc32.h"

#include <immintrin.h>
#include <libdeflate.h>

#include <array>

#include "base/avx2.h"

namespace rangesort {
namespace {

constexpr size_t kWordCount = 300;
constexpr std::array<size_t, 3> kExponents = {89, 117, 155};

struct Word {
  __m256i bits;
};
using Round = std::array<Word, kWordCount>;

// Replaces the words from kBegin to kEnd of the previous round by those of the one at `input`. The
// words of the last round are added to no others.
template <size_t kBegin, size_t kEnd, bool kIsLast>
RS_AVX2_INLINE void add_words(const std::byte* input, Round& words) {
#pragma GCC unroll 4
  for (size_t index = kBegin; index < kEnd; ++index) {
    __m256i sum =
        _mm256_loadu_si256(reinterpret_cast<const __m256i*>(input) + index) ^ words[index].bits;
#pragma GCC unroll 3
    for (const size_t exponent : kExponents) {
      if (kBegin + exponent < kWordCount) {
        sum ^= words[index + exponent].bits;
      } else if (!kIsLast) {
        sum ^= words[index + exponent - kWordCount].bits;
      }
    }
    words[index].bits = sum;
  }
}

template <bool kIsLast>
RS_AVX2_INLINE void add_round(const std::byte* input, Round& words) {
  add_words<0, kWordCount - kExponents[2], kIsLast>(input, words);
  add_words<kWordCount - kExponents[2], kWordCount - kExponents[1], kIsLast>(input, words);
  add_words<kWordCount - kExponents[1], kWordCount - kExponents[0], kIsLast>(input, words);
  add_words<kWordCount - kExponents[0], kWordCount, kIsLast>(input, words);
}

// Requires: `bytes` are whole rounds, and at least one.
RS_AVX2 uint32_t extend_crc32_by_rounds(uint32_t crc, std::span<const std::byte> bytes) {
  Round words{};
  // The CRC's register is the complement of its value, and is added to the next bytes.
  words[0].bits = _mm256_setr_epi32(static_cast<int>(~crc), 0, 0, 0, 0, 0, 0, 0);
  for (; bytes.size() > sizeof words; bytes = bytes.subspan(sizeof words)) {
    add_round<false>(bytes.data(), words);
  }
  add_round<true>(bytes.data(), words);
  return libdeflate_crc32(UINT32_MAX, words.data(), sizeof words);
}

}  // namespace

uint32_t extend_crc32(uint32_t crc, std::span<const std::byte> bytes) {
  constexpr size_t kMinRoundCount = 3;
  if (bytes.size() >= kMinRoundCount * sizeof(Round) && has_avx2()) {
    const size_t size_bytes = bytes.size() / sizeof(Round) * sizeof(Round);
    crc = extend_crc32_by_rounds(crc, bytes.first(size_bytes));
    bytes = bytes.subspan(size_bytes);
  }
  // A null pointer would reset the CRC.
  return bytes.empty() ? crc : libdeflate_crc32(crc, bytes.data(), bytes.size());
}

}  // namespace rangesort
