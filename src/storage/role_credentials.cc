#include "storage/role_credentials.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <thread>

#include "base/backoff.h"
#include "base/random_id.h"
#include "storage/command_output.h"
#include "storage/http_client.h"
#include "storage/retry_period.h"
#include "storage/s3_signature.h"
#include "storage/throttling.h"
#include "storage/unsupported_settings.h"

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

// A session token has a few KiB.
constexpr size_t kMaxReplyBytes = 64 * kKiB;
// A process may call several services in turn.
constexpr auto kProcessTimeout = 60s;
constexpr auto kServiceTimeout = 10s;
// The service is on this host, and outside a cloud its address may drop packets.
constexpr auto kMetadataConnectTimeout = 1s;
// All workers ask at once when they start. If they are throttled, the retry period applies instead.
constexpr int kMaxAttemptCount = 3;
// Amazon's token service also says this if it has yet to fetch the identity provider's keys.
constexpr std::string_view kInvalidTokenCode = "InvalidIdentityToken";
constexpr Backoff kAttemptBackoff(250ms, 1s, Backoff::Jitter::kFull);

constexpr const char* kMetadataUrl = "http://169.254.169.254";
constexpr const char* kIpv6MetadataUrl = "http://[fd00:ec2::254]";
constexpr const char* kMetadataUrlName = "AWS_EC2_METADATA_SERVICE_ENDPOINT";
constexpr const char* kRolesPath = "/latest/meta-data/iam/security-credentials/";
// The link-local addresses of the agents of Amazon ECS and EKS.
constexpr std::string_view kContainerAgentHosts[] = {"169.254.170.2", "169.254.170.23",
                                                     "fd00:ec2::23"};

using FieldGetter = std::function<std::string(const char* name)>;

Result<S3Credentials> make_credentials(std::string_view source, const FieldGetter& get_field) {
  S3Credentials credentials{get_field("AccessKeyId"), get_field("SecretAccessKey"),
                            get_field("SessionToken")};
  if (credentials.session_token.empty()) credentials.session_token = get_field("Token");
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the reply of {} is malformed or lacks AccessKeyId or SecretAccessKey",
                      source);
  }
  if (const std::string expiration = get_field("Expiration"); !expiration.empty()) {
    absl::Time time;
    if (!absl::ParseTime(absl::RFC3339_full, expiration, &time, nullptr)) {
      return make_error(StatusCode::kInvalidArgument,
                        "the reply of {} has an Expiration that is not an RFC 3339 time", source);
    }
    credentials.expiry_time = absl::ToChronoTime(time);
  }
  return credentials;
}

Result<S3Credentials> parse_json_credentials(std::string_view source, const std::string& text) {
  const nlohmann::json reply = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  return make_credentials(source, [&](const char* name) {
    const auto field = reply.find(name);
    return field != reply.end() && field->is_string() ? field->get<std::string>() : "";
  });
}

// Sends requests to one source of credentials.
class ServiceClient {
 public:
  static Result<std::unique_ptr<ServiceClient>> create(
      const AwsEnvironment& environment, std::string_view name, const HttpUrl& url,
      std::chrono::milliseconds connect_timeout = kServiceTimeout) {
    RS_ASSIGN_OR_RETURN(auto certificates, environment.load_certificates(url.uses_tls));
    return std::make_unique<ServiceClient>(name, url, connect_timeout, std::move(certificates));
  }

  ServiceClient(std::string_view name, HttpUrl url, std::chrono::milliseconds connect_timeout,
                net::CertificateStore certificates)
      : description_(fmt::format("{} at endpoint={}", name, url.host_header)),
        url_(std::move(url)),
        connect_timeout_(connect_timeout),
        client_(std::move(certificates)) {}

  // Returns the body of a successful reply.
  Result<std::string> send_request(const std::string& target, HttpClientRequest request) {
    request.headers["host"] = url_.host_header;
    request.max_body_bytes = kMaxReplyBytes;
    request.connect_timeout = connect_timeout_;
    Backoff backoff = kAttemptBackoff;
    const auto deadline = std::chrono::steady_clock::now() + get_retry_period();
    for (int failure_count = 0;;) {
      Result<std::string> body = send_attempt(target, request);
      if (!absl::IsUnavailable(body.status()) && last_error_code_ != kInvalidTokenCode) return body;
      if (is_throttled(body.status()) ? std::chrono::steady_clock::now() >= deadline
                                      : ++failure_count == kMaxAttemptCount) {
        return body;
      }
      std::this_thread::sleep_for(backoff.take_delay());
    }
  }

