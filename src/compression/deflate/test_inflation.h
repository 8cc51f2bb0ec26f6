// Compares the gzip decoder and the inflater with zlib, for tests and the fuzzer.
#pragma once

#define ZLIB_CONST
#include <zlib.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "compression/deflate/inflater.h"

namespace rangesort::compression {

struct Inflation {
  enum class Outcome : uint8_t { kEnded, kTruncated, kInvalid };

  // Whether this result agrees with zlib's, which may notice an invalid header later.
  bool matches_reference(const Inflation& reference) const {
    if (outcome == Outcome::kInvalid) return reference.outcome != Outcome::kEnded;
    return outcome == reference.outcome && content == reference.content &&
           read_bytes == reference.read_bytes;
  }

  Outcome outcome = Outcome::kTruncated;
  std::string content;
  size_t read_bytes = 0;
};

inline Inflation inflate_with_zlib(std::string_view data, int window_bits = -MAX_WBITS) {
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(data.data()),
                  .avail_in = static_cast<uInt>(data.size())};
  RS_CHECK(inflateInit2(&stream, window_bits) == Z_OK);
  Inflation result;
  std::array<char, 4096> buffer{};
  int code = Z_OK;
  while (code == Z_OK) {
    stream.next_out = reinterpret_cast<Bytef*>(buffer.data());
    stream.avail_out = buffer.size();
    code = inflate(&stream, Z_NO_FLUSH);
    result.content.append(buffer.data(), buffer.size() - stream.avail_out);
  }
  result.read_bytes = stream.total_in;
  if (code == Z_STREAM_END) result.outcome = Inflation::Outcome::kEnded;
  if (code == Z_DATA_ERROR) result.outcome = Inflation::Outcome::kInvalid;
  inflateEnd(&stream);
  return result;
}

struct InflationOptions {
  std::function<size_t()> get_input_bytes;  // Both return the positive size of the next buffer.
  std::function<size_t()> get_output_bytes;
  TokenLoop token_loop = select_token_loop();
  bool restarts_at_blocks = false;  // With a new inflater, from the saved state.
};

// Each buffer is an allocation of its own, so that AddressSanitizer sees any access beyond it.
inline Inflation inflate_in_pieces(std::string_view data, const InflationOptions& options) {
  Inflation result;
  auto inflater = std::make_unique<Inflater>(options.token_loop);
  while (!inflater->has_ended()) {
    const std::string_view piece = data.substr(result.read_bytes, options.get_input_bytes());
    const std::vector<char> input_buffer(piece.begin(), piece.end());
    std::vector<char> output_buffer(options.get_output_bytes());
    std::span<const std::byte> input = std::as_bytes(std::span(input_buffer));
    std::span<std::byte> output = std::as_writable_bytes(std::span(output_buffer));
    if (!inflater->inflate(input, output, options.restarts_at_blocks).ok()) {
      return {Inflation::Outcome::kInvalid};
    }
    result.read_bytes += piece.size() - input.size();
    result.content.append(output_buffer.data(), output_buffer.size() - output.size());
    if (options.restarts_at_blocks && inflater->is_at_block_start()) {
      const InflaterState state = inflater->save_state();
      inflater = std::make_unique<Inflater>(options.token_loop);
      inflater->restore_state(state);
    }
    if (piece.empty() && output.size() == output_buffer.size() && !inflater->has_ended()) {
      return result;
    }
  }
  result.outcome = Inflation::Outcome::kEnded;
  return result;
}

}  // namespace rangesort::compression
