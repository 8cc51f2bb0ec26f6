#include "client/coordinator_client.h"

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <list>

#include "base/random_id.h"
#include "rpc/message_server.h"

namespace rangesort::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

proto::ClientReply make_reply(const std::string& notice, bool may_be_stale = false) {
  proto::ClientReply reply;
  reply.add_notices(notice);
  reply.set_may_be_stale(may_be_stale);
  return reply;
}

proto::ClientReply make_error_reply(StatusCode code, const std::string& message) {
  proto::ClientReply reply;
  reply.set_error_code(static_cast<int32_t>(code));
  reply.set_error_message(message);
  return reply;
}

class CoordinatorClientTest : public testing::Test {
 protected:
  static constexpr std::string_view kSecret = "0123456789abcdef";

  CoordinatorClientTest() { std::ofstream(options_.secret_file) << kSecret; }
  ~CoordinatorClientTest() override { std::remove(options_.secret_file.c_str()); }

  // Appends a coordinator that answers with `reply`. Without one, it stops the client instead.
  void add_coordinator(const std::optional<proto::ClientReply>& reply) {
    const auto server = std::make_shared<std::atomic<rpc::MessageServer*>>();
    const auto answer_request = [=, this](rpc::MessageServer::SessionId session_id,
                                          const std::string&) {
      if (!reply) return stop_.request_stop(absl::CancelledError("stopped"));
      server->load()->send_frame(session_id, rpc::make_frame(*reply));
    };
    const auto ignore_event = [](const auto&...) {};
    servers_.push_back(rpc::MessageServer::start({"127.0.0.1", 0},
                                                 net::ClusterSecret::create(kSecret).value(),
                                                 {ignore_event, answer_request, ignore_event})
                           .value());
    *server = servers_.back().get();
    if (servers_.size() > 1) options_.coordinator_addresses += ',';
    options_.coordinator_addresses += net::format_address(servers_.back()->get_address());
  }

  Result<proto::ClientReply> send_request(bool warns_of_outage = false) {
    return CoordinatorClient::create(options_, stop_).value().send_request({}, warns_of_outage);
  }

  ClientOptions options_{.secret_file = testing::TempDir() + generate_random_id(),
                         .connect_timeout = std::nullopt};
  StopSource stop_;
  std::list<std::unique_ptr<rpc::MessageServer>> servers_;
};

TEST_F(CoordinatorClientTest, PrefersTheLeaderToAStandbyAndToAStaleReply) {
  add_coordinator(make_error_reply(StatusCode::kUnavailable, "standby"));
  add_coordinator(make_reply("stale", /*may_be_stale=*/true));
  EXPECT_THAT(send_request().value().notices(), ElementsAre("stale"));
  add_coordinator(make_reply("leader"));
  EXPECT_THAT(send_request().value().notices(), ElementsAre("leader"));
}

TEST_F(CoordinatorClientTest, DoesNotRetryAPermanentError) {
  add_coordinator(make_error_reply(StatusCode::kNotFound, "unknown job"));
  const Status status = send_request().status();
  EXPECT_EQ(status.code(), StatusCode::kNotFound);
  EXPECT_EQ(get_message(status), "unknown job");
}

TEST_F(CoordinatorClientTest, WarnsOfAnOutageOnceAndOnlyOnRequest) {
  add_coordinator(make_error_reply(StatusCode::kUnavailable, "standby"));
  std::vector<std::string> warnings;
  options_.on_warning = [&](const std::string& warning) { warnings.push_back(warning); };
  options_.connect_timeout = std::chrono::milliseconds(20);
  for (const bool warns_of_outage : {false, true}) {
    EXPECT_EQ(send_request(warns_of_outage).status().code(), StatusCode::kUnavailable);
    EXPECT_EQ(warnings.size(), warns_of_outage ? 1 : 0);
  }
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("no coordinator is available")));
}

TEST_F(CoordinatorClientTest, StopRequestEndsTheWaitForAReply) {
  add_coordinator(std::nullopt);
  EXPECT_EQ(send_request().status(), absl::CancelledError("stopped"));
}

}  // namespace
}  // namespace rangesort::client
