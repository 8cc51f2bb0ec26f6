// Sorts lines in one process: rows, runs in scratch, rebalancing queries, fetches and reduces.
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "base/zstd_limits.h"
#include "compression/frame_codec.h"
#include "fetch/fetch_server.h"
#include "input/test_files.h"
#include "output/block_checksums.h"
#include "partition/test_row_ranges.h"
#include "sort/byte_hash.h"
#include "sort/row_sorter.h"
#include "worker/query_task.h"
#include "worker/reduce_task.h"
#include "worker/row_run_sorter.h"

namespace rangesort::worker {
namespace {

using test_records::Line;
using test_records::Lines;
using test_records::LineShape;
using testing::HasSubstr;

constexpr uint64_t kRunSetId = 7;
constexpr uint64_t kSealHash = 9;
constexpr uint64_t kServingBytes = compute_memory_layout(kMinWorkerMemoryBytes, 1).serving_bytes;
constexpr uint64_t kSmallSlotBytes = 3 * kMiB;

uint64_t sum_hashes(std::span<const Line> lines) {
  uint64_t sum = 0;
  for (const Line& line : lines) sum += sort::hash_bytes(std::as_bytes(std::span(line.text)));
  return sum;
}

struct PipelineOptions {
  uint64_t slot_bytes = kSmallSlotBytes;
  uint32_t run_count = 1;
  uint32_t range_count = 1;
  proto::Compression compression = proto::COMPRESSION_NONE;
  double stored_fraction = 1;
};

// One worker, which fetches the runs with odd ids from itself through a socket.
class RowPipeline {
 public:
  RowPipeline(const Lines& lines, const PipelineOptions& options)
      : lines_(lines), options_(options) {
    std::set<sort::Cut> hints;
    for (size_t index = 0; index < lines.size(); index += 1 + lines.size() / 5) {
      hints.insert({std::string(sort::truncate_key(lines[index].get_key()))});
    }
    plan_ = std::make_shared<run::RunPlan>(
        run::RunPlan{sort::RecordFormat::make_row_format(), 1, {hints.begin(), hints.end()}});
    runs_.activate_set({kRunSetId, plan_});
  }

  Status map_lines() {
    RankedRuns ranks{kSealHash};
    const AlignedBuffer memory = AlignedBuffer::allocate(options_.slot_bytes).value();
    const SortedFileOptions file_options = {*scratch_, false, 0,
                                            [&](uint64_t size_bytes) {
                                              sorted_bytes_ += size_bytes;
                                              return Status();
                                            },
                                            [](Activity) {}};
    for (uint32_t run_id = 0; run_id < options_.run_count; ++run_id) {
      const Lines lines(lines_.data() + lines_.size() * run_id / options_.run_count,
                        lines_.data() + lines_.size() * (run_id + 1) / options_.run_count);
      RowRunSorter sorter(file_options, memory.get_span());
      std::string key_copy;
      for (const Line& line : lines) {
        RS_RETURN_IF_ERROR(sorter.add_row(make_row_content(line, key_copy)));
      }
      const uint64_t name = ranks.names.emplace_back(100 + run_id);
      RS_ASSIGN_OR_RETURN(
          SortedFile run,
          sorter.write_run(*plan_, {name, lines.size(), sum_hashes(lines), 0, "annotation"}));
      RS_RETURN_IF_ERROR(runs_.add_run(kRunSetId, run.summary, std::move(run.file)));
      positions_.emplace_back(sort_with_stable_sort(lines), run_id);
    }
    job_.emplace(
        ActiveJob{plan_->format, std::make_shared<RankedRuns>(ranks),
                  std::make_shared<fetch::RunLocationTable>(kSealHash, ranks.names.size())});
    runs_.activate_set({kRunSetId, plan_, job_->ranks});
    return announce_runs();
  }

