#include "storage/aws_environment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <filesystem>

#include "base/sizes.h"
#include "storage/posix_storage.h"

namespace rangesort::storage {
namespace {

// Holds hundreds of profiles with session tokens.
constexpr uint64_t kMaxSettingsFileBytes = kMiB;

std::string strip_whitespace(absl::string_view text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// Returns the entries of one section of an INI file.
AwsEnvironment::Profile parse_section(const std::string& content, const std::string& section_name) {
  AwsEnvironment::Profile entries;
  bool is_in_section = false;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(content, "\xEF\xBB\xBF"), '\n')) {
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, "[")) {
      std::string name(line.substr(0, line.find(']')));
      absl::RemoveExtraAsciiWhitespace(&name);
      is_in_section = name == section_name;
    } else if (const size_t separator = line.find_first_of("=:");
               is_in_section && separator != absl::string_view::npos) {
      const std::string value = strip_whitespace(line.substr(separator + 1));
      entries[absl::AsciiStrToLower(strip_whitespace(line.substr(0, separator)))] =
          value.substr(0, std::min({value.find(" #"), value.find(" ;"), value.find('\t')}));
    }
  }
  return entries;
}

Result<std::string> read_optional_file(const std::string& path) {
  // The path may be /dev/null, or in a home directory that a service cannot enter.
  std::error_code ignored;
  if (!std::filesystem::is_regular_file(path, ignored)) return std::string();
  return read_settings_file(path);
}

}  // namespace

std::string AwsEnvironment::get_value(std::initializer_list<const char*> names,
                                      const std::string& default_value) const {
  for (const char* name : names) {
    const char* text = get_variable_(name);
    std::string value = strip_whitespace(text == nullptr ? "" : text);
    if (!value.empty()) return value;
  }
  return default_value;
}

bool AwsEnvironment::is_true(const char* name) const {
  return absl::AsciiStrToLower(get_value({name})) == "true";
}

Result<std::optional<HttpUrl>> AwsEnvironment::get_endpoint(const char* name) const {
  if (get_value({name}).empty()) name = "AWS_ENDPOINT_URL";
  const std::string text = get_value({name});
  if (text.empty()) return std::nullopt;
  const Result<HttpUrl> parsed = parse_http_url(name, text);
  if (!parsed.ok()) return parsed.status();
  const HttpUrl& url = *parsed;
  if (url.target != "/") {
    return make_error(StatusCode::kInvalidArgument, "{} has path={}, expected only HOST[:PORT]",
                      name, url.target);
  }
  if (!url.uses_tls && !net::is_loopback_address(url.address) && !is_true("AWS_ALLOW_HTTP")) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}={} is not on loopback, and plain HTTP would let data be read or changed "
                      "in transit: use https://, or set AWS_ALLOW_HTTP=true",
                      name, text);
  }
  return url;
}

std::string AwsEnvironment::get_credentials_path() const {
  return get_path("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials");
}

std::string AwsEnvironment::get_config_path() const {
  return get_path("AWS_CONFIG_FILE", "~/.aws/config");
}

std::string AwsEnvironment::get_path(const char* name, const std::string& default_path) const {
  const std::string path = get_value({name}, default_path);
  return path.starts_with("~/") ? get_value({"HOME"}) + path.substr(1) : path;
}

Result<AwsEnvironment::Profile> AwsEnvironment::read_profile() const {
  const std::string name = get_profile_name();
  RS_ASSIGN_OR_RETURN(const std::string credentials, read_optional_file(get_credentials_path()));
  Profile profile = parse_section(credentials, name);
  // Keys are never combined from two files.
  if (profile.contains("aws_access_key_id")) return profile;
  RS_ASSIGN_OR_RETURN(const std::string config, read_optional_file(get_config_path()));
  profile.merge(parse_section(config, "profile " + name));
  if (name == "default") profile.merge(parse_section(config, name));
  return profile;
}

std::string get_amazon_host(const std::string& service, const std::string& region) {
  return fmt::format("{}.{}.amazonaws.com{}", service, region,
                     region.starts_with("cn-") ? ".cn" : "");
}

Result<std::string> read_settings_file(const std::string& path) {
  RS_ASSIGN_OR_RETURN(const std::string content,
                      PosixStorage().read_file(path, kMaxSettingsFileBytes));
  return strip_whitespace(content);
}

}  // namespace rangesort::storage
