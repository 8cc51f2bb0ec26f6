#include "storage/http_url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>

namespace rangesort::storage {

HttpUrl make_https_url(const std::string& host) {
  net::Address address{host, 443};
  return {.address = std::move(address), .host_header = host, .target = "/"};
}

Result<HttpUrl> parse_http_url(std::string_view variable_name, const std::string& url) {
  const std::string lower_case_url = absl::AsciiStrToLower(url);
  absl::string_view rest = lower_case_url;
  const bool uses_tls = absl::ConsumePrefix(&rest, "https://");
  const bool has_scheme = uses_tls || absl::ConsumePrefix(&rest, "http://");
  const size_t authority_size = std::min(rest.find('/'), rest.size());
  const std::string target = url.substr(url.size() - rest.size() + authority_size);
  const std::string default_port = uses_tls ? ":443" : ":80";
  const std::string authority(absl::StripSuffix(rest.substr(0, authority_size), default_port));
  const bool has_port = !authority.ends_with(']') && authority.find(':') != std::string::npos;
  const Result<net::Address> address =
      net::parse_address(has_port ? authority : authority + default_port);
  if (!has_scheme || !address.ok() || !std::ranges::all_of(target, absl::ascii_isgraph)) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}={}: expected https://HOST[:PORT] or http://HOST[:PORT]", variable_name,
                      url.find('@') == std::string::npos ? url : "(a URL with a user name)");
  }
  return HttpUrl{uses_tls, *address, authority, target.empty() ? "/" : target};
}

}  // namespace rangesort::storage
