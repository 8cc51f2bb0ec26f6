#include "storage/http_client.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <list>

#include "base/threads.h"

namespace rangesort::storage {
namespace {

namespace http = boost::beast::http;
using Clock = std::chrono::steady_clock;

constexpr size_t kReadBytes = 16 * kKiB;
constexpr size_t kMaxHeaderBytes = 64 * kKiB;
// Such a body is sent in one write with its header, so that a pause of this process cannot separate
// them: MinIO locks the key from the header on, which for a log segment blocks a standby's
// takeover.
constexpr size_t kMaxJoinedBodyBytes = 1024 * kKiB;
// Each proxy on the path may add one. Without a bound, they could postpone the timeout forever.
constexpr int kMaxInterimReplyCount = 16;
// MinIO marks a lost host as offline only when a request outlasts a connection attempt of 10 s, and
// each read waits that long until then. So the other requests of a read that has stalled for
// kMinLingerWait stay open for up to kLingerTimeout. See journal/lost-store-server.md.
constexpr std::chrono::seconds kMinLingerWait{8};
constexpr std::chrono::seconds kLingerTimeout{12};
// Of one read. With the shortest stall interval, each hedge outlasts kLingerTimeout.
constexpr size_t kMaxOpenRequestCount = 8;

Status make_reply_error(std::string_view reason) {
  return make_error(StatusCode::kUnavailable, "invalid HTTP reply: {}", reason);
}

Status make_truncation_error() { return make_reply_error("the connection closed before its end"); }

class ResponseReader {
 public:
  ResponseReader(HttpStream& stream, const HttpClientRequest& request)
      : stream_(stream), request_(request) {}

  // Returns whether a byte has arrived or the connection has ended. A readable socket does not show
  // that, because TLS sends messages of its own.
  bool has_reply_started() {
    if (input_.size() > 0 || !read_status_.ok()) return true;
    const Result<std::optional<size_t>> size_bytes = stream_.try_read(prepare_input());
    read_status_ = size_bytes.status();
    if (!size_bytes.ok()) return true;
    input_.commit(size_bytes->value_or(0));
    return size_bytes->has_value();
  }

  Result<HttpClientResponse> read_response() {
    RS_RETURN_IF_ERROR(read_status_);
    RS_RETURN_IF_ERROR(read_final_header());
    HttpClientResponse response{.status_code = parser_->get().result_int()};
    for (const auto& field : parser_->get()) {
      response.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
    }
    const std::span<char> buffer = request_.response_buffer;
    if (parser_->is_done()) return response;
    if (!response.is_success() || buffer.empty()) {
      RS_RETURN_IF_ERROR(read_into_string(response));
    } else if (!parser_->content_length()) {
      RS_ASSIGN_OR_RETURN(response.body_size_bytes, parse_body(buffer));
      char excess = 0;
      RS_ASSIGN_OR_RETURN(const size_t excess_bytes, parse_body({&excess, 1}));
      response.body_size_bytes += excess_bytes;
    } else {
      response.body_size_bytes = *parser_->content_length();
      if (response.body_size_bytes == buffer.size()) RS_RETURN_IF_ERROR(read_directly(buffer));
    }
    return response;
  }

  bool is_stream_reusable() const {
    return (parser_->is_done() || has_read_directly_) && parser_->keep_alive() &&
           input_.size() == 0;
  }

 private:
  std::span<char> prepare_input() {
    return {static_cast<char*>(input_.prepare(kReadBytes).data()), kReadBytes};
  }

  // Skips interim replies, such as the 100 Continue that some proxies send unasked.
  Status read_final_header() {
    for (int reply_count = 0; reply_count <= kMaxInterimReplyCount; ++reply_count) {
      parser_.emplace();
      parser_->header_limit(kMaxHeaderBytes);
      parser_->body_limit(UINT64_MAX);
      parser_->skip(request_.method == "HEAD");
      while (!parser_->is_header_done()) RS_RETURN_IF_ERROR(parse_input());
      if (parser_->get().result_int() / 100 != 1) return {};
    }
    return make_reply_error("too many interim replies");
  }

  // Passes buffered input to the parser, and reads more if the parser needs it.
  Status parse_input() {
    boost::system::error_code error = http::error::need_more;
    if (input_.size() > 0) input_.consume(parser_->put(input_.data(), error));
    if (!error || error == http::error::need_buffer) return {};
    if (error != http::error::need_more) return make_reply_error(error.message());
    if (input_.size() > kMaxHeaderBytes) return make_reply_error("a chunk header is too long");
    RS_ASSIGN_OR_RETURN(const size_t size_bytes, stream_.read_some(prepare_input()));
    input_.commit(size_bytes);
    if (size_bytes > 0) return {};
    if (parser_->is_header_done()) parser_->put_eof(error);
    return error ? make_truncation_error() : Status();
  }

  // Returns the size read, which is less than that of `buffer` only at the end of the body.
  Result<size_t> parse_body(std::span<char> buffer) {
    http::buffer_body::value_type& body = parser_->get().body();
    body.data = buffer.data();
    body.size = buffer.size();
    while (body.size > 0 && !parser_->is_done()) RS_RETURN_IF_ERROR(parse_input());
    return buffer.size() - body.size;
  }

