#include "rpc/message_server.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "net/tls_stream.h"
#include "proto/job.pb.h"
#include "rpc/message_connection.h"

namespace rangesort::rpc {
namespace {

using namespace std::chrono_literals;
using SessionId = MessageServer::SessionId;

constexpr auto kTimeout = 60s;

proto::JobEvent make_message(std::string text) {
  proto::JobEvent message;
  message.set_message(std::move(text));
  return message;
}

void wait_for_events(int socket, short events) {
  ASSERT_TRUE(net::wait_for_socket(socket, events, std::chrono::steady_clock::now() + kTimeout));
}

// Runs a server that echoes each frame, and closes the session after echoing "close".
class MessageServerTest : public testing::Test {
 protected:
  void SetUp() override { start_server(MessageServer::compute_max_session_count()); }

  void start_server(size_t max_session_count) {
    MessageServer::Callbacks callbacks;
    callbacks.on_open = [this](SessionId session_id, net::PeerRole role) {
      const std::lock_guard lock(mutex_);
      roles_[session_id] = role;
    };
    callbacks.on_frame = [this](SessionId session_id, const std::string& payload) {
      proto::JobEvent message;
      EXPECT_TRUE(message.ParseFromString(payload));
      const Frame frame = make_frame(message);
      server_->send_frame(
          session_id, message.message().starts_with("compress") ? compress_frame(frame) : frame);
      if (message.message() == "close") server_->close_session(session_id);
    };
    callbacks.on_close = [this](SessionId session_id, const Status& reason) {
      const std::lock_guard lock(mutex_);
      EXPECT_TRUE(close_reasons_.emplace(session_id, reason).second);
      closed_.notify_all();
    };
    server_ = MessageServer::start({"127.0.0.1", 0}, secret_, callbacks, max_session_count).value();
  }

  std::unique_ptr<MessageConnection> connect(net::PeerRole role = net::PeerRole::kClient) {
    return MessageConnection::connect(server_->get_address(), secret_, role, kTimeout).value();
  }

  Result<std::unique_ptr<net::Stream>> connect_stream(const net::Preamble& preamble) {
    auto stream = net::connect_tls_stream(net::resolve_address(server_->get_address())->front(),
                                          secret_.get_tls_context(), preamble);
    while (true) {
      RS_ASSIGN_OR_RETURN(const short events, stream.value()->advance_handshake());
      if (events == 0) return stream;
      wait_for_events((*stream)->get_socket(), events);
    }
  }

  static void expect_echo(MessageConnection& connection, const std::string& text) {
    proto::JobEvent reply;
    ASSERT_EQ(connection.send_message(make_message(text)), Status());
    ASSERT_EQ(connection.receive_message(reply, kTimeout), Status());
    EXPECT_TRUE(reply.message() == text);
  }

  Status wait_for_close(SessionId session_id) {
    std::unique_lock lock(mutex_);
    EXPECT_TRUE(closed_.wait_for(lock, kTimeout, [&] { return close_reasons_.count(session_id); }));
    return close_reasons_[session_id];
  }

  std::map<SessionId, net::PeerRole> get_roles() {
    const std::lock_guard lock(mutex_);
    return roles_;
  }

