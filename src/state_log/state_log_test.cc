#include "state_log/state_log.h"

#include <gtest/gtest.h>

#include "storage/memory_storage.h"

namespace rangesort::state_log {
namespace {

using Names = std::vector<std::string>;

Status append_name(StateLog& log, const std::string& name) {
  proto::LogRecord record;
  proto::JobRecord& update = *record.mutable_format2_update();  // It also creates the job.
  update.set_job_id("job");
  update.mutable_request();
  update.add_rejected_attempt_ids(name);  // A repeated record would show twice.
  return log.append_records({record});
}

Names get_names(const StateLog& log) {
  if (log.get_state().jobs().empty()) return {};
  const auto& names = log.get_state().jobs(0).rejected_attempt_ids();
  return {names.begin(), names.end()};
}

// The parameter is checks_log_identity, which is true on POSIX and false on S3.
using StateLogTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(ChecksLogIdentity, StateLogTest, testing::Bool(),
                         testing::PrintToStringParamName());

struct LogDirectory {
  StateLog open_log() {
    return {&storage,
            "/state",
            {.snapshot_interval = 4,
             .checks_log_identity = checks_log_identity,
             .copies_commands = !checks_log_identity}};
  }

  StateLog start_leader(const std::string& epoch_id) {
    StateLog log = open_log();
    EXPECT_EQ(log.take_over(epoch_id), Status());
    return log;
  }

  void append_and_compact(StateLog& log, int record_count) {
    for (int index = 0; index < record_count; ++index) {
      confirmed_names.push_back(std::to_string(confirmed_names.size()));
      ASSERT_EQ(append_name(log, confirmed_names.back()), Status());
      if (std::optional<LogCompaction> compaction = log.take_compaction()) {
        ASSERT_EQ(compaction->compact_log(), Status());
      }
    }
  }

  // Runs `action` at `step`. Each storage operation has a step before it and one after it.
  void interrupt_at(int step, const std::function<Status()>& action) {
    remaining_step_count = step;
    storage.before_operation = storage.after_operation = [this, action](auto, const auto&) {
      return remaining_step_count-- == 0 ? action() : Status();
    };
  }

  // Returns whether the action of interrupt_at ran.
  bool remove_interruption() {
    storage.before_operation = storage.after_operation = nullptr;
    return remaining_step_count < 0;
  }

