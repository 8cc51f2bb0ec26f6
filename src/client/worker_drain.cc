#include "client/worker_drain.h"

#include <algorithm>
#include <chrono>

#include "proto/worker_state.h"

namespace rangesort::client {
namespace {

constexpr std::chrono::milliseconds kPollInterval(200);
// A new leader lists a worker within this time, as connected or as lost.
constexpr std::chrono::seconds kUnlistedTimeout(30);

Result<proto::ClientReply> list_workers(CoordinatorClient& client) {
  proto::ClientRequest request;
  request.set_list_workers(true);
  return client.send_request(request);
}

}  // namespace

Result<proto::WorkerStatus> start_drain(CoordinatorClient& client, const std::string& id_or_name,
                                        bool discards_runs) {
  proto::ClientRequest request;
  request.set_drain_worker_id(id_or_name);
  request.set_discards_runs(discards_runs);
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, client.send_request(request));
  if (reply.workers_size() != 1) {
    return make_error(StatusCode::kInternal, "the reply to a drain has worker_count={}, expected 1",
                      reply.workers_size());
  }
  return reply.workers(0);
}

Result<proto::WorkerStatus> wait_for_drain(CoordinatorClient& client, const std::string& worker_id,
                                           StopSource& stop) {
  for (auto unlisted_time = std::chrono::milliseconds::zero(); unlisted_time < kUnlistedTimeout;) {
    RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, list_workers(client));
    const auto worker =
        std::ranges::find(reply.workers(), worker_id, &proto::WorkerStatus::worker_id);
    if (worker == reply.workers().end()) {
      unlisted_time += kPollInterval;
    } else if (worker->state() != proto::kWorkerDraining &&
               worker->state() != proto::kWorkerSuspect) {
      return *worker;
    }
    RS_RETURN_IF_ERROR(stop.wait_for_stop(kPollInterval));
  }
  return make_error(StatusCode::kUnavailable,
                    "the leader does not know worker_id={}; its drain may have ended before a "
                    "takeover",
                    worker_id);
}

}  // namespace rangesort::client
