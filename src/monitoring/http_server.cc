#include "monitoring/http_server.h"

#include <algorithm>
#include <chrono>
#include <list>
#include <thread>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/threads.h"
#include "net/socket.h"

namespace rangesort::monitoring {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using namespace std::chrono_literals;
using Tcp = asio::ip::tcp;

constexpr uint32_t kMaxHeaderBytes = 16 * 1024;
constexpr size_t kMaxConnectionCount = 64;
constexpr auto kReadTimeout = 10s;
constexpr auto kWriteTimeout = 30s;
constexpr auto kAcceptRetryDelay = 100ms;

class BeastHttpServer final : public HttpServer {
 public:
  BeastHttpServer(Handler handler, size_t descriptor_count)
      : handler_(std::move(handler)),
        max_connection_count_(std::clamp<size_t>(descriptor_count, 1, kMaxConnectionCount)) {}

  ~BeastHttpServer() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  Status start_listening(const net::Address& address) {
    RS_ASSIGN_OR_RETURN(const std::vector<net::SocketAddress> resolved,
                        net::resolve_address(address));
    RS_ASSIGN_OR_RETURN(FileDescriptor socket, net::open_listening_socket(resolved.front()));
    const bool is_ipv4 = resolved.front().storage.ss_family == AF_INET;
    acceptor_.assign(is_ipv4 ? Tcp::v4() : Tcp::v6(), socket.release());
    address_ = {address.host, acceptor_.local_endpoint().port()};
    asio::co_spawn(context_, accept_connections(), asio::detached);
    thread_ = start_thread<std::thread>([this] { context_.run(); });
    return {};
  }

  net::Address get_address() const override { return address_; }

 private:
  using Connection = std::shared_ptr<beast::tcp_stream>;

  asio::awaitable<void> accept_connections() {
    std::list<std::weak_ptr<beast::tcp_stream>> connections;  // Oldest first.
    while (true) {
      beast::error_code error;
      Tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
        continue;
      }
      // Closing the oldest connection means that idle peers cannot lock out a health check.
      connections.remove_if([](const auto& connection) { return connection.expired(); });
      if (connections.size() == max_connection_count_) {
        connections.front().lock()->close();
        connections.pop_front();
      }
      const auto connection = std::make_shared<beast::tcp_stream>(std::move(socket));
      connections.push_back(connection);
      asio::co_spawn(context_, serve_connection(connection), asio::detached);
    }
  }

  // A timeout, a malformed or oversized request, or a closed socket ends this with an exception.
  asio::awaitable<void> serve_connection(Connection connection) {
    beast::flat_buffer buffer(kMaxHeaderBytes);
    for (bool keep_alive = true; keep_alive;) {
      http::request_parser<http::empty_body> parser;
      parser.header_limit(kMaxHeaderBytes);
      connection->expires_after(kReadTimeout);
      co_await http::async_read_header(*connection, buffer, parser, asio::use_awaitable);
      keep_alive = parser.keep_alive() && parser.is_done();
      http::response<http::string_body> response = make_response(parser.get());
      response.keep_alive(keep_alive);
      connection->expires_after(kWriteTimeout);
      co_await http::async_write(*connection, response, asio::use_awaitable);
    }
  }

  http::response<http::string_body> make_response(const http::request<http::empty_body>& request) {
    const bool is_head = request.method() == http::verb::head;
    HttpResponse result =
        handler_({.method = is_head ? "GET" : std::string(request.method_string()),
                  .path = std::string(request.target().substr(0, request.target().find('?'))),
                  .authorization = std::string(request[http::field::authorization]),
                  .is_from_script = request.count("X-Requested-With") > 0});
    http::response<http::string_body> response;
    response.version(request.version());
    response.result(result.status_code);
    response.set(http::field::content_type, result.content_type);
    for (const auto& [name, value] : result.headers) response.insert(name, value);
    response.content_length(result.body.size());
    if (!is_head) response.body() = std::move(result.body);
    return response;
  }

  const Handler handler_;
  const size_t max_connection_count_;
  asio::io_context context_{1};
  Tcp::acceptor acceptor_{context_};
  net::Address address_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(const net::Address& address,
                                                      size_t descriptor_count, Handler handler) {
  std::string reason;
  try {
    auto server = std::make_unique<BeastHttpServer>(std::move(handler), descriptor_count);
    const Status status = server->start_listening(address);
    if (status.ok()) return server;
    reason = get_message(status);
  } catch (const boost::system::system_error& error) {
    reason = error.code().message();
  }
  return make_error(StatusCode::kInvalidArgument, "cannot listen on --http {}: {}",
                    net::format_address(address), reason);
}

}  // namespace rangesort::monitoring