  bool checks_log_identity = StateLogTest::GetParam();
  storage::MemoryStorage storage;
  Names confirmed_names;
  int remaining_step_count = 0;
};

// Runs `scenario` once for each step that it reaches, on logs of several lengths.
void run_at_every_step(
    const std::function<bool(LogDirectory&, StateLog& leader, int step)>& scenario) {
  for (int record_count = 0; record_count < 10; ++record_count) {
    for (int step = 0;; ++step) {
      SCOPED_TRACE(fmt::format("record_count={} step={}", record_count, step));
      LogDirectory directory;
      StateLog leader = directory.start_leader("first");
      directory.append_and_compact(leader, record_count);
      const bool was_interrupted = scenario(directory, leader, step);
      ASSERT_EQ(get_names(directory.start_leader("last")), directory.confirmed_names);
      ASSERT_TRUE(was_interrupted || step >= 2);
      if (!was_interrupted) break;
    }
  }
}

Status make_outage_error() { return make_error(StatusCode::kUnavailable, "injected outage"); }

TEST_P(StateLogTest, AppendWithUnknownOutcomeIsAppliedOnce) {
  run_at_every_step([](LogDirectory& directory, StateLog& leader, int step) {
    directory.interrupt_at(step, make_outage_error);
    const Status status = append_name(leader, "unknown");
    EXPECT_EQ(absl::IsUnavailable(status), directory.remove_interruption());
    directory.confirmed_names.emplace_back("unknown");
    directory.append_and_compact(leader, 1);
    return !status.ok();
  });
}

TEST_P(StateLogTest, TakeoverWithUnknownOutcomeCanBeRepeated) {
  run_at_every_step([](LogDirectory& directory, StateLog& leader, int step) {
    StateLog standby = directory.open_log();
    directory.interrupt_at(step, make_outage_error);
    const Status status = standby.take_over("second");
    EXPECT_EQ(absl::IsUnavailable(status), directory.remove_interruption());
    EXPECT_EQ(standby.take_over("second"), Status());
    directory.append_and_compact(standby, 1);
    EXPECT_TRUE(is_fenced(append_name(leader, "stale")));
    return !status.ok();
  });
}

TEST_P(StateLogTest, LeaderPausedDuringAppendIsFencedDespiteTruncation) {
  run_at_every_step([](LogDirectory& directory, StateLog& leader, int step) {
    const size_t index = directory.confirmed_names.size();
    directory.interrupt_at(step, [&] {
      StateLog successor = directory.start_leader("second");
      directory.append_and_compact(successor, 10);
      return Status();
    });
    Names& names = directory.confirmed_names;
    if (append_name(leader, "paused").ok()) names.insert(names.begin() + index, "paused");
    if (!directory.remove_interruption()) return false;
    EXPECT_TRUE(is_fenced(append_name(leader, "stale")));
    return true;
  });
}

TEST_P(StateLogTest, StandbyPausedDuringTakeoverLosesNoRecord) {
  run_at_every_step([](LogDirectory& directory, StateLog& leader, int step) {
    directory.interrupt_at(step, [&] {
      if (is_fenced(leader.append_records({}))) RS_RETURN_IF_ERROR(leader.take_over("third"));
      directory.append_and_compact(leader, 10);
      return Status();
    });
    StateLog standby = directory.start_leader("second");
    const bool was_interrupted = directory.remove_interruption();
    EXPECT_NE(append_name(standby, "winner").ok(), append_name(leader, "winner").ok());
    directory.confirmed_names.emplace_back("winner");
    return was_interrupted;
  });
}

TEST_P(StateLogTest, FailedOrLateCompactionLosesNoRecord) {
  for (const Status& result : {Status(), make_outage_error()}) {
    run_at_every_step([&](LogDirectory& directory, StateLog& leader, int step) {
      for (int index = 0; index < 4; ++index) EXPECT_EQ(leader.append_records({}), Status());
      directory.interrupt_at(step, [&] {
        StateLog successor = directory.start_leader("second");
        directory.append_and_compact(successor, 6);
        return result;
      });
      leader.take_compaction().value().compact_log().IgnoreError();
      return directory.remove_interruption();
    });
  }
}

TEST_P(StateLogTest, SnapshotsOfALargeStateAreRarer) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("leader");
  ASSERT_EQ(append_name(leader, std::string(1'000'000, 'x')), Status());
  int compaction_count = 0;
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(leader.append_records({}), Status());
    compaction_count += leader.take_compaction() ? 1 : 0;
  }
  EXPECT_EQ(compaction_count, 2);
}

// Returns a compaction of the first four segments.
LogCompaction prepare_compaction(StateLog& leader) {
  for (int index = 0; index < 3; ++index) EXPECT_EQ(append_name(leader, "old"), Status());
  return leader.take_compaction().value();
}

TEST_P(StateLogTest, StateAboveTheLimitOfASnapshotStaysInItsSegments) {
  LogDirectory directory;
  StateLog log(&directory.storage, "/state", {.snapshot_interval = 4, .max_snapshot_bytes = 1000});
  ASSERT_EQ(log.take_over("first"), Status());
  directory.confirmed_names = {std::string(1000, 'x')};
  ASSERT_EQ(append_name(log, directory.confirmed_names[0]), Status());
  directory.append_and_compact(log, 10);
  EXPECT_EQ(directory.storage.list_files("/state")->size(), log.get_segment_number());
  EXPECT_EQ(get_names(directory.start_leader("second")), directory.confirmed_names);
}

