#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "net/stream.h"

namespace rangesort::storage {

Status make_stall_error(std::chrono::milliseconds timeout);

// A blocking TCP or TLS connection to an HTTP server. Errors are kUnavailable, except for a
// rejected certificate (kUnauthenticated). Not thread-safe, except for interrupt_transfers().
class HttpStream {
 public:
  explicit HttpStream(std::unique_ptr<net::Stream> stream) : stream_(std::move(stream)) {}

  // Limits each later wait for the server, not a whole transfer.
  void set_timeout(std::chrono::milliseconds timeout) { timeout_ = timeout; }

  // Returns the longest such wait since the previous call.
  std::chrono::milliseconds take_longest_wait() { return std::exchange(longest_wait_, {}); }

  // Precedes the transfers. Does nothing after its first success.
  Status complete_handshake();

  // With `has_more`, the end of `data` may wait for the next call.
  Status write_fully(std::string_view data, bool has_more = false);

  // Returns 0 at the end of the stream.
  Result<size_t> read_some(std::span<char> buffer);

  // As read_some, if the server has yet to send enough for all of `buffer`. It waits for a large
  // part of that, because a wakeup for each packet costs as much as copying it.
  Result<size_t> read_large_part(std::span<char> buffer);

  // As read_some, but returns nothing instead of waiting.
  Result<std::optional<size_t>> try_read(std::span<char> buffer);

  int get_socket() const { return stream_->get_socket(); }

  // Returns whether the server has sent something or closed the connection.
  bool is_readable() const;

  // Makes current and later transfers fail.
  void interrupt_transfers() const;

 private:
  Status wait_for_event(short event);

  std::unique_ptr<net::Stream> stream_;
  std::chrono::milliseconds timeout_{};
  std::chrono::milliseconds longest_wait_{};
  bool has_completed_handshake_ = false;
};

}  // namespace rangesort::storage
