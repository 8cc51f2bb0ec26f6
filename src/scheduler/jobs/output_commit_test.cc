// One test for each transition that output_commit.cc lists.
#include <gmock/gmock.h>

#include "scheduler/jobs/test_commit_fixture.h"

namespace rangesort::scheduler {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class OutputCommitTest : public CommitFixture {
 protected:
  void run_to_check() {
    start_epoch();
    answer_operation(Kind::kPrepare);
  }

  void run_to_publication() {
    run_to_check();
    answer_operation(Kind::kCheck);
  }

  uint64_t get_url_hash(uint32_t range_index) {
    return proto::hash_committed_url(get_job().accepted_files().at(range_index).url());
  }
};

TEST_F(OutputCommitTest, NoTaskStartsUntilTheOutputIsPrepared) {
  erase_accepted_file(1);
  start_epoch();
  EXPECT_THAT(tasks, IsEmpty());
  answer_operation(Kind::kPrepare);
  EXPECT_EQ(tasks.size(), 1);
}

TEST_F(OutputCommitTest, ManifestOfAnEarlierCoordinatorEndsTheJob) {
  start_epoch();
  answer_operation(Kind::kPrepare, {.manifest = Manifest::kPublished});
  EXPECT_EQ(get_job().state(), proto::SUCCEEDED);
}

TEST_F(OutputCommitTest, FailedReducePreparesTheStagingDirectoryAgain) {
  erase_accepted_file(1);
  run_to_check();
  proto::TaskResult result;
  result.mutable_failure()->set_cause(proto::TaskFailure::OUTPUT_UNWRITABLE);
  finish_task(take_task(proto::REDUCE_TASK), result);
  answer_operation(Kind::kPrepare);
}

TEST_F(OutputCommitTest, LastAcceptedRangeStartsTheCheck) {
  erase_accepted_file(1);
  run_to_check();
  EXPECT_FALSE(operation.has_value());
  finish_reduce();
  answer_operation(Kind::kCheck);
}

TEST_F(OutputCommitTest, PublicationWaitsForTheDurableDecision) {
  run_to_check();
  set_log_blocked(true);
  answer_operation(Kind::kCheck);
  EXPECT_TRUE(get_job().commit_decided());
  EXPECT_FALSE(operation.has_value());
  set_log_blocked(false);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
  EXPECT_EQ(get_job().state(), proto::SUCCEEDED);
}

TEST_F(OutputCommitTest, JobCanBeCancelledUntilTheDecision) {
  run_to_check();
  EXPECT_TRUE(try_cancel_job());
}

TEST_F(OutputCommitTest, DecidedJobCannotBeCancelled) {
  run_to_publication();
  EXPECT_FALSE(try_cancel_job());
}

TEST_F(OutputCommitTest, DecisionRecordsLateAndChangedFiles) {
  proto::InputFile longer_file = create_file(1, "appended");
  longer_file.set_size_bytes(longer_file.size_bytes() + kRecordSize);
  run_to_check();
  answer_operation(Kind::kCheck, {.input_changes = input::InputChanges{{"late"}, {longer_file}}});
  EXPECT_THAT(get_job().late_files(), ElementsAre("late"));
  EXPECT_THAT(get_job().changed_files(), ElementsAre(longer_file.url()));
  EXPECT_EQ(get_job().input_warning(), "");
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(OutputCommitTest, DecisionRecordsAFailedListingAndKeepsTheKnownLateFiles) {
  get_job().add_late_files("late");
  run_to_check();
  answer_operation(Kind::kCheck, {.input_changes = absl::UnavailableError("outage")});
  EXPECT_FALSE(get_job().commit_decided());
  run_for(kPolicy.storage_outage_timeout);
  answer_operation(Kind::kCheck, {.input_changes = absl::UnavailableError("outage")});
  EXPECT_THAT(get_job().late_files(), ElementsAre("late"));
  EXPECT_THAT(get_job().input_warning(), HasSubstr("outage"));
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(OutputCommitTest, ListingIsRepeatedAfterAnOutageOfTheInput) {
  run_to_check();
  answer_operation(Kind::kCheck, {.input_changes = absl::UnavailableError("outage")});
  run_for(kPolicy.output_retry_delay);
  answer_operation(Kind::kCheck, {.input_changes = input::InputChanges{{"late"}}});
  EXPECT_THAT(get_job().late_files(), ElementsAre("late"));
  EXPECT_EQ(get_job().input_warning(), "");
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(OutputCommitTest, CheckIsRepeatedAfterAWaitForTheLogButNotForEver) {
  run_to_check();
  for (const Kind next_kind : {Kind::kCheck, Kind::kPublish}) {
    set_log_blocked(true);
    answer_operation(Kind::kCheck);
    run_for(2 * kPolicy.max_check_age);
    set_log_blocked(false);
    ASSERT_EQ(operation.value().kind, next_kind);
  }
  answer_operation(Kind::kPublish, {.status = absl::PermissionDeniedError("rejected")});
  EXPECT_TRUE(try_cancel_job());
}

TEST_F(OutputCommitTest, RetriedPublicationNamesFilesThatArrivedDuringTheOutage) {
  run_to_publication();
  run_for(2 * kPolicy.max_check_age);
  answer_operation(Kind::kPublish, {.status = absl::UnavailableError("outage")});
  run_for(kPolicy.output_retry_delay);
  answer_operation(Kind::kCheck, {.input_changes = input::InputChanges{{"late"}}});
  EXPECT_THAT(operation.value().job.late_files(), ElementsAre("late"));
  answer_operation(Kind::kPublish, {.status = absl::PermissionDeniedError("rejected")});
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
}

TEST_F(OutputCommitTest, PublicationThatStaysUnavailableEndsTheJob) {
  const Duration attempt_duration = std::chrono::seconds(30);
  run_to_publication();
  for (Duration time{}; time < kPolicy.storage_outage_timeout; time += attempt_duration) {
    ASSERT_EQ(get_job().state(), proto::RUNNING);
    answer_operation(Kind::kPublish, {.status = absl::UnavailableError("outage")});
    run_for(attempt_duration);
    if (operation.value().kind == Kind::kCheck) answer_operation(Kind::kCheck);
  }
  answer_operation(Kind::kPublish, {.status = absl::UnavailableError("outage")});
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
}

TEST_F(OutputCommitTest, OutageOfTheOutputDoesNotShortenTheWaitForTheListing) {
  run_to_check();
  answer_operation(Kind::kCheck, {.status = absl::UnavailableError("outage")});
  run_for(kPolicy.storage_outage_timeout);
  answer_operation(Kind::kCheck, {.input_changes = absl::UnavailableError("slow")});
  EXPECT_FALSE(get_job().commit_decided());
}

TEST_F(OutputCommitTest, StagingDirectoryIsNotCreatedWhileTheLogIsUnwritable) {
  start_epoch();
  set_log_blocked(true);
  report_log_error();
  answer_operation(Kind::kPrepare, {.status = absl::UnavailableError("outage")});
  run_for(2 * kPolicy.output_retry_delay);
  ASSERT_FALSE(operation.has_value());
  set_log_blocked(false);
  answer_operation(Kind::kPrepare);
}

TEST_F(OutputCommitTest, PublicationThatHangsEndsTheJob) {
  run_to_publication();
  run_for(kPolicy.storage_outage_timeout);
  EXPECT_EQ(get_job().state(), proto::RUNNING);
  run_for(kPolicy.tick_interval);
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
}

TEST_F(OutputCommitTest, PauseOfTheCoordinatorEndsNoPublication) {
  run_to_publication();
  pause_coordinator(2 * kPolicy.storage_outage_timeout);
  run_for(kPolicy.tick_interval);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
  EXPECT_EQ(get_job().state(), proto::SUCCEEDED);
}

TEST_F(OutputCommitTest, HungCheckDoesNotDelayAJobWithAHigherPriority) {
  add_queued_job(/*priority=*/1);
  run_to_check();
  operation.reset();  // The other job will start its own.
  run_for(kPolicy.progress_timeout + kPolicy.tick_interval);
  EXPECT_EQ(get_job().state(), proto::QUEUED);
}

class RangeVerificationTest : public OutputCommitTest {
 protected:
  RangeVerificationTest() { answers_verify_tasks = false; }

  // Returns once the task of range 1 is the only one.
  void verify_first_range() {
    run_to_check();
    finish_task(take_task(proto::VERIFY_TASK), {});
    EXPECT_FALSE(operation.has_value());
  }
};

TEST_F(RangeVerificationTest, UnreadableRangeIsRevokedAndOnlyItsReplacementIsRead) {
  verify_first_range();
  fail_attempts(proto::VERIFY_TASK, proto::TaskFailure::INPUT_UNREADABLE);
  answer_operation(Kind::kCheck);
  EXPECT_FALSE(get_job().commit_decided());
  answer_operation(Kind::kPrepare);
  finish_reduce();
  const proto::Task task = take_task(proto::VERIFY_TASK);
  EXPECT_EQ(task.verify().file().url(), get_job().accepted_files().at(1).url());
  finish_task(task, {});
  answer_operation(Kind::kCheck);
  EXPECT_TRUE(get_job().commit_decided());
}

TEST_F(RangeVerificationTest, DeniedReadFailsTheJobAndKeepsItsRanges) {
  verify_first_range();
  fail_attempts(proto::VERIFY_TASK, proto::TaskFailure::OUTPUT_UNWRITABLE);
  EXPECT_EQ(get_job().error().code(), "output_unwritable");
  EXPECT_EQ(get_job().accepted_files().size(), 2);
}

TEST_F(RangeVerificationTest, JobWithAHigherPriorityDoesNotWaitForItsEnd) {
  add_queued_job(/*priority=*/1);
  run_to_check();
  run_for(kPolicy.progress_timeout + kPolicy.tick_interval);
  EXPECT_EQ(get_job().state(), proto::QUEUED);
}

TEST_F(RangeVerificationTest, SuccessorReadsOnlyFilesThatTheDecisionLacks) {
  get_job().set_commit_decided(true);
  get_job().add_committed_url_hashes(get_url_hash(0));
  run_to_check();
  ASSERT_EQ(tasks.size(), 1);
  EXPECT_EQ(take_task(proto::VERIFY_TASK).attempt().index(), 1);
}

TEST_F(RangeVerificationTest, ResumedJobReadsItsDecidedFilesAgain) {
  get_job().set_commit_decided(true);
  get_job().set_state(proto::QUEUED);
  for (const uint32_t index : {0, 1}) get_job().add_committed_url_hashes(get_url_hash(index));
  run_to_check();
  EXPECT_EQ(tasks.size(), 2);
}

TEST_F(RangeVerificationTest, TrustedJobReadsOnlyFilesWithoutAStoredChecksum) {
  get_job().mutable_request()->set_trusts_upload_checksums(true);
  get_job().mutable_accepted_files()->at(0).set_stored_checksum(1);
  for (const bool has_probed_checksums : {false, true}) {
    start_epoch();
    answer_operation(Kind::kPrepare, {.has_probed_checksums = has_probed_checksums});
    ASSERT_EQ(tasks.size(), has_probed_checksums ? 1 : 2);
    EXPECT_EQ(tasks.back().attempt().index(), 1);
  }
}

class EarlyVerificationTest : public RangeVerificationTest {
 protected:
  // Returns the read of range 0, which runs beside the reduce of range 1.
  proto::Task start_early_read() {
    erase_accepted_file(1);
    start_epoch();
    answer_operation(Kind::kPrepare);
    reduce_ = take_task(proto::REDUCE_TASK);
    add_other_worker();
    EXPECT_TRUE(tasks.empty());
    report_progress(reduce_, 0.5);
    proto::Task task = take_task(proto::VERIFY_TASK);
    EXPECT_TRUE(is_on_other_worker(task));
    return task;
  }

  // Finishes the reduce, and returns the indexes of the ranges that are read then.
  std::set<uint32_t> list_final_reads() {
    tasks = {reduce_};
    finish_reduce();
    std::set<uint32_t> indexes;
    while (!tasks.empty()) indexes.insert(take_task(proto::VERIFY_TASK).attempt().index());
    return indexes;
  }

  proto::Task reduce_;
};

TEST_F(EarlyVerificationTest, ReadOnAnIdleHostIsNotRepeated) {
  finish_task(start_early_read(), {});
  EXPECT_EQ(list_final_reads(), (std::set<uint32_t>{1}));
}

TEST_F(EarlyVerificationTest, FailedReadIsLeftToTheCommit) {
  proto::TaskResult result;
  result.mutable_failure()->set_cause(proto::TaskFailure::INPUT_UNREADABLE);
  finish_task(start_early_read(), result);
  run_for(std::chrono::seconds(1));
  EXPECT_TRUE(tasks.empty());
  EXPECT_EQ(list_final_reads(), (std::set<uint32_t>{0, 1}));
}

TEST_F(EarlyVerificationTest, OutdatedReadIsRepeated) {
  finish_task(start_early_read(), {});
  for (const double fraction : {0.6, 0.7}) {
    run_for(kPolicy.max_early_read_age / 2);
    report_progress(reduce_, fraction);
  }
  EXPECT_EQ(list_final_reads(), (std::set<uint32_t>{0, 1}));
}

TEST_F(EarlyVerificationTest, ReduceThatStartsAgainDiscardsTheRead) {
  finish_task(start_early_read(), {});
  proto::TaskResult result;
  result.mutable_failure()->set_cause(proto::TaskFailure::OTHER);
  finish_task(reduce_, result);
  answer_operation(Kind::kPrepare);
  run_for(kPolicy.min_retry_delay);
  reduce_ = take_task(proto::REDUCE_TASK);
  EXPECT_EQ(list_final_reads(), (std::set<uint32_t>{0, 1}));
}

TEST_F(OutputCommitTest, FileThatWasRecentAtItsPreparationIsReadASecondTime) {
  constexpr int64_t kStartUnixSeconds = 1'800'000'000;
  proto::JobRecord& job = get_job();
  proto::set_pinned_inputs(job, {create_file(0, "listed"),
                                 create_file(1, fmt::format("1.0:1:{}.5", kStartUnixSeconds))});
  job.set_submit_unix_ms(1000 * kStartUnixSeconds);
  job.set_phase(proto::MAP);
  job.clear_seal_hash();
  job.clear_ranges();
  job.clear_accepted_files();
  job.mutable_mapped_splits()->erase(2);
  job.mutable_request()->set_prepare(true);
  run_to_check();
  const proto::Task map = take_task(proto::MAP_TASK);
  proto::TaskResult result;
  *result.mutable_split() = create_result(2, kRecordedDigest);
  result.mutable_split()->set_version_hash(map.map().version_hash());
  *result.add_stored_runs() = create_stored_run(result.split());
  finish_task(map, result);

  const Duration stopped_duration = std::chrono::hours(1);
  pause_coordinator(stopped_duration);
  ASSERT_EQ(get_job().state(), proto::PREPARED);
  get_job().set_state(proto::RUNNING);
  get_job().set_stopped_ms(stopped_duration.count());
  get_job().mutable_request()->set_prepare(false);
  run_to_check();
  ASSERT_EQ(tasks.size(), 1);
  EXPECT_EQ(take_task(proto::DIGEST_TASK).map().split_id(), 2);
}

class VersionComparisonTest : public OutputCommitTest {
 protected:
  void start_comparison(const proto::InputFile& modified_file) {
    run_to_check();
    answer_operation(Kind::kCheck, {.input_changes = input::InputChanges{{}, {modified_file}}});
  }

  void finish_digest(uint64_t digest) {
    const proto::Task task = take_task(proto::DIGEST_TASK);
    EXPECT_TRUE(task.map().writes_no_runs());
    proto::TaskResult result;
    *result.mutable_split() = create_result(task.map().split_id(), digest);
    finish_task(task, result);
  }
};

TEST_F(VersionComparisonTest, FileIsPinnedAgainOnceAllItsDigestsAreEqual) {
  start_comparison(create_file(0, "resent"));
  ASSERT_EQ(tasks.size(), 2);
  EXPECT_EQ(tasks.front().map().extents(0).file().version(), "resent");
  finish_digest(kRecordedDigest);
  EXPECT_FALSE(get_job().commit_decided());
  finish_digest(kRecordedDigest);
  EXPECT_EQ(get_pinned_version(0), "resent");
  EXPECT_THAT(get_job().changed_files(), IsEmpty());
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(VersionComparisonTest, OtherDigestKeepsTheEarlierContentAndSaysSo) {
  start_comparison(create_file(0, "corrected"));
  finish_digest(kRecordedDigest);
  finish_digest(kRecordedDigest + 1);
  EXPECT_EQ(get_pinned_version(0), "listed");
  EXPECT_THAT(get_job().changed_files(), ElementsAre(create_file(0, "").url()));
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(VersionComparisonTest, FileThatCannotBeComparedCountsAsChanged) {
  start_comparison(create_file(1, "resent"));
  fail_attempts(proto::DIGEST_TASK, proto::TaskFailure::INPUT_UNREADABLE);
  // The attempts have outdated the check.
  answer_operation(Kind::kCheck,
                   {.input_changes = input::InputChanges{{}, {create_file(1, "resent")}}});
  fail_attempts(proto::DIGEST_TASK, proto::TaskFailure::INPUT_UNREADABLE);
  EXPECT_EQ(get_job().changed_files_size(), 1);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

TEST_F(OutputCommitTest, LostRangeWithdrawsTheDecisionWhereItsPublishersCanBeStopped) {
  get_job().set_staging_url("/.output.rangesort-job");
  run_to_publication();
  run_to_check();
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  EXPECT_TRUE(get_job().commit_decided());
  answer_operation(Kind::kPrepare);
  EXPECT_TRUE(try_cancel_job());
}

TEST_F(OutputCommitTest, LostRangeKeepsTheDecisionOnAStore) {
  run_to_publication();
  run_to_check();
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  answer_operation(Kind::kPrepare);
  EXPECT_FALSE(try_cancel_job());
}

TEST_F(OutputCommitTest, DifferentChecksumFailsTheJobBeforeTheDecision) {
  get_job().mutable_accepted_files()->at(1).set_checksum(1);
  run_to_publication();
  EXPECT_EQ(get_job().error().code(), "verification_failed");
  EXPECT_FALSE(get_job().error().retryable());
  EXPECT_FALSE(get_job().commit_decided());
}

TEST_F(OutputCommitTest, DifferentSizeFailsTheJobBeforeTheDecision) {
  get_job().mutable_accepted_files()->at(1).set_size_bytes(1);
  run_to_publication();
  EXPECT_EQ(get_job().error().code(), "verification_failed");
  EXPECT_FALSE(get_job().commit_decided());
}

TEST_F(OutputCommitTest, DifferentCountFailsTheJobAlthoughItsSizeIsRight) {
  proto::RangeFile& file = get_job().mutable_accepted_files()->at(1);
  file.set_size_bytes(file.record_count() * kRecordSize);
  file.set_record_count(file.record_count() + 1);
  run_to_publication();
  EXPECT_EQ(get_job().error().code(), "verification_failed");
}

TEST_F(OutputCommitTest, OverlappingRangesFailTheJobBeforeTheDecision) {
  get_job().mutable_accepted_files()->at(0).set_last_key("z");
  run_to_publication();
  EXPECT_EQ(get_job().error().code(), "verification_failed");
  EXPECT_THAT(get_job().error().message(), HasSubstr("range_index=1 is out of order"));
}

TEST_F(OutputCommitTest, DamagedRangeIsRecomputedAndCheckedAgain) {
  run_to_check();
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  EXPECT_FALSE(get_job().accepted_files().contains(1));
  answer_operation(Kind::kPrepare);
  finish_reduce();
  answer_operation(Kind::kCheck);
  EXPECT_TRUE(get_job().commit_decided());
}

TEST_F(OutputCommitTest, OutrankedJobIsSuspendedOnceARangeIsRevoked) {
  add_queued_job(/*priority=*/1);
  run_to_check();
  EXPECT_EQ(get_job().state(), proto::RUNNING);
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  EXPECT_EQ(get_job().state(), proto::QUEUED);
}

TEST_F(OutputCommitTest, RangeThatIsLostEachTimeFailsTheJob) {
  run_to_check();
  for (size_t count = 0; count < kPolicy.max_revocations_per_range; ++count) {
    answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
    answer_operation(Kind::kPrepare);
    finish_reduce();
  }
  const std::string url = get_job().accepted_files().at(1).url();
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  EXPECT_EQ(get_job().error().code(), "output_lost");
  EXPECT_EQ(get_job().error().path(), url);
}

TEST_F(OutputCommitTest, ForeignDataFailsTheJob) {
  run_to_check();
  answer_operation(Kind::kCheck, {.manifest = Manifest::kForeign});
  EXPECT_EQ(get_job().error().code(), "output_exists");
}

TEST_F(OutputCommitTest, RejectedPublicationWithdrawsTheDecisionAndItsFiles) {
  run_to_publication();
  answer_operation(Kind::kPublish, {.status = absl::PermissionDeniedError("denied")});
  EXPECT_EQ(get_job().error().code(), "output_unwritable");
  EXPECT_THAT(get_job().committed_url_hashes(), IsEmpty());
  EXPECT_TRUE(try_cancel_job());
}

TEST_F(OutputCommitTest, RejectionAfterAnUnknownOutcomeKeepsTheDecision) {
  run_to_publication();
  answer_operation(Kind::kPublish, {.status = absl::UnavailableError("no reply")});
  run_for(kPolicy.output_retry_delay);
  answer_operation(Kind::kPublish, {.status = absl::PermissionDeniedError("denied")});
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
  EXPECT_FALSE(try_cancel_job());
}

TEST_F(OutputCommitTest, RejectionAfterATakeoverKeepsTheDecision) {
  run_to_publication();
  run_to_publication();
  answer_operation(Kind::kPublish, {.status = absl::PermissionDeniedError("denied")});
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
}

TEST_F(OutputCommitTest, OnlyTheFirstPublicationReliesOnTheListingOfTheCheck) {
  run_to_check();
  answer_operation(Kind::kCheck, {.listing_expiry_time = SteadyTime::max()});
  EXPECT_EQ(operation.value_or(OutputOperation()).listing_expiry_time, SteadyTime::max());
  answer_operation(Kind::kPublish, {.status = absl::UnavailableError("no reply")});
  run_for(kPolicy.output_retry_delay);
  EXPECT_EQ(operation.value_or(OutputOperation()).listing_expiry_time, std::nullopt);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
}

// The paused first leader may still publish the file that its successor revoked.
TEST_F(OutputCommitTest, CleanupKeepsTheFilesOfEveryDecision) {
  run_to_publication();
  const uint64_t revoked_hash = get_url_hash(1);
  run_to_check();
  answer_operation(Kind::kCheck, {.damaged_range_indexes = {1}});
  answer_operation(Kind::kPrepare);
  finish_reduce();
  answer_operation(Kind::kCheck);
  const auto has_all_files = UnorderedElementsAre(get_url_hash(0), get_url_hash(1), revoked_hash);
  answer_operation(Kind::kPublish, {.manifest = Manifest::kPublished});
  const OutputOperation cleanup = operation.value_or(OutputOperation());
  EXPECT_EQ(cleanup.kind, Kind::kCleanUp);
  EXPECT_THAT(cleanup.job.committed_url_hashes(), has_all_files);
}

// The first leader may have published the job, and a user moved its manifest.
TEST_F(OutputCommitTest, ForeignDataAfterATakeoverKeepsTheDecidedFiles) {
  run_to_publication();
  start_epoch();
  answer_operation(Kind::kPrepare, {.manifest = Manifest::kForeign, .foreign_job_id = "other"});
  EXPECT_EQ(get_job().error().code(), "output_exists");
  EXPECT_TRUE(try_cancel_job());
  EXPECT_EQ(get_job().committed_url_hashes_size(), 2);
}

// The first leader can still publish once that data is removed.
TEST_F(OutputCommitTest, ForeignDataWithoutAManifestKeepsTheDecision) {
  run_to_publication();
  start_epoch();
  answer_operation(Kind::kPrepare, {.manifest = Manifest::kForeign});
  EXPECT_EQ(get_job().error().code(), "commit_unknown");
  EXPECT_FALSE(try_cancel_job());
}

}  // namespace
}  // namespace rangesort::scheduler
