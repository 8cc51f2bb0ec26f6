// PUT requests with a CRC32 that the store verifies.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "storage/pending_file.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

S3Request make_put_request(const std::string& url, std::string_view content);

// The body of a PUT whose checksum is known only at its end, and is sent as a trailer.
class StreamedBody {
 public:
  // The body is `prefix` and then `segment`, which is produced in `workspace`. All arguments must
  // outlive this object.
  StreamedBody(std::span<const std::byte> prefix, const FileSegment& segment,
               std::span<std::byte> workspace)
      : prefix_(prefix),
        segment_(segment),
        workspace_(workspace),
        size_bytes_(prefix.size() + segment.size_bytes) {}

  // For a probe of the store. Call it before make_put_request.
  void use_wrong_checksum() { has_wrong_checksum_ = true; }

  // This object must outlive the result.
  S3Request make_put_request(const std::string& url);

  // Requires: the request has succeeded.
  std::string get_checksum() const;

 private:
  Status write_body(HttpStream& stream);
  Status write_chunks(HttpStream& stream, std::span<const std::byte> content);

  std::span<const std::byte> prefix_;
  const FileSegment& segment_;
  std::span<std::byte> workspace_;
  uint64_t size_bytes_;
  uint64_t sent_bytes_ = 0;
  uint32_t checksum_ = 0;
  bool has_wrong_checksum_ = false;
};

}  // namespace rangesort::storage
