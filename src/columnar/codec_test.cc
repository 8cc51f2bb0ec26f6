#include "columnar/codec.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "base/sizes.h"
#include "base/test_records.h"
#include "columnar/test_plans.h"

namespace rangesort::columnar {
namespace {

using Bytes = std::vector<std::byte>;

constexpr size_t kMaxRecordsBytes = 64 * kKiB;

class ColumnarCodecTest : public testing::Test {
 protected:
  Bytes encode_payload(const Bytes& records, size_t record_size, const TablePlan& plan) {
    std::ranges::fill(workspace_, static_cast<std::byte>(random_()));
    Bytes payload(64 * records.size() + 16 * kKiB, static_cast<std::byte>(random_()));
    payload.resize(encode_records({records.data(), record_size, records.size() / record_size}, plan,
                                  payload, workspace_));
    payload.shrink_to_fit();
    return payload;
  }

  // Returns the bits of each record.
  double check_round_trip(const Bytes& records, size_t record_size, const TablePlan& plan) {
    const size_t record_count = records.size() / record_size;
    const Bytes payload = encode_payload(records, record_size, plan);
    EXPECT_TRUE(payload == encode_payload(records, record_size, plan));
    EXPECT_TRUE(decode_in_every_way({payload, record_size, record_count}, random_, workspace_) ==
                records);
    return 8.0 * payload.size() / record_count;
  }

  std::mt19937_64 random_{1};
  Bytes workspace_ = Bytes(get_workspace_bytes(kMaxRecordsBytes));
};

TEST_F(ColumnarCodecTest, AnyPlanEncodesAnyRecords) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    random_.seed(seed);
    const size_t record_size = kMinRecordSize + random_() % (1U << seed % 10);
    SCOPED_TRACE(fmt::format("seed={} record_size={}", seed, record_size));
    const size_t max_count = kMaxRecordsBytes / record_size;
    const size_t record_count = seed % 7 == 0 ? max_count : 1 + (random_() % max_count >> seed % 4);
    const Bytes records = make_structured_records(seed, record_size, record_count);
    check_round_trip(records, record_size, make_random_plan(record_size, random_));
    if (seed % 4 == 0) {
      const Table sample = {records.data(), record_size, divide_rounding_up(record_count, 3)};
      check_round_trip(records, record_size, learn_plan(sample, 1 << seed % 7).fields);
    }
  }
}

TEST_F(ColumnarCodecTest, LearnedPlanIsNearTheEntropy) {
  constexpr size_t kRecordSize = 48;
  constexpr size_t kRecordCount = 1000;
  const auto choose_name = [&](size_t count) {
    std::minstd_rand letters(1 + random_() % count);
    letters.discard(3);
    std::string name(3 + letters() % 9, ' ');
    for (char& letter : name) letter = static_cast<char>('a' + letters() % 26);
    return name;
  };
  uint64_t counter = 0;
  const auto format_counter = [&](bool is_big_endian) {
    counter += random_() % 16;
    const uint64_t word = is_big_endian ? __builtin_bswap64(counter) : counter;
    return std::string(reinterpret_cast<const char*>(&word), sizeof word);
  };
  std::string name;
  const struct {
    std::string_view name;
    std::function<std::string(size_t row)> make_record;
    double max_bits;
  } test_cases[] = {
      {"constant", [](size_t) { return "constant"; }, 0.5},
      {"decimal", [&](size_t) { return fmt::format("id{:010}", counter += random_() % 1000); }, 12},
      {"big-endian", [&](size_t) { return format_counter(true); }, 5},
      {"little-endian", [&](size_t) { return format_counter(false); }, 5},
      {"dictionary", [&](size_t) { return "abc" + choose_name(16); }, 7},
      {"runs", [&](size_t row) { return row % 20 == 0 ? name = choose_name(9999) : name; }, 6},
      {"text",
       [&](size_t) { return choose_name(16) + ";" + choose_name(16) + ";" + choose_name(16); }, 20},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Bytes records(kRecordCount * kRecordSize, std::byte{' '});
    for (size_t row = 0; row < kRecordCount; ++row) {
      const std::string record = test_case.make_record(row);
      std::memcpy(&records[row * kRecordSize], record.data(), record.size());
    }
    const Plan plan = learn_plan({records.data(), kRecordSize, kRecordCount}, 100);
    EXPECT_LT(check_round_trip(records, kRecordSize, plan.fields), test_case.max_bits);
  }
}

TEST_F(ColumnarCodecTest, DecimalNumbersRoundTrip) {
  constexpr auto kFormat = NumberFormat::kDecimal;
  for (uint64_t number = 0; number < 100'000'000; number += 1 + random_() % 997) {
    const uint64_t word = load_value<uint64_t>(fmt::format("{:08}", number).data());
    ASSERT_TRUE(is_number<kFormat>(word, 8));
    ASSERT_EQ(parse_number<kFormat>(word, 8), number);
    ASSERT_EQ(format_number<kFormat>(number, 8), word);
  }
  for (uint64_t value = 0; value < 256; ++value) {
    EXPECT_EQ(is_number<kFormat>('1' | value << 8, 2), value >= '0' && value <= '9');
  }
}

TEST_F(ColumnarCodecTest, RefusesOtherSizesAndSurvivesDamage) {
  constexpr size_t kRecordSize = 40;
  constexpr size_t kRecordCount = 60;
  int refused_count = 0;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const Bytes records = make_structured_records(seed, kRecordSize, kRecordCount);
    const TablePlan plan = make_random_plan(kRecordSize, random_);
    const Bytes payload = encode_payload(records, kRecordSize, plan);
    const auto is_valid = [&](const Bytes& bytes) {
      return !decode_in_every_way({bytes, kRecordSize, kRecordCount}, random_, workspace_).empty();
    };
    for (size_t size = 0; size < payload.size(); size += 1 + size / 200) {
      Bytes bytes(payload.data(), payload.data() + size);
      EXPECT_FALSE(is_valid(bytes));
      EXPECT_EQ(
          encode_records({records.data(), kRecordSize, kRecordCount}, plan, bytes, workspace_), 0);
      bytes = payload;
      bytes[size] ^= static_cast<std::byte>(1 << random_() % 8);
      refused_count += is_valid(bytes) ? 0 : 1;
    }
    Bytes longer = payload;
    longer.emplace_back();
    EXPECT_FALSE(is_valid(longer));
  }
  EXPECT_GT(refused_count, 100);
}

}  // namespace
}  // namespace rangesort::columnar
