#pragma once

#include <functional>
#include <string>

#include "base/status.h"
#include "net/address.h"

namespace rangesort::storage {

struct S3Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;

  bool operator==(const S3Credentials&) const = default;
};

// Where the requests for one bucket go.
struct S3Endpoint {
  net::Address address;
  std::string host_header;
  std::string bucket_path;  // "/BUCKET", or empty if the host name holds the bucket.
};

struct S3Settings {
  S3Endpoint get_endpoint(const std::string& bucket) const;

  // Returns the credentials of the environment, or else reads them from the credentials file.
  Result<S3Credentials> load_credentials() const;

  S3Endpoint custom_endpoint;  // Empty for Amazon S3.
  bool uses_tls = true;
  std::string region;
  std::string ca_bundle_path;
  S3Credentials environment_credentials;
  std::string credentials_path;  // Empty if the environment holds the credentials.
  std::string profile;
};

// Reads the AWS_* variables through `get_variable`, which behaves like getenv. Errors are
// kInvalidArgument and never quote a credential.
Result<S3Settings> read_s3_settings(const std::function<const char*(const char*)>& get_variable);

}  // namespace rangesort::storage
