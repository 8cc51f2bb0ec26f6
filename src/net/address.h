#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace rangesort::net {

struct Address {
  std::string host;  // A name, or an IPv4 or IPv6 literal without brackets.
  uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

// Parses HOST:PORT or [IPV6]:PORT. A listener given port 0 picks a free port. Errors are
// kInvalidArgument.
Result<Address> parse_address(std::string_view text);

// Parses one or more comma-separated addresses, ignoring spaces around each.
Result<std::vector<Address>> parse_address_list(std::string_view text);

std::string format_address(const Address& address);

// Returns whether the host is `localhost` or a loopback literal. Resolves no name.
bool is_loopback_address(const Address& address);

inline bool is_wildcard_host(const std::string& host) { return host == "0.0.0.0" || host == "::"; }

}  // namespace rangesort::net
