#pragma once

#include <memory>

#include "base/status.h"
#include "storage/s3_credentials.h"
#include "storage/s3_settings.h"

namespace rangesort::storage {

// Obtains credentials from the first source that is configured, in botocore's order: variables, a
// web identity, keys in the credentials file, credential_process, keys in the configuration file, a
// container's role, an instance's role. A source that fails or is not supported is an error, and
// renewals use the same source, so a process never changes its identity. Errors are kUnavailable or
// kInvalidArgument.
Result<std::unique_ptr<CredentialCache>> load_credentials(const S3Settings& settings);

// Returns whether load_credentials may ask the instance metadata service.
bool may_use_instance_role(const S3Settings& settings);

}  // namespace rangesort::storage