  Status read_into_string(HttpClientResponse& response) {
    response.body_size_bytes = parser_->content_length().value_or(0);
    std::string& body = response.body;
    while (!parser_->is_done() && response.body_size_bytes <= request_.max_body_bytes) {
      const size_t offset = body.size();
      body.resize(offset + kReadBytes);
      RS_ASSIGN_OR_RETURN(const size_t size_bytes, parse_body(std::span(body).subspan(offset)));
      body.resize(offset + size_bytes);
      response.body_size_bytes = body.size();
    }
    return {};
  }

  // Bypasses the parser, which would copy the body.
  Status read_directly(std::span<char> buffer) {
    size_t offset = std::min(input_.size(), buffer.size());
    std::copy_n(static_cast<const char*>(input_.data().data()), offset, buffer.data());
    input_.consume(offset);
    while (offset < buffer.size()) {
      RS_ASSIGN_OR_RETURN(const size_t size_bytes, stream_.read_large_part(buffer.subspan(offset)));
      if (size_bytes == 0) return make_truncation_error();
      offset += size_bytes;
    }
    has_read_directly_ = true;
    return {};
  }

  HttpStream& stream_;
  const HttpClientRequest& request_;
  boost::beast::flat_buffer input_;
  std::optional<http::response_parser<http::buffer_body>> parser_;  // Serves one reply.
  bool has_read_directly_ = false;
  Status read_status_;  // Of has_reply_started().
};

Status write_request(HttpStream& stream, std::string_view target,
                     const HttpClientRequest& request) {
  std::string header = fmt::format("{} {} HTTP/1.1\r\n", request.method, target);
  for (const auto& [name, value] : request.headers) {
    if (std::ranges::any_of(value, absl::ascii_iscntrl)) {
      return make_error(StatusCode::kInvalidArgument, "header={} has a control character", name);
    }
    header += fmt::format("{}: {}\r\n", name, value);
  }
  if (request.method == "PUT" || request.method == "POST") {
    header +=
        fmt::format("content-length: {}\r\n", request.body.size() + request.streamed_body_bytes);
  }
  header += "\r\n";
  if (!request.stream_body && request.body.size() <= kMaxJoinedBodyBytes) {
    return stream.write_fully(header.append(request.body));
  }
  RS_RETURN_IF_ERROR(stream.write_fully(header));
  return request.stream_body ? request.stream_body(stream) : stream.write_fully(request.body);
}

// One request and its reply on one connection, which is closed unless it returns to the pool.
class Exchange {
 public:
  Exchange(HttpConnectionPool& pool, HttpConnection connection, const HttpClientRequest& request)
      : pool_(pool),
        connection_(std::move(connection)),
        request_(request),
        reader_(connection_.stream, request),
        stop_callback_(std::in_place, request.stop_token,
                       [this] { connection_.stream.interrupt_transfers(); }) {}

  // finish() returns any error.
  void send_request(std::string_view target, std::chrono::milliseconds timeout) {
    HttpStream& stream = connection_.stream;
    stream.set_timeout(timeout);
    write_status_ = stream.complete_handshake();
    if (!write_status_.ok()) return;
    write_status_ = write_request(stream, target, request_);
    // A server may refuse a request and close the connection without reading the body.
    expects_reply_ =
        write_status_.ok() || (absl::IsUnavailable(write_status_) && stream.is_readable());
  }

  bool is_waiting() { return write_status_.ok() && !reader_.has_reply_started(); }
  const HttpConnection& get_connection() const { return connection_; }

  Result<HttpClientResponse> finish(std::chrono::milliseconds timeout) {
    connection_.stream.set_timeout(timeout);
    Result<HttpClientResponse> response = read_response();
    stop_callback_.reset();
    if (absl::IsUnavailable(response.status())) {
      pool_.record_failure(connection_.peer);
    } else if (response.ok() && response->status_code >= 500) {
      // The server answers, so its other connections cause no stall.
      pool_.demote_peer(connection_.peer);
    } else if (response.ok() && reader_.is_stream_reusable() &&
               (response->is_success() || (request_.body.empty() && !request_.stream_body))) {
      pool_.add_idle_connection(std::move(connection_));
    }
    return response;
  }

 private:
  Result<HttpClientResponse> read_response() {
    if (!expects_reply_) return write_status_;
    Result<HttpClientResponse> response = reader_.read_response();
    if (!write_status_.ok() && (!response.ok() || response->is_success())) return write_status_;
    if (response.ok()) response->longest_wait = connection_.stream.take_longest_wait();
    return response;
  }

