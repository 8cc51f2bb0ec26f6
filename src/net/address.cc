#include "net/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

namespace rangesort::net {
namespace {

constexpr size_t kMaxHostSize = 253;

bool is_valid_host(std::string_view host, bool is_bracketed) {
  return !host.empty() && host.size() <= kMaxHostSize && std::ranges::all_of(host, [&](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '-' || byte == '_' ||
           (is_bracketed && (byte == ':' || byte == '%'));
  });
}

}  // namespace

Result<Address> parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  if (colon == std::string_view::npos || !is_valid_host(host, is_bracketed)) {
    return make_error(StatusCode::kInvalidArgument, "address '{}' is not HOST:PORT or [IPV6]:PORT",
                      text);
  }
  Address address{std::string(host)};
  const char* end = text.data() + text.size();
  const auto [parsed_end, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc() || parsed_end != end) {
    return make_error(StatusCode::kInvalidArgument,
                      "address '{}': the port is not a number from 0 to 65535", text);
  }
  return address;
}

Result<std::vector<Address>> parse_address_list(std::string_view text) {
  std::vector<Address> addresses;
  for (const absl::string_view item : absl::StrSplit(std::string(text), ',')) {
    RS_ASSIGN_OR_RETURN(addresses.emplace_back(),
                        parse_address(std::string(absl::StripAsciiWhitespace(item))));
  }
  return addresses;
}

std::string format_address(const Address& address) {
  return absl::StrContains(address.host, ':') ? fmt::format("[{}]:{}", address.host, address.port)
                                              : fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback_address(const Address& address) {
  in_addr ipv4{};
  in6_addr ipv6{};
  if (inet_pton(AF_INET, address.host.c_str(), &ipv4) == 1) {
    return ntohl(ipv4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  if (inet_pton(AF_INET6, address.host.c_str(), &ipv6) == 1) return IN6_IS_ADDR_LOOPBACK(&ipv6);
  return absl::EqualsIgnoreCase(address.host, "localhost");
}

}  // namespace rangesort::net
