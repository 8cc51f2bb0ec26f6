#include "net/acceptor.h"

#include <gtest/gtest.h>

#include "base/random_id.h"

namespace rangesort::net {
namespace {

// A connection to a Unix socket is in the listen backlog once connect returns.
TEST(AcceptorTest, OneEventAcceptsAllWaitingPeers) {
  constexpr size_t kPeerCount = 20;
  const ClusterSecret secret = ClusterSecret::create("0123456789abcdef").value();
  Poller poller;
  std::vector<std::unique_ptr<Stream>> accepted_streams;
  Acceptor acceptor(
      poller, secret, [] { return SIZE_MAX; },
      [&](std::unique_ptr<Stream> stream) { accepted_streams.push_back(std::move(stream)); });
  const std::string name = generate_random_id();
  ASSERT_EQ(acceptor.listen_on_unix(name), Status());
  std::vector<std::unique_ptr<Stream>> peers;
  for (size_t index = 0; index < kPeerCount; ++index) {
    peers.push_back(
        connect_unix_stream(make_unix_endpoint(secret.get_tls_context(), name)).value());
    ASSERT_EQ(peers.back()->advance_handshake().status(), Status());
  }
  for (const epoll_event& event : poller.wait_for_events(std::chrono::milliseconds(0))) {
    EXPECT_TRUE(acceptor.handle_event(event.data.u64));
  }
  EXPECT_EQ(accepted_streams.size(), kPeerCount);
}

}  // namespace
}  // namespace rangesort::net
