// Concatenates bit fields, from the least significant bit. Requires has_avx512().
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/avx512.h"

namespace rangesort::compression {

// May modify 64 bytes after the result.
class BitWriter {
 public:
  static constexpr uint32_t kMaxFieldBits = 56;

  RS_AVX512_INLINE explicit BitWriter(std::byte* output) : output_(output) {}

  // Requires: each count is at most kMaxFieldBits. Higher bits of `fields` are ignored.
  RS_AVX512_INLINE void write_fields(U64x8 fields, U64x8 bit_counts) {
    // A prefix scan gives each lane the end of its field, and the 64 bits before that.
    U64x8 ends = bit_counts;
    auto last_bits = U64x8(_mm512_sllv_epi64(__m512i(fields), __m512i(64 - bit_counts)));
    prepend_bits(shift_lanes<1>(last_bits), shift_lanes<1>(ends), last_bits, ends);
    prepend_bits(shift_lanes<2>(last_bits), shift_lanes<2>(ends), last_bits, ends);
    prepend_bits(shift_lanes<4>(last_bits), shift_lanes<4>(ends), last_bits, ends);
    prepend_bits(last_bits_, end_, last_bits, ends);
    last_bits_ = U64x8(_mm512_permutexvar_epi64(_mm512_set1_epi64(7), __m512i(last_bits)));
    end_ = U64x8(_mm512_permutexvar_epi64(_mm512_set1_epi64(7), __m512i(ends)));

    // A lane writes the bytes that its field completes.
    const U64x8 aligned_counts = bit_counts + (ends - bit_counts) % 8;
    const U64x8 incomplete_bytes = ~U64x8{} << (aligned_counts & 56);
    const uint64_t complete_mask = ~_mm512_movepi8_mask(__m512i(incomplete_bytes));
    const __m512i words = _mm512_srlv_epi64(__m512i(last_bits), __m512i(64 - aligned_counts));
    store_vector(output_, _mm512_maskz_compress_epi8(complete_mask, words));
    output_ += _mm_popcnt_u64(complete_mask);
  }

  RS_AVX512_INLINE void write_field(uint64_t field, uint64_t bit_count) {
    write_fields(U64x8{field}, U64x8{bit_count});
  }

  // Pads the last byte with zeros, and returns the end of the output.
  RS_AVX512_INLINE std::byte* finish_bytes() {
    write_field(0, 7);
    return output_;
  }

  // As finish_bytes, after the bit at which a decoder starts to read backward.
  RS_AVX512_INLINE std::byte* finish_stream() {
    write_field(1, 8);
    return output_;
  }

 private:
  template <int kCount>
  RS_AVX512_INLINE static U64x8 shift_lanes(U64x8 lanes) {
    return U64x8(_mm512_alignr_epi64(__m512i(lanes), _mm512_setzero_si512(), 8 - kCount));
  }

  RS_AVX512_INLINE static void prepend_bits(U64x8 earlier_bits, U64x8 earlier_counts, U64x8& bits,
                                            U64x8& counts) {
    bits |= U64x8(_mm512_srlv_epi64(__m512i(earlier_bits), __m512i(counts)));
    counts += earlier_counts;
  }

  std::byte* output_;
  // Equal in all lanes.
  U64x8 last_bits_{};
  U64x8 end_{};
};

}  // namespace rangesort::compression
