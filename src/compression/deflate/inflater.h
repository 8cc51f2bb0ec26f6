// Streaming decompression of one raw deflate stream (RFC 1951). It accepts the same streams as
// zlib. See journal/inflate.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/status.h"
#include "compression/deflate/code_header.h"
#include "compression/deflate/token_loop.h"

namespace rangesort::compression {

// All that the rest of a stream depends on, at the start of a block.
struct InflaterState {
  uint8_t bit_count = 0;  // Of the last byte that was read, the number of unread bits; below 8.
  uint8_t bits = 0;
  std::string window;  // The last kDeflateWindowBytes of the output, or all of it.
};

// Takes about 70 KiB.
class Inflater {
 public:
  explicit Inflater(TokenLoop token_loop = select_token_loop()) : token_loop_(token_loop) {}
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;

  // Starts a stream, or continues one from `state`.
  void restore_state(const InflaterState& state);
  // Requires: is_at_block_start().
  InflaterState save_state() const;

  // Removes what it has read from `input` and what it has written from `output`, whose rest it may
  // overwrite. Stops when either is empty, after the last byte of the stream, and if
  // `stops_at_block` after any block. Returns kDataLoss for invalid data. The first
  // kDeflateWindowBytes of each call's output are slower than the rest.
  Status inflate(std::span<const std::byte>& input, std::span<std::byte>& output,
                 bool stops_at_block);

  bool is_at_block_start() const { return part_ == Part::kBlockHeader && reader_.bit_count < 8; }
  bool has_ended() const { return part_ == Part::kEnd; }

 private:
  enum class Part : uint8_t { kBlockHeader, kStoredHeader, kStored, kCodeHeader, kTokens, kEnd };
  enum class Outcome : uint8_t { kPartEnded, kNeedsInput, kNeedsOutput };

  Result<Outcome> decode_part(const std::byte* input_begin, InflateOutput& output);
  Result<Outcome> parse_block_header();
  Result<Outcome> parse_stored_header(const std::byte* input_begin);
  Outcome copy_stored_bytes(InflateOutput& output);
  Result<Outcome> decode_tokens(InflateOutput& output);
  void copy_match(InflateOutput& output);
  Outcome end_block();
  std::span<const std::byte> get_window() const;
  void extend_window(std::span<const std::byte> bytes);

  // Small outputs move the window once for each this many bytes.
  static constexpr size_t kWindowSpareBytes = kDeflateWindowBytes / 4;

  const TokenLoop token_loop_;
  Part part_ = Part::kBlockHeader;
  bool is_last_block_ = false;
  // Between calls, it has fewer than 8 bits, or the start of what the input has ended in.
  BitReader reader_;
  size_t remaining_bytes_ = 0;  // Of a stored block or of a match.
  size_t match_distance_ = 0;
  const BlockCodes* codes_ = nullptr;
  CodeHeaderParser code_header_;
  BlockCodes dynamic_codes_;
  size_t history_bytes_ = 0;
  std::array<std::byte, kDeflateWindowBytes + kWindowSpareBytes + ShortTokenTable::kCopyBytes>
      history_;
};

}  // namespace rangesort::compression
