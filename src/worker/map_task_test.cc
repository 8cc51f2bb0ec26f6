#include "worker/map_task.h"
#include "provenance/content_digest.h"

#include <set>
#include <thread>

#include "compression/test_streams.h"
#include "sort/checksum.h"
#include "sort/test_records.h"
#include "worker/run_inventory.h"
#include "worker/test_task_fixture.h"

namespace rangesort::worker {
namespace {

using compression::compress_gzip;
using compression::compress_zstd;
using compression::compress_zstd_with_window;
using input::make_test_records;
using testing::ElementsAre;
using testing::HasSubstr;
using Names = std::vector<uint64_t>;

template <typename Runs>
Names get_names(const Runs& runs) {
  Names names;
  for (const auto& run : runs) names.push_back(run.name());
  return names;
}

class MapTaskTest : public TaskTest {
 protected:
  // Merges the announced runs.
  void check_sorted_output(const std::string& records) {
    const std::string name = generate_random_id();
    ASSERT_EQ(run_task(make_reduce(records.size() / kRecordSize, name)).failure().message(), "");
    std::string output(records.size(), '\0');
    std::ifstream(root_ / name).read(output.data(), std::ssize(output));
    const auto bytes = std::as_bytes(std::span(records));
    EXPECT_TRUE(std::ranges::equal(
        std::as_bytes(std::span(output)),
        test_records::sort_with_stable_sort(layout_, {bytes.begin(), bytes.end()})));
  }

  std::set<uint64_t> read_stored_names() {
    std::set<uint64_t> names;
    runs_->visit_runs(kRunSetId, plan_, [&](const auto& run) { names.insert(run.name); });
    return names;
  }

  double get_progress() const {
    proto::Heartbeat heartbeat;
    executor_->add_progress(heartbeat);
    return heartbeat.progress().empty() ? 0 : heartbeat.progress(0).fraction();
  }

