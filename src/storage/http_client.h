#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/sizes.h"
#include "storage/hedging_policy.h"
#include "storage/http_connection_pool.h"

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
  std::optional<std::chrono::milliseconds> connect_timeout;  // Default: that of the request.
  // For a retry: a load balancer may route a new connection to another server.
  bool needs_new_connection = false;
  // Limits HedgingPolicy's delay for a GET or HEAD.
  HedgingPolicy::Duration max_hedge_delay = HedgingPolicy::Duration::max();
  HedgingPolicy::Duration min_hedge_delay{};  // For a GET that takes far longer than the others.
};

struct HttpClientResponse {
  bool is_success() const { return status_code / 100 == 2; }
  // Returns an empty string if the header is absent.
  std::string get_header(const std::string& name) const;

  unsigned status_code = 0;
  HttpHeaders headers;
  uint64_t body_size_bytes = 0;
  std::string body;  // Incomplete if body_size_bytes exceeds max_body_bytes.
  std::chrono::milliseconds longest_wait{};  // For the server, while sending or receiving.
};

// An HTTP/1.1 client that reuses connections and follows no redirect. Thread-safe.
class HttpClient {
 public:
  // Uses HTTPS unless `certificates` is null.
  explicit HttpClient(net::CertificateStore certificates) : pool_(std::move(certificates)) {}

  // Does not retry `request`, but hedges a GET or HEAD: while it has no first byte, HedgingPolicy
  // may have it sent on further connections, and only the first reply is read. Errors and `timeout`
  // are as in HttpStream. After a transient error or a server error, later requests prefer the
  // other addresses of the host.
  Result<HttpClientResponse> send_request(const net::Address& address, std::string_view target,
                                          const HttpClientRequest& request,
                                          std::chrono::milliseconds timeout);

  bool has_connected() const { return has_connected_; }

 private:
  HttpConnectionPool pool_;
  HedgingPolicy hedging_policy_;
  std::atomic<bool> has_connected_ = false;
};

}  // namespace rangesort::storage
