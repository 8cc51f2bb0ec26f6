#include "proto/job_history.h"

#include <gtest/gtest.h>

#include <string>

#include "proto/persistent_state.h"

namespace rangesort::proto {
namespace {

// Returns the creation of a job that has succeeded, with one late file.
LogRecord make_finished_job(const std::string& job_id, size_t late_url_bytes) {
  LogRecord record;
  record.set_job_id(job_id);
  JobRecord& job = *record.mutable_creation();
  job.set_job_id(job_id);
  job.mutable_request()->add_input_urls("/scans/" + job_id);
  job.set_state(SUCCEEDED);
  job.set_released(true);
  job.set_cleaned_up(true);
  job.add_late_files(std::string(late_url_bytes, 'x'));
  return record;
}

TEST(JobHistoryTest, YearOfLargeJobsStaysWithinTheLimitAndKeepsUnfinishedJobs) {
  PersistentState state;
  JobRecord& queued = *state.add_jobs();
  queued.set_job_id("queued");
  queued.mutable_request()->add_input_urls("/scans");
  for (int day = 0; day < 365; ++day) {
    apply_log_record(make_finished_job(std::to_string(day), kMiB), state);
  }
  EXPECT_LT(state.ByteSizeLong(), HistoryLimits().max_size_bytes + 2 * kMiB);
  EXPECT_NE(find_job(state, "240"), nullptr);
  ASSERT_EQ(find_job(state, "queued"), &queued);
  EXPECT_EQ(queued.request().input_urls_size(), 1);
}

TEST(JobHistoryTest, NewestJobStaysWithTheIdentityOfItsInput) {
  PersistentState state;
  const LogRecord newest = make_finished_job("newest", 1000);
  apply_log_record(make_finished_job("oldest", 1000), state);
  apply_log_record(newest, state);
  trim_job_history(state, {.max_size_bytes = 100});
  ASSERT_EQ(state.jobs_size(), 1);
  const JobRequest& request = newest.creation().request();
  EXPECT_TRUE(state.jobs(0).request().input_urls().empty());
  EXPECT_EQ(hash_input_urls(state.jobs(0)), hash_input_urls(request));
}

TEST(JobHistoryTest, JobsLeaveInTheOrderOfTheirEndAndACancelledOneLeavesItsSubmitTime) {
  PersistentState state;
  for (const auto& [job_id, end_unix_ms] : {std::pair("cancelled", 30), {"a", 20}, {"b", 40}}) {
    JobRecord& job = *state.add_jobs() = make_finished_job(job_id, 0).creation();
    job.set_submit_unix_ms(state.jobs_size());
    job.set_end_unix_ms(end_unix_ms);
  }
  state.mutable_jobs(0)->set_state(CANCELLED);
  trim_job_history(state, {.max_job_count = 2});
  EXPECT_EQ(find_job(state, "a"), nullptr);
  EXPECT_EQ(state.forgotten_submit_unix_ms(), 0);
  trim_job_history(state, {.max_job_count = 1});
  EXPECT_NE(find_job(state, "b"), nullptr);
  EXPECT_EQ(state.forgotten_submit_unix_ms(), 1);
}

TEST(JobHistoryTest, RecordOfAJobThatLeftTheHistoryCreatesNoJob) {
  PersistentState state;
  LogRecord record;
  record.set_job_id("erased");
  record.set_cleaned_up(true);
  apply_log_record(record, state);
  record.Clear();
  record.mutable_format2_update()->set_job_id("erased");
  record.mutable_format2_update()->set_cleaned_up(true);
  apply_log_record(record, state);
  EXPECT_EQ(state.jobs_size(), 0);
}

}  // namespace
}  // namespace rangesort::proto
