#include "storage/http_stream.h"

#include <poll.h>

#include <algorithm>

#include "net/socket.h"

namespace rangesort::storage {

Status HttpStream::complete_handshake() {
  if (has_completed_handshake_) return {};
  Status status = net::complete_handshake(*stream_, timeout_);
  has_completed_handshake_ = status.ok();
  if (!absl::IsUnauthenticated(status)) return status;
  return make_error(status.code(), "{}; AWS_CA_BUNDLE sets the trusted authorities",
                    get_message(status));
}

Status HttpStream::write_fully(std::string_view data) {
  while (!data.empty()) {
    RS_ASSIGN_OR_RETURN(const size_t size_bytes,
                        stream_->write_some(std::as_bytes(std::span(data)), /*has_more=*/false));
    data.remove_prefix(size_bytes);
    if (!data.empty()) RS_RETURN_IF_ERROR(wait_for_event(POLLOUT));
  }
  return {};
}

Result<size_t> HttpStream::read_some(std::span<char> buffer) {
  while (true) {
    Result<size_t> size_bytes = stream_->read_some(std::as_writable_bytes(buffer));
    if (!size_bytes.ok() && net::is_end_of_stream(size_bytes.status())) return 0;
    if (!size_bytes.ok() || *size_bytes > 0) return size_bytes;
    RS_RETURN_IF_ERROR(wait_for_event(POLLIN));
  }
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
  return make_error(StatusCode::kUnavailable, "no progress within timeout_ms={}", timeout_.count());
}

}  // namespace rangesort::storage
