// The host names of Amazon's services.
#pragma once

#include <string>
#include <string_view>

namespace rangesort::storage {

struct EndpointVariant {
  bool uses_fips = false;
  bool uses_dual_stack = false;
};

std::string get_amazon_s3_host(const std::string& region, EndpointVariant variant);
std::string get_amazon_sts_host(const std::string& region, EndpointVariant variant);

// Returns whether `host` is in the domain of any partition.
bool is_amazon_host(std::string_view host);

}  // namespace rangesort::storage
