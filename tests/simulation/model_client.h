#pragma once

#include <list>
#include <memory>
#include <string>

#include "model_coordinator.h"

namespace rangesort::simulation {

// Submits one job, and again after each preparation, failure or cancellation, until it is told of
// success.
class ModelClient {
 public:
  struct Options {
    std::string output_url;
    uint32_t range_count = 0;  // 0: the planner chooses.
    proto::Compression compression = proto::COMPRESSION_NONE;
    int64_t delay_ms = 0;  // Before the first command.
    int64_t preparation_count = 0;
    int32_t priority = 0;
    // Clients that share it also share their exclusions.
    std::shared_ptr<proto::InputOptions> input_options = std::make_shared<proto::InputOptions>();
    // Whether it excludes the files that an error names, and now and then any other.
    bool excludes_files = false;
    bool trusts_upload_checksums = false;
    std::string run_storage_url;
  };

  ModelClient(World& world, Options options);
  virtual ~ModelClient() = default;

  const Options& get_options() const { return options_; }
  bool is_awaiting_reply() const;
  uint64_t get_timer_count() const { return timer_count_; }
  virtual bool has_succeeded() const { return status_.state() == proto::SUCCEEDED; }
  // The last status that a coordinator reported.
  const proto::JobStatus& get_status() const { return status_; }
  // Empty between jobs.
  const std::string& get_job_id() const { return job_id_; }

  // Sends `request` to any coordinator, mostly one that believes that it leads.
  void send_request(proto::ClientRequest request);

 protected:
  // Returns nothing if no job is to be submitted now.
  virtual std::optional<proto::JobRequest> make_submission();
  // Gets the final reply to a submission or a wait.
  virtual void handle_job_reply(const proto::ClientRequest& request,
                                const proto::ClientReply& reply);

  World& world_;
  ProcessPointer process_ = std::make_shared<Process>(Process{.node = kClientNode});
  proto::JobRequest request_;
  std::string job_id_;

 private:
  struct PendingRequest {
    std::shared_ptr<Session> session;
    int64_t deadline_ms = 0;
    bool has_reply = false;
  };

  void handle_timer();
  void handle_refusal(const std::string& message);
  void exclude_named_files(const std::string& message);

  Options options_;
  std::list<PendingRequest> pending_requests_;
  uint64_t timer_count_ = 0;
  proto::JobStatus status_;
};

}  // namespace rangesort::simulation
