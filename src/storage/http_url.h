#pragma once

#include <string>
#include <string_view>

#include "base/status.h"
#include "net/address.h"

namespace rangesort::storage {

struct HttpUrl {
  bool uses_tls = true;
  net::Address address;
  std::string host_header;
  std::string target;  // The path and query; "/" if the URL has none.
};

// Returns https://HOST/.
HttpUrl make_https_url(const std::string& host);

// Parses http[s]://HOST[:PORT][/PATH], the value of `variable_name`. Errors are kInvalidArgument
// and never quote a password.
Result<HttpUrl> parse_http_url(std::string_view variable_name, const std::string& url);

}  // namespace rangesort::storage
