#include "client/worker_drain.h"

#include <algorithm>
#include <chrono>
#include <vector>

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

// A replaced worker may have had the same name. Without a match, the text is taken for an id.
Result<std::string> resolve_worker_id(CoordinatorClient& client, const std::string& id_or_name) {
  RS_ASSIGN_OR_RETURN(const proto::ClientReply reply, list_workers(client));
  std::vector<std::string> ids;
  for (const proto::WorkerStatus& worker : reply.workers()) {
    if (worker.worker_id() == id_or_name) return id_or_name;
    if (!id_or_name.empty() && worker.name() == id_or_name &&
        worker.state() != proto::kWorkerLost && worker.state() != proto::kWorkerDrained) {
      ids.push_back(worker.worker_id());
    }
  }
  if (ids.size() > 1) {
    return make_error(StatusCode::kInvalidArgument,
                      "worker_count={} have name={}; pass one of their ids: {}", ids.size(),
                      id_or_name, fmt::join(ids, " "));
  }
  return ids.empty() ? id_or_name : ids.front();
}

}  // namespace

Result<proto::WorkerStatus> start_drain(CoordinatorClient& client, const std::string& id_or_name,
                                        bool discards_runs) {
  proto::ClientRequest request;
  RS_ASSIGN_OR_RETURN(*request.mutable_drain_worker_id(), resolve_worker_id(client, id_or_name));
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
