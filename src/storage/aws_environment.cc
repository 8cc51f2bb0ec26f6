#include "storage/aws_environment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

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

// Returns the entries of one section of an INI file. An absent file has none.
Result<AwsEnvironment::Profile> read_section(const std::string& path,
                                             const std::string& section_name) {
  AwsEnvironment::Profile entries;
  // The path may be /dev/null, or in a home directory that a service cannot enter.
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return entries;
  RS_ASSIGN_OR_RETURN(const std::string content, read_settings_file(path));
  bool is_in_section = false;
  std::string outer_prefix;  // Lines that are indented below an entry without a value are nested.
  size_t outer_indentation = 0;
  for (absl::string_view line : absl::StrSplit(absl::StripPrefix(content, "\xEF\xBB\xBF"), '\n')) {
    const size_t indentation = line.find_first_not_of(" \t");
    line = absl::StripAsciiWhitespace(line);
    const size_t separator = line.find_first_of("=:");
    if (absl::ConsumePrefix(&line, "[")) {
      std::string name(line.substr(0, line.find(']')));
      absl::RemoveExtraAsciiWhitespace(&name);
      is_in_section = name == section_name ||
                      absl::StrReplaceAll(name, {{"'", ""}, {"\"", ""}}) == section_name;
    } else if (is_in_section && separator != absl::string_view::npos &&
               line.find_first_of("#;") > 0) {
      const std::string name = absl::AsciiStrToLower(strip_whitespace(line.substr(0, separator)));
      const std::string value = strip_whitespace(line.substr(separator + 1));
      const bool is_nested = !outer_prefix.empty() && indentation > outer_indentation;
      // A command has no comment, as in botocore.
      entries[is_nested ? outer_prefix + name : name] =
          name == "credential_process"
              ? value
              : value.substr(0, std::min({value.find(" #"), value.find(" ;"), value.find('\t')}));
      if (is_nested) continue;
      outer_prefix = value.empty() ? name + "." : "";
      outer_indentation = indentation;
    }
  }
  return entries;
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

Result<std::string> AwsEnvironment::get_setting(std::initializer_list<const char*> names,
                                                const char* key) const {
  if (std::string value = get_value(names); !value.empty()) return value;
  RS_ASSIGN_OR_RETURN(Profile profile, read_profile());
  return profile[key];
}

Result<AwsEnvironment::Setting> AwsEnvironment::find_setting(const char* name,
                                                             const char* key) const {
  if (const std::string value = name == nullptr ? "" : get_value({name}); !value.empty()) {
    return Setting{value, fmt::format("{}={}", name, value)};
  }
  RS_ASSIGN_OR_RETURN(const std::string value, get_setting({}, key));
  return Setting{value, fmt::format("{}={} of profile={}", key, value, get_profile_name())};
}

Result<std::string> AwsEnvironment::get_choice(
    const char* name, const char* key, std::initializer_list<std::string_view> values) const {
  RS_ASSIGN_OR_RETURN(const Setting setting, find_setting(name, key));
  if (setting.value.empty()) return std::string(*values.begin());
  std::string value = absl::AsciiStrToLower(setting.value);
  if (std::ranges::count(values, value) > 0) return value;
  return make_error(StatusCode::kInvalidArgument, "{} is not supported: expected {}",
                    setting.description, fmt::format("{}", fmt::join(values, " or ")));
}

Result<EndpointVariant> AwsEnvironment::get_endpoint_variant(const std::string& service) const {
  RS_ASSIGN_OR_RETURN(const std::string fips,
                      get_choice("AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint", {"false", "true"}));
  RS_ASSIGN_OR_RETURN(
      const std::string dual_stack,
      get_choice("AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint", {"false", "true"}));
  RS_ASSIGN_OR_RETURN(
      const std::string service_dual_stack,
      get_choice(nullptr, (service + ".use_dualstack_endpoint").c_str(), {"", "false", "true"}));
  const EndpointVariant variant{
      fips == "true", (service_dual_stack.empty() ? dual_stack : service_dual_stack) == "true"};
  RS_ASSIGN_OR_RETURN(const std::optional<HttpUrl> url, get_endpoint(service));
  if (!url || (!variant.uses_fips && !variant.uses_dual_stack)) return variant;
  return make_error(StatusCode::kInvalidArgument,
                    "{} cannot be combined with endpoint={} for service={}",
                    variant.uses_fips ? "AWS_USE_FIPS_ENDPOINT or use_fips_endpoint"
                                      : "AWS_USE_DUALSTACK_ENDPOINT or use_dualstack_endpoint",
                    url->host_header, service);
}

Result<std::string> AwsEnvironment::read_profile_endpoint(const std::string& service) const {
  RS_ASSIGN_OR_RETURN(Profile profile, read_profile());
  if (absl::AsciiStrToLower(get_value({"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"},
                                      profile["ignore_configured_endpoint_urls"])) == "true") {
    return "";
  }
  if (profile["services"].empty()) return profile["endpoint_url"];
  RS_ASSIGN_OR_RETURN(Profile services,
                      read_section(get_config_path(), "services " + profile["services"]));
  if (services.empty()) {
    return make_error(StatusCode::kInvalidArgument, "services={} is absent from config_file={}",
                      profile["services"], get_config_path());
  }
  return services.try_emplace(service + ".endpoint_url", profile["endpoint_url"]).first->second;
}

Result<std::optional<HttpUrl>> AwsEnvironment::get_endpoint(const std::string& service) const {
  std::string name = "AWS_ENDPOINT_URL_" + absl::AsciiStrToUpper(service);
  if (get_value({name.c_str()}).empty()) name = "AWS_ENDPOINT_URL";
  std::string text = get_value({name.c_str()});
  if (text.empty()) {
    name = "endpoint_url";
    RS_ASSIGN_OR_RETURN(text, read_profile_endpoint(service));
  }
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

Result<net::CertificateStore> AwsEnvironment::load_certificates(bool uses_tls) const {
  if (!uses_tls) return nullptr;
  RS_ASSIGN_OR_RETURN(const std::string path, get_setting({"AWS_CA_BUNDLE"}, "ca_bundle"));
  if (net::CertificateStore store = net::load_certificate_store(path)) return store;
  return make_error(StatusCode::kInvalidArgument,
                    "{}={} is not a readable file of PEM certificates",
                    get_value({"AWS_CA_BUNDLE"}).empty() ? "ca_bundle" : "AWS_CA_BUNDLE", path);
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

Result<AwsEnvironment::Profile> AwsEnvironment::read_credentials_profile() const {
  return read_section(get_credentials_path(), get_profile_name());
}

Result<AwsEnvironment::Profile> AwsEnvironment::read_profile() const {
  const std::string name = get_profile_name();
  RS_ASSIGN_OR_RETURN(Profile profile, read_credentials_profile());
  RS_ASSIGN_OR_RETURN(Profile config, read_section(get_config_path(), "profile " + name));
  if (config.empty() && name == "default") {
    RS_ASSIGN_OR_RETURN(config, read_section(get_config_path(), name));
  }
  // Keys are never combined from two files.
  if (profile.contains("aws_access_key_id")) {
    config.erase("aws_secret_access_key");
    config.erase("aws_session_token");
    config.erase("aws_security_token");
  }
  profile.merge(config);
  if (!profile.empty() || name == "default") return profile;
  // A misspelled profile must not select Amazon's endpoint or the host's identity instead.
  return make_error(StatusCode::kInvalidArgument,
                    "profile={} has no settings in credentials_file={} or config_file={}", name,
                    get_credentials_path(), get_config_path());
}

Result<std::string> read_settings_file(const std::string& path) {
  RS_ASSIGN_OR_RETURN(const std::string content,
                      PosixStorage().read_file(path, kMaxSettingsFileBytes));
  return strip_whitespace(content);
}

}  // namespace rangesort::storage
