#include "net/address.h"

#include <gtest/gtest.h>

namespace rangesort::net {
namespace {

TEST(AddressTest, ParsesAndFormatsAddresses) {
  for (const char* text : {"node-1.example:7000", "192.0.2.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(parse_address(text).value()), text);
  }
  for (const char* text : {"", "host", ":1", "host:", "host:65536", "::1:80", "http://host:80"}) {
    EXPECT_EQ(parse_address(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(parse_address_list("a:1, b:2").value(), (std::vector<Address>{{"a", 1}, {"b", 2}}));
}

TEST(AddressTest, RecognizesLoopbackWithoutResolving) {
  for (const char* host : {"localhost", "127.8.0.1", "::1"}) {
    EXPECT_TRUE(is_loopback_address({host})) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "127.0.0.1.example", "192.0.2.1"}) {
    EXPECT_FALSE(is_loopback_address({host})) << host;
  }
}

}  // namespace
}  // namespace rangesort::net