  // Half of the memory is left for stored blocks, as in a plan with several windows in a range.
  Result<std::vector<proto::Range>> rebalance_runs() {
    const uint64_t capacity = get_window_capacity(options_.slot_bytes, 1, 0, options_.run_count);
    parameters_ = make_row_parameters(positions_, options_.range_count, capacity / 2);
    partition::Rebalancer rebalancer(parameters_, plan_->partition_cuts);
    for (uint64_t round = 0; !rebalancer.is_finished(); ++round) {
      proto::Query query = rebalancer.get_query();
      query.set_seed(round);
      for (uint32_t run_id = 0; run_id < options_.run_count; ++run_id) query.add_run_ids(run_id);
      TaskContext context({});
      proto::TaskResult answer;
      RS_RETURN_IF_ERROR(execute_query_task(query, *job_, runs_, *arena_, context, answer));
      RS_CHECK(rebalancer.add_answer(answer));
      while (!rebalancer.try_finish_round()) {
      }
    }
    record_stride_ = rebalancer.get_record_stride();
    return rebalancer.take_ranges();
  }

  Result<proto::RangeFile> reduce_range(const proto::Range& range) {
    proto::ReduceTask task;
    *task.mutable_range() = range;
    task.set_output_url(files_.get_root() / generate_random_id());
    task.set_range_count(options_.range_count);
    task.set_compression(options_.compression);
    task.set_stored_fraction(options_.stored_fraction);
    TaskContext context(memory_);
    proto::TaskResult result;
    const uint64_t scratch_bytes = scratch_->get_used_bytes();
    const Status status = execute_reduce_task(
        task, *job_, {*scratch_, runs_, *arena_, memory_, client_}, context, result);
    context.finish_result(status, result);
    spilling_reduce_count_ += result.activity_seconds().count("scratch_write");
    EXPECT_EQ(scratch_->get_used_bytes(), scratch_bytes);
    RS_RETURN_IF_ERROR(status);
    return result.range_file();
  }

  // Runs all stages, and compares the range files and their descriptions with the reference.
  void sort_and_compare() {
    ASSERT_EQ(map_lines(), Status());
    ranges_ = rebalance_runs().value();
    check_row_ranges(ranges_, positions_, parameters_);
    const Lines sorted_lines = sort_with_stable_sort(lines_);
    std::span<const Line> remaining = sorted_lines;
    for (const proto::Range& range : ranges_) {
      const Result<proto::RangeFile> file = reduce_range(range);
      ASSERT_EQ(file.status(), Status());
      ASSERT_THAT(file->record_count(),
                  testing::AllOf(testing::Gt(0U), testing::Le(remaining.size())));
      const std::span<const Line> lines = remaining.first(file->record_count());
      remaining = remaining.subspan(lines.size());
      ASSERT_TRUE(read_range_file(*file) == join_lines(lines));
      EXPECT_EQ(file->checksum(), sum_hashes(lines));
      EXPECT_EQ(file->first_key(), lines.front().get_key().substr(0, kKiB));
      EXPECT_EQ(file->last_key(), lines.back().get_key().substr(0, kKiB));
    }
    EXPECT_TRUE(remaining.empty());
  }

  const std::vector<proto::Range>& get_ranges() const { return ranges_; }
  uint64_t get_record_stride() const { return record_stride_; }
  uint64_t get_map_pass_count() const { return sorted_bytes_ / parameters_.record_count; }
  size_t get_spilling_reduce_count() const { return spilling_reduce_count_; }

 private:
  Status announce_runs() {
    proto::RunLocations update;
    update.set_seal_hash(kSealHash);
    for (const char* worker_id : {"reducer", "holder"}) {
      proto::RunLocations::Holder& holder = *update.add_holders();
      holder.set_holder_index(update.holders_size() - 1);
      holder.set_worker_id(worker_id);
      holder.set_address(net::format_address(server_->get_address()));
    }
    for (uint32_t run_id = 0; run_id < options_.run_count; ++run_id) {
      proto::RunLocations::Location& location = *update.add_locations();
      location.set_run_id(run_id);
      location.add_holder_indexes(run_id % 2);
    }
    return job_->locations->apply_update(update);
  }

