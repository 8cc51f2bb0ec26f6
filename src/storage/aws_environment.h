// The variables and profile files through which programs for AWS are configured.
#pragma once

#include <functional>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "net/certificate_stream.h"
#include "storage/amazon_hosts.h"
#include "storage/http_url.h"

namespace rangesort::storage {

class AwsEnvironment {
 public:
  // Names are in lower case; OUTER.INNER if nested.
  using Profile = std::map<std::string, std::string>;

  struct Setting {
    std::string value;
    std::string description;  // NAME=VALUE, and the profile if that is its source.
  };

  // `get_variable` behaves like getenv.
  explicit AwsEnvironment(std::function<const char*(const char*)> get_variable)
      : get_variable_(std::move(get_variable)) {}

  // Returns the first value that is not empty, without surrounding white space.
  std::string get_value(std::initializer_list<const char*> names,
                        const std::string& default_value = "") const;
  bool is_true(const char* name) const;

  // Returns get_value(names), or else the profile's entry `key`.
  Result<std::string> get_setting(std::initializer_list<const char*> names, const char* key) const;

  // As get_setting. `name` is null for a setting without a variable.
  Result<Setting> find_setting(const char* name, const char* key) const;

  // Returns the value of find_setting in lower case, which must be one of `values`. The first is
  // the default.
  Result<std::string> get_choice(const char* name, const char* key,
                                 std::initializer_list<std::string_view> values) const;

  // Refuses any but the ordinary variant if `service` has a configured endpoint, as botocore does.
  Result<EndpointVariant> get_endpoint_variant(const std::string& service) const;

  // Returns the endpoint that the variables or else the profile give `service`, such as "s3".
  // Refuses plain HTTP to another host unless AWS_ALLOW_HTTP is true.
  Result<std::optional<HttpUrl>> get_endpoint(const std::string& service) const;

  // Returns the authorities of the CA bundle or else the system's, or null unless `uses_tls`.
  Result<net::CertificateStore> load_certificates(bool uses_tls) const;

  std::string get_profile_name() const {
    return get_value({"AWS_DEFAULT_PROFILE", "AWS_PROFILE"}, "default");
  }
  std::string get_credentials_path() const;
  std::string get_config_path() const;

  // Return the profile's entries in the credentials file, and also its other entries in the
  // configuration file. Only the default profile may be absent from both.
  Result<Profile> read_credentials_profile() const;
  Result<Profile> read_profile() const;

 private:
  Result<std::string> read_profile_endpoint(const std::string& service) const;
  std::string get_path(const char* name, const std::string& default_path) const;

  std::function<const char*(const char*)> get_variable_;
};

// Returns the content of a small file, such as a token, without surrounding white space.
Result<std::string> read_settings_file(const std::string& path);

}  // namespace rangesort::storage
