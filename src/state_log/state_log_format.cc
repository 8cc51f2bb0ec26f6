#include "state_log/state_log_format.h"

#include <xxhash.h>

#include <array>
#include <bit>
#include <cstring>

#include "storage/storage_errors.h"

namespace rangesort::state_log {
namespace {

constexpr std::array<char, 4> kMagic = {'R', 'S', 'L', 'G'};

struct Header {
  std::array<char, 4> magic;
  uint32_t format_version;
  uint64_t checksum;
};
static_assert(sizeof(Header) == 16 && std::endian::native == std::endian::little);

Header read_header(std::string_view content) {
  Header header{};
  std::memcpy(&header, content.data(), sizeof(header));
  return header;
}

// The seed protects the version in the header. Versions 1 and 2 had none.
uint64_t compute_checksum(std::string_view content, uint32_t format_version) {
  return XXH3_64bits_withSeed(content.data() + sizeof(Header), content.size() - sizeof(Header),
                              format_version > 2 ? format_version : 0);
}

}  // namespace

std::string encode_log_segment(const proto::LogSegment& segment) {
  std::string content(sizeof(Header), '\0');
  RS_CHECK(segment.AppendToString(&content));
  const Header header{kMagic, kStateLogFormatVersion,
                      compute_checksum(content, kStateLogFormatVersion)};
  std::memcpy(content.data(), &header, sizeof(header));
  return content;
}

Result<proto::LogSegment> decode_log_segment(std::string_view content, std::string_view url) {
  if (content.size() < sizeof(Header) || read_header(content).magic != kMagic) {
    return storage::make_storage_error(StatusCode::kDataLoss, url,
                                       "corrupt state log: no valid header in size_bytes={}",
                                       content.size());
  }
  const Header header = read_header(content);
  if (header.format_version < kMinStateLogFormatVersion ||
      header.format_version > kStateLogFormatVersion) {
    return storage::make_storage_error(
        StatusCode::kFailedPrecondition, url, "state log has format_version={}, expected {} to {}",
        header.format_version, kMinStateLogFormatVersion, kStateLogFormatVersion);
  }
  const uint64_t checksum = compute_checksum(content, header.format_version);
  if (checksum != header.checksum) {
    return storage::make_storage_error(StatusCode::kDataLoss, url,
                                       "corrupt state log: checksum={:016x}, expected {:016x}",
                                       checksum, header.checksum);
  }
  proto::LogSegment segment;
  if (!segment.ParseFromArray(content.data() + sizeof(Header), content.size() - sizeof(Header))) {
    return storage::make_storage_error(StatusCode::kDataLoss, url,
                                       "corrupt state log: invalid payload");
  }
  return segment;
}

uint64_t get_segment_checksum(std::string_view content) { return read_header(content).checksum; }

}  // namespace rangesort::state_log