  const std::string records_ = make_test_records(10'000);
};

TEST_F(MapTaskTest, PartialCopyServesNoWindowThatItDoesNotCover) {
  start_worker();
  proto::Task map = make_map({write_input(records_)});
  map.mutable_map()->set_min_key(
      layout_.get_normalized_key(std::as_bytes(std::span(records_)).data() + 5000 * kRecordSize));
  const proto::TaskResult result = run_task(map);
  ASSERT_EQ(result.stored_runs(0).min_key(), map.map().min_key());
  rank_runs(result.split());
  announce_runs();
  std::future<proto::TaskResult> reduce = start_task(make_reduce(10'000, "output"));
  while (transient_loss_count_ == 0) std::this_thread::yield();

  map.mutable_map()->clear_min_key();
  EXPECT_EQ(run_task(map).stored_runs(0).min_key(), "");
  EXPECT_EQ(reduce.get().range_file().record_count(), 10'000);
}

TEST_F(MapTaskTest, RunsDependOnNeitherTheMemoryNorTheThreads) {
  start_worker();
  const std::string records = make_test_records(250'000);
  proto::Task map = make_map(
      {write_input(records.substr(0, 1'000'000), "a.dat"), write_input(compress_gzip(""), "b.gz"),
       write_input(compress_zstd(records.substr(1'000'000)), "c.zst")},
      60'000);
  std::set<Names> all_names;
  for (const uint64_t memory_bytes : {kLayout.slot_bytes, kLayout.arena_bytes}) {
    map.set_memory_bytes(memory_bytes);
    const proto::MappedSplit split = map_and_seal(map);
    ASSERT_EQ(split.runs_size(), 5);
    EXPECT_EQ(split.runs(4).record_count(), 10'000U);
    EXPECT_FALSE(split.contents(1).has_digest());
    EXPECT_EQ(split.contents(2).size_bytes(), 24'000'000U);
    proto::ContentDigest digest;
    provenance::add_to_digest(digest, std::as_bytes(std::span(records)).subspan(1'000'000),
                              kRecordSize, 0);
    provenance::finish_digest(digest);
    EXPECT_EQ(split.contents(2).digest().SerializeAsString(), digest.SerializeAsString());
    all_names.insert(get_names(split.runs()));
  }
  EXPECT_EQ(all_names.size(), 1U);
  EXPECT_EQ(read_stored_names().size(), 5U);
}

TEST_F(MapTaskTest, RunsOfAStreamMergeIntoItsStableSort) {
  start_worker();
  const std::string records = make_test_records(40'000);
  const proto::Extent extent = write_input(compress_gzip(records), "a.gz");
  for (const uint64_t run_record_count : {700, 10'000, 39'999, 40'000}) {
    const proto::MappedSplit split = map_and_seal(make_map({extent}, run_record_count));
    EXPECT_EQ(split.runs_size(), divide_rounding_up(40'000, run_record_count));
    check_sorted_output(records);
  }
}

TEST_F(MapTaskTest, NameChangesWithTheOrderOfItsOwnRecordsOnly) {
  start_worker();
  const auto compute_names = [&](const std::string& records, uint64_t split_id) {
    proto::Task map = make_map({write_input(records)}, 4000);
    map.mutable_map()->set_split_id(split_id);
    map.mutable_map()->set_writes_no_runs(true);
    return get_names(run_task(map).split().runs());
  };
  const Names names = compute_names(records_, 1);
  std::string swapped = records_;
  std::swap_ranges(&swapped[500'000], &swapped[500'100], &swapped[600'000]);
  EXPECT_THAT(compute_names(swapped, 1), ElementsAre(names[0], testing::Ne(names[1]), names[2]));
  EXPECT_NE(compute_names(records_, 2)[0], names[0]);
  const Names constant_names = compute_names(std::string(800'000, '\0'), 1);
  EXPECT_NE(constant_names[0], constant_names[1]);
  EXPECT_EQ(scratch_->get_used_bytes(), 0U);
}

TEST_F(MapTaskTest, StreamContinuesAfterTheRunsThatFitInScratch) {
  const std::string records = make_test_records(10'000, kRecordSize);
  start_worker(500'000);
  proto::Task map = make_map({write_input(compress_gzip(records), "a.gz")}, 1000);
  const proto::TaskResult first = run_task(map);
  EXPECT_EQ(first.failure().cause(), Failure::SCRATCH_FULL);
  EXPECT_FALSE(first.has_split());
  const Names first_names = get_names(first.stored_runs());
  ASSERT_GE(first_names.size(), 2U);
  EXPECT_EQ(read_stored_names(), std::set(first_names.begin(), first_names.end()));

  std::set<uint64_t> stored_names;
  proto::TaskResult result = first;
  while (true) {
    for (const proto::StoredRun& run : result.stored_runs()) {
      EXPECT_TRUE(stored_names.insert(run.name()).second) << "written twice";
      map.mutable_map()->add_skipped_run_names(run.name());
    }
    if (!result.has_failure()) break;
    runs_->remove_runs(kRunSetId, get_names(result.stored_runs()));
    result = run_task(map);
    ASSERT_FALSE(result.stored_runs().empty());
  }
  const Names names = get_names(result.split().runs());
  EXPECT_EQ(stored_names, std::set(names.begin(), names.end()));
  EXPECT_EQ(result.split().runs(0).stored_bytes(), 0U);
}

TEST_F(MapTaskTest, OnlyTheLastRunOfAVerifiedStreamHoldsTheSplit) {
  start_worker();
  std::string gzip = compress_gzip(records_);
  proto::Task map =
      make_map({write_input(gzip, "a.gz"), write_input(compress_gzip(""), "b.gz")}, 5000);
  map.mutable_map()->set_version_hash(9);
  const proto::MappedSplit split = run_task(map).split();
  EXPECT_EQ(split.version_hash(), 9U);
  ASSERT_EQ(split.runs_size(), 2);
  const Inventory inventory = read_inventory(*runs_, kRunSetId, plan_);
  for (const proto::StoredRun& run : inventory.message.runs()) {
    EXPECT_EQ(run.split_id(), split.split_id());
    EXPECT_EQ(run.split().SerializeAsString(),
              run.name() == split.runs(1).name() ? split.SerializeAsString() : "");
  }

  runs_->remove_runs(kRunSetId, get_names(split.runs()));
  gzip[gzip.size() - 6] ^= 1;
  const proto::TaskResult result = run_task(make_map({write_input(gzip, "a.gz")}, 5000));
  EXPECT_THAT(result.failure().message(), HasSubstr("corrupt"));
  EXPECT_THAT(get_names(result.stored_runs()), ElementsAre(split.runs(0).name()));
}

TEST_F(MapTaskTest, ReportsEveryBadFileAndStoresNoLaterRun) {
  start_worker();
  const std::string line = std::string(kRecordSize - 1, 'x') + '\n';
  std::string lines;
  for (size_t count = 0; count < 50; ++count) lines += line;
  const std::vector<proto::Extent> extents = {
      write_input(records_, "good.dat"),
      write_input(compress_gzip(records_).substr(0, 100), "truncated.gz"),
      write_input(compress_zstd(records_), "good.zst"), write_input(records_, "absent.dat"),
      write_input(compress_zstd(lines + '\n' + line.substr(1)), "misframed.zst")};
  std::filesystem::remove(root_ / "absent.dat");
  const proto::TaskResult result = run_task(make_map(extents, 4000));
  EXPECT_EQ(result.stored_runs_size(), 2);
  EXPECT_EQ(result.failure().cause(), Failure::INPUT_UNREADABLE);
  EXPECT_EQ(result.failure().path(), root_ / "absent.dat");
  std::vector<std::string> reports;
  for (const proto::BadFile& file : result.failure().bad_files()) {
    EXPECT_THAT(file.message(), HasSubstr(file.url()));
    reports.push_back(std::filesystem::path(file.url()).filename().string() + ' ' + file.code());
  }
  EXPECT_THAT(reports, ElementsAre("truncated.gz input_malformed", "absent.dat input_unreadable",
                                   "misframed.zst input_malformed"));
}

TEST_F(MapTaskTest, HeaderDoesNotHideTheSignatureOfAnotherFormat) {
  start_worker();
  constexpr size_t kHeaderBytes = 200;
  std::string content = compress_zstd(records_);
  content.resize(100'000);
  for (const auto& [name, bytes] :
       {std::pair{"a.dat", content},
        {"b.gz", compress_gzip(content)},
        {"c.zst", compression::compress_seekable(content, kHeaderBytes / 2)}}) {
    const proto::Extent extent =
        storage::make_extent(files_.write_file(name, bytes, kHeaderBytes), 0, 1000);
    EXPECT_THAT(run_task(make_map({extent})).failure().message(), HasSubstr("is zstd data"));
  }
}

TEST_F(MapTaskTest, IgnoresVersionsOnlyOnRequest) {
  start_worker();
  proto::Task map =
      make_map({write_input(records_, "a.dat"), write_input(compress_gzip(records_), "b.gz")});
  map.mutable_map()->set_version_hash(9);
  const Names names = get_names(run_task(map).split().runs());
  write_input(records_ + "x", "a.dat");
  write_input(compress_gzip(records_) + compress_gzip(""), "b.gz");
  EXPECT_EQ(run_task(map).failure().cause(), Failure::INPUT_CHANGED);
  map.mutable_map()->set_ignores_versions(true);
  const proto::MappedSplit split = run_task(map).split();
  EXPECT_EQ(get_names(split.runs()), names);
  EXPECT_EQ(split.version_hash(), 0U);
  write_input(records_.substr(kRecordSize), "a.dat");
  EXPECT_EQ(run_task(map).failure().cause(), Failure::INPUT_CHANGED);
}

TEST_F(MapTaskTest, ReadsBeforeItHasCutsAndWritesOnlyAfterwards) {
  start_worker();
  const proto::Task map = make_map({write_input(compress_gzip(records_), "a.gz")});
  run_set_->set_plan(nullptr);
  for (const bool is_aborted : {true, false}) {
    std::future<proto::TaskResult> result = start_task(map);
    while (get_progress() < 0.1) std::this_thread::yield();
    EXPECT_EQ(result.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
    EXPECT_EQ(scratch_->get_used_bytes(), 0U);
    if (is_aborted) {
      executor_->abort_maps();
      EXPECT_EQ(result.get().failure().cause(), Failure::ABORTED);
    } else {
      run_set_->set_plan(plan_);
      EXPECT_EQ(result.get().stored_runs_size(), 1);
    }
  }
}

TEST_F(MapTaskTest, LargeWindowTakesMoreOfTheArenaAndWritesNoRunTwice) {
  start_worker();
  constexpr int kWindowLog = 23;
  static_assert(uint64_t{1} << kWindowLog > kLayout.slot_bytes);
  const proto::Task map = make_map(
      {write_input(compress_zstd(records_) + compress_zstd_with_window(records_, kWindowLog),
                   "a.zst")},
      4000);
  const proto::TaskResult result = run_task(map);
  EXPECT_EQ(get_names(result.stored_runs()), get_names(result.split().runs()));
  EXPECT_GT(result.split().runs(0).stored_bytes(), 0U);
  rank_runs(result.split());
  announce_runs();
  check_sorted_output(records_ + records_);
}

TEST_F(MapTaskTest, WindowOfAnyOrdinaryLevelFitsInTheTasksShare) {
  start_worker();
  proto::Task map = make_map({write_input(compress_zstd_with_window(records_, 23), "a.zst")});
  map.set_memory_bytes(20 * kMiB);
  const auto other_task = arena_->try_acquire_memory(kLayout.arena_bytes - map.memory_bytes());
  ASSERT_NE(other_task.value(), nullptr);
  EXPECT_EQ(run_task(map).stored_runs_size(), 1);
}

TEST_F(MapTaskTest, WindowThatTheArenaCannotHoldNamesTheMemoryThatCan) {
  start_worker();
  const proto::Task map = make_map({write_input(compress_zstd_with_window(records_, 27), "a.zst")});
  const Failure failure = run_task(map).failure();
  EXPECT_EQ(failure.cause(), Failure::ARENA_TOO_SMALL);
  EXPECT_EQ(failure.path(), root_ / "a.zst");
  EXPECT_THAT(
      failure.message(),
      HasSubstr(fmt::format("--memory to {}MiB",
                            find_min_worker_memory(failure.required_arena_bytes()) / kMiB)));
  const auto arena = TaskArena::create(failure.required_arena_bytes()).value();
  TaskContext context({kLayout.slot_bytes});
  proto::TaskResult result;
  EXPECT_EQ(execute_map_task(map.map(), *run_set_, {*scratch_, *runs_, *arena, {}, *client_},
                             context, result),
            Status());
}

TEST_F(MapTaskTest, FrameThatNoMemoryCanDecodeIsMalformedForItsTrueCause) {
  start_worker();
  std::string with_dictionary = compress_zstd_with_window(records_, 20);
  with_dictionary[4] |= 1;  // The header has a dictionary id of one byte.
  with_dictionary.insert(6, 1, 42);
  for (const auto& [bytes, cause] :
       {std::pair{with_dictionary, "dictionary_id=42"},
        {compress_zstd_with_window(records_, 32), "limit of window_bytes=2147483648"}}) {
    const Failure failure = run_task(make_map({write_input(bytes, "a.zst")})).failure();
    EXPECT_EQ(failure.cause(), Failure::INPUT_MALFORMED);
    EXPECT_THAT(failure.message(), HasSubstr(cause));
  }
}

TEST_F(MapTaskTest, NeedsScratchOnlyForItsCompressedRun) {
  start_worker(kMiB);
  EXPECT_EQ(
      run_task(make_map({write_input(make_test_records(30'000, kRecordSize))})).failure().cause(),
      Failure::SCRATCH_FULL);
  EXPECT_EQ(scratch_->get_used_bytes(), 0U);
  const proto::RunSummary run =
      run_task(make_map({write_input(make_test_records(30'000, 0))})).split().runs(0);
  EXPECT_EQ(run.record_count(), 30'000U);
  EXPECT_EQ(scratch_->get_used_bytes(), run.stored_bytes());
}

}  // namespace
}  // namespace rangesort::worker
