#include "storage/unsupported_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>

namespace rangesort::storage {
namespace {

struct UnsupportedSetting {
  const char* variable_name;  // Null if there is only `profile_key`.
  const char* profile_key;
  std::string_view supported_value;  // Empty if there is none.
  const char* actual_behavior;       // For the warning. Null: the setting is refused.
};

constexpr const char* kRetries = "requests are retried for RANGESORT_STORAGE_RETRY_PERIOD";
constexpr const char* kTimeouts = "rangesort has its own timeouts";
constexpr const char* kTransfers = "--memory and --threads determine the transfers";

constexpr UnsupportedSetting kSettings[] = {
    {"AWS_S3_US_EAST_1_REGIONAL_ENDPOINT", "s3.us_east_1_regional_endpoint", "regional", nullptr},
    {nullptr, "s3.use_accelerate_endpoint", "false", nullptr},
    {nullptr, "s3.payload_signing_enabled", "false", nullptr},
    {nullptr, "s3.signature_version", "s3v4", nullptr},
    {"AWS_AUTH_SCHEME_PREFERENCE", "auth_scheme_preference", "sigv4", "requests use sigv4"},
    {"AWS_MAX_ATTEMPTS", "max_attempts", "", kRetries},
    {"AWS_RETRY_MODE", "retry_mode", "", kRetries},
    {"AWS_METADATA_SERVICE_NUM_ATTEMPTS", "metadata_service_num_attempts", "",
     "a request for credentials has 3 attempts"},
    {"AWS_METADATA_SERVICE_TIMEOUT", "metadata_service_timeout", "", kTimeouts},
    {"AWS_DEFAULTS_MODE", "defaults_mode", "legacy", kTimeouts},
    {nullptr, "cli_connect_timeout", "", kTimeouts},
    {nullptr, "cli_read_timeout", "", kTimeouts},
    {"AWS_REQUEST_CHECKSUM_CALCULATION", "request_checksum_calculation", "when_supported",
     "each upload has a CRC32"},
    {"AWS_RESPONSE_CHECKSUM_VALIDATION", "response_checksum_validation", "when_required",
     "no checksum of a download is requested from the store"},
    {nullptr, "s3.max_bandwidth", "", kTransfers},
    {nullptr, "s3.max_concurrent_requests", "", kTransfers},
    {nullptr, "s3.multipart_chunksize", "", kTransfers},
    {nullptr, "s3.multipart_threshold", "", kTransfers},
};

// Returns whether `host` is an IP address in the CIDR block `block`.
bool is_in_address_block(const std::string& host, const std::string& block) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(block, '/');
  const bool is_ipv6 = host.find(':') != std::string::npos;
  const int family = is_ipv6 ? AF_INET6 : AF_INET;
  std::array<unsigned char, sizeof(in6_addr)> host_bytes{};
  std::array<unsigned char, sizeof(in6_addr)> block_bytes{};
  size_t bit_count = 0;
  if (::inet_pton(family, host.c_str(), host_bytes.data()) != 1 ||
      ::inet_pton(family, parts.first.c_str(), block_bytes.data()) != 1 ||
      !absl::SimpleAtoi(parts.second, &bit_count) || bit_count > (is_ipv6 ? 128U : 32U)) {
    return false;
  }
  for (size_t bit = 0; bit < bit_count; ++bit) {
    if (((host_bytes[bit / 8] ^ block_bytes[bit / 8]) & (0x80 >> (bit % 8))) != 0) return false;
  }
  return true;
}

// Accepts the syntax of botocore, curl and Go, since NO_PROXY has no standard.
bool matches_no_proxy_entry(const net::Address& address, std::string entry) {
  if (entry == "*" || is_in_address_block(address.host, entry)) return true;
  entry.erase(0, entry.find_first_not_of("*."));
  return std::ranges::any_of(
      std::array{address.host, "[" + address.host + "]", net::format_address(address)},
      [&](const std::string& name) { return name == entry || name.ends_with("." + entry); });
}

}  // namespace

Result<std::vector<std::string>> check_unsupported_settings(const AwsEnvironment& environment) {
  std::vector<std::string> warnings;
  for (const auto& [variable_name, profile_key, supported_value, actual_behavior] : kSettings) {
    if (actual_behavior == nullptr) {
      RS_RETURN_IF_ERROR(
          environment.get_choice(variable_name, profile_key, {supported_value}).status());
      continue;
    }
    RS_ASSIGN_OR_RETURN(const AwsEnvironment::Setting setting,
                        environment.find_setting(variable_name, profile_key));
    if (!setting.value.empty() && absl::AsciiStrToLower(setting.value) != supported_value) {
      warnings.push_back(
          fmt::format("{} is not applied: {}", setting.description, actual_behavior));
    }
  }
  return warnings;
}

Status check_direct_route(const AwsEnvironment& environment, const HttpUrl& url) {
  const char* const lower_case_name = url.uses_tls ? "https_proxy" : "http_proxy";
  const char* const upper_case_name = url.uses_tls ? "HTTPS_PROXY" : "HTTP_PROXY";
  if (environment.get_value({lower_case_name, upper_case_name}).empty() ||
      net::is_loopback_address(url.address)) {
    return {};
  }
  const std::vector<std::string> entries =
      absl::StrSplit(absl::AsciiStrToLower(environment.get_value({"no_proxy"}) + "," +
                                           environment.get_value({"NO_PROXY"})),
                     absl::ByAnyChar(", "), absl::SkipEmpty());
  for (const std::string& entry : entries) {
    if (matches_no_proxy_entry(url.address, entry)) return {};
  }
  // The proxy's URL may hold a password.
  return make_error(
      StatusCode::kInvalidArgument,
      "{} is set, but rangesort uses no proxy: to connect directly, add {} to NO_PROXY",
      environment.get_value({lower_case_name}).empty() ? upper_case_name : lower_case_name,
      url.address.host);
}

}  // namespace rangesort::storage
