#include "worker/run_start_recorder.h"

#include <gmock/gmock.h>

#include <array>

#include "base/sizes.h"

namespace rangesort::worker {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr uint64_t kRunBytes = 100;

// Reads a gzip stream in blocks of a tenth of a run. Returns the run and checkpoint of each start.
std::vector<std::pair<uint32_t, std::string>> record_starts(uint64_t max_bytes, uint32_t run_count,
                                                            std::deque<input::Checkpoint> pending) {
  proto::InputFile file;
  file.set_compression(proto::COMPRESSION_GZIP);
  const std::array<std::byte, kRunBytes / 10> records{};
  RunStartRecorder recorder(max_bytes);
  for (uint64_t offset = 0; offset < run_count * kRunBytes; offset += records.size()) {
    for (; !pending.empty() && pending[0].offset_bytes < offset + records.size();
         pending.pop_front()) {
      recorder.add_checkpoint(0, pending[0]);
    }
    recorder.add_records({0, file, offset, records}, offset / kRunBytes);
  }
  proto::TaskResult result;
  recorder.move_starts(result);
  std::vector<std::pair<uint32_t, std::string>> starts;
  for (const proto::RunStart& start : result.run_starts()) {
    EXPECT_EQ(start.offset_bytes(), start.run_index() * kRunBytes);
    starts.emplace_back(start.run_index(), start.checkpoint());
  }
  return starts;
}

TEST(RunStartRecorderTest, RunStartsAtTheLastCheckpointWithinThePreviousRun) {
  EXPECT_THAT(record_starts(kMiB, 6, {{20, "a"}, {90, "b"}, {101, "c"}, {400, "d"}}),
              ElementsAre(Pair(1, "b"), Pair(2, "c"), Pair(4, "d")));
}

TEST(RunStartRecorderTest, LongStreamKeepsEvenlySpacedStartsWithinTheLimit) {
  std::deque<input::Checkpoint> checkpoints;
  for (uint64_t index = 0; index < 1000; ++index) {
    checkpoints.push_back({index * kRunBytes + 50, std::string(9000, 'x')});
  }
  const auto starts = record_starts(100'000, 1000, checkpoints);
  ASSERT_EQ(starts.size(), 7);
  for (size_t index = 0; index < starts.size(); ++index) {
    EXPECT_EQ(starts[index].first, 128 * (index + 1));
  }
}

}  // namespace
}  // namespace rangesort::worker
