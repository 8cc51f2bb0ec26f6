// The specification of XXH3 for 17 to 128 bytes pairs the n-th 16 bytes from the start, and those
// from the end, with 16 bytes of its secret each. It adds the folded products of their halves.
#include "sort/vector_hash.h"

#include <xxhash.h>

#include "base/avx2.h"
#include "sort/prefetch.h"

namespace rangesort::sort {
namespace {

constexpr size_t kPrefetchBytes = 4096;
constexpr uint64_t kLengthMultiplier = 0x9e3779b185ebca87;
constexpr uint64_t kAvalancheMultiplier = 0x165667919e3779f9;

RS_AVX512_INLINE U64x8 multiply_low_halves(U64x8 left, U64x8 right) {
  return U64x8(_mm512_mul_epu32(__m512i(left), __m512i(right)));
}

RS_AVX512_INLINE U64x8 swap_halves(U64x8 vector) {
  return U64x8(_mm512_shuffle_epi32(__m512i(vector), _MM_PERM_CDAB));
}

// Returns the exclusive or of the two halves of each 128-bit product.
RS_AVX512_INLINE U64x8 compute_folded_products(U64x8 left, U64x8 right) {
  const U64x8 left_high = swap_halves(left);
  const U64x8 right_high = swap_halves(right);
  const U64x8 lowest = multiply_low_halves(left, right);
  const U64x8 first_middle = multiply_low_halves(left, right_high) + (lowest >> 32);
  const U64x8 second_middle = multiply_low_halves(left_high, right) + (first_middle & UINT32_MAX);
  const U64x8 high =
      multiply_low_halves(left_high, right_high) + (first_middle >> 32) + (second_middle >> 32);
  return high ^ U64x8(_mm512_mask_shuffle_epi32(__m512i(lowest), 0xaaaa, __m512i(second_middle),
                                                _MM_PERM_CDAB));
}

// Returns the sums of adjacent lanes of `first`, and then of `second`.
RS_AVX512_INLINE U64x8 add_lane_pairs(U64x8 first, U64x8 second) {
  return __builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14) +
         __builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15);
}

using U64x4 [[gnu::vector_size(32)]] = uint64_t;

RS_AVX2_INLINE U64x4 load_words(const void* bytes) {
  return U64x4(_mm256_loadu_si256(static_cast<const __m256i*>(bytes)));
}

RS_AVX2_INLINE U64x4 multiply_low_halves(U64x4 left, U64x4 right) {
  return U64x4(_mm256_mul_epu32(__m256i(left), __m256i(right)));
}

RS_AVX2_INLINE __m256i swap_halves(U64x4 vector) {
  return _mm256_shuffle_epi32(__m256i(vector), _MM_SHUFFLE(2, 3, 0, 1));
}

// Returns the folded products of the two pairs of words in `head` and the two in `tail`.
RS_AVX2_INLINE U64x4 compute_folded_products(U64x4 head, U64x4 tail) {
  const U64x4 left = __builtin_shufflevector(head, tail, 0, 4, 2, 6);
  const U64x4 right = __builtin_shufflevector(head, tail, 1, 5, 3, 7);
  const auto left_high = U64x4(swap_halves(left));
  const auto right_high = U64x4(swap_halves(right));
  const U64x4 lowest = multiply_low_halves(left, right);
  const U64x4 first_middle = multiply_low_halves(left, right_high) + (lowest >> 32);
  const U64x4 second_middle = multiply_low_halves(left_high, right) + (first_middle & UINT32_MAX);
  const U64x4 high =
      multiply_low_halves(left_high, right_high) + (first_middle >> 32) + (second_middle >> 32);
  return high ^ U64x4(_mm256_blend_epi32(__m256i(lowest), swap_halves(second_middle), 0xaa));
}

}  // namespace

