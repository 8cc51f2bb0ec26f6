// The token that authorizes requests to the status page, the JSON API and the metrics.
#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "net/cluster_secret.h"

namespace rangesort::monitoring {

struct HttpToken {
  std::string value;
  std::string path;
};

// Reads the file `path`, or the per-user default if `path` is empty. Returns kInvalidArgument
// unless it holds at least 16 printable ASCII characters that are not part of `secret`.
Result<HttpToken> load_http_token(const std::string& path, const net::ClusterSecret& secret);

// Returns whether an Authorization header has `token` as a bearer token or as the password of
// basic authentication, with any user name.
bool is_authorized(std::string_view authorization, std::string_view token);

}  // namespace rangesort::monitoring
