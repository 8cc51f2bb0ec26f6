#include "compression/inflater.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <climits>

namespace rangesort::compression {

Inflater::Inflater() : stream_(std::make_unique<z_stream>()) {
  RS_CHECK(inflateInit2(stream_.get(), -MAX_WBITS) == Z_OK);
}

Inflater::~Inflater() { inflateEnd(stream_.get()); }

void Inflater::restore_state(const InflaterState& state) {
  RS_CHECK(inflateReset(stream_.get()) == Z_OK &&
           inflatePrime(stream_.get(), state.bit_count, state.bits) == Z_OK &&
           inflateSetDictionary(stream_.get(), reinterpret_cast<const Bytef*>(state.window.data()),
                                state.window.size()) == Z_OK);
  bit_count_ = state.bit_count;
  last_byte_ = state.bits << (CHAR_BIT - bit_count_);
  is_at_block_start_ = true;
  has_ended_ = false;
}

InflaterState Inflater::save_state() const {
  std::string window(kDeflateWindowBytes, '\0');
  uInt window_bytes = 0;
  inflateGetDictionary(stream_.get(), reinterpret_cast<Bytef*>(window.data()), &window_bytes);
  window.resize(window_bytes);
  return {bit_count_, static_cast<uint8_t>(last_byte_ >> (CHAR_BIT - bit_count_)), window};
}

Status Inflater::inflate(std::span<const std::byte>& input, std::span<std::byte>& output,
                         bool stops_at_block) {
  // The fields of z_stream::data_type.
  constexpr int kBitCountMask = 63;
  constexpr int kInLastBlock = 64;
  constexpr int kAfterBlock = 128;
  stream_->next_in = reinterpret_cast<const Bytef*>(input.data());
  stream_->next_out = reinterpret_cast<Bytef*>(output.data());
  const uInt input_bytes = stream_->avail_in = std::min<size_t>(input.size(), UINT_MAX);
  const uInt output_bytes = stream_->avail_out = std::min<size_t>(output.size(), UINT_MAX);
  const int result = ::inflate(stream_.get(), stops_at_block ? Z_BLOCK : Z_NO_FLUSH);
  if (stream_->avail_in < input_bytes) last_byte_ = stream_->next_in[-1];
  input = input.subspan(input_bytes - stream_->avail_in);
  output = output.subspan(output_bytes - stream_->avail_out);
  bit_count_ = stream_->data_type & kBitCountMask;
  is_at_block_start_ =
      (stream_->data_type & (kAfterBlock | kInLastBlock)) == kAfterBlock && bit_count_ < CHAR_BIT;
  has_ended_ = result == Z_STREAM_END;
  if (result == Z_OK || result == Z_STREAM_END || result == Z_BUF_ERROR) return {};
  return absl::DataLossError(stream_->msg != nullptr ? stream_->msg : zError(result));
}

}  // namespace rangesort::compression
