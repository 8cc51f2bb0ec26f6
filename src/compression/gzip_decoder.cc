#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <array>
#include <climits>

#include "compression/decoder.h"

namespace rangesort::compression {
namespace {

// Makes zlib accept only the gzip wrapper.
constexpr int kGzipWindowBits = MAX_WBITS + 16;
// The extra field with which bgzip marks a member: its identifier and its length.
constexpr std::array<Bytef, 4> kBgzipField = {'B', 'C', 2, 0};

class GzipDecoder final : public Decoder {
 public:
  GzipDecoder() { RS_CHECK(inflateInit2(&stream_, kGzipWindowBits) == Z_OK); }
  GzipDecoder(const GzipDecoder&) = delete;
  GzipDecoder& operator=(const GzipDecoder&) = delete;
  ~GzipDecoder() override { inflateEnd(&stream_); }

  Status decode(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    if (is_at_boundary_) {
      if (input.empty()) return {};
      start_member();
    }
    stream_.next_in = reinterpret_cast<const Bytef*>(input.data());
    stream_.next_out = reinterpret_cast<Bytef*>(output.data());
    const uInt input_bytes = stream_.avail_in = std::min<size_t>(input.size(), UINT_MAX);
    const uInt output_bytes = stream_.avail_out = std::min<size_t>(output.size(), UINT_MAX);
    const int result = inflate(&stream_, Z_NO_FLUSH);
    input = input.subspan(input_bytes - stream_.avail_in);
    output = output.subspan(output_bytes - stream_.avail_out);
    is_at_boundary_ = result == Z_STREAM_END;
    if (result == Z_OK || result == Z_STREAM_END || result == Z_BUF_ERROR) return {};
    return absl::DataLossError(stream_.msg != nullptr ? stream_.msg : zError(result));
  }

  bool is_at_boundary() const override { return is_at_boundary_; }

  Status check_complete() const override {
    if (extra_field_ != kBgzipField || stream_.total_out == 0) return {};
    return absl::DataLossError("the empty member with which bgzip ends a file is missing");
  }

 private:
  void start_member() {
    extra_field_ = {};
    header_ = {.extra = extra_field_.data(), .extra_max = kBgzipField.size()};
    RS_CHECK(inflateReset(&stream_) == Z_OK && inflateGetHeader(&stream_, &header_) == Z_OK);
  }

  z_stream stream_{};
  gz_header header_{};
  std::array<Bytef, kBgzipField.size()> extra_field_{};  // Its start, in the last member.
  bool is_at_boundary_ = true;
};

}  // namespace

std::unique_ptr<Decoder> make_gzip_decoder() { return std::make_unique<GzipDecoder>(); }

}  // namespace rangesort::compression
