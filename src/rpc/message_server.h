#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "net/address.h"
#include "net/cluster_secret.h"
#include "net/peer_role.h"
#include "rpc/frame.h"

namespace rangesort::rpc {

// Accepts authenticated sessions and exchanges frames with them on one event thread. All methods
// are thread-safe, never block, and may be called from a callback.
class MessageServer {
 public:
  // Session ids start at 1 and are never reused.
  using SessionId = uint64_t;

  // Called on the event thread, never from inside a method of the server. They must not block.
  // Each authenticated session gets on_open, its frames in order, then exactly one on_close,
  // unless the server is destroyed first.
  struct Callbacks {
    std::function<void(SessionId session_id, net::PeerRole role)> on_open;
    std::function<void(SessionId session_id, std::string payload)> on_frame;
    // `reason` is OK after close_session.
    std::function<void(SessionId session_id, const Status& reason)> on_close;
  };

  // Binds `address` and starts the event thread, which accepts no peer beyond `max_session_count`.
  // Callbacks can run before this function returns. Errors are kInvalidArgument.
  static Result<std::unique_ptr<MessageServer>> start(
      const net::Address& address, const net::ClusterSecret& secret, Callbacks callbacks,
      size_t max_session_count = compute_max_session_count());

  // Returns how much of the open-file limit is left for the state log, input listing and the status
  // page.
  static size_t compute_reserved_descriptor_count();

  // Raises the soft open-file limit to the hard one, and returns how many sessions it allows.
  // Further peers wait in the listen backlog.
  static size_t compute_max_session_count();

  // Writes what the sockets accept of the queued frames, closes all sessions and joins the event
  // thread. Must not run in a callback.
  virtual ~MessageServer() = default;

  // Returns the listening address with its real port.
  virtual net::Address get_address() const = 0;

  // Queues `frame`, or drops it if the session is closed. A session whose queue exceeds
  // kMaxQueuedBytes is closed.
  virtual void send_frame(SessionId session_id, Frame frame) = 0;

  // Stops delivering the session's frames and closes it once its queue is written, or after 5 s.
  virtual void close_session(SessionId session_id) = 0;

  static constexpr size_t kMaxQueuedBytes = size_t{256} << 20;
};

}  // namespace rangesort::rpc
