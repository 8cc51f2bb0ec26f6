#include <gmock/gmock.h>

#include "scheduler/jobs/test_commit_fixture.h"

namespace rangesort::scheduler {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kOtherDigest = 8;

class InputRecheckTest : public CommitFixture {
 protected:
  // Leaves `recorded_run_count` runs, and starts the other maps.
  void start_maps(uint32_t recorded_run_count) {
    get_job().clear_accepted_files();
    get_job().clear_ranges();
    for (uint32_t run_id = recorded_run_count; run_id < 3; ++run_id) {
      get_job().mutable_runs()->erase(run_id);
    }
    start_epoch();
    answer_operation(Kind::kPrepare);
  }

  void answer_check(const proto::InputFile& modified_file) {
    answer_operation(Kind::kCheck,
                     {.input_changes = OutputResult::InputChanges{{}, {modified_file}}});
  }

  void start_commit(const proto::InputFile& modified_file) {
    start_epoch();
    answer_operation(Kind::kPrepare);
    answer_check(modified_file);
  }

  void fail_task(const proto::Task& task, const proto::InputFile& modified_file) {
    proto::TaskResult result;
    result.mutable_failure()->set_cause(proto::TaskFailure::INPUT_CHANGED);
    *result.mutable_failure()->add_modified_files() = modified_file;
    finish_task(task, result);
  }

  void fail_digests(proto::TaskFailure::Cause cause) {
    proto::TaskResult result;
    result.mutable_failure()->set_cause(cause);
    for (uint32_t count = 0; count < FailurePolicy().max_task_failures; ++count) {
      finish_task(take_task(proto::DIGEST_TASK), result);
      run_for(FailurePolicy().max_retry_delay);
    }
  }

  void finish_digest(uint64_t digest) {
    proto::TaskResult result;
    result.add_digests()->set_ordered_checksum(digest);
    finish_task(take_task(proto::DIGEST_TASK), result);
  }

  void finish_map(const proto::Task& task, uint64_t digest) {
    proto::TaskResult result;
    *result.mutable_run() = create_run(task.attempt().index(), digest);
    result.mutable_run()->set_version_hash(sort::compute_version_hash(task.map().extents()));
    finish_task(task, result);
  }