TEST_P(StateLogTest, LateCompactionLeavesAnotherLogInItsDirectoryAlone) {
  for (const size_t record_count : {1, 5}) {
    LogDirectory directory;
    StateLog old_leader = directory.start_leader("old");
    LogCompaction compaction = prepare_compaction(old_leader);
    directory.storage.set_files({});
    StateLog new_leader = directory.start_leader("new");
    for (size_t index = 0; index < record_count; ++index) {
      ASSERT_EQ(append_name(new_leader, "new"), Status());
    }
    compaction.compact_log().IgnoreError();
    EXPECT_EQ(get_names(directory.start_leader("last")), Names(record_count, "new"));
  }
}

TEST_P(StateLogTest, CompactionKeepsSegmentsIfTheStoredSnapshotIsDamaged) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  LogCompaction compaction = prepare_compaction(leader);
  const std::string url = fmt::format("/state/{:020}.snapshot", compaction.segment_number);
  directory.storage.put_file(url, compaction.snapshot.substr(1));
  EXPECT_EQ(compaction.compact_log().code(), StatusCode::kDataLoss);
  ASSERT_EQ(directory.storage.delete_file(url), Status());
  EXPECT_EQ(get_names(directory.start_leader("last")), Names(3, "old"));
}

TEST_P(StateLogTest, TakeoverFencesLeaderThatWinsEveryRace) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  bool is_appending = false;
  directory.storage.before_operation = [&](auto, const auto&) {
    if (std::exchange(is_appending, true)) return Status();
    if (append_name(leader, "busy").ok()) directory.confirmed_names.emplace_back("busy");
    is_appending = false;
    return Status();
  };
  const StateLog successor = directory.start_leader("second");
  EXPECT_GT(directory.confirmed_names.size(), 2);
  EXPECT_EQ(get_names(successor), directory.confirmed_names);
}

TEST_P(StateLogTest, StandbyFollowsBoundedLog) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  StateLog standby = directory.open_log();
  for (const int record_count : {1, 2, 100}) {
    directory.append_and_compact(leader, record_count);
    EXPECT_TRUE(standby.read_new_segments().value());
    EXPECT_FALSE(standby.read_new_segments().value());
    EXPECT_EQ(get_names(standby), directory.confirmed_names);
    EXPECT_LE(directory.storage.get_files().size(), 5);
  }
  EXPECT_TRUE(is_fenced(standby.append_records({})));
  EXPECT_EQ(leader.raise_epoch("raised", 7), Status());
  EXPECT_EQ(directory.start_leader("second").get_epoch(), 8);
}

TEST(StateLogIdentityTest, LeaderAndStandbyWaitForAnAbsentLog) {
  LogDirectory directory{.checks_log_identity = true};
  StateLog leader = directory.start_leader("first");
  directory.append_and_compact(leader, 2);
  StateLog standby = directory.open_log();
  ASSERT_TRUE(standby.read_new_segments().value());
  const storage::MemoryStorage::Files files = directory.storage.get_files();
  directory.storage.set_files({});
  EXPECT_EQ(append_name(leader, "delayed").code(), StatusCode::kUnavailable);
  EXPECT_EQ(standby.read_new_segments().status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(standby.take_over("second").code(), StatusCode::kUnavailable);
  EXPECT_TRUE(directory.storage.get_files().empty());
  directory.storage.set_files(files);
  ASSERT_EQ(leader.append_records({}), Status());
  EXPECT_EQ(get_names(directory.start_leader("last")), (Names{"0", "1", "delayed"}));
}

TEST(StateLogIdentityTest, LeaderDoesNotAppendToAnotherLogOfAnyLength) {
  for (int record_count = 0; record_count < 10; ++record_count) {
    LogDirectory directory{.checks_log_identity = true};
    StateLog old_leader = directory.start_leader("old");
    for (int index = 0; index < 4; ++index) ASSERT_EQ(append_name(old_leader, "old"), Status());
    directory.storage.set_files({});
    StateLog new_leader = directory.start_leader("new");
    directory.append_and_compact(new_leader, record_count);
    EXPECT_TRUE(is_fenced(append_name(old_leader, "stale"))) << record_count;
    EXPECT_EQ(get_names(directory.start_leader("last")), directory.confirmed_names);
  }
}

TEST_P(StateLogTest, SubmissionIsReplayableAfterTheDeletionOfAnyFile) {
  for (const std::string_view name : {"1.segment", "4.snapshot", "5.segment", "6.segment"}) {
    LogDirectory directory;
    StateLog leader = directory.start_leader("first");
    directory.append_and_compact(leader, 5);
    ASSERT_EQ(directory.storage.delete_file(fmt::format("/state/{:019}{}", 0, name)), Status());
    proto::LogRecord submission;
    submission.set_job_id("submitted");
    submission.mutable_creation()->set_job_id("submitted");
    ASSERT_EQ(leader.append_records({submission}), Status()) << name;
    const StateLog successor = directory.start_leader("second");
    EXPECT_EQ(get_names(successor), directory.confirmed_names) << name;
    EXPECT_EQ(successor.get_state().jobs_size(), 2) << name;
  }
}

TEST_P(StateLogTest, SubmissionIsReplayableIfTheListingIsRefused) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  directory.append_and_compact(leader, 5);
  ASSERT_EQ(directory.storage.delete_file(fmt::format("/state/{:020}.segment", 5)), Status());
  int refusal_count = 0;
  directory.storage.before_operation = [&](auto, const auto& url) {
    if (url != "/state") return Status();
    ++refusal_count;
    return absl::InvalidArgumentError("broken symbolic link");
  };
  proto::LogRecord submission;
  submission.set_job_id("submitted");
  submission.mutable_creation()->set_job_id("submitted");
  ASSERT_EQ(leader.append_records({submission}), Status());
  EXPECT_EQ(refusal_count, 1);
  directory.remove_interruption();
  EXPECT_EQ(directory.start_leader("second").get_state().jobs_size(), 2);
}

