// The frames that `--compression columns` writes instead of zstd frames. See "Column frames" in
// docs/formats.md. They are 35 to 55% smaller, for less CPU time. They are off by default because
// only rangesort reads them, and suit outputs that nothing else reads: journal/field-codec.md.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

#include "base/status.h"
#include "columnar/codec.h"
#include "compression/decoder.h"
#include "compression/frame_format.h"

namespace rangesort::compression {

// No zstd frame has its first byte. As there, bit 2 of the fifth states that a checksum ends it.
inline constexpr std::string_view kColumnFrameMagic = "\x8eRSC\x04";

// The size of the `workspace` arguments below, which are 8-byte aligned.
inline constexpr size_t kColumnWorkspaceBytes =
    columnar::get_workspace_bytes(kMaxFrameContentBytes);

// Returns whether `bytes` cannot start any other frame.
inline bool starts_column_frame(std::span<const std::byte> bytes) {
  return !bytes.empty() && bytes[0] == static_cast<std::byte>(kColumnFrameMagic[0]);
}

// Returns the size of the frame in `output`, or 0 if it would exceed that or the records.
size_t encode_column_frame(columnar::Table records, const columnar::TablePlan& plan,
                           std::span<std::byte> output, std::span<std::byte> workspace);

// Returns kDataLoss unless `frame` is valid and fills `content` exactly. Uses only the first half
// of `workspace`.
Status decode_column_frame(std::span<const std::byte> frame, std::span<std::byte> content,
                           std::span<std::byte> workspace);

// As make_zstd_decoder, for a stream that may also have column frames.
std::unique_ptr<Decoder> make_frame_stream_decoder(std::span<std::byte> workspace);

}  // namespace rangesort::compression
