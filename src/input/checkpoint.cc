#include "input/checkpoint.h"

#include <xxhash.h>
#include <zstd.h>

#include <cstring>

#include "base/sizes.h"
#include "base/status.h"

namespace rangesort::input {
namespace {

constexpr size_t kMaxStateBytes = 64 * kKiB;

// The decoder's state follows it, as a zstd frame.
struct Header {
  uint64_t checksum;  // Of all that follows it.
  StreamPosition position;
  uint64_t frame_digest;
};

uint64_t compute_checksum(const proto::InputFile& file, std::string_view data) {
  data.remove_prefix(sizeof(Header::checksum));
  const uint64_t seed = file.compressed_bytes() * proto::Compression_ARRAYSIZE + file.compression();
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

}  // namespace

std::string encode_checkpoint(const proto::InputFile& file, const RestartPoint& point) {
  const std::string& state = point.decoder_state;
  std::string data(sizeof(Header) + ZSTD_compressBound(state.size()), '\0');
  const size_t frame_bytes =
      ZSTD_compress(data.data() + sizeof(Header), data.size() - sizeof(Header), state.data(),
                    state.size(), /*compressionLevel=*/1);
  RS_CHECK(ZSTD_isError(frame_bytes) == 0);
  data.resize(sizeof(Header) + frame_bytes);
  data.shrink_to_fit();
  Header header = {0, point.start.position, point.start.digest.value_or(0)};
  std::memcpy(data.data(), &header, sizeof header);
  header.checksum = compute_checksum(file, data);
  std::memcpy(data.data(), &header, sizeof header);
  return data;
}

std::optional<RestartPoint> decode_checkpoint(const proto::InputFile& file, std::string_view data) {
  Header header{};
  if (data.copy(reinterpret_cast<char*>(&header), sizeof header) < sizeof header ||
      header.checksum != compute_checksum(file, data) ||
      header.position.compressed_offset > file.compressed_bytes()) {
    return std::nullopt;
  }
  data.remove_prefix(sizeof header);
  std::string state(kMaxStateBytes, '\0');
  const size_t state_bytes = ZSTD_decompress(state.data(), state.size(), data.data(), data.size());
  if (ZSTD_isError(state_bytes) != 0) return std::nullopt;
  return RestartPoint{{header.position, header.frame_digest}, state.substr(0, state_bytes)};
}

}  // namespace rangesort::input
