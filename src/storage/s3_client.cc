#include "storage/s3_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/logging.h"
#include "base/parallel.h"
#include "base/sleep.h"
#include "base/units.h"
#include "storage/credential_sources.h"
#include "storage/gateway_404.h"
#include "storage/gateway_reply.h"
#include "storage/outage_detector.h"
#include "storage/retry_period.h"
#include "storage/retry_status.h"
#include "storage/storage_errors.h"
#include "storage/throttling.h"
#include "storage/url.h"

namespace rangesort::storage {
namespace {

using std::chrono::milliseconds;
using namespace std::chrono_literals;

constexpr milliseconds kBestEffortTimeout = 3s;  // Of a wait for the next byte.

// An endpoint that has never replied is probably mistyped.
constexpr milliseconds kInitialRetryPeriod = 3s;
constexpr Backoff kRetryBackoff(20ms, 2s, Backoff::Jitter::kFull);
// Less than a standby waits for a silent leader, so no successor has written within this time.
constexpr milliseconds kMaxAbsenceAge = 2s;
// Tells a stall of the store from one of the cluster.
constexpr milliseconds kMinLoggedWait = 5s;
constexpr size_t kMaxServerMessageBytes = 400;

StatusCode classify_reply(const S3Request& request, const S3Response& response) {
  const unsigned http_status = response.http.status_code;
  const std::string error_code = response.get_field("Code");
  // MinIO reports a volume that fills during a write as an internal error.
  const std::string message = absl::AsciiStrToLower(response.get_field("Message"));
  if (error_code == "InternalError" && (absl::StrContains(message, "no space left on device") ||
                                        absl::StrContains(message, "disk quota exceeded"))) {
    return StatusCode::kResourceExhausted;
  }
  if (error_code == "BadDigest" || error_code == "XAmzContentChecksumMismatch") {
    return request.has_wrong_checksum ? StatusCode::kDataLoss : StatusCode::kUnavailable;
  }
  if (error_code == "ConditionalRequestConflict" && request.http.method == "POST") {
    return StatusCode::kAborted;
  }
  static constexpr std::pair<std::string_view, StatusCode> kCodes[] = {
      {"IncompleteBody", StatusCode::kUnavailable},
      {"RequestTimeout", StatusCode::kUnavailable},
      {"ConditionalRequestConflict", StatusCode::kUnavailable},
      {"OperationAborted", StatusCode::kUnavailable},
      {"TemporaryRedirect", StatusCode::kUnavailable},
      {"NoSuchBucket", StatusCode::kInvalidArgument},
      {"NoSuchUpload", StatusCode::kNotFound},
      {"InvalidPart", StatusCode::kDataLoss},
      {"QuotaExceeded", StatusCode::kResourceExhausted},
      {"XMinioAdminBucketQuotaExceeded", StatusCode::kResourceExhausted},
      {"ExpiredToken", StatusCode::kPermissionDenied},
      {"InvalidObjectState", StatusCode::kPermissionDenied},
      {"InvalidToken", StatusCode::kPermissionDenied},
      {"TokenRefreshRequired", StatusCode::kPermissionDenied},
  };
  for (const auto& [name, code] : kCodes) {
    if (name == error_code) return code;
  }
  // An error that occurred after the status line was sent, or a gateway's page.
  if (response.http.is_success()) return StatusCode::kUnavailable;
  switch (http_status) {
    case 408:
      return StatusCode::kUnavailable;
    case 401:
    case 403:
      return StatusCode::kPermissionDenied;
    case 404:
      return StatusCode::kNotFound;
    case 412:
    case 416:
      return StatusCode::kFailedPrecondition;
    case 501:
      return StatusCode::kUnimplemented;
    case 507:
      return StatusCode::kResourceExhausted;
    default:
      return http_status >= 500 ? StatusCode::kUnavailable : StatusCode::kInvalidArgument;
  }
}

// A store's error has an error code or a request id.
bool is_gateway_error(const S3Response& response) {
  return response.get_field("Code").empty() && response.http.get_header("x-amz-request-id").empty();
}

// A gateway without a backend may answer 404.
bool is_gateway_404(const S3Response& response) {
  return response.http.status_code == 404 && is_gateway_error(response);
}

// A gateway may answer any request with its own page and a status of success. A store's reply to a
// request for an object has a request id, or else an ETag and no HTML.
bool is_gateway_page(const S3Request& request, const HttpClientResponse& response) {
  if (request.addresses_bucket || !response.get_header("x-amz-request-id").empty()) return false;
  const bool has_html = response.get_header("content-type").starts_with("text/html") &&
                        response.status_code != 204 && response.get_header("content-length") != "0";
  return has_html || (request.http.method != "DELETE" && response.get_header("etag").empty());
}

// Returns the size of the range in `content_range`, which is "bytes FIRST-LAST/TOTAL".
std::optional<uint64_t> parse_range_size(const std::string& content_range) {
  const std::vector<std::string> fields = absl::StrSplit(content_range, absl::ByAnyChar(" -/"));
  uint64_t first = 0;
  uint64_t last = 0;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &first) ||
      !absl::SimpleAtoi(fields[2], &last)) {
    return std::nullopt;
  }
  return last - first + 1;
}

