#include "fetch/response_channel.h"

#include <absl/cleanup/cleanup.h>
#include <sys/sendfile.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "net/socket.h"

namespace rangesort::fetch {

ResponseChannel::ResponseChannel(std::unique_ptr<net::Stream> stream)
    : socket_(stream->get_socket()),
      is_encrypted_(stream->is_encrypted()),
      stream_(std::move(stream)) {}

Result<std::optional<std::string>> ResponseChannel::read_request() {
  const MutexLock lock(&mutex_);
  RS_RETURN_IF_ERROR(write_error_);
  Result<std::optional<std::string>> request = request_reader_.read_frame(*stream_);
  if (request.ok() && request->has_value()) is_idle_ = false;
  return request;
}

Result<size_t> ResponseChannel::write_or_keep(std::span<const std::byte> bytes,
                                              size_t required_bytes, bool has_more) {
  RS_RETURN_IF_ERROR(write_error_);
  const Result<size_t> size = stream_->write_some(bytes, has_more);
  write_error_ = size.status();
  RS_RETURN_IF_ERROR(write_error_);
  if (*size > 0) write_time_ = Clock::now();
  if (*size >= required_bytes) return *size;
  unsent_.assign(bytes.begin() + *size, bytes.begin() + required_bytes);
  return required_bytes;
}

Status ResponseChannel::write_unsent_bytes() {
  if (unsent_.empty()) return {};
  const std::vector<std::byte> bytes = std::exchange(unsent_, {});
  return write_or_keep(bytes, bytes.size(), false).status();
}

Result<size_t> ResponseChannel::write_bytes(std::span<std::byte> bytes, size_t file_bytes) {
  const MutexLock lock(&mutex_);
  RS_RETURN_IF_ERROR(write_unsent_bytes());
  const bool has_several_records = is_encrypted_ && bytes.size() > kMaxEncryptedPayloadBytes;
  if (has_several_records) net::set_corked(socket_, true);
  const absl::Cleanup uncork = [&] {
    if (has_several_records) net::set_corked(socket_, false);
  };
  size_t offset = 0;
  while (unsent_.empty() && (offset < bytes.size() || (file_bytes > 0 && open_frame_bytes_ == 0))) {
    std::byte* const payload = bytes.data() + offset;
    const size_t remaining_bytes = bytes.size() - offset;
    size_t header_bytes = 0;
    if (open_frame_bytes_ == 0) {
      const FrameHeader header = is_encrypted_
                                     ? std::min(remaining_bytes, kMaxEncryptedPayloadBytes)
                                     : remaining_bytes + file_bytes;
      header_bytes = sizeof header;
      std::memcpy(payload - header_bytes, &header, header_bytes);
      open_frame_bytes_ = header;
    }
    const size_t payload_bytes = std::min(remaining_bytes, open_frame_bytes_);
    const std::span<const std::byte> frame(payload - header_bytes, header_bytes + payload_bytes);
    // An encrypted frame is never left open, since finishing it could have to wait for a disk.
    RS_ASSIGN_OR_RETURN(const size_t size,
                        write_or_keep(frame, is_encrypted_ ? frame.size() : header_bytes,
                                      payload_bytes < remaining_bytes));
    offset += size - header_bytes;
    open_frame_bytes_ -= size - header_bytes;
    if (size < frame.size()) break;
  }
  return offset;
}

std::optional<size_t> ResponseChannel::write_file_range(int descriptor, uint64_t offset,
                                                        size_t size_bytes) {
  {
    const MutexLock lock(&mutex_);
    if (!unsent_.empty()) return 0;
    size_bytes = std::min(size_bytes, open_frame_bytes_);
  }
  // The open frame keeps confirmations out of the socket.
  auto file_offset = static_cast<off_t>(offset);
  const ssize_t size = ::sendfile(socket_, descriptor, &file_offset, size_bytes);
  if (size < 0 && errno == EAGAIN) return 0;
  if (size <= 0) return std::nullopt;
  const MutexLock lock(&mutex_);
  open_frame_bytes_ -= size;
  write_time_ = Clock::now();
  return size;
}

Result<bool> ResponseChannel::try_finish_response() {
  const MutexLock lock(&mutex_);
  RS_RETURN_IF_ERROR(write_unsent_bytes());
  is_idle_ = unsent_.empty();
  return is_idle_;
}

bool ResponseChannel::is_idle() const {
  const MutexLock lock(&mutex_);
  return is_idle_;
}

// The next call of the serving thread returns any error.
void ResponseChannel::write_control_frame(FrameHeader header) {
  write_or_keep(std::as_bytes(std::span(&header, 1)), sizeof header, false).IgnoreError();
}

void ResponseChannel::confirm_request(Clock::time_point oldest_time) {
  const MutexLock lock(&mutex_);
  write_unsent_bytes().IgnoreError();
  if (unsent_.empty() && open_frame_bytes_ == 0 && write_time_ < oldest_time) {
    write_control_frame(kConfirmationFrame);
  }
}

void ResponseChannel::refuse_request() {
  const MutexLock lock(&mutex_);
  write_control_frame(kOverloadedFrame);
}

}  // namespace rangesort::fetch
