#include "sort/record_merger.h"

#include <gtest/gtest.h>

#include "base/memory_layout.h"
#include "sort/batch_merger.h"
#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

// Divides `records` at random positions and sorts each part.
std::vector<Bytes> make_sorted_inputs(const sort::RecordLayout& layout,
                                      std::span<const std::byte> records, size_t input_count,
                                      Random& random) {
  const size_t record_size = layout.get_record_size();
  std::vector<size_t> offsets = {0, records.size()};
  while (offsets.size() <= input_count) {
    offsets.push_back(random() % (records.size() / record_size + 1) * record_size);
  }
  std::ranges::sort(offsets);
  std::vector<Bytes> inputs;
  for (size_t index = 0; index < input_count; ++index) {
    inputs.push_back(sort_with_stable_sort(
        layout, records.subspan(offsets[index], offsets[index + 1] - offsets[index])));
  }
  return inputs;
}

TEST(RecordMergerTest, MatchesStableSortWithSlicesBatchesAndRefills) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    const sort::RecordLayout layout = make_random_layout(random);
    SCOPED_TRACE(fmt::format("seed={} key={}", seed, layout.format_specification()));
    const size_t record_size = layout.get_record_size();
    const Bytes records =
        make_random_records(layout, choose_record_count(layout, 10000, random), random);
    const auto input_count = choose_value<size_t>(random, {1, 2, 3, 7, 128, 1000, 11000});
    const std::vector<Bytes> inputs = make_sorted_inputs(layout, records, input_count, random);
    const Bytes expected = sort_with_stable_sort(layout, records);

    std::vector<std::span<const std::byte>> slices(inputs.begin(), inputs.end());
    EXPECT_TRUE(read_all_records(*sort::make_record_merger(layout, slices), record_size, random) ==
                expected);

    Bytes workspace(kMiB);
    EXPECT_TRUE(read_all_records(*sort::make_record_merger(layout, slices, workspace), record_size,
                                 random) == expected);
    const size_t batch_capacity = 1 + records.size() / record_size / (1 + random() % 12);
    workspace = Bytes(batch_capacity * kSortBytesPerRecord);
    EXPECT_TRUE(read_all_records(*sort::make_batch_merger(layout, slices, workspace), record_size,
                                 random) == expected);

    // Each refill overwrites the previous part, as a block buffer does.
    std::vector<Bytes> buffers(input_count);
    const auto refill = [&](size_t index) -> Result<std::span<const std::byte>> {
      const size_t size = std::min(slices[index].size(), (1 + random() % 40) * record_size);
      std::ranges::fill(buffers[index], std::byte{0x5a});
      buffers[index].assign(slices[index].data(), slices[index].data() + size);
      slices[index] = slices[index].subspan(size);
      return std::span<const std::byte>(buffers[index]);
    };
    const auto merger = sort::make_record_merger(layout, input_count, refill);
    EXPECT_TRUE(read_all_records(*merger, record_size, random) == expected);
  }
}

// Cached batches have 512 KiB, which the smaller workspace cannot hold.
TEST(RecordMergerTest, MatchesStableSortWithManyCachedBatches) {
  const sort::RecordLayout layout = sort::RecordLayout::parse("9:20,1:8:int-le:desc", 128).value();
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const Bytes records = make_random_records(layout, 30'000, random);
    const std::vector<Bytes> inputs =
        make_sorted_inputs(layout, records, choose_value<size_t>(random, {1, 9, 200}), random);
    const std::vector<std::span<const std::byte>> slices(inputs.begin(), inputs.end());
    Bytes workspace(choose_value<size_t>(random, {20 * kKiB, 64 * kKiB, kMiB}));
    EXPECT_TRUE(read_all_records(*sort::make_batch_merger(layout, slices, workspace), 128,
                                 random) == sort_with_stable_sort(layout, records));
  }
}

TEST(RecordMergerTest, YieldsNothingWithoutInputs) {
  Bytes output(8);
  const auto merger = sort::make_record_merger(sort::RecordLayout::parse("0:1", 1).value(), {});
  EXPECT_EQ(merger->read_records(output).value(), 0);
}

TEST(RecordMergerTest, ReturnsErrorOfAnyRefill) {
  const Bytes part(3);
  for (int failing_call = 0; failing_call < 4; ++failing_call) {
    int call_count = 0;
    const auto merger = sort::make_record_merger(sort::RecordLayout::parse("0:1", 1).value(), 2,
                                                 [&](size_t) -> Result<std::span<const std::byte>> {
                                                   if (call_count++ == failing_call)
                                                     return absl::DataLossError("corrupt block");
                                                   return std::span(part);
                                                 });
    Bytes output(100);
    EXPECT_EQ(merger->read_records(output).status(), absl::DataLossError("corrupt block"));
  }
}

}  // namespace
}  // namespace rangesort::test_records
