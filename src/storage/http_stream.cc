#include "storage/http_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <cerrno>

#include "net/socket.h"

namespace rangesort::storage {
namespace {

std::string_view get_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  return reason == nullptr ? "unknown TLS error" : reason;
}

Status get_connect_status(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  RS_CHECK(::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size) == 0);
  return error_number == 0 ? Status() : net::make_socket_error(error_number, "connect");
}

}  // namespace

Result<CertificateStore> load_certificate_store(const std::string& bundle_path) {
  CertificateStore store(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  RS_CHECK(store != nullptr && SSL_CTX_set_min_proto_version(store.get(), TLS1_2_VERSION) == 1);
  SSL_CTX_set_verify(store.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_mode(store.get(), SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_CTX_set_read_ahead(store.get(), 1);
  if (bundle_path.empty()) {
    RS_CHECK(SSL_CTX_set_default_verify_paths(store.get()) == 1);
  } else if (SSL_CTX_load_verify_file(store.get(), bundle_path.c_str()) != 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "AWS_CA_BUNDLE={} is not a readable file of PEM certificates", bundle_path);
  }
  return store;
}

template <typename Call>
Result<size_t> HttpStream::run_blocking_call(std::string_view name, short event, const Call& call) {
  while (true) {
    if (session_ != nullptr) ERR_clear_error();
    const ssize_t result = call();
    if (result > 0) return result;
    if (session_ == nullptr) {
      if (result == 0) return 0;
      if (errno != EAGAIN) return net::make_socket_error(errno, name);
    } else {
      const int error = SSL_get_error(session_.get(), static_cast<int>(result));
      if (error == SSL_ERROR_ZERO_RETURN) return 0;
      if (error == SSL_ERROR_SYSCALL) return net::make_socket_error(errno, name);
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) {
        return make_error(StatusCode::kUnavailable, "{} failed: {}", name, get_tls_error());
      }
      event = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    }
    RS_RETURN_IF_ERROR(wait_for_event(event));
  }
}

Result<HttpStream> HttpStream::connect(const net::Address& address,
                                       const CertificateStore& certificates,
                                       std::chrono::milliseconds timeout) {
  RS_ASSIGN_OR_RETURN(const std::vector<net::SocketAddress> candidates,
                      net::resolve_address(address));
  HttpStream stream;
  stream.set_timeout(timeout);
  const auto connect_socket = [&](const net::SocketAddress& candidate) -> Status {
    RS_ASSIGN_OR_RETURN(stream.socket_, net::open_connecting_socket(candidate));
    RS_RETURN_IF_ERROR(stream.wait_for_event(POLLOUT));
    return get_connect_status(stream.socket_.get());
  };
  Status status;
  for (const net::SocketAddress& candidate : candidates) {
    status = connect_socket(candidate);
    if (status.ok()) break;
  }
  RS_RETURN_IF_ERROR(status);
  if (certificates != nullptr) RS_RETURN_IF_ERROR(stream.start_tls(address.host, certificates));
  return stream;
}

Status HttpStream::start_tls(const std::string& host, const CertificateStore& certificates) {
  session_.reset(SSL_new(certificates.get()));
  SSL* session = session_.get();
  RS_CHECK(session != nullptr && SSL_set_fd(session, socket_.get()) == 1);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) != 1 &&
      (SSL_set1_host(session, host.c_str()) != 1 ||
       SSL_set_tlsext_host_name(session, host.c_str()) != 1)) {
    return make_error(StatusCode::kInvalidArgument, "host={} is not a valid TLS name", host);
  }
  const Result<size_t> result =
      run_blocking_call("TLS handshake", POLLIN, [&] { return SSL_connect(session); });
  if (const long code = SSL_get_verify_result(session); code != X509_V_OK) {
    return make_error(StatusCode::kUnauthenticated,
                      "certificate verification failed: {}; AWS_CA_BUNDLE sets the trusted "
                      "authorities",
                      X509_verify_cert_error_string(code));
  }
  if (result.ok() && *result == 0) return net::make_socket_error(ECONNRESET, "TLS handshake");
  return result.status();
}

Status HttpStream::write_fully(std::string_view data) {
  const auto send_data = [&]() -> ssize_t {
    if (session_ == nullptr) return ::send(socket_.get(), data.data(), data.size(), MSG_NOSIGNAL);
    return SSL_write(session_.get(), data.data(), std::min<size_t>(data.size(), INT32_MAX));
  };
  while (!data.empty()) {
    RS_ASSIGN_OR_RETURN(const size_t size_bytes, run_blocking_call("send", POLLOUT, send_data));
    if (size_bytes == 0) return net::make_socket_error(EPIPE, "send");
    data.remove_prefix(size_bytes);
  }
  return {};
}

Result<size_t> HttpStream::read_some(std::span<char> buffer) {
  return run_blocking_call("receive", POLLIN, [&]() -> ssize_t {
    if (session_ == nullptr) return ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    return SSL_read(session_.get(), buffer.data(), std::min<size_t>(buffer.size(), INT32_MAX));
  });
}

bool HttpStream::is_readable() const {
  return net::wait_for_socket(socket_.get(), POLLIN, std::chrono::steady_clock::now());
}

void HttpStream::interrupt() const { ::shutdown(socket_.get(), SHUT_RDWR); }

Status HttpStream::wait_for_event(short event) const {
  if (net::wait_for_socket(socket_.get(), event, std::chrono::steady_clock::now() + timeout_))
    return {};
  return make_error(StatusCode::kUnavailable, "no progress within timeout_ms={}", timeout_.count());
}

}  // namespace rangesort::storage
