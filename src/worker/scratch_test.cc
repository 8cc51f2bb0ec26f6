#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "base/aligned_buffer.h"
#include "base/random_id.h"
#include "run/run_writer.h"
#include "sort/record_merger.h"
#include "worker/run_store.h"
#include "worker/scratch_space.h"

namespace rangesort::worker {
namespace {

namespace fs = std::filesystem;
using std::chrono::hours;
using std::chrono::system_clock;
using Names = std::vector<uint64_t>;

constexpr uint64_t kRunSetId = 0xfedcba9876543210;
constexpr uint64_t kOtherRunSetId = 7;
constexpr uint64_t kSealHash = 3;

void write_text_file(const fs::path& path) { std::ofstream(path) << "content"; }

class ScratchSpaceTest : public testing::Test {
 protected:
  ~ScratchSpaceTest() override { fs::remove_all(root_); }

  std::unique_ptr<ScratchSpace> open_space(std::optional<uint64_t> limit_bytes = {}) const {
    return ScratchSpace::open({root_}, limit_bytes).value();
  }

  std::set<fs::path> list_files(std::string_view extension) const {
    std::set<fs::path> paths;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root_)) {
      if (entry.path().extension() == extension) paths.insert(entry.path());
    }
    return paths;
  }

  const fs::path root_ = fs::canonical(testing::TempDir()) / ("scratch-" + generate_random_id());
};

TEST_F(ScratchSpaceTest, KeepsWorkerIdOnlyOnTheSameDirectory) {
  const std::string worker_id = open_space()->get_worker_id();
  {
    const auto restarted = open_space();
    EXPECT_EQ(restarted->get_worker_id(), worker_id);
    EXPECT_NE(open_space()->get_worker_id(), worker_id) << "concurrent worker";
  }
  fs::create_directory(root_ / "copy");
  fs::copy(root_ / "rangesort-worker-0", root_ / "copy/rangesort-worker-0");
  EXPECT_NE(ScratchSpace::open({root_ / "copy"}, {}).value()->get_worker_id(), worker_id);
  fs::remove_all(root_);
  EXPECT_NE(open_space()->get_worker_id(), worker_id) << "emptied directory";
}

TEST_F(ScratchSpaceTest, NamesAnUnusableDirectory) {
  fs::create_directory(root_);
  write_text_file(root_ / "file");
  EXPECT_EQ(get_attached_path(ScratchSpace::open({root_ / "file"}, {}).status()), root_ / "file");
  EXPECT_TRUE(absl::IsInvalidArgument(ScratchSpace::open({"s3://bucket/scratch"}, {}).status()));
}

TEST_F(ScratchSpaceTest, EnforcesLimitAndReturnsUnusedSpace) {
  const auto space = open_space(1000);
  {
    ScratchFile file = space->create_file(600).value();
    ScratchFile other = space->create_file(900).value();
    EXPECT_TRUE(space->try_reserve_bytes(file, 600));
    EXPECT_EQ(space->get_free_bytes(), 400);
    EXPECT_FALSE(space->try_reserve_bytes(other, 401));
    const Status refusal = space->extend_file(other, 401);
    EXPECT_TRUE(absl::IsResourceExhausted(refusal));
    EXPECT_EQ(get_attached_path(refusal), root_);
    write_text_file(file.get_path());
    ASSERT_TRUE(file.rename_to_run(kRunSetId, 0, 100).ok());
    EXPECT_TRUE(space->try_reserve_bytes(other, 900));
  }
  EXPECT_EQ(space->get_free_bytes(), 1000);
  EXPECT_TRUE(list_files(".run").empty());
}

TEST_F(ScratchSpaceTest, UsesDirectoriesInTurn) {
  const auto space = ScratchSpace::open({root_ / "a", root_ / "b"}, {}).value();
  for (const char* name : {"a", "b", "a"}) {
    const fs::path path = space->create_file(1)->get_path();
    EXPECT_EQ(path.parent_path().parent_path(), root_ / name);
  }
}

TEST_F(ScratchSpaceTest, AvoidsADirectoryAfterAFailedRename) {
  const auto space = ScratchSpace::open({root_ / "a", root_ / "b"}, {}).value();
  ASSERT_FALSE(space->create_file(1)->rename_to_run(kRunSetId, 0, 0).ok());  // It was not written.
  for (int count = 0; count < 2; ++count) {
    const fs::path path = space->create_file(1)->get_path();
    EXPECT_EQ(path.parent_path().parent_path(), root_ / "b");
  }
}

