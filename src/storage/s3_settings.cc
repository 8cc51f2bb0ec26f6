#include "storage/s3_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace rangesort::storage {
namespace {

bool has_only_alphanumerics_or(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

}  // namespace

S3Endpoint S3Settings::get_endpoint(const std::string& bucket) const {
  if (custom_endpoint)
    return {custom_endpoint->address, custom_endpoint->host_header, "/" + bucket};
  // The wildcard certificate covers one lower-case DNS label.
  const bool is_label =
      has_only_alphanumerics_or(bucket, "-") && bucket == absl::AsciiStrToLower(bucket);
  const std::string host = get_amazon_host(is_label ? bucket + ".s3" : "s3", region);
  return {{host, 443}, host, is_label ? "" : "/" + bucket};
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
  if (environment.get_value({"AWS_ACCESS_KEY_ID"}).empty() !=
      environment.get_value({"AWS_SECRET_ACCESS_KEY"}).empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set");
  }
  return settings;
}

}  // namespace rangesort::storage
