#include "net/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <cerrno>

#include "net/socket.h"

namespace rangesort::net {

TlsSocket::TlsSocket(FileDescriptor socket, TlsSession session, bool defers_last_handshake_message)
    : Stream(std::move(socket)),
      session_(std::move(session)),
      defers_last_handshake_message_(defers_last_handshake_message) {
  ++instance_count_;
  static BIO_METHOD* const method = create_socket_method();
  BIO* socket_io = BIO_new(method);
  RS_CHECK(socket_io != nullptr);
  BIO_set_data(socket_io, this);
  BIO_set_init(socket_io, 1);
  SSL_set_bio(session_.get(), socket_io, socket_io);
}

Result<short> TlsSocket::advance_handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  if (result != 1) return get_awaited_events(result, "handshake");
  RS_RETURN_IF_ERROR(finish_handshake());
  SSL_free_buffers(session_.get());
  return 0;
}

Result<size_t> TlsSocket::read_some(std::span<std::byte> buffer) {
  size_t size = 0;
  ERR_clear_error();
  if (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &size) == 1) return size;
  RS_RETURN_IF_ERROR(get_awaited_events(0, "receive").status());
  SSL_free_buffers(session_.get());  // Keeps a buffer that holds part of a record.
  return 0;
}

Result<size_t> TlsSocket::write_some(std::span<const std::byte> bytes, bool has_more) {
  size_t offset = 0;
  ERR_clear_error();
  while (offset < bytes.size()) {
    const size_t record_size = std::min(bytes.size() - offset, kMaxRetryBytes);
    has_more_ = has_more || offset + record_size < bytes.size();
    size_t size = 0;
    if (SSL_write_ex(session_.get(), bytes.data() + offset, record_size, &size) != 1) {
      RS_RETURN_IF_ERROR(get_awaited_events(0, "send").status());
      break;
    }
    offset += size;
  }
  return offset;
}

Status TlsSocket::make_protocol_error(unsigned long error, std::string_view operation) const {
  const char* reason = ERR_reason_error_string(error);
  return make_error(StatusCode::kUnavailable, "TLS {} failed: {}", operation,
                    reason != nullptr ? reason : "unknown reason");
}

// OpenSSL's own socket BIO cannot pass MSG_NOSIGNAL or MSG_MORE.
BIO_METHOD* TlsSocket::create_socket_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "socket");
  RS_CHECK(method != nullptr);
  BIO_meth_set_read(method, read_socket);
  BIO_meth_set_write(method, write_socket);
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

int TlsSocket::read_socket(BIO* socket_io, char* buffer, int capacity) {
  auto* stream = static_cast<TlsSocket*>(BIO_get_data(socket_io));
  BIO_clear_retry_flags(socket_io);
  const ssize_t size = ::recv(stream->get_socket(), buffer, capacity, 0);
  stream->socket_error_ = size < 0 ? errno : 0;
  if (stream->socket_error_ == EAGAIN) BIO_set_retry_read(socket_io);
  if (size > 0 && std::exchange(stream->defers_last_handshake_message_, false)) {
    stream->has_more_ = true;
  }
  return size;
}

int TlsSocket::write_socket(BIO* socket_io, const char* bytes, int byte_count) {
  auto* stream = static_cast<TlsSocket*>(BIO_get_data(socket_io));
  BIO_clear_retry_flags(socket_io);
  const ssize_t size = ::send(stream->get_socket(), bytes, byte_count,
                              MSG_NOSIGNAL | (stream->has_more_ ? MSG_MORE : 0));
  stream->socket_error_ = size < 0 ? errno : 0;
  if (stream->socket_error_ == EAGAIN) BIO_set_retry_write(socket_io);
  return size;
}

Result<short> TlsSocket::get_awaited_events(int result, std::string_view operation) {
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return POLLIN;
    case SSL_ERROR_WANT_WRITE:
      return POLLOUT;
    case SSL_ERROR_ZERO_RETURN:
      return make_end_of_stream_error();
    case SSL_ERROR_SSL:
      return make_protocol_error(ERR_get_error(), operation);
    default:
      if (socket_error_ != 0) {
        return make_socket_error(
            socket_error_,
            SSL_get_state(session_.get()) == TLS_ST_CW_CLNT_HELLO ? "connect" : operation);
      }
      return make_error(StatusCode::kUnavailable, "the peer closed the connection");
  }
}

}  // namespace rangesort::net
