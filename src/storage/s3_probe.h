#pragma once

#include <string>

#include "base/status.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

// Writes and deletes a small object below `directory_url`. Returns kInvalidArgument unless the
// store keeps exactly the content of a streamed PUT and enforces If-None-Match: on a PUT, and with
// `is_output` also on a multipart upload.
Status probe_store(S3Client& client, const std::string& directory_url, bool is_output);

// Likewise. Returns kInvalidArgument unless the store refuses a wrong checksum, of an object and of
// a part.
Status probe_checksum_verification(S3Client& client, const std::string& directory_url);

}  // namespace rangesort::storage
