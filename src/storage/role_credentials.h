// Requests for the temporary credentials of a role. A source that is unreachable or overloaded
// gives kUnavailable, and other errors are kInvalidArgument. No error quotes a credential.
#pragma once

#include <string>

#include "base/status.h"
#include "storage/aws_environment.h"
#include "storage/s3_credentials.h"

namespace rangesort::storage {

// Runs a profile's credential_process with /bin/sh.
Result<S3Credentials> run_credential_process(const std::string& command);

struct WebIdentity {
  std::string role_arn;
  std::string token_path;
  std::string session_name;  // May be empty.
};

// Exchanges the token for credentials at the Security Token Service.
Result<S3Credentials> assume_role(const AwsEnvironment& environment, const std::string& region,
                                  const WebIdentity& identity);

// Asks the agent that the AWS_CONTAINER_ variables name, as in Amazon ECS or EKS.
Result<S3Credentials> fetch_container_credentials(const AwsEnvironment& environment);

// Asks the instance metadata service, in version 2 of its protocol. Returns kNotFound if there is
// no such service, or the instance has no role.
Result<S3Credentials> fetch_instance_credentials(const AwsEnvironment& environment);

// Returns the URL of the instance metadata service that a setting gives, or an empty string.
Result<std::string> get_configured_metadata_url(const AwsEnvironment& environment);

// Returns that URL, or else the standard one for IPv4 or IPv6.
Result<HttpUrl> get_metadata_url(const AwsEnvironment& environment);

}  // namespace rangesort::storage