TEST_F(ScratchSpaceTest, RecreatesDeletedDirectory) {
  const auto space = open_space();
  fs::remove_all(root_);
  EXPECT_TRUE(fs::is_directory(fs::path(space->create_file(1)->get_path()).parent_path()));
}

TEST_F(ScratchSpaceTest, DeletesOrphanedFilesAndLeavesUnrelatedOnes) {
  open_space();
  const fs::path directory = root_ / "rangesort-worker-0";
  const std::set<fs::path> unrelated = {root_ / "0123456789abcdef.tmp", directory / "notes.tmp"};
  for (const fs::path& path : unrelated) write_text_file(path);
  write_text_file(directory / "0123456789abcdef.tmp");
  write_text_file(directory / "nightly.run");
  write_text_file(directory / "0000000000000007-3-0123456789abcdef.run");  // Of release 1.1.

  const auto space = open_space();
  EXPECT_TRUE(space->recover_files().empty());
  EXPECT_EQ(list_files(".tmp"), unrelated);
  EXPECT_EQ(list_files(".run").size(), 1);
  EXPECT_EQ(space->get_used_bytes(), 0);
}

TEST_F(ScratchSpaceTest, DeletesOnlyExpiredFilesOfAbsentWorkers) {
  const auto space = open_space();
  auto neighbor = open_space();
  const fs::path path =
      root_ / "rangesort-worker-1/0000000000000007-0000000000000003-0123456789abcdef.run";
  write_text_file(path);
  EXPECT_TRUE(space->delete_abandoned_files(system_clock::now() + hours(1)).ok());
  EXPECT_TRUE(fs::exists(path)) << "locked";
  neighbor.reset();
  EXPECT_TRUE(space->delete_abandoned_files(system_clock::now() - hours(1)).ok());
  EXPECT_TRUE(fs::exists(path)) << "not expired";
  EXPECT_TRUE(space->delete_abandoned_files(system_clock::now() + hours(1)).ok());
  EXPECT_FALSE(fs::exists(path));
}

TEST_F(ScratchSpaceTest, KeepsFilesOfAnAbsentWorkerForItsOwnRetention) {
  const auto space = open_space();
  ScratchSpace::open({root_}, {}, "other").value()->set_cluster(1, hours(192), "");
  // It restarts, but finds no coordinator.
  ASSERT_TRUE(ScratchSpace::open({root_}, {}, "other").ok());
  const fs::path path =
      root_ / "rangesort-worker-1/0000000000000007-0000000000000003-0123456789abcdef.run";
  write_text_file(path);
  for (const int age_hours : {96, 200}) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - hours(age_hours));
    EXPECT_TRUE(space->delete_abandoned_files(system_clock::now() - hours(72)).ok());
    EXPECT_EQ(fs::exists(path), age_hours < 192);
  }
}

TEST_F(ScratchSpaceTest, ReturnsToItsOwnSubdirectoryAfterARemount) {
  const auto first = open_space();
  const auto second = open_space();
  const fs::path old_root = root_.string() + ".old";
  fs::rename(root_, old_root);
  fs::copy(old_root, root_, fs::copy_options::recursive);
  EXPECT_EQ(fs::path(second->create_file(1).value().get_path()).parent_path(),
            root_ / "rangesort-worker-1");
  fs::remove_all(old_root);
}

TEST_F(ScratchSpaceTest, LeavesTheSubdirectoryOfARunningWorkerAloneAfterARemount) {
  const auto first = open_space();
  auto second = open_space();
  const std::string second_id = second->get_worker_id();
  ScratchFile file = first->create_file(1).value();
  std::ofstream(file.get_path()) << "records";
  const fs::path old_root = root_.string() + ".old";
  fs::rename(root_, old_root);
  fs::copy(old_root, root_, fs::copy_options::recursive);
  fs::remove_all(old_root);
  second.reset();
  second = open_space();
  EXPECT_EQ(second->get_worker_id(), second_id);
  EXPECT_TRUE(second->delete_all_files().ok());
  EXPECT_TRUE(fs::exists(file.get_path()));
}

class RunStoreTest : public ScratchSpaceTest {
 protected:
  RunStoreTest() {
    restart_store();
    activate_set(kRunSetId);
  }

