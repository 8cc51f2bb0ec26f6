#pragma once

#include <string>

#include "model_coordinator.h"

namespace rangesort::simulation {

// Sends `request` to a coordinator that believes that it leads, if there is one.
void send_request(World& world, const proto::ClientRequest& request,
                  ModelCoordinator::ReplyHandler handle_reply);

// Submits one job, and again after each failure or cancellation, until it is told of success.
class ModelClient {
 public:
  ModelClient(World& world, const std::string& output_url);

  bool has_succeeded() const { return has_succeeded_; }
  // Empty between jobs.
  const std::string& get_job_id() const { return job_id_; }

 private:
  void handle_timer();
  void handle_reply(const proto::ClientReply& reply);

  World& world_;
  proto::JobRequest request_;
  std::string job_id_;
  bool has_succeeded_ = false;
};

}  // namespace rangesort::simulation
