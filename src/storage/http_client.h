#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/sizes.h"
#include "storage/http_stream.h"

namespace rangesort::storage {

using HttpHeaders = std::map<std::string, std::string>;  // Names are in lower case.

inline constexpr uint64_t kDefaultMaxBodyBytes = 8 * kMiB;

// What a request sends, and how its reply is received.
struct HttpClientRequest {
  std::string_view method;
  HttpHeaders headers;
  std::string_view body;
  // If set, writes streamed_body_bytes in place of `body`, once for each attempt.
  std::function<Status(HttpStream&)> stream_body;
  uint64_t streamed_body_bytes = 0;
  // Receives, instead of HttpClientResponse::body, a successful reply's body of exactly this size.
  std::span<char> response_buffer;
  uint64_t max_body_bytes = kDefaultMaxBodyBytes;  // Of HttpClientResponse::body.
  std::stop_token stop_token;
};

struct HttpClientResponse {
  bool is_success() const { return status_code / 100 == 2; }
  // Returns an empty string if the header is absent.
  std::string get_header(const std::string& name) const;

  unsigned status_code = 0;
  HttpHeaders headers;
  uint64_t body_size_bytes = 0;
  std::string body;  // Incomplete if body_size_bytes exceeds max_body_bytes.
};

// An HTTP/1.1 client that reuses connections and follows no redirect. Thread-safe.
class HttpClient {
 public:
  // Uses HTTPS unless `certificates` is null.
  explicit HttpClient(CertificateStore certificates) : certificates_(std::move(certificates)) {}

  // Sends `request` once. Errors and `timeout` are as in HttpStream.
  Result<HttpClientResponse> send_request(const net::Address& address, std::string_view target,
                                          const HttpClientRequest& request,
                                          std::chrono::milliseconds timeout);

 private:
  struct IdleConnection {
    net::Address address;
    HttpStream stream;
    std::chrono::steady_clock::time_point expiry_time;
  };

  Result<HttpStream> acquire_stream(const net::Address& address, std::chrono::milliseconds timeout);
  void release_stream(const net::Address& address, HttpStream stream);

  CertificateStore certificates_;
  std::mutex mutex_;
  std::list<IdleConnection> idle_connections_;  // Newest first.
};

}  // namespace rangesort::storage
