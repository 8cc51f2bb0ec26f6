#include "fetch/overload_responder.h"

#include "proto/fetch_timeouts.h"

namespace rangesort::fetch {
namespace {

// With their handshakes, these take up to 1 MiB.
constexpr size_t kMaxConnectionCount = 16;

}  // namespace

void OverloadResponder::record_backlog(bool has_waiting_peer, Clock::time_point now) {
  if (!has_waiting_peer) {
    backlog_start_time_.reset();
  } else if (!backlog_start_time_) {
    backlog_start_time_ = now;
  }
  is_refusing_ = backlog_start_time_ &&
                 now - *backlog_start_time_ >= proto::kFetchTimeouts.confirmation_interval;
  std::erase_if(connections_, [&](const auto& entry) { return entry.second.expiry_time < now; });
}

size_t OverloadResponder::get_capacity() const {
  return is_refusing_ ? kMaxConnectionCount - std::min(kMaxConnectionCount, connections_.size())
                      : 0;
}

void OverloadResponder::add_stream(std::unique_ptr<net::Stream> stream) {
  const uint64_t token = next_token_++;
  poller_.modify_socket(stream->get_socket(), token, EPOLLIN);
  connections_[token] = {std::make_unique<ResponseChannel>(std::move(stream)),
                         Clock::now() + proto::kFetchTimeouts.failover_timeout};
  handle_event(token);  // The handshake may have buffered the request.
}

// The request is read first: closing a socket with unread bytes resets the connection.
void OverloadResponder::handle_event(uint64_t token) {
  const auto entry = connections_.find(token);
  if (entry == connections_.end()) return;
  const Result<std::optional<std::string>> request = entry->second.channel->read_request();
  if (request.ok() && !request->has_value()) return;
  if (request.ok()) entry->second.channel->refuse_request();
  connections_.erase(entry);
}

}  // namespace rangesort::fetch
