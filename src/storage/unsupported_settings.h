// The settings of other programs for AWS that rangesort does not apply. See journal/s3-client.md.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "storage/aws_environment.h"
#include "storage/http_url.h"

namespace rangesort::storage {

// Returns kInvalidArgument for a setting that selects another host or signature. Otherwise returns
// a warning for each setting that cannot change a result, such as AWS_MAX_ATTEMPTS.
Result<std::vector<std::string>> check_unsupported_settings(const AwsEnvironment& environment);

// Returns kInvalidArgument if the proxy variables route requests for `url` through a proxy.
// Loopback needs no entry in NO_PROXY.
Status check_direct_route(const AwsEnvironment& environment, const HttpUrl& url);

}  // namespace rangesort::storage