  const std::string& get_description() const { return description_; }
  // Returns whether the service, or the last resource, does not exist.
  bool is_absent() const { return !client_.has_connected() || last_http_status_ == 404; }
  bool has_connected_without_reply() const { return !is_absent() && last_http_status_ == 0; }

 private:
  Result<std::string> send_attempt(const std::string& target, const HttpClientRequest& request) {
    last_error_code_.clear();
    Result<HttpClientResponse> reply =
        client_.send_request(url_.address, target, request, kServiceTimeout);
    if (!reply.ok()) {
      return make_failure(absl::IsUnavailable(reply.status()), get_message(reply.status()));
    }
    last_http_status_ = reply->status_code;
    if (reply->is_success()) return std::move(reply->body);
    pugi::xml_document document;
    document.load_buffer(reply->body.data(), reply->body.size());
    // Only the code is quoted, because the message may repeat the token.
    std::string code = document.document_element().child("Error").child_value("Code");
    std::erase_if(code, [](char character) { return !absl::ascii_isalnum(character); });
    last_error_code_ = code;
    const bool is_throttling = reply->status_code == 429 || code == "Throttling";
    Status error = make_failure(
        is_throttling || reply->status_code >= 500 || code == "IDPCommunicationError",
        fmt::format("http_status={}{}{}", reply->status_code, code.empty() ? "" : " code=", code));
    return is_throttling ? mark_throttled(error) : error;
  }

  Status make_failure(bool is_transient, const std::string& cause) const {
    return make_error(is_transient ? StatusCode::kUnavailable : StatusCode::kInvalidArgument,
                      "the request to {} failed: {}", description_, cause);
  }

  std::string description_;
  HttpUrl url_;
  std::chrono::milliseconds connect_timeout_;
  HttpClient client_;
  unsigned last_http_status_ = 0;
  std::string last_error_code_;
};

Result<HttpUrl> get_container_url(const AwsEnvironment& environment) {
  const char* name = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
  std::string text = environment.get_value({name});
  if (text.empty()) {
    name = "AWS_CONTAINER_CREDENTIALS_FULL_URI";
    text = environment.get_value({name});
  } else {
    text = fmt::format("http://{}{}", kContainerAgentHosts[0], text);
  }
  RS_ASSIGN_OR_RETURN(const HttpUrl url, parse_http_url(name, text));
  if (url.uses_tls || net::is_loopback_address(url.address) ||
      std::ranges::count(kContainerAgentHosts, url.address.host) > 0) {
    return url;
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "{} names host={}, which is neither loopback nor a container agent: use https://", name,
      url.address.host);
}

Result<S3Credentials> query_metadata_service(ServiceClient& client) {
  RS_ASSIGN_OR_RETURN(
      const std::string token,
      client.send_request(
          "/latest/api/token",
          {.method = "PUT", .headers = {{"x-aws-ec2-metadata-token-ttl-seconds", "60"}}}));
  const HttpClientRequest request{.method = "GET",
                                  .headers = {{"x-aws-ec2-metadata-token", token}}};
  RS_ASSIGN_OR_RETURN(const std::string roles, client.send_request(kRolesPath, request));
  const std::string role = roles.substr(0, roles.find_first_of(" \r\n"));
  RS_ASSIGN_OR_RETURN(const std::string reply, client.send_request(kRolesPath + role, request));
  return parse_json_credentials(client.get_description(), reply);
}

}  // namespace

Result<S3Credentials> run_credential_process(const std::string& command) {
  const Result<std::string> output = read_command_output(command, kMaxReplyBytes, kProcessTimeout);
  if (output.ok()) return parse_json_credentials("credential_process", *output);
  // The command is not quoted: its arguments may hold a secret.
  return make_error(output.status().code(), "credential_process failed: {}",
                    get_message(output.status()));
}

