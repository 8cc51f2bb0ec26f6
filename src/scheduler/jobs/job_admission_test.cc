#include <gtest/gtest.h>

#include <string>
#include <variant>

#include "scheduler/scheduler.h"

namespace rangesort::scheduler {
namespace {

// Returns the error message of a refusal, which is sent at once, or an empty string.
std::string submit_job(Scheduler& scheduler, const std::string& name) {
  Submission submission;
  submission.job_id = name;
  submission.request.set_output_url("/" + name);
  submission.request.set_key("0:10");
  submission.request.set_record_size(100);
  submission.request.set_prepare(true);
  submission.request.add_input_urls("/" + std::string(10'000, 'x'));
  scheduler.handle_submission(/*request_id=*/1, std::move(submission));
  for (const Effect& effect : scheduler.take_effects()) {
    if (const auto* reply = std::get_if<SendReply>(&effect)) return reply->reply.error_message();
  }
  return {};
}

TEST(JobAdmissionTest, FullStateRefusesOnlyNewJobs) {
  Scheduler scheduler({.max_state_bytes = 15'000}, {}, /*now_ms=*/0);
  EXPECT_EQ(submit_job(scheduler, "first"), "");
  EXPECT_EQ(submit_job(scheduler, "second"), "");
  EXPECT_NE(submit_job(scheduler, "third").find("finish or cancel"), std::string::npos);
  EXPECT_EQ(submit_job(scheduler, "second"), "");
}

TEST(JobAdmissionTest, FullStateAcceptsANewJobAfterACancellation) {
  Scheduler scheduler({.max_state_bytes = 15'000}, {}, /*now_ms=*/0);
  EXPECT_EQ(submit_job(scheduler, "first"), "");
  EXPECT_EQ(submit_job(scheduler, "second"), "");
  scheduler.handle_log_durable(UINT64_MAX);
  proto::ClientRequest request;
  request.set_cancel_job_id("first");
  scheduler.handle_request(/*request_id=*/2, request);
  scheduler.take_effects();
  EXPECT_EQ(submit_job(scheduler, "third"), "");
}

}  // namespace
}  // namespace rangesort::scheduler