// Matches PutObject and CreateMultipartUpload. A store refuses encryption headers on other
// requests.
bool creates_object(const S3Request& request) {
  return (request.http.method == "PUT" && request.query.empty()) ||
         (request.http.method == "POST" && request.query.contains("uploads"));
}

// Returns `check` with the options of the attempt that it is part of.
S3Request inherit_options(S3Request check, const S3Request& request) {
  check.http.stop_token = request.http.stop_token;
  check.http.needs_new_connection = request.http.needs_new_connection;
  check.is_paced = request.is_paced;
  check.may_precede_lease = request.may_precede_lease;
  return check;
}

// A reverse proxy may replace the Server header. MinIO's host id is a SHA-256 in hexadecimal, and
// that of Amazon S3 is base64.
bool is_minio_reply(const HttpClientResponse& reply) {
  const std::string host_id = reply.get_header("x-amz-id-2");
  return reply.get_header("server").starts_with("MinIO") ||
         (host_id.size() == 64 && host_id.find_first_not_of("0123456789abcdef") == host_id.npos);
}

// Quotes no other element: some repeat the request's credentials.
std::string describe_reply(const S3Response& response, const std::string& configured_region) {
  std::string text = fmt::format("http_status={}", response.http.status_code);
  const std::string region = response.http.get_header("x-amz-bucket-region");
  if (!region.empty() && region != configured_region) {
    text += fmt::format(" (the bucket is not in region={}: set AWS_REGION={})", configured_region,
                        region);
  }
  if (!response.get_field("Code").empty()) {
    text += fmt::format(" code={}: {}", response.get_field("Code"), response.get_field("Message"));
  } else if (response.http.is_success()) {
    text += ": the body is not a complete result";
  } else if (is_gateway_404(response)) {
    text += ": the reply has no S3 error code, as from a gateway without a backend";
  }
  std::ranges::replace_if(
      text, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return text.substr(0, kMaxServerMessageBytes);
}

}  // namespace

// MinIO's SlowDownRead and SlowDownWrite report a lost quorum, which fewer requests do not restore.
bool is_throttling(const S3Request& request, const S3Response& response) {
  std::string error_code = response.get_field("Code");
  // The reply to a HEAD has no body. MinIO sends the code in a header, and Amazon S3 sends none.
  if (request.http.method == "HEAD" && response.http.status_code == 503 &&
      !response.http.get_header("x-amz-request-id").empty()) {
    error_code = response.http.get_header("x-minio-error-code");
    if (error_code.empty()) return true;
  }
  return response.http.status_code == 429 || error_code == "SlowDown" ||
         error_code.ends_with("ThrottlingException");
}