Result<S3Credentials> assume_role(const AwsEnvironment& environment, const std::string& region,
                                  const WebIdentity& identity) {
  if (identity.role_arn.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "a web identity needs AWS_ROLE_ARN or role_arn");
  }
  RS_ASSIGN_OR_RETURN(const std::optional<HttpUrl> custom_url, environment.get_endpoint("sts"));
  RS_ASSIGN_OR_RETURN(const EndpointVariant variant, environment.get_endpoint_variant("sts"));
  RS_RETURN_IF_ERROR(
      environment.get_choice("AWS_STS_REGIONAL_ENDPOINTS", "sts_regional_endpoints", {"regional"})
          .status());
  const HttpUrl url = custom_url.value_or(make_https_url(get_amazon_sts_host(region, variant)));
  RS_RETURN_IF_ERROR(check_direct_route(environment, url));
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<ServiceClient> client,
                      ServiceClient::create(environment, "the token service", url));
  // The token is rotated, so it is read for each request.
  RS_ASSIGN_OR_RETURN(const std::string token, read_settings_file(identity.token_path));
  const std::string form = format_query(
      {{"Action", "AssumeRoleWithWebIdentity"},
       {"RoleArn", identity.role_arn},
       {"RoleSessionName", identity.session_name.empty() ? "rangesort-" + generate_random_id()
                                                         : identity.session_name},
       {"Version", "2011-06-15"},
       {"WebIdentityToken", token}});
  RS_ASSIGN_OR_RETURN(
      const std::string reply,
      client->send_request("/", {.method = "POST",
                                 .headers = {{"content-type", "application/x-www-form-urlencoded"}},
                                 .body = form}));
  pugi::xml_document document;
  document.load_buffer(reply.data(), reply.size());
  const pugi::xml_node fields =
      document.document_element().child("AssumeRoleWithWebIdentityResult").child("Credentials");
  return make_credentials(client->get_description(),
                          [&](const char* name) { return fields.child_value(name); });
}

Result<S3Credentials> fetch_container_credentials(const AwsEnvironment& environment) {
  RS_ASSIGN_OR_RETURN(const HttpUrl url, get_container_url(environment));
  std::string token = environment.get_value({"AWS_CONTAINER_AUTHORIZATION_TOKEN"});
  const std::string token_path = environment.get_value({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"});
  if (!token_path.empty()) {
    RS_ASSIGN_OR_RETURN(token, read_settings_file(token_path));
  }
  HttpClientRequest request{.method = "GET"};
  if (!token.empty()) request.headers["authorization"] = token;
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<ServiceClient> client,
                      ServiceClient::create(environment, "the container agent", url));
  RS_ASSIGN_OR_RETURN(const std::string reply, client->send_request(url.target, request));
  return parse_json_credentials(client->get_description(), reply);
}

Result<std::string> get_configured_metadata_url(const AwsEnvironment& environment) {
  return environment.get_setting({kMetadataUrlName}, "ec2_metadata_service_endpoint");
}

Result<HttpUrl> get_metadata_url(const AwsEnvironment& environment) {
  RS_ASSIGN_OR_RETURN(
      const std::string mode,
      environment.get_choice("AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE",
                             "ec2_metadata_service_endpoint_mode", {"ipv4", "ipv6"}));
  RS_ASSIGN_OR_RETURN(std::string url, get_configured_metadata_url(environment));
  if (url.empty()) url = mode == "ipv6" ? kIpv6MetadataUrl : kMetadataUrl;
  return parse_http_url(kMetadataUrlName, url);
}

Result<S3Credentials> fetch_instance_credentials(const AwsEnvironment& environment) {
  RS_ASSIGN_OR_RETURN(const HttpUrl url, get_metadata_url(environment));
  RS_ASSIGN_OR_RETURN(const std::unique_ptr<ServiceClient> client,
                      ServiceClient::create(environment, "the instance metadata service", url,
                                            kMetadataConnectTimeout));
  Result<S3Credentials> credentials = query_metadata_service(*client);
  if (!credentials.ok() && client->has_connected_without_reply()) {
    return make_error(
        credentials.status().code(),
        "{}; in a container, the instance's HttpPutResponseHopLimit must be at least 2",
        get_message(credentials.status()));
  }
  if (credentials.ok() || !client->is_absent()) return credentials;
  return Status(StatusCode::kNotFound, credentials.status().message());
}

}  // namespace rangesort::storage