  HttpConnectionPool& pool_;
  HttpConnection connection_;
  const HttpClientRequest& request_;
  ResponseReader reader_;
  std::optional<std::stop_callback<std::function<void()>>> stop_callback_;
  Status write_status_;
  bool expects_reply_ = false;
};

using Exchanges = std::list<Exchange>;

// Returns the oldest exchange that no longer waits, or the end at `deadline`.
Exchanges::iterator wait_for_reply(Exchanges& exchanges, Clock::time_point deadline) {
  while (true) {
    const auto remaining = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    std::vector<pollfd> sockets;
    for (auto exchange = exchanges.begin(); exchange != exchanges.end(); ++exchange) {
      if (!exchange->is_waiting()) return exchange;
      sockets.push_back({.fd = exchange->get_connection().stream.get_socket(), .events = POLLIN});
    }
    if (remaining.count() <= 0) return exchanges.end();
    ::poll(sockets.data(), sockets.size(), static_cast<int>(remaining.count()));
  }
}

// Keeps each connection open in the background, until its reply starts or kLingerTimeout ends.
void linger_exchanges(const Exchanges& exchanges) {
  if (exchanges.empty()) return;
  // The duplicates let the thread do without TLS state, which the process's exit may destroy.
  auto descriptors = std::make_shared<std::vector<FileDescriptor>>();
  for (const Exchange& exchange : exchanges) {
    FileDescriptor descriptor(
        ::fcntl(exchange.get_connection().stream.get_socket(), F_DUPFD_CLOEXEC, 0));
    if (descriptor.is_open()) descriptors->push_back(std::move(descriptor));
  }
  start_thread<std::thread>([descriptors, deadline = Clock::now() + kLingerTimeout] {
    for (FileDescriptor& descriptor : *descriptors) {
      net::wait_for_socket(descriptor.get(), POLLIN, deadline);
      descriptor = FileDescriptor();
    }
  }).detach();
}

// The server may yet answer another request for the same read.
bool is_transient_failure(const Result<HttpClientResponse>& response) {
  return !response.ok() || response->status_code >= 500 || response->status_code == 429;
}

}  // namespace

std::string HttpClientResponse::get_header(const std::string& name) const {
  const auto entry = headers.find(name);
  return entry == headers.end() ? "" : entry->second;
}

Result<HttpClientResponse> HttpClient::send_request(const net::Address& address,
                                                    std::string_view target,
                                                    const HttpClientRequest& request,
                                                    std::chrono::milliseconds timeout) {
  std::optional<HttpConnection> connection;
  if (!request.needs_new_connection) connection = pool_.take_idle_connection(address);
  if (!connection) {
    RS_ASSIGN_OR_RETURN(connection,
                        pool_.open_connection(address, request.connect_timeout.value_or(timeout),
                                              request.stop_token));
    has_connected_ = true;
  }
  Exchanges exchanges;
  exchanges.emplace_back(pool_, *std::move(connection), request).send_request(target, timeout);
  if (request.method != "GET" && request.method != "HEAD") return exchanges.front().finish(timeout);

  const Clock::time_point start_time = Clock::now();
  const Clock::time_point deadline = start_time + timeout;
  const auto delay = std::chrono::ceil<std::chrono::milliseconds>(std::min(
      std::max(hedging_policy_.get_delay(), request.min_hedge_delay), request.max_hedge_delay));
  const auto stall_interval = std::chrono::ceil<std::chrono::milliseconds>(
      std::max(hedging_policy_.get_stall_interval(), request.min_hedge_delay));
  Clock::time_point last_request_time = start_time;
  for (size_t request_count = 1;;) {
    const std::chrono::milliseconds wait = std::min(delay, stall_interval);
    const auto exchange = wait_for_reply(exchanges, std::min(Clock::now() + wait, deadline));
    const Clock::time_point now = Clock::now();
    if (exchange != exchanges.end()) {
      const auto latency = std::chrono::ceil<std::chrono::milliseconds>(now - start_time);
      Result<HttpClientResponse> response = exchange->finish(timeout);
      exchanges.erase(exchange);
      if (response.ok()) response->longest_wait = std::max(response->longest_wait, latency);
      if (is_transient_failure(response)) {
        if (exchanges.empty()) return response;
        continue;
      }
      hedging_policy_.record_latency(latency);
      if (latency >= kMinLingerWait) linger_exchanges(exchanges);
      return response;
    }
    if (now >= deadline) {
      pool_.record_failure(exchanges.front().get_connection().peer);
      if (timeout >= kMinLingerWait) linger_exchanges(exchanges);
      return make_stall_error(timeout);
    }
    const Clock::duration silence = now - last_request_time;
    if (!(silence >= delay && request_count < HedgingPolicy::kMaxRequestCount &&
          hedging_policy_.try_start_hedge()) &&
        !(silence >= stall_interval && hedging_policy_.try_start_stall_hedge(now))) {
      continue;
    }
    ++request_count;
    last_request_time = now;
    pool_.demote_peer(exchanges.back().get_connection().peer);
    // The first request stays, since a store that is only slow answers it first.
    if (exchanges.size() == kMaxOpenRequestCount) exchanges.erase(std::next(exchanges.begin()));
    // No reply is read meanwhile, so this gets a short timeout.
    Result<HttpConnection> hedge = pool_.open_connection(address, wait, request.stop_token);
    if (hedge.ok()) {
      exchanges.emplace_back(pool_, *std::move(hedge), request).send_request(target, wait);
    }
  }
}

}  // namespace rangesort::storage
