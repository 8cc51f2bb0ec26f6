#include "net/plain_stream.h"

#include <cerrno>

#include "net/socket.h"

namespace rangesort::net {
namespace {

Result<size_t> convert_transfer_result(ssize_t size, std::string_view operation) {
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return make_socket_error(errno, operation);
}

}  // namespace

Result<size_t> PlainStream::read_some(std::span<std::byte> buffer) {
  const ssize_t size = ::recv(get_socket(), buffer.data(), buffer.size(), 0);
  if (size == 0) return make_end_of_stream_error();
  return convert_transfer_result(size, "receive");
}

Result<size_t> PlainStream::write_some(std::span<const std::byte> bytes, bool /*has_more*/) {
  return convert_transfer_result(::send(get_socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL),
                                 "send");
}

}  // namespace rangesort::net
