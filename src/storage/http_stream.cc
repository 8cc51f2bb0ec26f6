#include "storage/http_stream.h"

#include <poll.h>

#include <algorithm>

#include "net/socket.h"

namespace rangesort::storage {
namespace {

constexpr size_t kLargePartBytes = size_t{256} * 1024;
// A slower server is read as its bytes arrive, so that its progress is seen.
constexpr std::chrono::milliseconds kLargePartTimeout{20};

void set_min_readable_bytes(int socket, int size_bytes) {
  ::setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &size_bytes, sizeof size_bytes);
}

}  // namespace

Status make_stall_error(std::chrono::milliseconds timeout) {
  return make_error(StatusCode::kUnavailable, "no progress within timeout_ms={}", timeout.count());
}

Status HttpStream::complete_handshake() {
  if (has_completed_handshake_) return {};
  Status status = net::complete_handshake(*stream_, timeout_);
  has_completed_handshake_ = status.ok();
  if (!absl::IsUnauthenticated(status)) return status;
  return make_error(status.code(), "{}; AWS_CA_BUNDLE sets the trusted authorities",
                    get_message(status));
}

Status HttpStream::write_fully(std::string_view data, bool has_more) {
  while (!data.empty()) {
    RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                        stream_->write_some(std::as_bytes(std::span(data)), has_more));
    data.remove_prefix(size_bytes);
    if (!data.empty()) RS_RETURN_IF_ERROR(wait_for_event(POLLOUT));
  }
  return {};
}

Result<std::optional<size_t>> HttpStream::try_read(std::span<char> buffer) {
  const Result<size_t> size_bytes = stream_->read_some(std::as_writable_bytes(buffer));
  if (!size_bytes.ok() && net::is_end_of_stream(size_bytes.status())) return 0;
  RS_RETURN_IF_ERROR(size_bytes.status());
  return *size_bytes > 0 ? std::optional(*size_bytes) : std::nullopt;
}

Result<size_t> HttpStream::read_some(std::span<char> buffer) {
  while (true) {
    RS_ASSIGN_OR_RETURN(const std::optional<size_t> size_bytes, try_read(buffer));
    if (size_bytes) return *size_bytes;
    RS_RETURN_IF_ERROR(wait_for_event(POLLIN));
  }
}

Result<size_t> HttpStream::read_large_part(std::span<char> buffer) {
  RS_ASSIGN_OR_RETURN(const std::optional<size_t> size_bytes, try_read(buffer));
  if (size_bytes) return *size_bytes;
  // TLS may already hold a part of the next bytes.
  if (buffer.size() >= 2 * kLargePartBytes) {
    const int socket = stream_->get_socket();
    set_min_readable_bytes(socket, kLargePartBytes);
    net::wait_for_socket(socket, POLLIN, std::chrono::steady_clock::now() + kLargePartTimeout);
    set_min_readable_bytes(socket, 1);
  }
  return read_some(buffer);
}

bool HttpStream::is_readable() const {
  return net::wait_for_socket(stream_->get_socket(), POLLIN, std::chrono::steady_clock::now());
}

void HttpStream::interrupt_transfers() const { ::shutdown(stream_->get_socket(), SHUT_RDWR); }

Status HttpStream::wait_for_event(short event) {
  const auto start_time = std::chrono::steady_clock::now();
  const bool is_ready = net::wait_for_socket(stream_->get_socket(), event, start_time + timeout_);
  longest_wait_ = std::max(longest_wait_, std::chrono::round<std::chrono::milliseconds>(
                                              std::chrono::steady_clock::now() - start_time));
  if (is_ready) return {};
  return make_stall_error(timeout_);
}

}  // namespace rangesort::storage
