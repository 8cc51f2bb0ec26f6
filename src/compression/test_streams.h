// Compressed streams for tests.
#pragma once

#include <libdeflate.h>
#include <zstd.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "compression/seek_table.h"

namespace rangesort::compression {

inline std::string compress_gzip(std::string_view content) {
  libdeflate_compressor* const compressor = libdeflate_alloc_compressor(1);
  std::string frame(libdeflate_gzip_compress_bound(compressor, content.size()), '\0');
  frame.resize(libdeflate_gzip_compress(compressor, content.data(), content.size(), frame.data(),
                                        frame.size()));
  libdeflate_free_compressor(compressor);
  return frame;
}

// Returns the members that bgzip would write, with the empty one at the end.
inline std::vector<std::string> compress_bgzip(std::string_view content, size_t member_bytes) {
  constexpr size_t kPlainHeaderBytes = 10;
  constexpr std::string_view kHeader("\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0", 16);
  std::vector<std::string> members;
  for (size_t offset = 0; offset < content.size() + member_bytes; offset += member_bytes) {
    const std::string body =
        compress_gzip(content.substr(std::min(offset, content.size()), member_bytes))
            .substr(kPlainHeaderBytes);
    const size_t last_offset = kHeader.size() + body.size() + 1;
    members.push_back(std::string(kHeader) + static_cast<char>(last_offset % 256) +
                      static_cast<char>(last_offset / 256) + body);
  }
  return members;
}

inline std::string compress_zstd(std::string_view content) {
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), content.data(), content.size(), 1));
  return frame;
}

// Returns a frame that states no size, and so needs a window of 2^`window_log` bytes.
inline std::string compress_zstd_with_window(std::string_view content, int window_log) {
  std::string frame(ZSTD_compressBound(content.size()), '\0');
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 1);
  frame.resize(ZSTD_compress2(context, frame.data(), frame.size(), content.data(), content.size()));
  ZSTD_freeCCtx(context);
  constexpr size_t kWindowDescriptorOffset = 5;
  frame[kWindowDescriptorOffset] = static_cast<char>((window_log - 10) << 3);
  return frame;
}

// `edit_table` may falsify the seek table.
inline std::string compress_seekable(
    std::string_view content, size_t frame_bytes,
    const std::function<void(std::vector<FrameSize>&)>& edit_table = {}) {
  std::string file;
  std::vector<FrameSize> sizes;
  for (size_t offset = 0; offset < content.size(); offset += frame_bytes) {
    const std::string_view part = content.substr(offset, frame_bytes);
    const std::string frame = compress_zstd(part);
    sizes.push_back({static_cast<uint32_t>(frame.size()), static_cast<uint32_t>(part.size())});
    file += frame;
  }
  if (edit_table) edit_table(sizes);
  return file + encode_seek_table(sizes);
}

}  // namespace rangesort::compression
