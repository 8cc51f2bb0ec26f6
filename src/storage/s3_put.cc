#include "storage/s3_put.h"

#include <absl/strings/escaping.h>
#include <endian.h>

#include <algorithm>

#include "base/crc32.h"

namespace rangesort::storage {
namespace {

constexpr const char* kChecksumHeader = "x-amz-checksum-crc32";
constexpr uint64_t kChunkBytes = 256 * kKiB;  // Of the aws-chunked encoding.

std::string format_checksum(uint32_t checksum) {
  checksum = htobe32(checksum);
  return absl::Base64Escape({reinterpret_cast<const char*>(&checksum), sizeof(checksum)});
}

// Returns the end of the previous chunk, if any, and the header of the chunk at `offset_bytes`.
std::string format_chunk_start(uint64_t offset_bytes, uint64_t size_bytes) {
  return fmt::format("{}{:x}\r\n", offset_bytes == 0 ? "" : "\r\n",
                     std::min(kChunkBytes, size_bytes - offset_bytes));
}

std::string format_trailer(uint64_t size_bytes, uint32_t checksum) {
  return fmt::format("{}{}:{}\r\n\r\n", format_chunk_start(size_bytes, size_bytes), kChecksumHeader,
                     format_checksum(checksum));
}

}  // namespace

S3Request make_put_request(const std::string& url, std::string_view content) {
  const uint32_t checksum = extend_crc32(0, std::as_bytes(std::span(content)));
  return {.http = {.method = "PUT",
                   .headers = {{kChecksumHeader, format_checksum(checksum)}},
                   .body = content},
          .url = url};
}

S3Request StreamedBody::make_put_request(const std::string& url) {
  uint64_t encoded_bytes = size_bytes_ + format_trailer(size_bytes_, 0).size();
  for (uint64_t offset_bytes = 0; offset_bytes < size_bytes_; offset_bytes += kChunkBytes) {
    encoded_bytes += format_chunk_start(offset_bytes, size_bytes_).size();
  }
  return {.http = {.method = "PUT",
                   .headers = {{"content-encoding", "aws-chunked"},
                               {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
                               {"x-amz-decoded-content-length", std::to_string(size_bytes_)},
                               {"x-amz-trailer", kChecksumHeader}},
                   .stream_body = [this](HttpStream& stream) { return write_body(stream); },
                   .streamed_body_bytes = encoded_bytes,
                   .stop_token = segment_.stop_token},
          .url = url,
          .has_wrong_checksum = has_wrong_checksum_};
}

std::string StreamedBody::get_checksum() const { return format_checksum(checksum_); }

Status StreamedBody::write_body(HttpStream& stream) {
  sent_bytes_ = 0;
  checksum_ = 0;
  RS_RETURN_IF_ERROR(write_chunks(stream, prefix_));
  while (sent_bytes_ < size_bytes_) {
    RS_ASSIGN_OR_RETURN(
        const size_t size_bytes,
        segment_.produce_bytes(sent_bytes_ - prefix_.size(),
                               workspace_.first(std::min(workspace_.size(), kChunkBytes))));
    RS_RETURN_IF_ERROR(write_chunks(stream, workspace_.first(size_bytes)));
  }
  return stream.write_fully(format_trailer(size_bytes_, checksum_ ^ (has_wrong_checksum_ ? 1 : 0)));
}

Status StreamedBody::write_chunks(HttpStream& stream, std::span<const std::byte> content) {
  while (!content.empty()) {
    const uint64_t chunk_offset = sent_bytes_ % kChunkBytes;
    if (chunk_offset == 0) {
      RS_RETURN_IF_ERROR(stream.write_fully(format_chunk_start(sent_bytes_, size_bytes_),
                                            /*has_more=*/true));
    }
    const size_t size_bytes = std::min(content.size(), kChunkBytes - chunk_offset);
    checksum_ = extend_crc32(checksum_, content.first(size_bytes));
    RS_RETURN_IF_ERROR(
        stream.write_fully({reinterpret_cast<const char*>(content.data()), size_bytes}));
    sent_bytes_ += size_bytes;
    content = content.subspan(size_bytes);
  }
  return {};
}

}  // namespace rangesort::storage
