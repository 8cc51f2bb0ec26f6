#include "compression/deflate/token_loop.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>

#include "base/avx2.h"

namespace rangesort::compression {
namespace {

constexpr size_t kCopyBytes = ShortTokenTable::kCopyBytes;
// One iteration takes at most two short tokens, or one of them and any other token.
constexpr size_t kInputMarginBytes = 3 * sizeof(uint64_t);
constexpr size_t kOutputMarginBytes = kMaxMatchBytes + 2 * kCopyBytes;

using Vector = uint8_t __attribute__((vector_size(kCopyBytes)));

// The source from which a literal is copied.
constexpr auto kByteValues = [] {
  std::array<std::byte, 256 + kCopyBytes> bytes{};
  for (size_t value = 0; value < 256; ++value) bytes[value] = static_cast<std::byte>(value);
  return bytes;
}();

// Compilers turn a conditional expression into a branch here, which would be unpredictable.
[[gnu::always_inline]] inline const std::byte* select_if_negative(int64_t value,
                                                                  const std::byte* negative,
                                                                  const std::byte* other) {
  asm("test %1, %1; cmovs %2, %0" : "+r"(other) : "r"(value), "r"(negative) : "cc");
  return other;
}

[[gnu::always_inline]] inline void copy_vector(std::byte* target, const std::byte* source) {
  Vector bytes;
  std::memcpy(&bytes, source, kCopyBytes);
  std::memcpy(target, &bytes, kCopyBytes);
}

// `source` has the bytes at `distance` before `target`. Writes up to kCopyBytes beyond `length`.
[[gnu::always_inline]] inline void copy_match(std::byte* target, const std::byte* source,
                                              size_t length, size_t distance) {
  if (distance >= kCopyBytes) {
    for (size_t offset = 0; offset < length; offset += kCopyBytes) {
      copy_vector(target + offset, source + offset);
    }
    return;
  }
  // Each store overwrites what follows the period in the previous one.
  Vector period;
  std::memcpy(&period, source, kCopyBytes);
  if (distance == 1) {
    period = Vector{} + period[0];
    distance = kCopyBytes;
  }
  for (size_t offset = 0; offset < length; offset += distance) {
    std::memcpy(target + offset, &period, kCopyBytes);
  }
}

// Keeps its state in registers. Without kUsesWindow, every distance must be within the output.
template <bool kUsesWindow>
class TokenDecoder {
 public:
  TokenDecoder(const BlockCodes& codes, const BitReader& reader, const InflateOutput& output)
      : codes_(codes),
        reader_(reader),
        next_(output.next),
        begin_(output.begin),
        window_end_(output.window.data() + output.window.size()),
        window_bytes_(output.window.size()) {}

  // Requires: the margins remain after both limits.
  [[gnu::always_inline]] void decode_tokens(const std::byte* input_limit,
                                            const std::byte* output_limit) {
    reader_.fill_from_word();
    uint64_t index = get_index();
    do {
      if (try_decode_short_token(index) && try_decode_short_token(get_index())) [[likely]] {
        // Two short tokens leave 14 of the 64 bits, so the next lookup need not wait for more.
        index = get_index();
        reader_.fill_from_word();
      } else {
        reader_.fill_from_word();
        if (!try_decode_any_token()) break;
        index = get_index();
        reader_.fill_from_word();
      }
    } while (reader_.next < input_limit && next_ < output_limit);
  }

  void store_state(BitReader& reader, InflateOutput& output) const {
    reader = reader_;
    output.next = next_;
  }

 private:
  uint64_t get_index() const { return get_low_bits(reader_.bits, ShortTokenTable::kIndexBits); }

  // Finds the bytes at the negative `offset` from `next_`. Returns false unless `length` bytes from
  // there are all in the window, or start in the output.
  [[gnu::always_inline]] bool try_locate_source(int64_t offset, int64_t length,
                                                const std::byte*& source) const {
    source = next_;
    if constexpr (kUsesWindow) {
      const int64_t written_bytes = next_ - begin_;
      const int64_t source_offset = written_bytes + offset;  // From `begin_`.
      if (source_offset + window_bytes_ < 0 || static_cast<uint64_t>(source_offset + length - 1) <
                                                   static_cast<uint64_t>(length - 1)) [[unlikely]] {
        return false;
      }
      source = select_if_negative(source_offset, window_end_ + written_bytes, source);
    }
    return true;
  }

  [[gnu::always_inline]] bool try_decode_short_token(uint64_t index) {
    const ShortTokenTable& table = codes_.get_short_tokens();
    const uint64_t bit_count = table.bit_counts[index];
    if (bit_count == 0) [[unlikely]] {
      return false;
    }
    const ShortTokenTable::Copy& copy = table.copies[index];
    const int64_t base = copy.source;
    const int64_t length = copy.length;
    const int64_t offset =
        base - static_cast<int64_t>(get_low_bits(reader_.bits, bit_count) >> copy.code_bit_count);
    const std::byte* source = nullptr;
    if (!try_locate_source(offset, length, source)) return false;
    reader_.take_bits(bit_count);
    copy_vector(next_, select_if_negative(offset, source, kByteValues.data()) + offset);
    next_ += length;
    return true;
  }

  [[gnu::always_inline]] bool try_decode_any_token() {
    const Token token = codes_.decode_token(reader_.bits);
    if (token.kind == Token::Kind::kLiteral) {
      *next_++ = static_cast<std::byte>(token.value);
    } else {
      const int64_t offset = -static_cast<int64_t>(token.distance);
      const std::byte* source = nullptr;
      if (token.kind != Token::Kind::kMatch || !try_locate_source(offset, token.value, source)) {
        return false;
      }
      copy_match(next_, source + offset, token.value, token.distance);
      next_ += token.value;
    }
    reader_.take_bits(token.bit_count);
    return true;
  }

  const BlockCodes& codes_;
  BitReader reader_;
  std::byte* next_;
  const std::byte* const begin_;
  const std::byte* const window_end_;
  const int64_t window_bytes_;
};

[[gnu::always_inline]] inline void decode_tokens(const BlockCodes& codes, BitReader& reader,
                                                 InflateOutput& output) {
  if (reader.get_remaining_bytes() <= kInputMarginBytes ||
      static_cast<size_t>(output.end - output.next) <= kOutputMarginBytes) {
    return;
  }
  const std::byte* const input_limit = reader.end - kInputMarginBytes;
  const std::byte* const output_limit = output.end - kOutputMarginBytes;
  if (static_cast<size_t>(output.next - output.begin) >= kDeflateWindowBytes) {
    TokenDecoder<false> decoder(codes, reader, output);
    decoder.decode_tokens(input_limit, output_limit);
    decoder.store_state(reader, output);
  } else {
    TokenDecoder<true> decoder(codes, reader, output);
    decoder.decode_tokens(input_limit, output.begin + std::min<size_t>(output_limit - output.begin,
                                                                       kDeflateWindowBytes));
    decoder.store_state(reader, output);
  }
}

RS_AVX2 void decode_tokens_with_avx2(const BlockCodes& codes, BitReader& reader,
                                     InflateOutput& output) {
  decode_tokens(codes, reader, output);
}

}  // namespace

void decode_tokens_portably(const BlockCodes& codes, BitReader& reader, InflateOutput& output) {
  decode_tokens(codes, reader, output);
}

TokenLoop select_token_loop() {
  return has_avx2() ? decode_tokens_with_avx2 : decode_tokens_portably;
}

}  // namespace rangesort::compression
