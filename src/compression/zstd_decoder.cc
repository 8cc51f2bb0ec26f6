#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>
#include <zstd_errors.h>

#include <algorithm>
#include <string>
#include <utility>

#include "compression/decoder.h"

namespace rangesort::compression {
namespace {

// That of `zstd --long=31`, and the largest that the library decodes.
constexpr uint64_t kMaxWindowBytes = uint64_t{1} << ZSTD_WINDOWLOG_MAX;

// pzstd precedes each frame with a skippable one, which holds the frame's size.
constexpr std::string_view kPzstdMagic = "\x50\x2a\x4d\x18";
constexpr uint64_t kPzstdHeaderContentBytes = 4;

// The context, one block of input, and the window, which need not exceed the content.
uint64_t compute_required_bytes(const ZSTD_frameHeader& header) {
  const uint64_t window_bytes =
      std::max<uint64_t>(header.windowSize, uint64_t{1} << ZSTD_WINDOWLOG_MIN);
  return ZSTD_estimateDCtxSize() + ZSTD_BLOCKSIZE_MAX +
         ZSTD_decodingBufferSize_min(window_bytes, header.frameContentSize);
}

class ZstdDecoder final : public Decoder {
 public:
  explicit ZstdDecoder(std::span<std::byte> workspace)
      : max_bytes_(workspace.empty() ? UINT64_MAX : workspace.size()),
        heap_stream_(workspace.empty() ? ZSTD_createDStream() : nullptr, ZSTD_freeDStream),
        stream_(workspace.empty() ? heap_stream_.get()
                                  : ZSTD_initStaticDStream(workspace.data(), workspace.size())) {
    RS_CHECK(stream_ != nullptr);
    // max_bytes_ is the limit. The header's window may be larger than the content.
    RS_CHECK(ZSTD_isError(ZSTD_DCtx_setMaxWindowSize(stream_, kMaxWindowBytes)) == 0);
  }

  Status decode(std::span<const std::byte>& input, std::span<std::byte>& output) override {
    if (state_ == State::kBoundary) {
      if (input.empty()) return {};
      state_ = State::kHeader;
      header_start_.clear();
    }
    if (state_ == State::kHeader) RS_RETURN_IF_ERROR(inspect_header(input));
    ZSTD_inBuffer source = {input.data(), input.size(), 0};
    ZSTD_outBuffer target = {output.data(), output.size(), 0};
    const size_t result = ZSTD_decompressStream(stream_, &target, &source);
    if (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) {
      return make_error(StatusCode::kResourceExhausted, "cannot allocate decoder_bytes={}",
                        required_bytes_);
    }
    if (ZSTD_isError(result) != 0) return absl::DataLossError(ZSTD_getErrorName(result));
    input = input.subspan(source.pos);
    output = output.subspan(target.pos);
    if (result == 0) state_ = State::kBoundary;
    return {};
  }

  bool is_at_boundary() const override { return state_ == State::kBoundary; }
  uint64_t get_required_bytes() const override { return required_bytes_; }

  Status check_complete() const override {
    if (!is_pzstd_ || !expects_frame_) return {};
    return absl::DataLossError("the frame that the last header of pzstd announces is missing");
  }

  // No frame depends on an earlier one.
  std::optional<std::string> save_state() const override {
    return is_at_boundary() ? std::optional<std::string>("") : std::nullopt;
  }
  Status restore_state(std::string_view /*state*/) override { return {}; }

 private:
  enum class State : uint8_t { kBoundary, kHeader, kBody };

  // The library reads all of an `input` that ends within the header, so no byte is appended twice.
  Status inspect_header(std::span<const std::byte> input) {
    header_start_.append(reinterpret_cast<const char*>(input.data()),
                         std::min<size_t>(input.size(), ZSTD_FRAMEHEADERSIZE_MAX));
    ZSTD_frameHeader header{};
    const size_t result = ZSTD_getFrameHeader(&header, header_start_.data(), header_start_.size());
    if (ZSTD_getErrorCode(result) == ZSTD_error_frameParameter_windowTooLarge ||
        header.windowSize > kMaxWindowBytes) {
      return make_error(StatusCode::kUnimplemented,
                        "a zstd frame has a window above the limit of window_bytes={}, or is "
                        "corrupt; compress the file with a smaller window",
                        kMaxWindowBytes);
    }
    if (ZSTD_isError(result) != 0) return absl::DataLossError(ZSTD_getErrorName(result));
    if (result > 0) return {};
    state_ = State::kBody;
    expects_frame_ = header_start_.starts_with(kPzstdMagic) &&
                     header.frameContentSize == kPzstdHeaderContentBytes;
    if (std::exchange(is_first_frame_, false)) is_pzstd_ = expects_frame_;
    if (header.frameType == ZSTD_skippableFrame) return {};
    if (header.dictID != 0) {
      return make_error(StatusCode::kUnimplemented,
                        "a zstd frame needs the dictionary with dictionary_id={}; compress the "
                        "file without -D",
                        header.dictID);
    }
    required_bytes_ = std::max(required_bytes_, compute_required_bytes(header));
    if (required_bytes_ <= max_bytes_) return {};
    return make_error(StatusCode::kResourceExhausted,
                      "a zstd frame with window_bytes={} needs decoder_bytes={}", header.windowSize,
                      required_bytes_);
  }

  const uint64_t max_bytes_;
  const std::unique_ptr<ZSTD_DStream, size_t (*)(ZSTD_DStream*)> heap_stream_;
  ZSTD_DStream* const stream_;
  State state_ = State::kBoundary;
  std::string header_start_;
  bool is_first_frame_ = true;
  bool is_pzstd_ = false;
  bool expects_frame_ = false;
  // A skippable frame needs the context and a small buffer too.
  uint64_t required_bytes_ = compute_required_bytes({.frameContentSize = ZSTD_CONTENTSIZE_UNKNOWN});
};

}  // namespace

std::unique_ptr<Decoder> make_zstd_decoder(std::span<std::byte> workspace) {
  return std::make_unique<ZstdDecoder>(workspace);
}

}  // namespace rangesort::compression
