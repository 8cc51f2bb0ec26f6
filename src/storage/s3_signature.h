// AWS Signature Version 4.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "storage/http_client.h"
#include "storage/s3_credentials.h"

namespace rangesort::storage {

using QueryParameters = std::map<std::string, std::string>;

// Returns NAME=VALUE&..., with percent-encoded values.
std::string format_query(const QueryParameters& query);

// Returns PATH[?QUERY] in the canonical encoding that a signature covers.
std::string format_request_target(std::string_view path, const QueryParameters& query);

// Adds the date, token and authorization headers to `request`, and signs all of its headers. The
// body is not hashed; a signed checksum header covers it instead.
void sign_request(HttpClientRequest& request, std::string_view target,
                  const S3Credentials& credentials, std::string_view region, int64_t unix_ms);

}  // namespace rangesort::storage
