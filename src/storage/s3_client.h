#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <pugixml.hpp>
#include <string>

#include "storage/http_client.h"
#include "storage/request_pacer.h"
#include "storage/s3_credentials.h"
#include "storage/s3_settings.h"
#include "storage/s3_signature.h"
#include "storage/upload_timeout.h"

namespace rangesort::storage {

// A leader writes every second, and a standby takes over after 3 s. This leaves 1.5 s for a hedge,
// and is several times the usual latency of Amazon S3.
inline constexpr std::chrono::milliseconds kMaxLeaseRequestDelay{500};

struct S3Request {
  HttpClientRequest http;
  std::string url;                // Also named by errors.
  bool addresses_bucket = false;  // The request is for the bucket of `url`, not for its key.
  QueryParameters query;
  // The XML root element of a successful reply. Without it, status 200 is an error.
  const char* result_element = nullptr;
  // A gateway may send its own page with status 200 or 404: briefly, or always for a request that
  // it does not support.
  bool retries_html_page = true;
  // Sends the request only just after the store has said that `url` is absent. MinIO ignores
  // If-None-Match for an object that it cannot read, and accepts writes with fewer drives than it
  // needs for reads.
  bool requires_absence = false;
  // With requires_absence, unless it is empty: an object that must exist just before, or the result
  // is kNotFound.
  std::string required_url;
  // False for the few requests that must not queue behind others while the store throttles.
  bool is_paced = true;
  // For a read that a leader may need between two leases: it waits for the pacer, and then without
  // a hedge, for at most kMaxLeaseRequestDelay.
  bool may_precede_lease = false;
  bool expects_denial = false;  // So a denial does not suggest that the credentials have changed.
  bool is_best_effort = false;  // One attempt, with a short timeout.
  // The store's refusal of the body's checksum is expected, and is kDataLoss without a retry.
  bool has_wrong_checksum = false;
};

struct S3Response {
  // Returns the text of a child of the root element, or an empty string.
  std::string get_field(const char* name) const { return xml.document_element().child_value(name); }

  HttpClientResponse http;
  pugi::xml_document xml;
  bool was_retried = false;
};

// Returns whether the store has refused `request` only because of the request rate.
bool is_throttling(const S3Request& request, const S3Response& response);

// These return the components of s3://BUCKET/KEY. The key may be empty.
std::string get_s3_bucket(const std::string& url);
std::string get_s3_key(const std::string& url);

// Tests whether `url` exists. Unlike that of a HEAD, its reply names the cause of an error, such as
// an expired token.
inline S3Request make_first_byte_request(const std::string& url) {
  return {.http = {.method = "GET", .headers = {{"range", "bytes=0-0"}}}, .url = url};
}

// Signs, sends and retries requests. Thread-safe.
class S3Client {
 public:
  static Result<std::unique_ptr<S3Client>> create(const S3Settings& settings);
  S3Client(S3Settings settings, std::unique_ptr<CredentialCache> credentials,
           net::CertificateStore certificates);

  // Returns a successful reply. Among the errors are kFailedPrecondition (412, 416), kNotFound
  // (key or upload), kAborted (a completion that needs a new upload), and kUnavailable once
  // transient errors outlast the retry period.
  Result<S3Response> send_request(S3Request request);

  // Cloudflare R2 completes an upload only if all parts but the last have one size. Such parts are
  // no larger than a buffer, which makes other stores slower: journal/s3-request-size.md.
  bool needs_equal_parts() const { return needs_equal_parts_; }
  void require_equal_parts() { needs_equal_parts_ = true; }

  // Whether a reply has come from MinIO.
  bool is_minio() const { return is_minio_; }

 private:
  Result<S3Response> send_attempt(const S3Request& request, std::chrono::milliseconds timeout);
  // Returns kUnavailable if a reply without Content-Length has only a part of the object or range.
  Status check_body_size(const S3Request& request, const HttpClientResponse& response,
                         std::chrono::milliseconds timeout);
  // Returns kFailedPrecondition if request.url exists, and kNotFound if request.required_url does
  // not.
  Status check_absence(const S3Request& request, std::chrono::milliseconds timeout);
  void wait_for_pacer(const S3Request& request);

  const S3Settings settings_;
  const std::unique_ptr<CredentialCache> credentials_;
  HttpClient http_client_;
  RequestPacer pacer_;
  UploadTimeout upload_timeout_;
  std::atomic<bool> has_received_reply_ = false;
  std::atomic<bool> is_minio_ = false;
  std::atomic<bool> needs_equal_parts_;
};

}  // namespace rangesort::storage