std::string get_s3_bucket(const std::string& url) {
  return url.substr(0, url.find('/', kS3Scheme.size())).substr(kS3Scheme.size());
}

std::string get_s3_key(const std::string& url) {
  const size_t slash = url.find('/', kS3Scheme.size());
  return slash == std::string::npos ? "" : url.substr(slash + 1);
}

Result<std::unique_ptr<S3Client>> S3Client::create(const S3Settings& settings) {
  RS_ASSIGN_OR_RETURN(std::unique_ptr<CredentialCache> credentials, load_credentials(settings));
  RS_ASSIGN_OR_RETURN(const auto certificates,
                      settings.environment.load_certificates(settings.uses_tls()));
  return std::make_unique<S3Client>(settings, std::move(credentials), certificates);
}

S3Client::S3Client(S3Settings settings, std::unique_ptr<CredentialCache> credentials,
                   net::CertificateStore certificates)
    : settings_(std::move(settings)),
      credentials_(std::move(credentials)),
      http_client_(std::move(certificates)),
      needs_equal_parts_(
          settings_.custom_endpoint &&
          settings_.custom_endpoint->address.host.ends_with(".r2.cloudflarestorage.com")) {}

Result<S3Response> S3Client::send_request(S3Request request) {
  std::chrono::steady_clock::time_point first_failure_time;
  RetryReporter retry_reporter;
  milliseconds timeout = request.is_best_effort ? kBestEffortTimeout : kMinStallTimeout;
  if (request.http.stream_body) timeout = upload_timeout_.get_timeout();
  Backoff backoff = kRetryBackoff;
  for (int attempt_count = 1; !request.http.stop_token.stop_requested(); ++attempt_count) {
    Result<S3Response> response = send_attempt(request, timeout);
    if (response.ok()) response->was_retried = attempt_count > 1;
    if (response.ok() && request.http.stream_body) {
      upload_timeout_.record_longest_wait(response->http.longest_wait);
    }
    if (response.ok() && response->http.longest_wait >= kMinLoggedWait) {
      log_warning("slow S3 request method={} url={} longest_wait_ms={}", request.http.method,
                  request.url, response->http.longest_wait.count());
    }
    // The refusal of a retry does not show that the store will not apply an earlier attempt.
    if (attempt_count > 1 && request.http.headers.contains("if-none-match") && !response.ok() &&
        !absl::IsUnavailable(response.status()) && !absl::IsFailedPrecondition(response.status())) {
      return attach_path({StatusCode::kUnavailable, response.status().message()}, request.url);
    }
    if (!absl::IsUnavailable(response.status()) || request.is_best_effort) return response;
    if (request.http.stop_token.stop_requested()) break;
    if (attempt_count == 1) {
      first_failure_time = std::chrono::steady_clock::now();
      log_warning("retrying S3 request {}", get_message(response.status()));
    } else if (std::chrono::steady_clock::now() - first_failure_time >=
               (has_received_reply_ ? get_retry_period()
                                    : std::min(get_retry_period(), kInitialRetryPeriod))) {
      return response;
    }
    retry_reporter.report_error(response.status());
    sleep_unless_stopped(backoff.take_delay(), request.http.stop_token);
    request.http.needs_new_connection = true;
    timeout = kMaxStallTimeout;
  }
  return make_storage_error(StatusCode::kCancelled, request.url, "the request was cancelled");
}