RS_AVX2 void hash_records_with_avx2(const std::byte* records, size_t record_size,
                                    size_t record_count, uint64_t* hashes) {
  U64x4 head_secrets[2];
  U64x4 tail_secrets[2];
  for (size_t half = 0; half < 2; ++half) {
    const U64x4 first = load_words(XXH3_kSecret + 64 * half);
    const U64x4 second = load_words(XXH3_kSecret + 64 * half + 32);
    head_secrets[half] = __builtin_shufflevector(first, second, 0, 1, 4, 5);
    tail_secrets[half] = __builtin_shufflevector(first, second, 6, 7, 2, 3);
  }
  const U64x4 inner_lanes = record_size > 96 ? ~U64x4{} : U64x4{UINT64_MAX, 0, 0, UINT64_MAX};
  for (size_t index = 0; index < record_count; index += 4) {
    U64x4 products[4];
#pragma GCC unroll 4
    for (U64x4& product : products) {
      prefetch_line(records, kPrefetchBytes);
      prefetch_line(records, kPrefetchBytes + 64);
      const std::byte* const end = records + record_size;
      product = compute_folded_products(load_words(records) ^ head_secrets[0],
                                        load_words(end - 32) ^ tail_secrets[0]) +
                (compute_folded_products(load_words(records + 32) ^ head_secrets[1],
                                         load_words(end - 64) ^ tail_secrets[1]) &
                 inner_lanes);
      records = end;
    }
    const U64x4 first = __builtin_shufflevector(products[0], products[1], 0, 4, 2, 6) +
                        __builtin_shufflevector(products[0], products[1], 1, 5, 3, 7);
    const U64x4 second = __builtin_shufflevector(products[2], products[3], 0, 4, 2, 6) +
                         __builtin_shufflevector(products[2], products[3], 1, 5, 3, 7);
    U64x4 sums = __builtin_shufflevector(first, second, 0, 1, 6, 7) +
                 __builtin_shufflevector(first, second, 2, 3, 4, 5) +
                 record_size * kLengthMultiplier;
    sums = (sums ^ sums >> 37) * kAvalancheMultiplier;
    _mm256_storeu_si256(reinterpret_cast<__m256i*>(hashes + index), __m256i(sums ^ sums >> 32));
  }
}

RS_AVX512 void hash_records_with_avx512(const std::byte* records, size_t record_size,
                                        size_t record_count, uint64_t* hashes) {
  const auto low_secret = U64x8(load_vector(XXH3_kSecret));
  const auto high_secret = U64x8(load_vector(XXH3_kSecret + 64));
  const U64x8 head_secret =
      __builtin_shufflevector(low_secret, high_secret, 0, 1, 4, 5, 8, 9, 12, 13);
  const U64x8 tail_secret =
      __builtin_shufflevector(low_secret, high_secret, 14, 15, 10, 11, 6, 7, 2, 3);
  // Up to 96 bytes, the innermost 16 of each end have no product.
  const __mmask8 head_lanes = record_size > 96 ? 0xff : 0x3f;
  const __mmask8 tail_lanes = record_size > 96 ? 0xff : 0xfc;
  for (size_t index = 0; index < record_count; index += kVectorHashCount) {
    U64x8 products[kVectorHashCount];
#pragma GCC unroll 8
    for (U64x8& product : products) {
      prefetch_line(records, kPrefetchBytes);
      prefetch_line(records, kPrefetchBytes + 64);
      const __m512i head =
          _mm512_maskz_xor_epi64(head_lanes, __m512i(head_secret), load_vector(records));
      records += record_size;
      const __m512i tail =
          _mm512_maskz_xor_epi64(tail_lanes, __m512i(tail_secret), load_vector(records - 64));
      product = compute_folded_products(U64x8(_mm512_unpacklo_epi64(head, tail)),
                                        U64x8(_mm512_unpackhi_epi64(head, tail)));
    }
    U64x8 sums = add_lane_pairs(add_lane_pairs(add_lane_pairs(products[0], products[1]),
                                               add_lane_pairs(products[2], products[3])),
                                add_lane_pairs(add_lane_pairs(products[4], products[5]),
                                               add_lane_pairs(products[6], products[7])));
    sums += record_size * kLengthMultiplier;
    sums = (sums ^ sums >> 37) * kAvalancheMultiplier;
    store_vector(hashes + index, __m512i(sums ^ sums >> 32));
  }
}

}  // namespace rangesort::sort
