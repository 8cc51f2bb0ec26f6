// Pending files on S3: one PUT if the file fits in its buffer, otherwise a multipart upload.
#pragma once

#include "storage/s3_client.h"
#include "storage/storage.h"

namespace rangesort::storage {

// A killed process cannot abort its multipart upload, and MinIO lists uploads by exact key only.
// An upload of a staged file therefore has an empty marker object, its key plus this suffix.
inline constexpr std::string_view kUploadMarkerSuffix = ".upload";

// See Storage::create_pending_file. `client` outlives the result.
Result<std::unique_ptr<PendingFile>> start_upload(S3Client& client, const std::string& url,
                                                  std::optional<uint64_t> size_bytes,
                                                  std::span<std::byte> buffer, bool creates_marker);

// Aborts every unfinished multipart upload of `url`.
Status abort_uploads(S3Client& client, const std::string& url);

}  // namespace rangesort::storage
