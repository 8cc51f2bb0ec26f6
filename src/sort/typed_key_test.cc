#include "sort/typed_key.h"

#include <absl/time/time.h>
#include <gmock/gmock.h>

#include <bit>
#include <numeric>
#include <variant>

#include "sort/row_merger.h"
#include "sort/row_sorter.h"
#include "sort/test_rows.h"

namespace rangesort::sort {
namespace {

using namespace std::string_literals;
using test_records::Bytes;
using test_records::choose_value;
using test_records::Random;
using testing::ElementsAre;
using Texts = std::vector<std::optional<std::string>>;

constexpr std::nullopt_t kNull = std::nullopt;

std::string encode_key(const std::vector<TypedKeyField>& fields, const Texts& texts) {
  std::string key;
  for (size_t index = 0; index < fields.size(); ++index) {
    EXPECT_EQ(append_key_field(fields[index], texts[index], key), Status());
  }
  return key;
}

// Sorts runs of `run_size` keys, merges them, and returns the indexes of the keys in that order.
std::vector<size_t> sort_keys(const std::vector<std::string>& keys, size_t run_size) {
  Random random;
  std::vector<Bytes> runs;
  for (size_t begin = 0; begin < keys.size(); begin += run_size) {
    test_records::Lines lines;
    for (size_t index = begin; index < std::min(begin + run_size, keys.size()); ++index) {
      lines.push_back({keys[index] + fmt::format("{:06}", index), keys[index].size()});
    }
    const Bytes rows = make_rows(lines);
    Bytes workspace(lines.size() * kSortBytesPerRow);
    runs.push_back(test_records::read_all_rows(*sort_rows(rows, lines.size(), workspace), random));
  }
  const std::vector<std::span<const std::byte>> slices(runs.begin(), runs.end());
  const std::unique_ptr<RowSource> merger = make_row_merger(slices);
  std::vector<size_t> indexes;
  for (Row row; merger->read_rows({&row, 1}).value() > 0;) {
    indexes.push_back(
        std::stoul({reinterpret_cast<const char*>(row.get_record().last(6).data()), 6}));
  }
  return indexes;
}

// Expects one order for every size of the runs.
std::vector<size_t> sort_keys(const std::vector<std::string>& keys) {
  for (size_t run_size = 1; run_size < keys.size(); ++run_size) {
    EXPECT_EQ(sort_keys(keys, run_size), sort_keys(keys, keys.size()));
  }
  return sort_keys(keys, keys.size());
}

std::vector<size_t> sort_records(const std::vector<TypedKeyField>& fields,
                                 const std::vector<Texts>& records) {
  std::vector<std::string> keys;
  keys.reserve(records.size());
  for (const Texts& record : records) keys.push_back(encode_key(fields, record));
  return sort_keys(keys);
}

// `groups` increase, and the values of each are equal.
void expect_order(ValueType type, const std::vector<std::vector<std::string>>& groups) {
  for (const bool descending : {false, true}) {
    const std::vector<TypedKeyField> fields = {{type, descending}};
    for (size_t index = 0; index < groups.size(); ++index) {
      const std::string key = encode_key(fields, {groups[index].front()});
      for (const std::string& text : groups[index])
        EXPECT_EQ(encode_key(fields, {text}), key) << text;
      if (index == 0) continue;
      const std::string previous_key = encode_key(fields, {groups[index - 1].front()});
      EXPECT_TRUE(descending ? key < previous_key : previous_key < key) << groups[index].front();
      EXPECT_FALSE(key.starts_with(previous_key) || previous_key.starts_with(key));
    }
  }
}

TEST(TypedKeyTest, OrdersTextByBytesWithAPrefixFirst) {
  expect_order(ValueType::kText, {{""},
                                  {"\0"s},
                                  {"\0\0"s},
                                  {"\1"},
                                  {"\1\1"},
                                  {"\2"},
                                  {" a"},
                                  {"a"},
                                  {"a\0"s},
                                  {"a\0\xff"s},
                                  {"a "},
                                  {"z"},
                                  {"\xc3\xbc"},
                                  {"\xff"}});
}

TEST(TypedKeyTest, OrdersIntegersAndDecimalsExactly) {
  const std::string nines(38, '9');
  expect_order(ValueType::kInt, {{"-" + nines},
                                 {"-100"},
                                 {"-99"},
                                 {"-11"},
                                 {"-10"},
                                 {"-1", "-01"},
                                 {"0", "-0", "+000"},
                                 {"1", "+1", " 1\t"},
                                 {"9"},
                                 {"10"},
                                 {"101"},
                                 {nines.substr(1) + "8"},
                                 {nines}});
  expect_order(ValueType::kDecimal, {{"-1e32766"},
                                     {"-1.01"},
                                     {"-1", "-1.0"},
                                     {"-0.01", "-1E-2"},
                                     {"0", "-0.0", ".0", "0e99999"},
                                     {"1e-32768"},
                                     {"0.1", ".10"},
                                     {"0.1" + std::string(36, '0') + "1"},
                                     {"1.25", "125e-2", "0.0125e+2"},
                                     {"1.3"},
                                     {"12", "12."}});
}

// A leading space keeps a value from write_plain_integer.
TEST(TypedKeyTest, EncodesPlainIntegersAsOtherDecimals) {
  Random random;
  for (int count = 0; count < 100'000; ++count) {
    std::string text = test_records::make_random_text(1 + random() % 18, "000123456789", random);
    if (random() % 4 == 0) text[random() % text.size()] = static_cast<char>(random());
    std::string key;
    std::string expected_key;
    const TypedKeyField field = {ValueType::kDecimal};
    ASSERT_EQ(append_key_field(field, text, key).ok(),
              append_key_field(field, ' ' + text, expected_key).ok());
    ASSERT_EQ(key, expected_key) << text;
  }
}

TEST(TypedKeyTest, OrdersFloats) {
  expect_order(ValueType::kFloat, {{"-inf", "-Infinity", "-1e999"},
                                   {"-1.7976931348623157e308"},
                                   {"-1"},
                                   {"-5e-324"},
                                   {"0", "-0.0", "-1e-999"},
                                   {"5e-324"},
                                   {"0.1", "+0.10000000000000001", " 1e-1 "},
                                   {"inf", "+INF"},
                                   {"nan", "-nan", "NaN"}});
}

TEST(TypedKeyTest, OrdersInstants) {
  for (const ValueType type : {ValueType::kTimestamp, ValueType::kDate}) {
    expect_order(type,
                 {{"0000-01-01T00:00:00+23:59"},
                  {"1969-12-31T23:59:59.999999999Z"},
                  {"1970-01-01", "1970-01-01 00:00", "1970-01-01t00:00:00z",
                   "1969-12-31T18:30:00-05:30", "1970-01-01 01:00:00+01", "1970-01-01T01:30+0130"},
                  {"1970-01-01T00:00:00.000000001", "1970-01-01T00:00:00.000000001000"},
                  {"2016-12-31T23:59:59.9Z"},
                  {"2016-12-31T23:59:60Z", "2017-01-01T00:59:60+01:00"},
                  {"2017-01-01"},
                  {"2028-02-29"},
                  {"9999-12-31T23:59:59.999999999-23:59"}});
  }
}

TEST(TypedKeyTest, RefusesMalformedValuesAndKeepsTheKey) {
  const std::pair<ValueType, std::vector<std::string>> test_cases[] = {
      {ValueType::kInt, {"", " ", "-", "+-1", "1.0", "1e3", "0x10", "1 2", "1,000", "1\0"s}},
      {ValueType::kDecimal,
       {".", "e5", "1e", "1e+-2", "1.2.3", "1,5", "nan", "1e32767", "1e-32769", "1e99999999999"}},
      {ValueType::kFloat, {"", "-", "+-1", "1e", "1,5", "1.5kg", "infinit"}},
      {ValueType::kTimestamp,
       {"", "2027-3-1", "03/01/2027", "2027-02-29", "2027-13-01", "2027-00-10", "2027-03-01T",
        "2027-03-01T24:00:00", "2027-03-01T08", "2027-03-01T08:30:61", "2027-03-01T08:30:00.",
        "2027-03-01T08:30.5", "2027-03-01T08:30:00.0000000001", "2027-03-01T08:30:00+1",
        "2027-03-01T08:30:00+01:", "2027-03-01T08:30:00Z+01", "2027-03-01T08:30:00 CET",
        "2027-03-011"}}};
  for (const auto& [type, texts] : test_cases) {
    for (const std::string& text : texts) {
      std::string key = "earlier";
      EXPECT_TRUE(absl::IsInvalidArgument(append_key_field({type}, text, key))) << text;
      EXPECT_EQ(key, "earlier");
    }
  }
}

TEST(TypedKeyTest, ErrorQuotesTheStartOfAValueOnOneLine) {
  std::string key;
  EXPECT_EQ(get_message(append_key_field({ValueType::kInt}, "\n\"" + std::string(kMiB, 'x'), key)),
            "value=\"\\x0a\\\"" + std::string(98, 'x') + "...\" is not an int, such as -12");
}

TEST(TypedKeyTest, MeasuresTheFirstFieldUnlessItIsTruncated) {
  const std::pair<ValueType, Texts> test_cases[] = {
      {ValueType::kText, {"", "a\0\xff\1"s, kNull}},
      {ValueType::kDecimal, {"0", "-1e255", "1e255", "-0.0099", "1e-2", "100", kNull}},
      {ValueType::kFloat, {"0", "-inf", "nan"}},
      {ValueType::kTimestamp, {"2027-03-01"}}};
  for (const auto& [type, texts] : test_cases) {
    for (const bool descending : {false, true}) {
      const TypedKeyField field = {type, descending, /*nulls_first=*/descending};
      for (const std::optional<std::string>& text : texts) {
        const std::string key = encode_key({field}, {text});
        EXPECT_EQ(measure_key_field(field, key + key), key.size()) << text.value_or("null");
        for (size_t size = 0; size < key.size(); ++size) {
          EXPECT_EQ(measure_key_field(field, key.substr(0, size)), std::nullopt);
        }
      }
    }
  }
}

TEST(TypedKeyTest, IntegersDoNotPassThroughADouble) {
  EXPECT_THAT(sort_records({{ValueType::kInt}}, {{"9007199254740993"}, {"9007199254740992"}}),
              ElementsAre(1, 0));
}

TEST(TypedKeyTest, NegativeZeroEqualsZeroSoTheNextFieldDecides) {
  EXPECT_THAT(sort_records({{ValueType::kFloat}, {ValueType::kInt}}, {{"-0.0", "2"}, {"0.0", "1"}}),
              ElementsAre(1, 0));
}

TEST(TypedKeyTest, NansOfAnySignAndPayloadComeLastInInputOrder) {
  std::vector<std::string> keys;
  for (const double value : {std::bit_cast<double>(0xfff8000000000001), HUGE_VAL, 0.0, -HUGE_VAL,
                             std::bit_cast<double>(0x7ff8000000000000)}) {
    append_float_field({ValueType::kFloat}, value, keys.emplace_back());
  }
  EXPECT_THAT(sort_keys(keys), ElementsAre(3, 2, 1, 0, 4));
  std::string key;
  append_float_field({ValueType::kFloat, true}, -2.5, key);
  EXPECT_EQ(key, encode_key({{ValueType::kFloat, true}}, {"-2.5"}));
}

TEST(TypedKeyTest, FieldsAfterEqualNullsAreCompared) {
  EXPECT_THAT(sort_records(std::vector(3, TypedKeyField{ValueType::kInt, false, true}),
                           {{"1", kNull, "2"}, {"1", "0", "0"}, {"1", kNull, "1"}}),
              ElementsAre(2, 0, 1));
}

TEST(TypedKeyTest, SortAndMergeAgreeOnNullsOfADescendingField) {
  EXPECT_THAT(sort_records({{ValueType::kInt, true}}, {{kNull}, {"5"}, {"7"}, {kNull}}),
              ElementsAre(2, 1, 0, 3));
}

// The reference compares `value`, from which `text` was formatted.
struct RandomValue {
  std::variant<std::string, __int128, double> value;
  std::string text;
};

RandomValue make_random_number(bool is_integer, Random& random) {
  __int128 magnitude = 0;
  for (auto count = choose_value<size_t>(random, {1, 3, 1 + random() % 38}); count > 0; --count) {
    magnitude = 10 * magnitude + choose_value<int>(random, {0, 0, 1, 9, int(random() % 10)});
  }
  std::string text = fmt::format("{:0{}}", magnitude, 12 + random() % 3);
  if (!is_integer) {  // The value is in units of 1e-6.
    const int exponent = static_cast<int>(random() % 11) - 5;
    text.insert(text.size() - 6 - exponent, ".");
    text += std::string(random() % 3, '0') + (exponent == 0 ? "" : fmt::format("e{}", exponent));
  }
  return random() % 2 == 0 ? RandomValue{magnitude, text} : RandomValue{-magnitude, '-' + text};
}

RandomValue make_random_instant(Random& random) {
  const int64_t radius = choose_value<int64_t>(random, {2, 100'000, 60'000'000'000});
  const int64_t seconds = 40'000'000'000 + static_cast<int64_t>(random() % (2 * radius)) - radius;
  const auto nanoseconds = choose_value<int64_t>(random, {0, 1, 500'000'000, 999'999'999});
  const int offset_minutes = choose_value<int>(random, {0, int(random() % 2879) - 1439});
  return {
      __int128{seconds} * 1'000'000'000 + nanoseconds,
      absl::FormatTime(random() % 2 == 0 ? "%E4Y-%m-%dT%H:%M:%E*S%Ez" : "%E4Y-%m-%d %H:%M:%E9S%z",
                       absl::FromUnixSeconds(seconds) + absl::Nanoseconds(nanoseconds),
                       absl::FixedTimeZone(60 * offset_minutes))};
}

RandomValue make_random_value(ValueType type, Random& random) {
  if (type == ValueType::kText) {
    const std::string text =
        test_records::make_random_text(random() % 5, "\0\1\2a\xfe\xff"s, random);
    return {text, text};
  }
  if (type == ValueType::kFloat) {
    const auto value = choose_value<double>(
        random,
        {0.0, -0.0, NAN, -HUGE_VAL, double(random() % 5) - 2, std::bit_cast<double>(random())});
    return {value, fmt::format("{}", value)};
  }
  if (type == ValueType::kTimestamp || type == ValueType::kDate) return make_random_instant(random);
  return make_random_number(type == ValueType::kInt, random);
}

using RandomRecord = std::vector<std::optional<RandomValue>>;

bool is_less(const std::vector<TypedKeyField>& fields, const RandomRecord& left,
             const RandomRecord& right) {
  const auto is_nan = [](const RandomValue& value) {
    return std::holds_alternative<double>(value.value) && std::isnan(std::get<double>(value.value));
  };
  const auto is_smaller = [&](const RandomValue& first, const RandomValue& second) {
    return is_nan(second) ? !is_nan(first) : first.value < second.value;
  };
  for (size_t index = 0; index < fields.size(); ++index) {
    if (left[index].has_value() != right[index].has_value()) {
      return left[index].has_value() != fields[index].nulls_first;
    }
    if (!left[index]) continue;
    if (is_smaller(*left[index], *right[index])) return !fields[index].descending;
    if (is_smaller(*right[index], *left[index])) return fields[index].descending;
  }
  return false;
}

TEST(TypedKeyTest, SortsAsAStableSortOfTheValues) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random(seed);
    std::vector<TypedKeyField> fields(1 + random() % 4);
    for (TypedKeyField& field : fields) {
      field = {static_cast<ValueType>(random() % 6), random() % 2 == 0, random() % 2 == 0};
    }
    std::vector<RandomRecord> records(400);
    std::vector<std::string> keys;
    for (RandomRecord& record : records) {
      Texts texts;
      for (const TypedKeyField& field : fields) {
        record.push_back(random() % 5 == 0 ? kNull
                                           : std::optional(make_random_value(field.type, random)));
        texts.push_back(record.back() ? std::optional(record.back()->text) : kNull);
      }
      keys.push_back(encode_key(fields, texts));
    }
    std::vector<size_t> expected(records.size());
    std::iota(expected.begin(), expected.end(), 0);
    std::stable_sort(expected.begin(), expected.end(), [&](size_t left, size_t right) {
      return is_less(fields, records[left], records[right]);
    });
    ASSERT_TRUE(sort_keys(keys, 1 + random() % 400) == expected) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace rangesort::sort