TEST_P(StateLogTest, EpochSegmentThatADelayedWriteReplacedIsRestored) {
  LogDirectory directory;
  StateLog old_leader = directory.start_leader("first");
  const storage::MemoryStorage::Files files = directory.storage.get_files();
  ASSERT_EQ(append_name(old_leader, "delayed"), Status());
  const std::string url = fmt::format("/state/{:020}.segment", 2);
  const std::string delayed_content = *directory.storage.get_files().at(url).content;
  directory.storage.set_files(files);
  StateLog successor = directory.start_leader("second");
  ASSERT_EQ(append_name(successor, "confirmed"), Status());
  directory.storage.put_file(url, delayed_content);
  const StateLog last = directory.start_leader("last");
  EXPECT_EQ(get_names(last), Names{"confirmed"});
  EXPECT_EQ(last.get_epoch(), 3);
}

Status append_command(StateLog& log, const std::string& job_id) {
  proto::LogRecord record;
  record.set_job_id(job_id);
  record.mutable_creation()->set_job_id(job_id);
  return log.append_records({record});
}

// Returns the file that a takeover would create now as the segment at `url`.
std::string prepare_delayed_takeover(LogDirectory& directory, const std::string& url) {
  const storage::MemoryStorage::Files files = directory.storage.get_files();
  directory.start_leader("delayed");
  std::string content = *directory.storage.get_files().at(url).content;
  directory.storage.set_files(files);
  return content;
}

TEST_P(StateLogTest, LeaseThatADelayedTakeoverReplacedIsRestored) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  const std::string url = fmt::format("/state/{:020}.segment", 2);
  const std::string delayed_content = prepare_delayed_takeover(directory, url);
  ASSERT_EQ(leader.append_records({}), Status());
  ASSERT_EQ(append_name(leader, "confirmed"), Status());
  directory.storage.put_file(url, delayed_content);
  EXPECT_EQ(get_names(directory.start_leader("last")), Names{"confirmed"});
}

