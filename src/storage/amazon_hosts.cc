#include "storage/amazon_hosts.h"

#include <fmt/format.h>

#include <algorithm>

namespace rangesort::storage {
namespace {

struct Partition {
  std::string_view region_prefix;
  std::string_view domain_suffix;
  std::string_view dual_stack_domain_suffix;
};

// The last one matches every region.
constexpr Partition kPartitions[] = {
    {"cn-", ".amazonaws.com.cn", ".api.amazonwebservices.com.cn"},
    {"eusc-", ".amazonaws.eu", ".api.amazonwebservices.eu"},
    {"eu-isoe-", ".cloud.adc-e.uk", ".api.cloud-aws.adc-e.uk"},
    {"us-iso-", ".c2s.ic.gov", ".api.aws.ic.gov"},
    {"us-isob-", ".sc2s.sgov.gov", ".api.aws.scloud"},
    {"us-isof-", ".csp.hci.ic.gov", ".api.aws.hci.ic.gov"},
    {"", ".amazonaws.com", ".api.aws"},
};

const Partition& find_partition(std::string_view region) {
  return *std::ranges::find_if(kPartitions, [&](const Partition& partition) {
    return region.starts_with(partition.region_prefix);
  });
}

}  // namespace

std::string get_amazon_s3_host(const std::string& region, EndpointVariant variant) {
  return fmt::format("s3{}{}.{}{}", variant.uses_fips ? "-fips" : "",
                     variant.uses_dual_stack ? ".dualstack" : "", region,
                     find_partition(region).domain_suffix);
}

std::string get_amazon_sts_host(const std::string& region, EndpointVariant variant) {
  const Partition& partition = find_partition(region);
  // In GovCloud, the ordinary endpoint is the FIPS endpoint.
  const bool has_fips_label =
      variant.uses_fips && (variant.uses_dual_stack || !region.starts_with("us-gov-"));
  return fmt::format(
      "sts{}.{}{}", has_fips_label ? "-fips" : "", region,
      variant.uses_dual_stack ? partition.dual_stack_domain_suffix : partition.domain_suffix);
}

bool is_amazon_host(std::string_view host) {
  return std::ranges::any_of(kPartitions, [&](const Partition& partition) {
    return host.ends_with(partition.domain_suffix) ||
           host.ends_with(partition.dual_stack_domain_suffix);
  });
}

}  // namespace rangesort::storage
