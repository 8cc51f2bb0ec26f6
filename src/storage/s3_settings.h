#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "net/address.h"
#include "storage/aws_environment.h"

namespace rangesort::storage {

// Where the requests for one bucket go.
struct S3Endpoint {
  net::Address address;
  std::string host_header;
  std::string bucket_path;  // "/BUCKET", or empty if the host name holds the bucket.
};

struct S3Settings {
  S3Endpoint get_endpoint(const std::string& bucket) const;
  bool uses_tls() const { return !custom_endpoint || custom_endpoint->uses_tls; }

  AwsEnvironment environment;
  std::optional<HttpUrl> custom_endpoint;  // Otherwise Amazon S3.
  std::string region;
  EndpointVariant variant;
  bool has_bucket_in_host = false;  // If its name is a DNS label.
  // For each request that creates an object. Empty: the bucket's default.
  std::map<std::string, std::string> encryption_headers;
  std::vector<std::string> warnings;  // One for each setting that is not applied.
};

// Reads the AWS_* variables through `get_variable`, which behaves like getenv and is kept. Errors
// are kInvalidArgument and never quote a credential.
Result<S3Settings> read_s3_settings(const std::function<const char*(const char*)>& get_variable);

// Logs S3Settings::warnings of this process's environment, at the first call only.
void log_setting_warnings();

}  // namespace rangesort::storage