TEST(StateLogCopyTest, CommandThatADelayedTakeoverReplacedIsRestored) {
  for (const bool is_last_segment : {true, false}) {
    LogDirectory directory{.checks_log_identity = false};
    StateLog leader = directory.start_leader("first");
    const std::string url = fmt::format("/state/{:020}.segment", 2);
    const std::string delayed_content = prepare_delayed_takeover(directory, url);
    ASSERT_EQ(append_command(leader, "confirmed"), Status());
    if (!is_last_segment) ASSERT_EQ(leader.append_records({}), Status());
    directory.storage.put_file(url, delayed_content);
    for (const char* const epoch_id : {"second", "third"}) {
      ASSERT_EQ(directory.start_leader(epoch_id).get_state().jobs_size(), 1) << is_last_segment;
    }
    StateLog last = directory.start_leader("last");
    directory.append_and_compact(last, 4);
    for (const auto& [file_url, file] : directory.storage.get_files()) {
      EXPECT_FALSE(file_url.ends_with(".copy")) << file_url;
    }
  }
}

// With enough records the successor compacts the segment that follows the replaced one.
TEST(StateLogCopyTest, SlowAppendThatReplacesAnEpochSegmentIsConfirmedOnlyIfAReplayHasIt) {
  for (int record_count = 0; record_count < 10; ++record_count) {
    SCOPED_TRACE(record_count);
    LogDirectory directory{.checks_log_identity = false};
    StateLog old_leader = directory.start_leader("first");
    StateLog successor = directory.start_leader("second");
    directory.append_and_compact(successor, record_count);
    ASSERT_EQ(directory.storage.delete_file(fmt::format("/state/{:020}.segment", 2)), Status());
    ASSERT_EQ(append_name(old_leader, "delayed"), Status());
    const Status status = old_leader.confirm_slow_append(2);
    ASSERT_EQ(is_fenced(status), record_count > 0) << status;
    if (status.ok()) {
      directory.confirmed_names.emplace_back("delayed");
      EXPECT_TRUE(is_fenced(append_name(successor, "fenced")));
    }
    EXPECT_EQ(get_names(directory.start_leader("last")), directory.confirmed_names);
  }
}

TEST_P(StateLogTest, StandbyYieldsToALeaderThatHasAppendedSinceTheLastPoll) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  StateLog standby = directory.open_log();
  ASSERT_TRUE(standby.read_new_segments().ok());
  ASSERT_EQ(leader.append_records({}), Status());
  EXPECT_TRUE(is_fenced(standby.take_over("second", Takeover::kIfIdle)));
  EXPECT_EQ(standby.take_over("second", Takeover::kIfIdle), Status());
}

TEST(StateLogCopyTest, TakeoverThatReplacesACommandAdoptsIt) {
  LogDirectory directory{.checks_log_identity = false};
  StateLog leader = directory.start_leader("first");
  ASSERT_EQ(append_command(leader, "confirmed"), Status());
  ASSERT_EQ(directory.storage.delete_file(fmt::format("/state/{:020}.segment", 2)), Status());
  EXPECT_EQ(directory.start_leader("second").get_state().jobs_size(), 1);
}

TEST_P(StateLogTest, DetectsEveryCorruptByteTruncationAndGap) {
  LogDirectory directory;
  StateLog leader = directory.start_leader("first");
  directory.append_and_compact(leader, 5);
  const storage::MemoryStorage::Files files = directory.storage.get_files();
  const auto take_over = [&] { return directory.open_log().take_over("second"); };
  for (const std::string_view name : {"4.snapshot", "5.segment", "6.segment"}) {
    const std::string url = fmt::format("/state/{:019}{}", 0, name);
    const std::string& content = *files.at(url).content;
    for (size_t offset = 0; offset < content.size(); ++offset) {
      std::string flipped_content = content;
      flipped_content[offset] ^= 1;
      for (const std::string& corrupt_content : {flipped_content, content.substr(0, offset)}) {
        directory.storage.put_file(url, corrupt_content);
        ASSERT_EQ(get_attached_path(take_over()), url) << offset;
      }
    }
    if (url != files.rbegin()->first) {
      ASSERT_EQ(directory.storage.delete_file(url), Status());
      EXPECT_EQ(take_over().code(), StatusCode::kDataLoss) << url;
    }
    directory.storage.set_files(files);
  }
}

}  // namespace
}  // namespace rangesort::state_log
