#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

// Writes and deletes a small object below `directory_url`. Returns kInvalidArgument unless the
// store keeps exactly the content of a streamed PUT and enforces If-None-Match on a PUT.
Status probe_store(S3Client& client, const std::string& directory_url);

// As probe_store, and the store must enforce If-None-Match on a multipart upload too. If it does,
// `handle_success` runs before the probe deletes its object.
Status probe_output_store(S3Client& client, const std::string& directory_url,
                          const std::function<Status()>& handle_success);

// Also writes and deletes such an object. Returns kInvalidArgument unless the store refuses a wrong
// checksum, of an object and of a part.
Status probe_checksum_verification(S3Client& client, const std::string& directory_url);

}  // namespace rangesort::storage
