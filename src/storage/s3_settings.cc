#include "storage/s3_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

#include "base/logging.h"
#include "storage/unsupported_settings.h"

namespace rangesort::storage {
namespace {

bool has_only_alphanumerics_or(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

HttpUrl get_service_url(const S3Settings& settings) {
  return settings.custom_endpoint.value_or(
      make_https_url(get_amazon_s3_host(settings.region, settings.variant)));
}

Status read_addressing_style(S3Settings& settings) {
  RS_ASSIGN_OR_RETURN(
      const std::string style,
      settings.environment.get_choice(nullptr, "s3.addressing_style", {"auto", "path", "virtual"}));
  const std::optional<HttpUrl>& url = settings.custom_endpoint;
  settings.has_bucket_in_host = style == "virtual" || (style == "auto" && !url);
  if (!url || !settings.has_bucket_in_host) return {};
  const std::string& host = url->address.host;
  // The subdomains of localhost need not be on loopback, where plain HTTP is allowed.
  if (!net::is_loopback_address(url->address) && host.find(':') == std::string::npos &&
      host.find_first_not_of("0123456789.") != std::string::npos) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "s3.addressing_style=virtual needs a domain name, but endpoint={} has none",
                    url->host_header);
}

Status read_encryption_headers(S3Settings& settings) {
  const std::string algorithm = settings.environment.get_value({"AWS_SERVER_SIDE_ENCRYPTION"});
  const std::string key_id = settings.environment.get_value({"AWS_SSE_KMS_KEY_ID"});
  const bool uses_kms = algorithm == "aws:kms" || algorithm == "aws:kms:dsse";
  if (!uses_kms && !algorithm.empty() && algorithm != "AES256") {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_SERVER_SIDE_ENCRYPTION={}: expected AES256, aws:kms or aws:kms:dsse",
                      algorithm);
  }
  if (!uses_kms && !key_id.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_SSE_KMS_KEY_ID needs AWS_SERVER_SIDE_ENCRYPTION=aws:kms");
  }
  if (!algorithm.empty()) settings.encryption_headers["x-amz-server-side-encryption"] = algorithm;
  if (!key_id.empty()) {
    settings.encryption_headers["x-amz-server-side-encryption-aws-kms-key-id"] = key_id;
  }
  return {};
}

}  // namespace

S3Endpoint S3Settings::get_endpoint(const std::string& bucket) const {
  const HttpUrl url = get_service_url(*this);
  // The wildcard certificate covers one lower-case DNS label.
  const bool is_label =
      has_only_alphanumerics_or(bucket, "-") && bucket == absl::AsciiStrToLower(bucket);
  if (!has_bucket_in_host || !is_label) return {url.address, url.host_header, "/" + bucket};
  return {{bucket + "." + url.address.host, url.address.port}, bucket + "." + url.host_header, ""};
}

Result<S3Settings> read_s3_settings(const std::function<const char*(const char*)>& get_variable) {
  S3Settings settings{.environment = AwsEnvironment(get_variable)};
  const AwsEnvironment& environment = settings.environment;
  RS_ASSIGN_OR_RETURN(settings.custom_endpoint, environment.get_endpoint("s3"));
  RS_ASSIGN_OR_RETURN(settings.region,
                      environment.get_setting({"AWS_REGION", "AWS_DEFAULT_REGION"}, "region"));
  if (settings.region.empty()) settings.region = "us-east-1";
  if (!has_only_alphanumerics_or(settings.region, "-_")) {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_REGION={}: expected a name such as us-east-1", settings.region);
  }
  RS_ASSIGN_OR_RETURN(settings.variant, environment.get_endpoint_variant("s3"));
  RS_RETURN_IF_ERROR(read_addressing_style(settings));
  RS_RETURN_IF_ERROR(read_encryption_headers(settings));
  RS_ASSIGN_OR_RETURN(settings.warnings, check_unsupported_settings(environment));
  RS_RETURN_IF_ERROR(check_direct_route(environment, get_service_url(settings)));
  if (environment.get_value({"AWS_ACCESS_KEY_ID"}).empty() !=
      environment.get_value({"AWS_SECRET_ACCESS_KEY"}).empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set");
  }
  return settings;
}

void log_setting_warnings() {
  static std::once_flag flag;
  std::call_once(flag, [] {
    const Result<S3Settings> settings = read_s3_settings(std::getenv);
    if (!settings.ok()) return;
    for (const std::string& warning : settings->warnings) log_warning("{}", warning);
  });
}

}  // namespace rangesort::storage
