#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "storage/s3_client.h"

namespace rangesort::storage {

// See Storage::create_if_absent. A stall could cost a coordinator its leadership, so the creation
// of a small object is hedged. Unlike that of a read, its hedge repeats the check for absence.
Status create_object(S3Client& client, const std::string& url, std::string_view content);

}  // namespace rangesort::storage
