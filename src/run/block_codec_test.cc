#include "run/block_codec.h"

#include <gtest/gtest.h>

#include <map>

#include "run/block_encoder.h"
#include "sort/test_records.h"

namespace rangesort::test_records {
namespace {

// Each field of up to `max_field_size` bytes has `value_count` values that differ in
// `varying_bits`.
Bytes make_field_records(size_t record_size, size_t record_count, size_t max_field_size,
                         size_t value_count, uint8_t varying_bits, Random& random) {
  Bytes values(value_count * record_size);
  for (std::byte& value : values) value = static_cast<std::byte>((random() & varying_bits) ^ 0xa5);
  Bytes records(record_count * record_size);
  for (size_t offset = 0, size = 0; offset < record_size; offset += size) {
    size = std::min(1 + random() % max_field_size, record_size - offset);
    for (size_t row = 0; row < record_count; ++row) {
      std::copy_n(&values[random() % value_count * record_size + offset], size,
                  &records[row * record_size + offset]);
    }
  }
  return records;
}

// Learning from all records would take most of a test's time.
columnar::TablePlan learn_fields(const Bytes& records, size_t record_size) {
  const size_t row_count = std::min(records.size(), size_t{4000} + record_size) / record_size;
  return columnar::learn_plan({records.data(), record_size, row_count}, run::kDefaultStoredByteCost)
      .fields;
}

TEST(BlockCodecTest, DecodesWhatEveryCodecEncodes) {
  std::map<run::BlockCodec, int> block_counts;
  for (uint64_t seed = 0; seed < 1500; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const auto record_size = choose_value<size_t>(random, {1, 7, 8, 9, 15, 16, 100, 4096, 65536});
    const size_t capacity = run::kMaxBlockRecordBytes / record_size;
    const auto count = choose_value<size_t>(random, {1, capacity, 1 + random() % capacity});
    const Bytes records =
        make_field_records(record_size, count, 50, 1 + (count >> random() % 14),
                           choose_value<uint8_t>(random, {0xff, 0x7f, 0x0f, 0x81}), random);
    const run::BlockAddress address = {random(), random()};
    const columnar::TablePlan plan = learn_fields(records, record_size);
    for (const run::BlockCodec codec :
         {run::BlockCodec::kNone, run::BlockCodec::kFast, run::BlockCodec::kStrong}) {
      const auto encode_records = [&](std::byte initial_value) {
        Bytes workspace(run::kCodecWorkspaceBytes, initial_value);
        Bytes block(run::kBlockHeaderBytes + records.size(), initial_value);
        block.resize(
            run::encode_block(records, record_size, address, codec, block, workspace, 0, plan)
                .block_bytes);
        return block;
      };
      const Bytes block = encode_records(std::byte{0});
      EXPECT_TRUE(block == encode_records(std::byte{0xff}));
      Bytes workspace(run::kCodecWorkspaceBytes);
      Bytes expected = records;
      expected.resize(records.size() + 16, std::byte{0x33});
      Bytes decoded(expected.size(), std::byte{0x33});
      ++block_counts
          [run::decode_block(block, record_size, address, decoded, workspace).value().codec];
      EXPECT_TRUE(decoded == expected);

      const size_t offset = random() % 64;
      expected.insert(expected.begin(), offset, std::byte{0x33});
      decoded.assign(expected.size(), std::byte{0x33});
      EXPECT_TRUE(run::decode_block(block, record_size, address, std::span(decoded).subspan(offset),
                                    workspace, run::Destination::kMemory)
                      .ok());
      EXPECT_TRUE(decoded == expected);
    }
  }
  EXPECT_GT(block_counts[run::BlockCodec::kFast], 300);
  EXPECT_GT(block_counts[run::BlockCodec::kStrong], 300);
}

TEST(BlockReaderTest, ReadsAndSlicesBlocksOfEveryCodec) {
  std::map<std::pair<run::BlockCodec, run::BlockCodec>, int> slice_counts;
  Bytes workspace(run::kCodecWorkspaceBytes + run::kMaxBlockRecordBytes);
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    const auto record_size = choose_value<size_t>(random, {1, 8, 9, 15, 16, 100, 4096});
    const size_t count = 1 + random() % (run::kMaxBlockRecordBytes / record_size);
    const Bytes records =
        make_field_records(record_size, count, 50, 1 + (count >> random() % 14),
                           choose_value<uint8_t>(random, {0xff, 0x7f, 0x0f, 0x81}), random);
    const run::BlockAddress address = {random(), random() % 1000};
    Bytes block(run::kMaxBlockBytes);
    const run::BlockHeader header = run::encode_block(
        records, record_size, address, static_cast<run::BlockCodec>(seed % 3), block, workspace, 0,
        seed % 3 == 1 ? learn_fields(records, record_size) : columnar::TablePlan());
    block.resize(header.block_bytes);
    run::BlockReader reader =
        run::BlockReader::open(block, record_size, address, workspace).value();

    const size_t first_row = random() % count;
    const size_t row_count = 1 + ((random() % (count - first_row)) >> random() % 8);
    const uint64_t ordinal = address.first_ordinal + first_row;
    const auto expected =
        std::span(records).subspan(first_row * record_size, row_count * record_size);
    if (random() % 2 == 0) {
      reader.decode_prefixes(ordinal - random() % (first_row + 1), ordinal + row_count,
                             random() % 2 == 0 ? 1 : SIZE_MAX);
    }
    EXPECT_TRUE(std::ranges::equal(std::span(reader.read_record(ordinal), record_size),
                                   expected.first(record_size)));
    Bytes slice(run::kBlockHeaderBytes + expected.size());
    slice.resize(reader.write_slice(ordinal, ordinal + row_count, slice).block_bytes);
    Bytes decoded(expected.size());
    const run::BlockHeader slice_header =
        run::decode_block(slice, record_size, {address.run_name, ordinal}, decoded, workspace)
            .value();
    EXPECT_TRUE(std::ranges::equal(decoded, expected));
    if (slice_header.codec == run::BlockCodec::kFast) {
      EXPECT_LE(slice.size(), block.size());
    }
    std::ranges::fill(decoded, std::byte{0x33});
    EXPECT_TRUE(run::decode_verified_records(block, header, record_size, first_row, decoded,
                                             workspace, run::Destination::kMemory)
                    .ok());
    EXPECT_TRUE(std::ranges::equal(decoded, expected));
    ++slice_counts[{header.codec, slice_header.codec}];
  }
  for (const run::BlockCodec codec : {run::BlockCodec::kFast, run::BlockCodec::kStrong}) {
    EXPECT_GT((slice_counts[{codec, codec}]), 100);
    EXPECT_GT((slice_counts[{codec, run::BlockCodec::kNone}]), 100);
  }
}

TEST(BlockReaderTest, DropsDictionariesThatExceedTheValuesOfSlice) {
  Random random(1);
  Bytes values = make_field_records(8, 8000, 1, 8000, 0x0f, random);
  for (size_t offset = 200 * 8; offset < values.size(); ++offset) {
    values[offset] = values[offset % (200 * 8)];
  }
  Bytes block(run::kMaxBlockBytes);
  Bytes workspace(run::kCodecWorkspaceBytes + run::kMaxBlockRecordBytes);
  // Indexes of 8 bits into 200 values of 32 bits.
  EXPECT_LT(run::encode_block(values, 8, {}, run::BlockCodec::kFast, block, workspace, 0,
                              learn_fields(values, 8))
                .block_bytes,
            10'000);
  run::BlockReader reader = run::BlockReader::open(block, 8, {}, workspace).value();
  Bytes slice(run::kMaxBlockBytes);
  EXPECT_LT(reader.write_slice(5, 105, slice).block_bytes, 500);
  EXPECT_LT(reader.write_slice(5, 4005, slice).block_bytes, 6000);
}

TEST(BlockCodecTest, RefusesOtherAddressAndSmallOutput) {
  Bytes records(1000);
  Bytes block(run::kMaxBlockBytes);
  Bytes workspace(run::kCodecWorkspaceBytes);
  run::encode_block(records, 100, {1, 3}, run::BlockCodec::kFast, block, workspace);
  for (const run::BlockAddress address : {run::BlockAddress{0, 3}, {1, 0}}) {
    EXPECT_TRUE(
        absl::IsDataLoss(run::decode_block(block, 100, address, records, workspace).status()));
  }
  EXPECT_TRUE(run::decode_block(block, 100, {1, 3}, records, workspace).ok());
  records.pop_back();
  EXPECT_TRUE(absl::IsDataLoss(run::decode_block(block, 100, {1, 3}, records, workspace).status()));
}

TEST(BlockEncoderTest, FollowsChangesOfContentUpToMaxCodec) {
  Random random(1);
  // The text repeats at a period that no column shares.
  const Bytes text = make_field_records(601, 100, 1, 1, 0xff, random);
  const std::pair<Bytes, run::BlockCodec> phases[] = {
      {make_field_records(100, 600, 1, 600, 0xff, random), run::BlockCodec::kNone},
      {make_field_records(100, 600, 30, 8, 0xff, random), run::BlockCodec::kFast},
      {text, run::BlockCodec::kStrong},
      {make_field_records(100, 600, 1, 600, 0x0f, random), run::BlockCodec::kFast},
  };
  Bytes block(run::kMaxBlockBytes);
  Bytes workspace(run::kCodecWorkspaceBytes);
  for (const run::BlockCodec max_codec :
       {run::BlockCodec::kNone, run::BlockCodec::kFast, run::BlockCodec::kStrong}) {
    run::BlockEncoder encoder(100, max_codec, workspace);
    for (const auto& [records, best_codec] : phases) {
      for (int index = 0; index < 100; ++index) encoder.encode_records(records, {}, block);
      EXPECT_EQ(encoder.encode_records(records, {}, block).codec,
                best_codec <= max_codec ? best_codec : run::BlockCodec::kNone);
    }
  }
}

TEST(BlockEncoderTest, ReusesOnlyThePlanOfSimilarRecordsAtTheSameCost) {
  Random random(1);
  Bytes block(run::kMaxBlockBytes);
  Bytes workspace(run::kCodecWorkspaceBytes);
  run::FieldPlanCache cache;
  const auto learns_plan = [&](const Bytes& records, double stored_byte_cost) {
    const auto earlier_plan = cache.get_plan();
    run::BlockEncoder encoder(100, run::BlockCodec::kFast, workspace, stored_byte_cost, UINT64_MAX,
                              &cache);
    EXPECT_EQ(encoder.encode_records(records, {}, block).codec, run::BlockCodec::kFast);
    return cache.get_plan() != earlier_plan;
  };
  const Bytes records = make_field_records(100, 600, 30, 8, 0xff, random);
  EXPECT_TRUE(learns_plan(records, 8));
  EXPECT_FALSE(learns_plan(records, 8));
  EXPECT_TRUE(learns_plan(records, 4));
  EXPECT_TRUE(learns_plan(make_field_records(100, 600, 1, 600, 0x0f, random), 4));
  EXPECT_TRUE(learns_plan(records, 4));
}

}  // namespace
}  // namespace rangesort::test_records