  const net::ClusterSecret secret_ = *net::ClusterSecret::create("0123456789abcdef");
  std::mutex mutex_;
  std::condition_variable closed_;
  std::map<SessionId, net::PeerRole> roles_;
  std::map<SessionId, Status> close_reasons_;
  std::unique_ptr<MessageServer> server_;
};

TEST_F(MessageServerTest, EchoesFramesOfAnySize) {
  const auto connection = connect(net::PeerRole::kWorker);
  for (const size_t size : {0, 1, 16376, 16377, 16378, 100'000, 20'000'000}) {
    expect_echo(*connection, std::string(size, 'x'));
  }
  EXPECT_EQ(get_roles().at(1), net::PeerRole::kWorker);
  EXPECT_EQ(connection->get_local_address().host, "127.0.0.1");
}

TEST_F(MessageServerTest, EchoesCompressedFrames) {
  const auto connection = connect(net::PeerRole::kWorker);
  const std::string repetitive_text = "compress" + std::string(1'000'000, 'x');
  std::string random_text = "compress";
  std::minstd_rand random(1);
  while (random_text.size() < 100'000) random_text += static_cast<char>(random() >> 8);
  EXPECT_LT(compress_frame(make_frame(make_message(repetitive_text)))->size(), 1000U);
  EXPECT_EQ(*compress_frame(make_frame(make_message(random_text))),
            *make_frame(make_message(random_text)));
  for (const std::string& text : {repetitive_text, random_text, std::string("compress")}) {
    expect_echo(*connection, text);
  }
}

TEST_F(MessageServerTest, SendsRepeatedAndAlternatingFrames) {
  const auto connection = connect();
  expect_echo(*connection, "open");
  const std::array texts = {std::string(100'000, 'a'), std::string(100'000, 'b')};
  const std::array frames = {make_frame(make_message(texts[0])),
                             make_frame(make_message(texts[1]))};
  for (const size_t index : {0, 0, 0, 1, 1, 0, 1}) {
    server_->send_frame(1, frames.at(index));
    proto::JobEvent reply;
    ASSERT_EQ(connection->receive_message(reply, kTimeout), Status());
    EXPECT_TRUE(reply.message() == texts.at(index));
  }
}

TEST_F(MessageServerTest, RefusesMalformedCompressedFrames) {
  const std::string frame = *compress_frame(make_frame(make_message(std::string(100'000, 'x'))));
  SessionId session_id = 0;
  for (const size_t offset : {kFrameHeaderBytes, kFrameHeaderBytes + 5}) {
    const auto connection = connect();
    expect_echo(*connection, "open");
    auto damaged_frame = std::make_shared<std::string>(frame);
    (*damaged_frame)[offset] ^= 1;  // The magic number, and then the content size.
    server_->send_frame(++session_id, damaged_frame);
    proto::JobEvent reply;
    EXPECT_EQ(connection->receive_message(reply, kTimeout).code(), StatusCode::kDataLoss);
  }
}

TEST_F(MessageServerTest, KeepsOrderOfConcurrentSenders) {
  constexpr int kMessageCount = 2000;
  const auto connection = connect();
  std::vector<std::jthread> senders;
  for (const char* name : {"a", "b", "c"}) {
    senders.emplace_back([&, name] {
      proto::JobEvent message = make_message(std::string(3000, 'x'));
      message.set_type(name);
      for (int index = 0; index < kMessageCount; ++index) {
        message.set_unix_ms(index);
        ASSERT_EQ(connection->send_message(message), Status());
      }
    });
  }
  std::map<std::string, int64_t> next_indexes;
  for (int count = 0; count < 3 * kMessageCount; ++count) {
    proto::JobEvent reply;
    ASSERT_EQ(connection->receive_message(reply, kTimeout), Status());
    ASSERT_EQ(reply.unix_ms(), next_indexes[reply.type()]++);
  }
}

TEST_F(MessageServerTest, HoldsManySessions) {
  std::vector<std::unique_ptr<MessageConnection>> connections(
      std::min<size_t>(1200, net::raise_open_file_limit() / 3));
  for (auto& connection : connections) connection = connect();
  for (auto& connection : connections) expect_echo(*connection, "hello");
  EXPECT_EQ(get_roles().size(), connections.size());
}

TEST_F(MessageServerTest, WritesQueuedFramesBeforeClosing) {
  const auto connection = connect();
  expect_echo(*connection, "close");
  proto::JobEvent reply;
  EXPECT_EQ(connection->receive_message(reply, kTimeout).code(), StatusCode::kUnavailable);
  EXPECT_EQ(wait_for_close(1), Status());
}

TEST_F(MessageServerTest, ClosesSessionThatDoesNotRead) {
  const auto connection = connect();
  expect_echo(*connection, "hello");
  const proto::JobEvent message = make_message(std::string(1 << 20, 'x'));
  const std::array frames = {make_frame(message),
                             make_frame(message)};  // A repetition would shrink.
  for (int count = 0; count < 400; ++count) server_->send_frame(1, frames.at(count % 2));
  EXPECT_EQ(wait_for_close(1).code(), StatusCode::kResourceExhausted);
  expect_echo(*connect(), "hello");
}

TEST_F(MessageServerTest, ReceiveTimeoutKeepsConnectionAndCloseEndsIt) {
  const auto connection = connect();
  proto::JobEvent reply;
  EXPECT_EQ(connection->receive_message(reply, 1ms).code(), StatusCode::kDeadlineExceeded);
  expect_echo(*connection, "hello");
  const std::jthread closer([&] { connection->close(); });
  EXPECT_EQ(connection->receive_message(reply, kTimeout).code(), StatusCode::kUnavailable);
  EXPECT_EQ(connection->send_message(reply).code(), StatusCode::kUnavailable);
  EXPECT_EQ(wait_for_close(1).code(), StatusCode::kUnavailable);
}

TEST_F(MessageServerTest, RefusesWrongSecret) {
  const auto connection = MessageConnection::connect(
      server_->get_address(), *net::ClusterSecret::create("fedcba9876543210"),
      net::PeerRole::kClient, kTimeout);
  EXPECT_EQ(connection.status().code(), StatusCode::kUnauthenticated) << connection.status();
  EXPECT_TRUE(get_roles().empty());
}

TEST_F(MessageServerTest, IgnoresFinalLineEndingOfSecret) {
  const auto connection = MessageConnection::connect(
      server_->get_address(), *net::ClusterSecret::create("0123456789abcdef\r\n"),
      net::PeerRole::kClient, kTimeout);
  EXPECT_EQ(connection.status(), Status());
}

TEST_F(MessageServerTest, RefusesOtherProtocolVersion) {
  const auto stream = connect_stream({net::PeerRole::kClient, kProtocolVersion + 1});
  EXPECT_EQ(stream.status().code(), StatusCode::kUnimplemented) << stream.status();
  EXPECT_TRUE(get_roles().empty());
}

TEST_F(MessageServerTest, RefusesFrameWithoutHandshake) {
  const FileDescriptor socket =
      net::open_connecting_socket(net::resolve_address(server_->get_address())->front()).value();
  wait_for_events(socket.get(), POLLOUT);
  const Frame frame = make_frame(make_message("hello"));
  ASSERT_EQ(::send(socket.get(), frame->data(), frame->size(), 0), std::ssize(*frame));
  wait_for_events(socket.get(), POLLRDHUP);
  EXPECT_TRUE(get_roles().empty());
}

TEST_F(MessageServerTest, ClosesSessionAfterOversizedFrameHeader) {
  const auto stream = connect_stream({net::PeerRole::kClient}).value();
  const uint32_t header = UINT32_MAX;
  ASSERT_EQ(stream->write_some(std::as_bytes(std::span(&header, 1)), false).value(), 4U);
  EXPECT_EQ(wait_for_close(1).code(), StatusCode::kDataLoss);
}

TEST_F(MessageServerTest, ReportsAddressInUseAndRebindsAfterStop) {
  const net::Address address = server_->get_address();
  const auto connection = connect();
  expect_echo(*connection, "hello");
  EXPECT_EQ(MessageServer::start(address, secret_, {}).status().code(),
            StatusCode::kInvalidArgument);
  server_.reset();
  const auto refused =
      MessageConnection::connect(address, secret_, net::PeerRole::kClient, kTimeout);
  EXPECT_EQ(refused.status().code(), StatusCode::kUnavailable);
  EXPECT_TRUE(get_message(refused.status()).ends_with("connect failed: Connection refused"))
      << refused.status();
  EXPECT_EQ(MessageServer::start(address, secret_, {}).status(), Status());
}

TEST_F(MessageServerTest, KeepsTheSessionLimitAfterALateHandshakeExceedsIt) {
  start_server(/*max_session_count=*/1);
  // Capture a ClientHello, so that the server can be sent only its first byte.
  const auto resolve_address = [](const net::Address& address) {
    return net::resolve_address(address)->front();
  };
  const FileDescriptor listener =
      net::open_listening_socket(resolve_address({"127.0.0.1", 0})).value();
  const auto stream =
      net::connect_tls_stream(resolve_address(net::get_socket_address(listener.get())),
                              secret_.get_tls_context(), {})
          .value();
  const int socket = stream->get_socket();
  wait_for_events(listener.get(), POLLIN);
  ASSERT_EQ(stream->advance_handshake().value(), POLLIN);
  const FileDescriptor receiver(::accept(listener.get(), nullptr, nullptr));
  char hello[4096];
  const ssize_t hello_bytes = ::recv(receiver.get(), hello, sizeof(hello), 0);
  ASSERT_GT(hello_bytes, 1);
  ::dup2(net::open_connecting_socket(resolve_address(server_->get_address())).value().get(),
         socket);
  wait_for_events(socket, POLLOUT);
  ASSERT_EQ(::send(socket, hello, 1, 0), 1);

  const auto connection = connect();
  expect_echo(*connection, "first session");
  ASSERT_EQ(::send(socket, hello + 1, hello_bytes - 1, 0), hello_bytes - 1);
  ASSERT_EQ(net::complete_handshake(*stream, kTimeout), Status());
  const Frame frame = make_frame(make_message("second session"));
  ASSERT_EQ(stream->write_some(std::as_bytes(std::span(*frame)), false).value(), frame->size());
  wait_for_events(socket, POLLIN);

  EXPECT_EQ(
      MessageConnection::connect(server_->get_address(), secret_, net::PeerRole::kClient, 200ms)
          .status()
          .code(),
      StatusCode::kUnavailable);
}

TEST(MessageConnectionTest, TimesOutWhenServerDoesNotAnswer) {
  const FileDescriptor listener =
      net::open_listening_socket(net::resolve_address({"127.0.0.1", 0})->front()).value();
  const auto connection = MessageConnection::connect(
      net::get_socket_address(listener.get()), *net::ClusterSecret::create("0123456789abcdef"),
      net::PeerRole::kClient, 20ms);
  EXPECT_EQ(connection.status().code(), StatusCode::kUnavailable);
}

TEST(MessageConnectionTest, AcceptedConnectionGetsTheExtraHandshakeTime) {
  const FileDescriptor listener =
      net::open_listening_socket(net::resolve_address({"127.0.0.1", 0})->front()).value();
  const auto connection = MessageConnection::connect(
      net::get_socket_address(listener.get()), *net::ClusterSecret::create("0123456789abcdef"),
      net::PeerRole::kWorker, 1000ms, /*extra_handshake_time=*/30ms);
  EXPECT_TRUE(get_message(connection.status()).ends_with("no handshake within timeout_ms=1030"));
}

}  // namespace
}  // namespace rangesort::rpc
