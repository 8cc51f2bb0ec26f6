#pragma once

#include <chrono>
#include <memory>

#include "base/status.h"
#include "net/address.h"
#include "net/cluster_secret.h"
#include "net/peer_role.h"
#include "rpc/frame.h"

namespace rangesort::rpc {

// A blocking, authenticated connection to a MessageServer. Any thread may send or close; one
// thread at a time may receive.
class MessageConnection {
 public:
  // Errors that a retry can fix are kUnavailable. The others:
  //   kUnauthenticated  the server has a different secret
  //   kUnimplemented    the server has a different kProtocolVersion
  //   kInvalidArgument  ClusterSecret::check_address failed
  // Once the server's host has accepted the connection, the handshake gets `extra_handshake_time`
  // beyond `timeout`.
  static Result<std::unique_ptr<MessageConnection>> connect(
      const net::Address& address, const net::ClusterSecret& secret, net::PeerRole role,
      std::chrono::milliseconds timeout, std::chrono::milliseconds extra_handshake_time = {});

  virtual ~MessageConnection() = default;

  // Writes one frame. Returns kUnavailable, and closes the connection, if it is broken or accepts
  // no byte for 30 s.
  virtual Status send_message(const google::protobuf::MessageLite& message) = 0;

  // Reads one frame into `message`. Returns kDeadlineExceeded if no byte arrives for `timeout`;
  // the connection stays usable and keeps a partial frame. Any other error is final:
  // kUnavailable (closed or broken) or kDataLoss (malformed frame).
  virtual Status receive_message(google::protobuf::MessageLite& message,
                                 std::chrono::milliseconds timeout) = 0;

  // Makes current and later sends and receives return kUnavailable.
  virtual void close() = 0;

  // Returns the numeric address through which this host reaches the server.
  virtual net::Address get_local_address() const = 0;
};

}  // namespace rangesort::rpc
