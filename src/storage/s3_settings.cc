#include "storage/s3_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <initializer_list>
#include <map>

#include "base/sizes.h"
#include "storage/posix_storage.h"

namespace rangesort::storage {
namespace {

bool has_only_alphanumerics_or(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != std::string_view::npos;
  });
}

std::string strip_whitespace(absl::string_view text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

Status parse_endpoint(const std::string& url, S3Settings& settings) {
  const std::string lower_case_url = absl::AsciiStrToLower(url);
  absl::string_view rest = absl::StripSuffix(lower_case_url, "/");
  settings.uses_tls = absl::ConsumePrefix(&rest, "https://");
  const bool has_scheme = settings.uses_tls || absl::ConsumePrefix(&rest, "http://");
  const std::string default_port = settings.uses_tls ? ":443" : ":80";
  const std::string authority(absl::StripSuffix(rest, default_port));
  const bool has_port = !authority.ends_with(']') && authority.find(':') != std::string::npos;
  const Result<net::Address> address =
      net::parse_address(has_port ? authority : authority + default_port);
  if (!has_scheme || !address.ok() || !has_only_alphanumerics_or(authority, ".-_:[]")) {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_ENDPOINT_URL={}: expected https://HOST[:PORT] or http://HOST[:PORT]",
                      url.find('@') == std::string::npos ? url : "(a URL with a user name)");
  }
  settings.custom_endpoint = {*address, authority};
  return {};
}

// Returns the entries of one section of an INI file, with names in lower case.
std::map<std::string, std::string> parse_section(const std::string& content,
                                                 const std::string& section_name) {
  std::map<std::string, std::string> entries;
  bool is_in_section = false;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(content, "\xEF\xBB\xBF"), '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, "[")) {
      is_in_section = strip_whitespace(line.substr(0, line.find(']'))) == section_name;
    } else if (const size_t separator = line.find_first_of("=:");
               is_in_section && separator != absl::string_view::npos) {
      const std::string value = strip_whitespace(line.substr(separator + 1));
      entries[absl::AsciiStrToLower(strip_whitespace(line.substr(0, separator)))] =
          value.substr(0, std::min({value.find(" #"), value.find(" ;"), value.find('\t')}));
    }
  }
  return entries;
}

}  // namespace

S3Endpoint S3Settings::get_endpoint(const std::string& bucket) const {
  if (!custom_endpoint.host_header.empty()) {
    return {custom_endpoint.address, custom_endpoint.host_header, "/" + bucket};
  }
  // The wildcard certificate covers one lower-case DNS label.
  const bool is_label =
      has_only_alphanumerics_or(bucket, "-") && bucket == absl::AsciiStrToLower(bucket);
  const std::string host = fmt::format("{}s3.{}.amazonaws.com{}", is_label ? bucket + "." : "",
                                       region, region.starts_with("cn-") ? ".cn" : "");
  return {{host, 443}, host, is_label ? "" : "/" + bucket};
}

Result<S3Credentials> S3Settings::load_credentials() const {
  if (credentials_path.empty()) return environment_credentials;
  const Result<std::string> content = PosixStorage().read_file(credentials_path, kMiB);
  std::map<std::string, std::string> entries = parse_section(content.value_or(""), profile);
  S3Credentials credentials{entries["aws_access_key_id"], entries["aws_secret_access_key"],
                            entries["aws_session_token"]};
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(
        StatusCode::kInvalidArgument,
        "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
        "aws_access_key_id and aws_secret_access_key in profile={} of credentials_file={}{}",
        profile, credentials_path, content.ok() ? "" : ": " + get_message(content.status()));
  }
  return credentials;
}

Result<S3Settings> read_s3_settings(const std::function<const char*(const char*)>& get_variable) {
  const auto get_value = [&](std::initializer_list<const char*> names,
                             const std::string& default_value = "") {
    for (const char* name : names) {
      const char* text = get_variable(name);
      std::string value = strip_whitespace(text == nullptr ? "" : text);
      if (!value.empty()) return value;
    }
    return default_value;
  };
  S3Settings settings;
  const std::string endpoint_url = get_value({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  if (!endpoint_url.empty()) RS_RETURN_IF_ERROR(parse_endpoint(endpoint_url, settings));
  if (!settings.uses_tls && !net::is_loopback_address(settings.custom_endpoint.address) &&
      absl::AsciiStrToLower(get_value({"AWS_ALLOW_HTTP"})) != "true") {
    return make_error(
        StatusCode::kInvalidArgument,
        "the S3 endpoint host={} is not on loopback, and plain HTTP would let records "
        "be read or changed in transit: use https://, or set AWS_ALLOW_HTTP=true",
        settings.custom_endpoint.address.host);
  }
  settings.region = get_value({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1");
  if (!has_only_alphanumerics_or(settings.region, "-_")) {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_REGION={}: expected a name such as us-east-1", settings.region);
  }
  settings.ca_bundle_path = get_value({"AWS_CA_BUNDLE"});
  S3Credentials& credentials = settings.environment_credentials;
  credentials = {get_value({"AWS_ACCESS_KEY_ID"}), get_value({"AWS_SECRET_ACCESS_KEY"}),
                 get_value({"AWS_SESSION_TOKEN"})};
  if (credentials.access_key_id.empty() != credentials.secret_access_key.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY is set");
  }
  if (credentials.access_key_id.empty()) {
    std::string& path = settings.credentials_path;
    path = get_value({"AWS_SHARED_CREDENTIALS_FILE"}, "~/.aws/credentials");
    if (path.starts_with("~/")) path = get_value({"HOME"}) + path.substr(1);
    settings.profile = get_value({"AWS_PROFILE"}, "default");
  }
  return settings;
}

}  // namespace rangesort::storage
