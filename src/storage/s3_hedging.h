// Small requests whose stall would cost a coordinator its leadership. A late one is sent again on a
// new connection while the first continues.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

// As S3Client::send_request. Requires: `request` changes nothing.
Result<S3Response> send_hedged_read(S3Client& client, const S3Request& request);

// See Storage::create_if_absent.
Status create_object(S3Client& client, const std::string& url, std::string_view content);

}  // namespace rangesort::storage