  std::string read_range_file(const proto::RangeFile& file) const {
    std::string stored(std::filesystem::file_size(file.url()), '\0');
    std::ifstream(file.url()).read(stored.data(), std::ssize(stored));
    EXPECT_EQ(stored.size(), file.stored_bytes());
    std::string content = stored;
    if (options_.compression == proto::COMPRESSION_ZSTD) {
      content.resize(file.size_bytes());
      EXPECT_EQ(compression::FrameDecoder().decode_frame(
                    std::as_bytes(std::span(stored)), std::as_writable_bytes(std::span(content))),
                Status());
    }
    EXPECT_EQ(content.size(), file.size_bytes());
    output::BlockHasher hasher(output::kMaxBlockBytes);
    hasher.add_bytes(std::as_bytes(std::span(content)));
    EXPECT_EQ(hasher.compute_digest(), file.block_digest());
    return content;
  }

  const Lines& lines_;
  const PipelineOptions options_;
  const TaskMemory memory_ = {options_.slot_bytes, kMiB + kEncoderWorkspaceBytes};
  const input::TestFiles files_;
  const std::unique_ptr<ScratchSpace> scratch_ =
      ScratchSpace::open({files_.get_root() / "scratch"}, {}).value();
  RunStore runs_{*scratch_, {kMiB, 16, [](uint64_t, uint64_t, const Status&) {}}};
  fetch::DiskSweep sweep_{runs_, 0, 1};
  const net::ClusterSecret secret_ = *net::ClusterSecret::create("0123456789abcdef");
  const net::Address address_ = {"127.0.0.1", 0};
  const fetch::FetchServerOptions server_options_ = {address_, "holder", kServingBytes};
  const std::unique_ptr<fetch::FetchServer> server_ =
      fetch::FetchServer::start(server_options_, secret_, sweep_).value();
  fetch::FetchClient client_{{"reducer", kServingBytes, 1, [](const auto&) {}}, secret_, sweep_};
  const std::unique_ptr<TaskArena> arena_ =
      TaskArena::create(memory_.memory_bytes + memory_.output_buffer_bytes).value();
  std::shared_ptr<const run::RunPlan> plan_;
  std::optional<ActiveJob> job_;
  std::vector<test_records::RowPositions> positions_;
  partition::Rebalancer::Parameters parameters_{};
  std::vector<proto::Range> ranges_;
  uint64_t sorted_bytes_ = 0;
  uint64_t record_stride_ = 0;
  size_t spilling_reduce_count_ = 0;
};

class RowPipelineShapeTest : public testing::TestWithParam<size_t> {};

TEST_P(RowPipelineShapeTest, EqualsStableSortAtSeveralMemorySizes) {
  const LineShape shape = test_records::kLineShapes[GetParam()];
  uint64_t seed = 100 * GetParam();
  for (const auto& [size_bytes, options] :
       std::initializer_list<std::pair<size_t, PipelineOptions>>{
           {3000, {kSmallSlotBytes, 2, 2}},
           {100'000, {kSmallSlotBytes, 5, 30, proto::COMPRESSION_ZSTD}},
           {6 * kMiB, {kSmallSlotBytes, 2, 2, proto::COMPRESSION_NONE, 0.05}},
           {6 * kMiB, {6 * kMiB, 20, 7, proto::COMPRESSION_ZSTD}},
           {6 * kMiB, {32 * kMiB, 3, 3}}}) {
    SCOPED_TRACE(fmt::format("seed={}", ++seed));
    test_records::Random random(seed);
    const Lines lines = make_random_lines(shape, size_bytes, random, size_bytes / 60);
    RowPipeline(lines, options).sort_and_compare();
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, RowPipelineShapeTest,
                         testing::Range<size_t>(0, test_records::kLineShapes.size()));

TEST(RowPipelineTest, RebalancesFromKeyIndexesAlone) {
  test_records::Random random;
  const Lines lines = make_random_lines(LineShape::kSizeByKey, 24 * kMiB, random);
  RowPipeline pipeline(lines, {16 * kMiB, 6, 3});
  pipeline.sort_and_compare();
  EXPECT_GE(pipeline.get_record_stride(), 2 * kKiB);
  EXPECT_EQ(pipeline.get_spilling_reduce_count(), 0U);
}

TEST(RowPipelineTest, MapMergesChunksWithLongRowsInSeveralPasses) {
  test_records::Random random;
  Lines lines = make_random_lines(LineShape::kHotKey, 12 * kMiB, random);
  for (size_t index = 0; index < lines.size(); index += 3000) {
    lines[index].text.resize(300'000, '-');
  }
  RowPipeline pipeline(lines, {kSmallSlotBytes, 1, 4});
  pipeline.sort_and_compare();
  EXPECT_GE(pipeline.get_map_pass_count(), 3U);
}

TEST(RowPipelineTest, KeysThatAgreeInTheirFirstKibShareARangeLargerThanMemory) {
  test_records::Random random;
  Lines lines;
  for (size_t index = 0; index < 24'000; ++index) {
    const std::string prefix(index % 20 == 0 ? 1 : 1500, "ammmmmmmmmz"[index % 11]);
    const std::string key = prefix + test_records::make_random_text(3, "0123456789", random);
    lines.push_back({fmt::format("{} {}\n", key, index), key.size()});
  }
  for (const double stored_fraction : {1.0, 0.05}) {
    RowPipeline pipeline(lines, {kSmallSlotBytes, 4, 8, proto::COMPRESSION_NONE, stored_fraction});
    pipeline.sort_and_compare();
    EXPECT_LE(pipeline.get_ranges().size(), 5U);
    EXPECT_GE(pipeline.get_spilling_reduce_count(), 1U);
  }
}

TEST(RowPipelineTest, SortsLinesOf16MibThatDifferInTheirLastByteWithAWorkerOf256Mib) {
  test_records::Random random;
  Lines lines = make_random_lines(LineShape::kRandomKeys, kMiB, random);
  for (const char last_byte : {'3', '1', '4', '1', '2'}) {
    lines.insert(lines.begin() + random() % lines.size(),
                 {std::string(16 * kMiB - 2, 'm') + last_byte + '\n', 16 * kMiB - 1});
  }
  RowPipeline pipeline(lines, {compute_memory_layout(256 * kMiB, 1).slot_bytes, 2, 6});
  pipeline.sort_and_compare();
  EXPECT_EQ(pipeline.get_spilling_reduce_count(), 1U);
}

TEST(RowPipelineTest, RefusesARowAboveTheLimitOfItsMemory) {
  const size_t size_bytes = (sort::get_max_row_bytes(kSmallSlotBytes) - sort::kRowHeaderBytes) & ~1;
  const Lines largest(7, {std::string(size_bytes, 'a'), size_bytes});
  RowPipeline(largest, {}).sort_and_compare();
  const Lines too_large = {{std::string(size_bytes + 2, 'a'), 1}};
  const Status status = RowPipeline(too_large, {}).map_lines();
  EXPECT_TRUE(absl::IsInvalidArgument(status));
  EXPECT_THAT(get_message(status), HasSubstr(fmt::format("size_bytes={}", size_bytes + 2)));
}

TEST(RowPipelineTest, ReducerRefusesARangeThatEndsAmongKeysWithOneTruncatedKey) {
  const Lines lines(4, {std::string(2000, 'a'), 2000});
  RowPipeline pipeline(lines, {});
  ASSERT_EQ(pipeline.map_lines(), Status());
  proto::Range range;
  proto::Window& window = *range.add_windows();
  *window.mutable_interval()->mutable_upper() =
      sort::make_cut_message({std::string(kKiB, 'a'), 0, 2008});
  window.set_unit_count(2008);
  EXPECT_THAT(get_message(pipeline.reduce_range(range).status()),
              HasSubstr("ends among keys that agree"));
}

}  // namespace
}  // namespace rangesort::worker