Result<S3Response> S3Client::send_attempt(const S3Request& request, milliseconds timeout) {
  if (request.requires_absence) RS_RETURN_IF_ERROR(check_absence(request, timeout));
  const S3Endpoint endpoint = settings_.get_endpoint(get_s3_bucket(request.url));
  const auto make_request_error = [&](StatusCode code, const std::string& cause) {
    return make_storage_error(code, request.url, "{} failed: endpoint={}: {}", request.http.method,
                              endpoint.host_header, cause);
  };
  const std::string target = format_request_target(
      endpoint.bucket_path + "/" + (request.addresses_bucket ? "" : get_s3_key(request.url)),
      request.query);
  if (request.is_paced && !request.is_best_effort) wait_for_pacer(request);
  const auto start_time = std::chrono::steady_clock::now();
  const S3Credentials credentials = credentials_->get_credentials();
  HttpClientRequest signed_request = request.http;
  signed_request.headers["host"] = endpoint.host_header;
  if (creates_object(request)) {
    signed_request.headers.insert(settings_.encryption_headers.begin(),
                                  settings_.encryption_headers.end());
  }
  const int64_t signing_unix_ms = get_unix_ms();
  sign_request(signed_request, target, credentials, settings_.region, signing_unix_ms);
  signed_request.connect_timeout = timeout;
  if (request.may_precede_lease) signed_request.max_hedge_delay = kMaxLeaseRequestDelay;
  // MinIO may write an abandoned PUT to only half of its drives. Such an object can be neither read
  // nor shown to be absent, so no retry could replace it. See journal/fault-costs.md.
  Result<HttpClientResponse> reply =
      http_client_.send_request(endpoint.address, target, signed_request,
                                request.requires_absence ? kMaxStallTimeout : timeout);
  if (!reply.ok()) return make_request_error(reply.status().code(), get_message(reply.status()));
  has_received_reply_ = true;
  if (!is_minio_ && is_minio_reply(*reply)) is_minio_ = true;

  S3Response response{.http = *std::move(reply)};
  if (response.http.is_success()) pacer_.record_success();
  if (response.http.is_success() && request.result_element == nullptr) {
    if (is_gateway_page(request, response.http)) {
      return mark_gateway_reply(make_request_error(
          StatusCode::kUnavailable,
          "the reply has no request id, and HTML or no ETag, as from a gateway"));
    }
    RS_RETURN_IF_ERROR(check_body_size(request, response.http, timeout));
    return response;
  }
  const bool is_well_formed =
      response.xml.load_buffer(response.http.body.data(), response.http.body.size());
  if (response.http.is_success() && is_well_formed && response.xml.child(request.result_element)) {
    return response;
  }
  const std::string error_code = response.get_field("Code");
  if (is_throttling(request, response)) {
    pacer_.record_throttling(start_time, std::chrono::steady_clock::now());
    return mark_throttled(
        make_request_error(StatusCode::kUnavailable, describe_reply(response, settings_.region)));
  }
  StatusCode code = classify_reply(request, response);
  if (code == StatusCode::kPermissionDenied && !request.expects_denial &&
      credentials_->handle_refusal(credentials, error_code)) {
    code = StatusCode::kUnavailable;
  }
  if (request.retries_html_page && is_gateway_404(response)) {
    code = StatusCode::kUnavailable;
    // The reply to a HEAD has no error code, and some stores send no request id.
    if (request.http.method == "HEAD") {
      Status status =
          send_attempt(inherit_options(make_first_byte_request(request.url), request), timeout)
              .status();
      if (!status.ok() && !absl::IsFailedPrecondition(status)) return status;
    }
  }
  if (!request.retries_html_page && response.http.is_success() &&
      absl::StrContains(absl::AsciiStrToLower(response.http.body), "<html")) {
    code = StatusCode::kInvalidArgument;
  }
  // MinIO's reply to chunk framing that was corrupted in transit.
  if (error_code == "BadRequest" && request.http.stream_body) code = StatusCode::kUnavailable;
  // The signature also expires if this process is paused before sending it.
  if (error_code == "RequestTimeTooSkewed" && get_unix_ms() - signing_unix_ms > timeout.count()) {
    code = StatusCode::kUnavailable;
  }
  std::string cause = describe_reply(response, settings_.region);
  // The store has listed or described this version, so no other status is about the request.
  const bool reads_pinned_version = !request.http.response_buffer.empty();
  if (reads_pinned_version && is_gateway_error(response) && code != StatusCode::kPermissionDenied &&
      code != StatusCode::kFailedPrecondition && !is_gateway_404(response)) {
    code = StatusCode::kUnavailable;
    cause += ": the reply has no S3 error code or request id, as from a gateway";
  }
  if (error_code == "AccessDenied" && request.http.method == "GET" && !request.addresses_bucket) {
    cause += " (an absent key gets this answer too, unless s3:ListBucket covers it)";
  }
  if (error_code == "AccessDenied" && creates_object(request) &&
      settings_.encryption_headers.empty()) {
    cause += " (if the bucket's policy requires encryption, set AWS_SERVER_SIDE_ENCRYPTION)";
  }
  // A listing does not show the archive tiers of Intelligent-Tiering.
  if (error_code == "InvalidObjectState") {
    return mark_archived(make_request_error(code, cause + " (restore the archived object)"));
  }
  Status error = make_request_error(code, cause);
  // A HEAD that is to be retried gets here only if a GET has found the key.
  if (request.http.method != "GET" || !is_gateway_error(response)) return error;
  return mark_gateway_reply(is_gateway_404(response) ? mark_gateway_404(error) : error);
}

