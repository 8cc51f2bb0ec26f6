#include "text/key_values.h"

#include <gtest/gtest.h>

#include "sort/record_format.h"

namespace rangesort::text {
namespace {

TextFormat make_format(const std::string& key) {
  return TextFormat::parse({.kind = FormatKind::kCsv, .key = key}).value();
}

TEST(KeyValuesTest, FormatsEachValueCanonically) {
  struct TestCase {
    std::string type;
    std::string values;
    std::string expected_values;
  };
  const TestCase test_cases[] = {
      {"text", std::string("a\0\1b", 4), std::string("a\0\1b", 4)},
      {"text", "\"a,\n\"\"\"", "\"a,\n\"\"\""},
      {"text", "\"\"", "\"\""},
      {"int", "-000", "0"},
      {"int", "-1" + std::string(60, '0'), "-1" + std::string(60, '0')},
      {"decimal", "15e-1", "1.5"},
      {"decimal", "-0.00120", "-0.0012"},
      {"decimal", "12e100", "0.12e102"},
      {"decimal", "-12e-100", "-0.12e-98"},
      {"float", "-nan", "nan"},
      {"float", "-INF", "-inf"},
      {"float", "0.10", "0.1"},
      {"date", "0001-02-03", "0001-02-03"},
      {"date", "2027-03-01T00:00+01:00", "2027-02-28T23:00:00Z"},
      {"timestamp", "2027-03-01 10:20:30.250", "2027-03-01T10:20:30.25Z"},
      {"timestamp", "2016-12-31T23:59:60Z", "2016-12-31T23:59:60Z"},
  };
  for (const auto& [type, values, expected_values] : test_cases) {
    for (const std::string direction : {"", ":desc"}) {
      SCOPED_TRACE(values + direction);
      const TextFormat format = make_format(fmt::format("k:{}{}", type, direction));
      const std::string key = parse_key_values(format, values).value().begin;
      EXPECT_EQ(format_key_values(format, key), expected_values);
      EXPECT_EQ(parse_key_values(format, expected_values).value().begin, key);
    }
  }
}

TEST(KeyValuesTest, MarksATruncatedKey) {
  const TextFormat format = make_format("a:int,b");
  const std::string key = parse_key_values(format, "7," + std::string(2000, 'x')).value().begin;
  const std::string values = format_key_values(format, sort::truncate_key(key));
  EXPECT_TRUE(values.starts_with("7,xxx") && values.ends_with("x...")) << values;
  EXPECT_EQ(format_key_values(format, key.substr(0, 3)), "...");
}

}  // namespace
}  // namespace rangesort::text
