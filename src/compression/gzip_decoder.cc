#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

#include "base/crc32.h"
#include "compression/decoder.h"
#include "compression/deflate/inflater.h"
#include "compression/gzip_header.h"

namespace rangesort::compression {
namespace {

// As it is stored.
struct Trailer {
  uint32_t crc = 0;
  uint32_t size_bytes = 0;  // Modulo 2^32.
};

// In a saved state, the window follows this.
struct StateHeader {
  Trailer content;
  uint8_t bit_count;
  uint8_t bits;
  uint16_t is_bgzip;
};

class GzipDecoder final : public Decoder {
 public:
  Status decode(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    if (part_ == Part::kBoundary) {
      if (input.empty()) return {};
      header_ = {};
      part_ = Part::kHeader;
    }
    if (part_ == Part::kHeader) {
      RS_RETURN_IF_ERROR(header_.parse_bytes(input));
      if (!header_.has_ended()) return {};
      start_body({}, {}, header_.get_bgzip_member_bytes().has_value());
      if (stops_at_restart_points_) return {};
    }
    if (part_ == Part::kBody) RS_RETURN_IF_ERROR(decode_body(input, output));
    return part_ == Part::kTrailer ? check_trailer(input) : Status();
  }

  bool is_at_boundary() const override { return part_ == Part::kBoundary; }

  Status check_complete() const override {
    if (!is_bgzip_ || content_.size_bytes == 0) return {};
    return absl::DataLossError("the empty member with which bgzip ends a file is missing");
  }

  std::optional<uint32_t> get_stated_frame_bytes() const override {
    return header_.get_bgzip_member_bytes();
  }

  void set_stops_at_restart_points(bool stops) override { stops_at_restart_points_ = stops; }

  std::optional<std::string> save_state() const override {
    if (part_ != Part::kBody || !inflater_.is_at_block_start()) return std::nullopt;
    const InflaterState state = inflater_.save_state();
    const StateHeader header = {content_, state.bit_count, state.bits, is_bgzip_};
    return std::string(reinterpret_cast<const char*>(&header), sizeof header) + state.window;
  }

  Status restore_state(std::string_view state) override {
    StateHeader header{};
    state.copy(reinterpret_cast<char*>(&header), sizeof header);
    if (state.size() < sizeof header || state.size() > sizeof header + kDeflateWindowBytes ||
        header.bit_count >= CHAR_BIT || header.bits >> header.bit_count != 0) {
      return absl::DataLossError("invalid state of a gzip decoder");
    }
    start_body({header.bit_count, header.bits, std::string(state.substr(sizeof header))},
               header.content, header.is_bgzip != 0);
    return {};
  }

 private:
  enum class Part : uint8_t { kBoundary, kHeader, kBody, kTrailer };

  void start_body(const InflaterState& state, Trailer content, bool is_bgzip) {
    inflater_.restore_state(state);
    content_ = content;
    is_bgzip_ = is_bgzip;
    trailer_bytes_ = 0;
    part_ = Part::kBody;
  }

  Status decode_body(std::span<const std::byte>& input, std::span<std::byte>& output) {
    const std::span<const std::byte> buffer = output;
    RS_RETURN_IF_ERROR(inflater_.inflate(input, output, stops_at_restart_points_));
    const size_t written_bytes = buffer.size() - output.size();
    content_.crc = extend_crc32(content_.crc, buffer.first(written_bytes));
    content_.size_bytes += written_bytes;
    if (inflater_.has_ended()) part_ = Part::kTrailer;
    return {};
  }

  Status check_trailer(std::span<const std::byte>& input) {
    const size_t size_bytes = std::min(input.size(), sizeof trailer_ - trailer_bytes_);
    std::copy_n(input.data(), size_bytes, reinterpret_cast<std::byte*>(&trailer_) + trailer_bytes_);
    input = input.subspan(size_bytes);
    trailer_bytes_ += size_bytes;
    if (trailer_bytes_ < sizeof trailer_) return {};
    if (trailer_.crc != content_.crc) return absl::DataLossError("incorrect data check");
    if (trailer_.size_bytes != content_.size_bytes) {
      return absl::DataLossError("incorrect length check");
    }
    part_ = Part::kBoundary;
    return {};
  }

  Part part_ = Part::kBoundary;
  bool stops_at_restart_points_ = false;
  // These are of the unfinished member, or of the last one.
  GzipHeaderParser header_;
  bool is_bgzip_ = false;
  Inflater inflater_;
  Trailer content_;  // Of the output so far.
  Trailer trailer_;
  size_t trailer_bytes_ = 0;  // Read into `trailer_`.
};

}  // namespace

std::unique_ptr<Decoder> make_gzip_decoder() { return std::make_unique<GzipDecoder>(); }

}  // namespace rangesort::compression
