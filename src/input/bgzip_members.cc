#include "input/bgzip_members.h"

#include <algorithm>
#include <array>

#include "compression/gzip_header.h"
#include "storage/extents.h"

namespace rangesort::input {
namespace {

using Header = std::array<std::byte, 18>;
constexpr uint64_t kTrailerBytes = 8;

std::optional<uint32_t> parse_member_bytes(std::span<const std::byte> header) {
  compression::GzipHeaderParser parser;
  if (!parser.parse_bytes(header).ok() || !parser.has_ended()) return std::nullopt;
  return parser.get_bgzip_member_bytes();
}

}  // namespace

Result<bool> has_bgzip_header(const proto::InputFile& file) {
  Header header{};
  if (file.compressed_bytes() < header.size()) return false;
  RS_RETURN_IF_ERROR(storage::read_stored_range(file, 0, header));
  return parse_member_bytes(header).has_value();
}

Result<std::optional<StreamPosition>> BgzipScanner::find_next_member() {
  Header header{};
  const uint64_t remaining_bytes = file_.compressed_bytes() - position_.compressed_offset;
  if (remaining_bytes < header.size()) return std::nullopt;
  RS_RETURN_IF_ERROR(copy_bytes(position_.compressed_offset, header));
  const uint64_t member_bytes = parse_member_bytes(header).value_or(0);
  if (member_bytes < header.size() + kTrailerBytes || member_bytes >= remaining_bytes) {
    return std::nullopt;
  }
  position_.compressed_offset += member_bytes;
  uint32_t content_bytes = 0;
  RS_RETURN_IF_ERROR(copy_bytes(position_.compressed_offset - sizeof content_bytes,
                                std::as_writable_bytes(std::span(&content_bytes, 1))));
  position_.content_offset += content_bytes;
  return position_;
}

// Requires: `offset` is not before the end of the previous call's bytes.
Status BgzipScanner::copy_bytes(uint64_t offset, std::span<std::byte> target) {
  while (!target.empty()) {
    while (offset >= piece_end_offset_) {
      RS_ASSIGN_OR_RETURN(piece_, prefetcher_.read_bytes(request_index_, piece_end_offset_));
      piece_end_offset_ += piece_.size();
    }
    const std::span<const std::byte> source = piece_.last(piece_end_offset_ - offset);
    const size_t size_bytes = std::min(source.size(), target.size());
    std::copy_n(source.begin(), size_bytes, target.begin());
    target = target.subspan(size_bytes);
    offset += size_bytes;
  }
  return {};
}

}  // namespace rangesort::input
