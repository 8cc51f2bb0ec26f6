#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/s3_client.h"

namespace rangesort::storage {

// Sends DeleteObjects requests for `urls`, which are in one bucket. Returns those whose deletion no
// reply has confirmed: a store may lack that request, and XML cannot carry every key.
std::vector<std::string> delete_in_batches(S3Client& client, std::span<const std::string> urls);

}  // namespace rangesort::storage