  void restart_store(size_t max_open_run_count = 16) {
    store_.reset();
    space_.reset();
    space_ = open_space();
    const auto record_loss = [this](uint64_t, uint64_t name, const Status&) {
      lost_names_.push_back(name);
    };
    store_ = std::make_unique<RunStore>(*space_,
                                        RunStore::Options{kMiB, max_open_run_count, record_loss});
  }

  // By default, the name of each run is its id.
  void activate_set(uint64_t run_set_id, RankedRuns ranks = {kSealHash, {0, 1, 2, 3, 4, 5}}) {
    run_set_id_ = run_set_id;
    store_->activate_set({run_set_id, plan_, std::make_shared<RankedRuns>(std::move(ranks))});
  }

  Status add_run(uint64_t name) {
    const std::span<const std::byte> records = std::as_bytes(std::span("aabbcc", 6));
    const AlignedBuffer staging = AlignedBuffer::allocate(kMiB).value();
    ScratchFile file = space_->create_file(run::get_max_run_file_bytes(*plan_, 3)).value();
    const run::RunWriteOptions options = {
        .path = file.get_path(), .name = name, .unit_count = 3, .staging = staging.get_span()};
    const run::RunSummary summary =
        run::write_run(*plan_, options,
                       *sort::make_record_merger(plan_->format.get_layout(), {&records, 1}))
            .value();
    return store_->add_run(run_set_id_, summary, std::move(file));
  }

  Names read_names(uint64_t run_set_id) {
    Names names;
    store_->visit_runs(run_set_id, plan_, [&](const auto& run) { names.push_back(run.name); });
    return names;
  }

  std::shared_ptr<const run::RunReader> get_reader(uint32_t run_id) {
    return store_->get_run_reader(kSealHash, run_id).value();
  }

  Names lost_names_;
  uint64_t run_set_id_ = 0;
  const std::shared_ptr<const run::RunPlan> plan_ =
      std::make_shared<run::RunPlan>(run::RunPlan{sort::RecordLayout::parse("0:2", 2).value()});
  std::unique_ptr<ScratchSpace> space_;
  std::unique_ptr<RunStore> store_;
};

TEST_F(RunStoreTest, KeepsARunWhoseFileSystemIsDisconnected) {
  ASSERT_TRUE(add_run(0).ok());
  store_->report_lost_run(kSealHash, 0, get_reader(0).get(),
                          make_errno_error(ENOTCONN, "read", "run"));
  EXPECT_EQ(lost_names_, Names{0});
  EXPECT_TRUE(store_->get_run_reader(kSealHash, 0).ok());
}

TEST_F(RunStoreTest, AdoptsOnlyCompleteRunsAfterRestart) {
  for (const uint32_t run_id : {0, 5, 9}) ASSERT_TRUE(add_run(run_id).ok());
  fs::resize_file(get_reader(5)->get_path(), 10);
  const uint64_t run_bytes = get_reader(0)->get_summary().stored_bytes;

  restart_store();
  EXPECT_EQ(store_->get_run_set_ids(), std::vector{kRunSetId});
  EXPECT_TRUE(absl::IsUnavailable(store_->get_run_reader(kSealHash, 0).status()));
  activate_set(kRunSetId);
  EXPECT_EQ(read_names(kRunSetId), (Names{0, 9}));
  EXPECT_EQ(list_files(".run").size(), 2);
  EXPECT_EQ(space_->get_used_bytes(), 2 * run_bytes);
}

TEST_F(RunStoreTest, ReportsOpenRunsThatWereDeletedOrTruncated) {
  for (const uint32_t run_id : {0, 1, 2}) ASSERT_TRUE(add_run(run_id).ok());
  fs::remove(get_reader(0)->get_path());
  fs::resize_file(get_reader(1)->get_path(), 10);
  EXPECT_EQ(read_names(kRunSetId), Names{2});
  EXPECT_EQ(lost_names_, (Names{0, 1}));
}

TEST_F(RunStoreTest, KeepsReplacementOfReportedCopy) {
  const Status reason = absl::DataLossError("checksum mismatch");
  ASSERT_TRUE(add_run(4).ok());
  const auto replaced_reader = get_reader(4);
  ASSERT_TRUE(add_run(4).ok());
  store_->report_lost_run(kSealHash, 4, replaced_reader.get(), reason);
  store_->report_lost_run(kSealHash, 4, nullptr, reason);
  EXPECT_EQ(lost_names_, Names{});
  EXPECT_EQ(list_files(".run").size(), 1);

  store_->report_lost_run(kSealHash, 4, get_reader(4).get(), reason);
  EXPECT_EQ(lost_names_, Names{4});
  EXPECT_TRUE(absl::IsNotFound(store_->get_run_reader(kSealHash, 4).status()));
  EXPECT_TRUE(list_files(".run").empty());
}

