#include "storage/credential_sources.h"

#include "storage/role_credentials.h"

namespace rangesort::storage {
namespace {

using Profile = AwsEnvironment::Profile;

Status make_profile_error(const AwsEnvironment& environment) {
  return make_error(StatusCode::kInvalidArgument,
                    "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or aws_access_key_id and "
                    "aws_secret_access_key in profile={} of credentials_file={}",
                    environment.get_profile_name(), environment.get_credentials_path());
}

Result<S3Credentials> read_profile_keys(const AwsEnvironment& environment) {
  RS_ASSIGN_OR_RETURN(Profile profile, environment.read_profile());
  S3Credentials credentials{profile["aws_access_key_id"], profile["aws_secret_access_key"],
                            profile["aws_session_token"]};
  if (credentials.session_token.empty()) credentials.session_token = profile["aws_security_token"];
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_profile_error(environment);
  }
  return credentials;
}

Result<CredentialFetcher> select_fetcher(const S3Settings& settings) {
  const AwsEnvironment& environment = settings.environment;
  RS_ASSIGN_OR_RETURN(Profile profile, environment.read_profile());
  const auto make_unsupported_error = [&](const char* key) {
    return make_error(StatusCode::kInvalidArgument,
                      "profile={0} has {1}, which is not supported: use another profile with "
                      "credential_process = aws configure export-credentials --profile {0}",
                      environment.get_profile_name(), key);
  };
  if (profile.contains("role_arn") && !profile.contains("web_identity_token_file")) {
    return make_unsupported_error("role_arn");
  }
  const WebIdentity identity{
      environment.get_value({"AWS_ROLE_ARN"}, profile["role_arn"]),
      environment.get_value({"AWS_WEB_IDENTITY_TOKEN_FILE"}, profile["web_identity_token_file"]),
      environment.get_value({"AWS_ROLE_SESSION_NAME"}, profile["role_session_name"])};
  if (!identity.token_path.empty()) {
    return [settings, identity] {
      return assume_role(settings.environment, settings.region, identity);
    };
  }
  for (const char* key : {"sso_session", "sso_start_url"}) {
    if (profile.contains(key)) return make_unsupported_error(key);
  }
  RS_ASSIGN_OR_RETURN(const Profile credentials_profile, environment.read_credentials_profile());
  if (!credentials_profile.contains("aws_access_key_id")) {
    if (profile.contains("login_session")) return make_unsupported_error("login_session");
    if (const std::string command = profile["credential_process"]; !command.empty()) {
      return [command] { return run_credential_process(command); };
    }
  }
  if (profile.contains("aws_access_key_id")) {
    return [environment] { return read_profile_keys(environment); };
  }
  if (!environment
           .get_value(
               {"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"})
           .empty()) {
    return [environment] { return fetch_container_credentials(environment); };
  }
  if (!may_use_instance_role(settings)) return make_profile_error(environment);
  return [environment]() -> Result<S3Credentials> {
    Result<S3Credentials> credentials = fetch_instance_credentials(environment);
    if (!absl::IsNotFound(credentials.status())) return credentials;
    return make_error(StatusCode::kInvalidArgument, "{}; {}",
                      get_message(make_profile_error(environment)),
                      get_message(credentials.status()));
  };
}

}  // namespace

bool may_use_instance_role(const S3Settings& settings) {
  if (settings.environment.is_true("AWS_EC2_METADATA_DISABLED")) return false;
  if (!get_configured_metadata_url(settings.environment).value_or("").empty()) return true;
  // An instance's role is valid only at Amazon, so its token must not go to another store.
  return is_amazon_host(settings.get_endpoint("bucket").address.host);
}

Result<std::unique_ptr<CredentialCache>> load_credentials(const S3Settings& settings) {
  const AwsEnvironment& environment = settings.environment;
  if (const std::string key_id = environment.get_value({"AWS_ACCESS_KEY_ID"}); !key_id.empty()) {
    return std::make_unique<CredentialCache>(
        S3Credentials{key_id, environment.get_value({"AWS_SECRET_ACCESS_KEY"}),
                      environment.get_value({"AWS_SESSION_TOKEN", "AWS_SECURITY_TOKEN"})},
        nullptr);
  }
  const Result<CredentialFetcher> fetcher = select_fetcher(settings);
  const Result<S3Credentials> credentials = fetcher.ok() ? (*fetcher)() : fetcher.status();
  if (credentials.ok()) return std::make_unique<CredentialCache>(*credentials, *fetcher);
  const bool is_transient = absl::IsUnavailable(credentials.status());
  return make_error(is_transient ? StatusCode::kUnavailable : StatusCode::kInvalidArgument,
                    "no S3 credentials: {}", get_message(credentials.status()));
}

}  // namespace rangesort::storage
