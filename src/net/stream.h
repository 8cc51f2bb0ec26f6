#pragma once

#include <chrono>
#include <cstddef>
#include <span>
#include <utility>

#include "base/file_descriptor.h"
#include "base/status.h"
#include "net/peer_role.h"

namespace rangesort::net {

// A non-blocking byte stream. It owns no buffer while it is idle. Every error is
// final, and is kUnavailable unless stated otherwise. Not thread-safe.
class Stream {
 public:
  virtual ~Stream() = default;

  // Continues the handshake. Returns the poll(2) events to wait for, or 0 once the peer is
  // authenticated; only then may the stream be read and written. On the connecting side a wrong
  // secret is kUnauthenticated and a different protocol version is kUnimplemented.
  virtual Result<short> advance_handshake() = 0;

  // Returns the role of the connecting side. Requires a completed handshake.
  virtual PeerRole get_role() const { return PeerRole::kClient; }

  // On the accepting side, returns whether the unfinished handshake has already shown that the peer
  // belongs to the cluster. Only a completed handshake authenticates it.
  virtual bool is_peer_known() const { return false; }

  // Returns the number of bytes read, or 0 if the caller must wait for POLLIN. The end of the
  // stream is an error, and so are bytes that were changed in transit (kDataLoss).
  // Requires: `buffer` is not empty.
  virtual Result<size_t> read_some(std::span<std::byte> buffer) = 0;

  // Returns the number of bytes written. If that is not all, the caller waits for POLLOUT, and
  // its next call must start with the first kMaxRetryBytes of the remainder (or all of it), which
  // may have moved. With `has_more`, a partial packet can wait for the next call.
  virtual Result<size_t> write_some(std::span<const std::byte> bytes, bool has_more) = 0;
  static constexpr size_t kMaxRetryBytes = 16384;

  // Returns false if bytes pass through the socket unchanged, so that sendfile(2) can write them.
  virtual bool is_encrypted() const = 0;

  int get_socket() const { return socket_.get(); }

 protected:
  explicit Stream(FileDescriptor socket) : socket_(std::move(socket)) {}

 private:
  FileDescriptor socket_;
};

// The error of read_some after an orderly end. TLS without its closing alert has another error.
Status make_end_of_stream_error();
bool is_end_of_stream(const Status& status);

// Calls advance_handshake until it is complete, and blocks in between.
Status complete_handshake(Stream& stream, std::chrono::milliseconds timeout);

}  // namespace rangesort::net