TEST_F(RunStoreTest, LimitsOpenRuns) {
  restart_store(/*max_open_run_count=*/1);
  activate_set(kRunSetId);
  for (const uint32_t run_id : {0, 1}) ASSERT_TRUE(add_run(run_id).ok());
  const std::weak_ptr<const run::RunReader> first_reader = get_reader(0);
  const std::weak_ptr<const run::RunReader> second_reader = get_reader(1);
  EXPECT_FALSE(first_reader.expired());
  EXPECT_TRUE(second_reader.expired());
}

TEST_F(RunStoreTest, RemovesOneSetAndRefusesItsLateRuns) {
  ASSERT_TRUE(add_run(0).ok());
  activate_set(kOtherRunSetId);
  ASSERT_TRUE(add_run(1).ok());
  store_->remove_set(kOtherRunSetId);
  EXPECT_TRUE(absl::IsCancelled(add_run(2)));
  EXPECT_EQ(list_files(".run").size(), 1);
  activate_set(kRunSetId);
  EXPECT_EQ(read_names(kRunSetId), Names{0});
}

TEST_F(RunStoreTest, ServesRunsOnlyUnderTheActiveRanks) {
  for (const uint64_t name : {0, 1}) ASSERT_TRUE(add_run(name).ok());
  const auto stale_reader = get_reader(0);
  activate_set(kRunSetId, {kSealHash + 1, {1, 0}});
  EXPECT_TRUE(absl::IsUnavailable(store_->get_run_reader(kSealHash, 0).status()));
  store_->report_lost_run(kSealHash, 0, stale_reader.get(), absl::DataLossError(""));
  EXPECT_EQ(lost_names_, Names{});

  const auto reader = store_->get_run_reader(kSealHash + 1, 1).value();
  EXPECT_EQ(reader->get_summary().name, 0U);
  std::vector<std::byte> workspace(run::kRunWorkspaceBytes);
  EXPECT_EQ(reader->locate_cut({"bb", 1, 1}, workspace).value().ordinal, 1U);
  EXPECT_EQ(stale_reader->locate_cut({"bb", 1, 1}, workspace).value().ordinal, 2U);
  EXPECT_TRUE(absl::IsNotFound(store_->get_run_reader(kSealHash + 1, 2).status()));
}

TEST_F(RunStoreTest, RemovesNamedRunsOfAnySet) {
  for (const uint64_t name : {0, 1, 2}) ASSERT_TRUE(add_run(name).ok());
  get_reader(0);
  store_->remove_runs(kRunSetId, Names{0, 9});
  EXPECT_TRUE(absl::IsNotFound(store_->get_run_reader(kSealHash, 0).status()));
  activate_set(kOtherRunSetId);
  store_->remove_runs(kRunSetId, Names{1});
  EXPECT_EQ(read_names(kRunSetId), Names{2});
  EXPECT_EQ(list_files(".run").size(), 1);
}

TEST_F(RunStoreTest, InventoryRenewsRetentionAcrossARestart) {
  ASSERT_TRUE(add_run(0).ok());
  fs::last_write_time(get_reader(0)->get_path(), fs::file_time_type::clock::now() - hours(2));
  read_names(kRunSetId);
  restart_store();
  store_->delete_unused_runs(system_clock::now() - hours(1));
  EXPECT_EQ(list_files(".run").size(), 1);
}

TEST_F(RunStoreTest, DeletesRunsOnlyAfterRetention) {
  ASSERT_TRUE(add_run(0).ok());
  fs::last_write_time(get_reader(0)->get_path(), fs::file_time_type::clock::now() - hours(2));
  activate_set(kOtherRunSetId);
  ASSERT_TRUE(add_run(0).ok());
  restart_store();
  store_->delete_unused_runs(system_clock::now() - hours(1));
  EXPECT_EQ(store_->get_run_set_ids(), std::vector{kOtherRunSetId});
  EXPECT_EQ(list_files(".run").size(), 1);
}

}  // namespace
}  // namespace rangesort::worker
