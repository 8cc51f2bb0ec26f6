// Streaming decompression of one raw deflate stream (RFC 1951).
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"

struct z_stream_s;

namespace rangesort::compression {

inline constexpr size_t kDeflateWindowBytes = 32 * 1024;

// All that the rest of a stream depends on, at the start of a block.
struct InflaterState {
  uint8_t bit_count = 0;  // Of the last byte that was read, the number of unread bits; below 8.
  uint8_t bits = 0;
  std::string window;  // The last kDeflateWindowBytes of the output, or all of it.
};

class Inflater {
 public:
  Inflater();
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;
  ~Inflater();

  // Starts a stream, or continues one from `state`.
  void restore_state(const InflaterState& state);
  // Requires: is_at_block_start().
  InflaterState save_state() const;

  // Removes what it has read from `input` and what it has written from `output`. Stops when either
  // is empty, after the last byte of the stream, and if `stops_at_block` after any block. Returns
  // kDataLoss for invalid data.
  Status inflate(std::span<const std::byte>& input, std::span<std::byte>& output,
                 bool stops_at_block);

  bool is_at_block_start() const { return is_at_block_start_; }
  bool has_ended() const { return has_ended_; }

 private:
  const std::unique_ptr<z_stream_s> stream_;
  uint8_t last_byte_ = 0;
  uint8_t bit_count_ = 0;
  bool is_at_block_start_ = true;
  bool has_ended_ = false;
};

}  // namespace rangesort::compression