Status S3Client::check_body_size(const S3Request& request, const HttpClientResponse& response,
                                 milliseconds timeout) {
  const std::span<char> buffer = request.http.response_buffer;
  if (request.http.method != "GET" || request.addresses_bucket ||
      response.headers.contains("content-length") ||
      response.body_size_bytes >= (buffer.empty() ? request.http.max_body_bytes : buffer.size())) {
    return {};
  }
  std::optional<uint64_t> size_bytes = parse_range_size(response.get_header("content-range"));
  if (!size_bytes) {
    RS_ASSIGN_OR_RETURN(
        const S3Response head,
        send_attempt(inherit_options({.http = {.method = "HEAD"}, .url = request.url}, request),
                     timeout));
    if (!absl::SimpleAtoi(head.http.get_header("content-length"), &size_bytes.emplace())) {
      return make_storage_error(StatusCode::kUnavailable, request.url,
                                "the reply has no valid size");
    }
  }
  if (response.body_size_bytes >= *size_bytes) return {};
  return make_storage_error(StatusCode::kUnavailable, request.url,
                            "GET failed: the reply ends after body_size_bytes={} of size_bytes={}",
                            response.body_size_bytes, *size_bytes);
}

Status S3Client::check_absence(const S3Request& request, milliseconds timeout) {
  const auto read_first_byte = [&](const std::string& url) {
    return send_attempt(inherit_options(make_first_byte_request(url), request), timeout).status();
  };
  const auto check_required_object = [&]() -> Status {
    const Status status = read_first_byte(request.required_url);
    return absl::IsFailedPrecondition(status) ? Status() : status;  // An empty object has no byte.
  };
  const auto check_absent_object = [&]() -> Status {
    const Status status = read_first_byte(request.url);
    if (!status.ok()) return ignore_not_found(status);
    return make_storage_error(StatusCode::kFailedPrecondition, request.url, "exists");
  };
  const auto check_objects = [&] {
    return request.required_url.empty()
               ? check_absent_object()
               : run_concurrently({check_required_object, check_absent_object});
  };
  const auto start_time = std::chrono::steady_clock::now();
  RS_RETURN_IF_ERROR(check_objects());
  // This process may have been paused while a reply waited. A store that is just slow must still
  // get the request, so the check is repeated only once.
  return std::chrono::steady_clock::now() - start_time > kMaxAbsenceAge ? check_objects()
                                                                        : Status();
}

void S3Client::wait_for_pacer(const S3Request& request) {
  using Clock = RequestPacer::Clock;
  const Clock::time_point deadline =
      request.may_precede_lease ? Clock::now() + kMaxLeaseRequestDelay : Clock::time_point::max();
  while (const std::optional wait = pacer_.try_start_request(Clock::now())) {
    const Clock::duration remaining = deadline - Clock::now();
    if (!sleep_unless_stopped(std::min(*wait, remaining), request.http.stop_token)) return;
    if (remaining <= *wait) return;
  }
}

}  // namespace rangesort::storage
