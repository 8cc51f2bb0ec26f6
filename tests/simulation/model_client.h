#pragma once

#include <list>
#include <memory>
#include <string>

#include "model_coordinator.h"

namespace rangesort::simulation {

// Submits one job, and again after each failure or cancellation, until it is told of success.
class ModelClient {
 public:
  // A `range_count` of 0 leaves the choice to the planner.
  ModelClient(World& world, const std::string& output_url, uint32_t range_count,
              proto::Compression compression = proto::COMPRESSION_NONE);

  bool has_succeeded() const { return status_.state() == proto::SUCCEEDED; }
  // The last status that a coordinator reported.
  const proto::JobStatus& get_status() const { return status_; }
  // Empty between jobs.
  const std::string& get_job_id() const { return job_id_; }

  // Sends `request` to any coordinator, mostly one that believes that it leads.
  void send_request(proto::ClientRequest request);

 private:
  struct PendingRequest {
    std::shared_ptr<Session> session;
    int64_t deadline_ms = 0;
    bool has_reply = false;
  };

  void handle_timer();
  void handle_job_reply(const proto::ClientReply& reply);

  World& world_;
  ProcessPointer process_ = std::make_shared<Process>(Process{.node = kClientNode});
  proto::JobRequest request_;
  std::list<PendingRequest> pending_requests_;
  std::string job_id_;
  proto::JobStatus status_;
};

}  // namespace rangesort::simulation
