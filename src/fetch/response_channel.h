#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "fetch/fetch_protocol.h"
#include "net/stream.h"
#include "rpc/frame.h"

namespace rangesort::fetch {

// The holder's end of a fetch connection. One thread reads requests and writes responses, and any
// other can confirm a request meanwhile. Only write_file_range waits for a disk, and it holds no
// lock then. Errors are final.
class ResponseChannel {
 public:
  using Clock = std::chrono::steady_clock;

  // The largest frame of an encrypted stream is one TLS record.
  static constexpr size_t kMaxEncryptedPayloadBytes =
      net::Stream::kMaxRetryBytes - sizeof(FrameHeader);

  explicit ResponseChannel(std::unique_ptr<net::Stream> stream);

  int get_socket() const { return socket_; }
  bool is_encrypted() const { return is_encrypted_; }

  // Returns the next request, or nothing if the caller must wait for POLLIN.
  Result<std::optional<std::string>> read_request();

  // Returns how many of `bytes` it has taken. Overwrites those, and the sizeof(FrameHeader) bytes
  // before them. `file_bytes` announces a write_file_range of that size after all of `bytes`.
  Result<size_t> write_bytes(std::span<std::byte> bytes, size_t file_bytes);

  // Sends an announced range with sendfile(2), and returns the size sent. Returns nothing if the
  // file or the socket failed; write_bytes can continue from there. Requires: !is_encrypted().
  std::optional<size_t> write_file_range(int descriptor, uint64_t offset, size_t size_bytes);

  // Returns whether the socket has accepted everything that write_bytes has taken. If so, the
  // channel is idle until the next request.
  Result<bool> try_finish_response();

  // Returns whether the last response is finished and no request has been read since.
  bool is_idle() const;

  // Gives a keepalive, unless there has been one since `oldest_time` or a frame is open.
  void confirm_request(Clock::time_point oldest_time);

  // Ends the current request with kOverloadedFrame. Requires that nothing has been written.
  void refuse_request();

 private:
  // Writes what the socket accepts, and keeps the rest of the first `required_bytes` in `unsent_`.
  // Returns the number of bytes written or kept.
  Result<size_t> write_or_keep(std::span<const std::byte> bytes, size_t required_bytes,
                               bool has_more) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status write_unsent_bytes() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void write_control_frame(FrameHeader header) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const int socket_;
  const bool is_encrypted_;

  mutable Mutex mutex_;
  const std::unique_ptr<net::Stream> stream_ ABSL_PT_GUARDED_BY(mutex_);
  rpc::FrameReader request_reader_ ABSL_GUARDED_BY(mutex_){kMaxFetchRequestBytes};
  // The next bytes of the stream: at most one TLS record, or else one frame header.
  std::vector<std::byte> unsent_ ABSL_GUARDED_BY(mutex_);
  size_t open_frame_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // Announced, and not yet taken.
  Clock::time_point write_time_ ABSL_GUARDED_BY(mutex_);
  Status write_error_ ABSL_GUARDED_BY(mutex_);
  // A reducer connects only to send a request, and TLS may have buffered it with the handshake.
  bool is_idle_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace rangesort::fetch