  std::string get_pinned_version(uint32_t file_index) {
    return proto::PinnedInputs(get_job()).get_file(file_index).version();
  }
};

TEST_F(InputRecheckTest, FileIsPinnedAgainOnceAllItsDigestsAreEqual) {
  start_commit(create_file(0, "resent"));
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_EQ(tasks.front().digest().extents(0).file().version(), "resent");
  finish_digest(kRecordedDigest);
  EXPECT_EQ(get_pinned_version(0), "listed");
  EXPECT_FALSE(operation.has_value());
  finish_digest(kRecordedDigest);
  EXPECT_EQ(get_pinned_version(0), "resent");
  answer_operation(Kind::kCheck);
  EXPECT_TRUE(get_job().commit_decided());
  EXPECT_THAT(tasks, IsEmpty());
}

TEST_F(InputRecheckTest, OtherDigestAtTheCommitKeepsTheEarlierContentAndSaysSo) {
  const proto::InputFile file = create_file(0, "corrected");
  start_commit(file);
  finish_digest(kRecordedDigest);
  finish_digest(kOtherDigest);
  answer_check(file);
  EXPECT_EQ(get_pinned_version(0), "listed");
  EXPECT_THAT(get_job().changed_files(), ElementsAre(file.url()));
  EXPECT_TRUE(get_job().commit_decided());
}

TEST_F(InputRecheckTest, OtherDigestFailsAJobThatMayHoldNewContentOfAnotherFile) {
  get_job().set_has_unverified_version(true);
  start_commit(create_file(1, "corrected"));
  finish_digest(kOtherDigest);
  EXPECT_EQ(get_job().error().code(), "input_changed");
}

TEST_F(InputRecheckTest, OtherDigestAfterTheDecisionIsOnlyReported) {
  get_job().set_has_unverified_version(true);
  get_job().set_commit_decided(true);
  start_commit(create_file(1, "corrected"));
  finish_digest(kOtherDigest);
  answer_check(create_file(1, "corrected"));
  EXPECT_EQ(get_job().changed_files_size(), 1);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(InputRecheckTest, FileWhoseVersionKeepsChangingCountsAsChanged) {
  start_commit(create_file(1, "0"));
  for (uint32_t count = 1; count <= FailurePolicy().max_versions_per_file; ++count) {
    fail_task(take_task(proto::DIGEST_TASK), create_file(1, std::to_string(count)));
    finish_task(take_task(proto::DIGEST_TASK), {});  // Repeated without the file.
  }
  answer_check(create_file(1, "last"));
  EXPECT_EQ(get_job().changed_files_size(), 1);
}

TEST_F(InputRecheckTest, FileThatCannotBeComparedAtTheCommitCountsAsChanged) {
  start_commit(create_file(1, "resent"));
  fail_digests(proto::TaskFailure::INPUT_UNREADABLE);
  answer_check(create_file(1, "resent"));
  EXPECT_EQ(get_job().changed_files_size(), 1);
}

TEST_F(InputRecheckTest, FailedComparisonDuringTheMapsFailsTheJobWithItsOwnCause) {
  get_job().mutable_resubmitted_versions()->insert({0, "resent"});
  start_maps(1);
  fail_digests(proto::TaskFailure::INPUT_UNREADABLE);
  EXPECT_EQ(get_job().error().code(), "input_unreadable");
  EXPECT_TRUE(get_job().error().retryable());
}

TEST_F(InputRecheckTest, UnreadFileIsPinnedAgainWithoutATask) {
  start_maps(2);
  fail_task(take_task(proto::MAP_TASK), create_file(1, "resent"));
  EXPECT_EQ(take_task(proto::MAP_TASK).map().extents(0).file().version(), "resent");
  EXPECT_TRUE(get_job().has_unverified_version());
}

TEST_F(InputRecheckTest, OtherDigestOfAPartlyMappedFileFailsTheJob) {
  const proto::InputFile file = create_file(0, "corrected");
  start_maps(1);
  const proto::Task failing_map = take_task(proto::MAP_TASK);
  take_task(proto::MAP_TASK);
  fail_task(failing_map, file);
  finish_digest(kOtherDigest);
  fail_task(take_task(proto::MAP_TASK), file);
  EXPECT_EQ(get_job().error().code(), "input_changed");
  EXPECT_EQ(get_job().error().path(), file.url());
  EXPECT_FALSE(get_job().error().retryable());
}

TEST_F(InputRecheckTest, MapOfAVersionThatIsNoLongerPinnedIsRepeated) {
  start_maps(0);
  const proto::Task earlier_map = take_task(proto::MAP_TASK);
  fail_task(take_task(proto::MAP_TASK), create_file(0, "corrected"));
  tasks.clear();
  finish_map(earlier_map, kRecordedDigest);
  EXPECT_THAT(get_job().runs(), IsEmpty());
  finish_map(take_task(proto::MAP_TASK), kOtherDigest);
  EXPECT_EQ(get_job().runs().at(0).extent_digests(0).ordered_checksum(), kOtherDigest);
}

TEST_F(InputRecheckTest, RunThatIsRecordedDuringAComparisonIsComparedToo) {
  get_job().mutable_resubmitted_versions()->insert({0, "resent"});
  start_maps(1);
  proto::Task adopted_map;
  adopted_map.mutable_attempt()->set_kind(proto::MAP_TASK);
  adopted_map.mutable_attempt()->set_index(1);
  adopted_map.mutable_attempt()->set_task_hash(kPlanHash);
  *adopted_map.mutable_map()->add_extents()->mutable_file() = create_file(0, "listed");
  finish_map(adopted_map, kRecordedDigest);
  finish_digest(kRecordedDigest);
  EXPECT_EQ(get_pinned_version(0), "listed");
  finish_digest(kRecordedDigest);
  EXPECT_EQ(get_pinned_version(0), "resent");
}

TEST_F(InputRecheckTest, RerunWithItsRecordsInAnotherOrderFailsTheJob) {
  get_job().mutable_accepted_files()->erase(1);
  start_epoch();
  answer_operation(Kind::kPrepare);
  tasks.clear();
  proto::WorkerMessage message;
  message.mutable_runs_lost()->set_plan_hash(kPlanHash);
  message.mutable_runs_lost()->add_run_ids(2);
  send_message(message);
  finish_map(take_task(proto::MAP_TASK), kOtherDigest);
  EXPECT_EQ(get_job().error().code(), "input_changed");
  EXPECT_EQ(get_job().error().path(), create_file(1, "").url());
}

TEST_F(InputRecheckTest, JobResumedWithOtherContentIsPlannedAgain) {
  get_job().mutable_resubmitted_versions()->insert({1, "corrected"});
  start_epoch();
  answer_operation(Kind::kPrepare);
  finish_digest(kOtherDigest);
  EXPECT_EQ(get_pinned_version(1), "corrected");
  EXPECT_THAT(get_job().runs(), IsEmpty());
  EXPECT_THAT(get_job().accepted_files(), IsEmpty());
  EXPECT_THAT(released_plan_hashes, ElementsAre(kPlanHash));
  EXPECT_EQ(get_job().state(), proto::RUNNING);
}

}  // namespace
}  // namespace rangesort::scheduler
