// What an execution inherits from the one that it replaces.

#include <gmock/gmock.h>

#include "scheduler/jobs/test_commit_fixture.h"

namespace rangesort::scheduler {
namespace {

using testing::IsEmpty;

class JobExecutionTest : public CommitFixture {
 protected:
  // Returns the running maps of all three splits.
  std::deque<proto::Task> start_preparation() {
    get_job().mutable_request()->set_prepare(true);
    get_job().set_phase(proto::MAP);
    get_job().clear_mapped_splits();
    get_job().clear_ranges();
    get_job().clear_accepted_files();
    start_epoch();
    answer_operation(Kind::kPrepare);
    return std::exchange(tasks, {});
  }

  void report_changed_file(const proto::Task& map) {
    proto::TaskResult result;
    result.mutable_failure()->set_cause(proto::TaskFailure::INPUT_CHANGED);
    result.mutable_failure()->set_path(map.map().extents(0).file().url());
    finish_task(map, result);
  }
};

TEST_F(JobExecutionTest, SubmissionDuringAPreparationKeepsTheMapsOfUnchangedFiles) {
  max_task_count = 8;
  const std::deque<proto::Task> maps = start_preparation();
  ASSERT_EQ(maps.size(), 3);
  get_job().mutable_request()->set_prepare(false);
  ASSERT_EQ(submit_job({create_file(0, "listed"), create_file(1, "resent")}), proto::RUNNING);
  answer_operation(Kind::kPrepare);
  EXPECT_THAT(aborted_attempt_ids, testing::ElementsAre(maps[2].attempt().attempt_id()));
  EXPECT_EQ(take_task(proto::MAP_TASK).map().extents(0).file().version(), "resent");
  EXPECT_THAT(tasks, IsEmpty());
}

TEST_F(JobExecutionTest, OmittingABadFileFromAPreparationRepeatsNoMapOfAChangedFile) {
  const std::deque<proto::Task> maps = start_preparation();
  ASSERT_EQ(maps.size(), 3);
  report_changed_file(maps[0]);
  proto::TaskResult malformed;
  malformed.mutable_failure()->set_cause(proto::TaskFailure::INPUT_MALFORMED);
  malformed.mutable_failure()->add_bad_files()->set_url(create_file(1, "").url());
  finish_task(maps[2], malformed);
  ASSERT_EQ(get_job().provenance().bad_files_size(), 1);
  answer_operation(Kind::kPrepare);
  EXPECT_THAT(tasks, IsEmpty());
  EXPECT_EQ(get_job().state(), proto::PREPARED);
}

// The listing of a submission may precede a change that a map has already found.
TEST_F(JobExecutionTest, SubmissionRepeatsTheMapsOfAChangedFileOnlyWithAnotherVersion) {
  max_task_count = 8;
  const std::deque<proto::Task> maps = start_preparation();
  ASSERT_EQ(maps.size(), 3);
  report_changed_file(maps[0]);
  ASSERT_THAT(aborted_attempt_ids, testing::ElementsAre(maps[1].attempt().attempt_id()));
  ASSERT_EQ(submit_job({create_file(0, "listed"), create_file(1, "listed")}), proto::RUNNING);
  answer_operation(Kind::kPrepare);
  EXPECT_THAT(tasks, IsEmpty());

  ASSERT_EQ(submit_job({create_file(0, "resent"), create_file(1, "listed")}), proto::RUNNING);
  answer_operation(Kind::kPrepare);
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_EQ(tasks[0].map().extents(0).file().version(), "resent");
}

// The successor has yet to find out why: the holder of the run may be slow or unreachable.
TEST_F(JobExecutionTest, RerunOfAPredecessorContinuesButIsNotRepeated) {
  report_lost_run();
  const proto::Task rerun = take_task(proto::MAP_TASK);

  start_epoch({rerun});  // The inventory lists the run.
  answer_operation(Kind::kPrepare);
  EXPECT_THAT(aborted_attempt_ids, IsEmpty());
  tasks.clear();
  proto::TaskResult result;
  result.mutable_failure()->set_cause(proto::TaskFailure::SCRATCH_FULL);
  finish_task(rerun, result);
  run_for(kPolicy.max_retry_delay);
  EXPECT_THAT(tasks, IsEmpty());
  EXPECT_EQ(get_job().optional_bytes(), 0);
}

}  // namespace
}  // namespace rangesort::scheduler
