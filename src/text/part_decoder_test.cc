#include "text/part_decoder.h"

#include <gmock/gmock.h>

#include <numeric>

#include "text/test_reference.h"

namespace rangesort::text {
namespace {

using namespace std::string_literals;
using enum FormatKind;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

// Expects one result with a chunk boundary, and with a guessed or blind split, at every offset.
Result<DecodedRecords> decode_with_every_division(const TextFormat& format,
                                                  std::string_view content,
                                                  bool keeps_bad_records = false) {
  Result<DecodedRecords> expected = decode_file(format, content, keeps_bad_records);
  std::vector<uint64_t> offsets(content.size() + 1);
  std::iota(offsets.begin(), offsets.end(), 0);
  std::vector<Division> divisions = {{offsets, {}}, {{}, offsets, std::nullopt}, {{}, offsets, 1}};
  for (const uint64_t offset : offsets) {
    divisions.insert(
        divisions.end(),
        {{{offset}, {}}, {{}, {offset}}, {{}, {offset}, 1}, {{}, {offset}, std::nullopt}});
  }
  for (size_t index = 0; index < divisions.size(); ++index) {
    EXPECT_EQ(decode_file(format, content, keeps_bad_records, divisions[index]), expected)
        << "division_index=" << index;
  }
  return expected;
}

TEST(PartDecoderTest, KeysGiveTheExpectedStableOrder) {
  struct TestCase {
    std::string_view name;
    TextOptions options;
    std::vector<std::string> files;
    std::string expected_output;
  };
  const TestCase test_cases[] = {
      {"quoted text that looks like a record",
       {kCsv, "k"},
       {"k,v\n2,\"x\n0,y\"\n1,z\n"},
       "1,z\n2,\"x\n0,y\"\n"},
      {"quote inside an unquoted field",
       {kCsv, "k"},
       {"k,v\n2,12\" box\n1,\"a\nb\"\n3,c\n"},
       "1,\"a\nb\"\n2,12\" box\n3,c\n"},
      {"CR CR LF", {kCsv, "k"}, {"k,v\r\r\n2,b\r\r\n1,a\r\r\n"}, "1,a\r\r\n2,b\r\r\n"},
      {"CR is not in the last value",
       {kCsv, "k"},
       {"v,k\r\n1,a\r\n2,a\r\n3,a"},
       "1,a\r\n2,a\r\n3,a\r\n"},
      {"file ends between CR and LF", {kCsv, "k"}, {"k\r\nb\r\na\r"}, "a\r\nb\r\n"},
      {"byte order mark without a header",
       {.kind = kCsv, .key = "1", .no_header = true},
       {"2,x\n",
        "\xef\xbb\xbf"
        "1,y\n"},
       "1,y\n2,x\n"},
      {"no last terminator", {kCsv, "k"}, {"k,v\n2,x\n1,y"}, "1,y\n2,x\n"},
      {"each file has its own key column", {kCsv, "k"}, {"k,v\n2,9\n", "v,k\n7,1\n"}, "7,1\n2,9\n"},
      {"files without records", {kCsv, "k"}, {"", "\xef\xbb\xbf", "\r\n\n", "k,v", "k,v\n\n"}, ""},
      {"blank lines", {kCsv, "k"}, {"\nk,v\n \t\n2,x\r\n\r\n1,y\n\n"}, "1,y\n2,x\r\n"},
      {"empty line of one column is null", {kCsv, "k"}, {"k\n\nb\n\"\"\na\n"}, "a\nb\n\n\"\"\n"},
      {"quotes are not compared",
       {kTsv, "k"},
       {"k\tv\n\"b\"\t1\na\"b\t2\n\"a\"\"a\"\t3\nb\t4\n"},
       "\"a\"\"a\"\t3\na\"b\t2\n\"b\"\t1\nb\t4\n"},
      {"sep line and decimal comma",
       {kCsv, "k:int", ";"},
       {"sep=;\r\nv;k\r\n1,5;10\r\n2,5;9\r\n"},
       "2,5;9\r\n1,5;10\r\n"},
      {"null text",
       {.kind = kCsv, .key = "k:int:nulls-first", .null_text = "NA"},
       {"k,v\n1,a\nNA,b\n,c\n\"NA\",d\n"},
       "NA,b\n,c\n\"NA\",d\n1,a\n"},
      {"unterminated last line of a file", {kLines}, {"c\nb", "a\n"}, "a\nb\nc\n"},
      {"NUL and invalid UTF-8",
       {kLines},
       {"a\0z\n\xff\na\tb\na\na\0b"s},
       "a\na\0b\na\0z\na\tb\n\xff\n"s},
      {"CR and empty lines",
       {kLines},
       {"\xef\xbb\xbf"
        "a\r\n\na\tb\r\na"},
       "\na\na\tb\r\na\r\n"},
      {"descending lines", {kLines, "line:desc"}, {"a\n\nab\nb\n"}, "b\nab\na\n\n"},
      {"each space separates fields",
       {kLines, "2"},
       {"1 b\r\n2  c\n3 a x\n4\n5 b\n"},
       "2  c\n4\n3 a x\n1 b\r\n5 b\n"},
      {"missing number is null", {kLines, "2:int"}, {"a\nb 10\nc 9\r\n"}, "c 9\r\nb 10\na\n"},
      {"Unicode line separators",
       {kJsonLines, "k"},
       {"{\"k\":2,\"v\":\"a\xe2\x80\xa8\xe2\x80\xa9\xc2\x85z\"}\n{\"k\":1}\n"},
       "{\"k\":1}\n{\"k\":2,\"v\":\"a\xe2\x80\xa8\xe2\x80\xa9\xc2\x85z\"}\n"},
      {"integers above 2^53",
       {kJsonLines, "k:int"},
       {"{\"k\":9007199254740993}\n{\"k\":9007199254740992}\n"},
       "{\"k\":9007199254740992}\n{\"k\":9007199254740993}\n"},
      {"decimals of 38 digits",
       {kJsonLines, "0:decimal"},
       {"[1e400]\n[99999999999999999999999999999999999999]\n"
        "[9999999999999999999999999999999999999.8e1]\n"},
       "[9999999999999999999999999999999999999.8e1]\n"
       "[99999999999999999999999999999999999999]\n[1e400]\n"},
      {"byte order mark and blank lines in JSON",
       {kJsonLines, "k"},
       {"\xef\xbb\xbf{\"k\":2}\r\n \r\n{\"k\":1}"},
       "{\"k\":1}\r\n{\"k\":2}\r\n"},
      {"negative zero equals zero",
       {kCsv, "k:float,j:int"},
       {"k,j\n-0.0,2\n0.0,1\n"},
       "0.0,1\n-0.0,2\n"},
      {"all NaNs are equal and last",
       {kCsv, "k:float"},
       {"k\n-nan\ninf\n0.0\n-inf\nNaN\n"},
       "-inf\n0.0\ninf\n-nan\nNaN\n"},
      {"fields after equal nulls",
       {kCsv, "a:int,b:int:nulls-first,c:int"},
       {"a,b,c\n1,,2\n1,0,0\n1,,1\n"},
       "1,,1\n1,,2\n1,0,0\n"},
      {"nulls are last when descending",
       {kJsonLines, "k:int:desc"},
       {"{\"k\":null}\n{\"k\":5}\n", "{\"k\":7}\n{}\n"},
       "{\"k\":7}\n{\"k\":5}\n{\"k\":null}\n{}\n"},
      {"timestamps are instants",
       {kCsv, "k:timestamp"},
       {"k\n2027-03-01 08:00:00\n2027-03-01T08:30:00+01:00\n"},
       "2027-03-01T08:30:00+01:00\n2027-03-01 08:00:00\n"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    DecodedRecords records;
    for (const std::string& file : test_case.files) {
      const Result<DecodedRecords> decoded =
          decode_with_every_division(make_format(test_case.options), file);
      ASSERT_EQ(decoded.status(), Status());
      records.insert(records.end(), decoded->begin(), decoded->end());
    }
    std::ranges::stable_sort(records, {}, &DecodedRecord::key);
    std::string output;
    for (const DecodedRecord& record : records) output += record.bytes;
    EXPECT_EQ(output, test_case.expected_output);
  }
}

TEST(PartDecoderTest, FollowsJsonPaths) {
  struct TestCase {
    std::string key;
    std::string record;
    KeyValues expected_values;
  };
  const std::string long_text(5000, 'x');
  const TestCase test_cases[] = {
      {"a.b,b", R"({"x":{"b":1,"a":{"b":2}},"b":3,"a":{"c":{"b":4},"b":5}})", {"5", "3"}},
      {"a.1.b,a.2,a.0", R"({"a":[true,{"b":-1.50E+3}]})", {"-1.50E+3", std::nullopt, "true"}},
      {"a.0,a.b.c", R"({"a":{"0":false,"b":7}})", {"false", std::nullopt}},
      {R"("a.b",a.b)", R"({"a.b":""})", {"", std::nullopt}},
      {"k,k:desc",
       R"({"\u006b":"\"\n\u0000\ud83d\ude00"})",
       {"\"\n\0\xf0\x9f\x98\x80"s, "\"\n\0\xf0\x9f\x98\x80"s}},
      {"k", R"({"v":1,"v":"\t","k":"a"})", {"a"}},
      {"k", R"({"k":"\t)" + long_text + R"(\t"})", {'\t' + long_text + '\t'}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.record);
    const TextFormat format = make_format({kJsonLines, test_case.key});
    EXPECT_EQ(decode_file(format, test_case.record, false).value().at(0).key,
              encode_key(format, test_case.expected_values));
  }
}

TEST(PartDecoderTest, ReportsABadRecordAndContinues) {
  struct TestCase {
    FormatKind kind;
    std::string bad_record;
    std::string expected_location;
    std::string expected_message;
  };
  const TestCase test_cases[] = {
      {kCsv, "\"a\nb\",x1\n", "line=5 column=2", R"(key_field="k" value="x1" is not an int)"},
      {kCsv, "a,\x1b\xff\n", "line=4 column=2", R"(value="\x1b\xff")"},
      {kCsv, "a\r\n", "line=4 column=2", R"(record="a" has field_count=1, but the header has 2)"},
      {kCsv, "a,1,5\n", "line=4 column=3", "has field_count=3"},
      {kCsv, "\"a\"b\",1\n", "line=4 column=1", R"(value="\"a\"b\"" continues after its closing)"},
      {kCsv, "a\rb,1\n", "line=4 column=1", "has a CR outside quotes"},
      {kLines, "a 1.5\n", "line=2 column=2", R"(key_field="2" value="1.5" is not an int)"},
      {kJsonLines, "{\"k\":1,}\n", "line=2 column=8", R"(invalid JSON at value="}")"},
      {kJsonLines, "{\n", "line=2 column=2", "each record must be on one line"},
      {kJsonLines, "{\"k\":\"a\r\n", "line=2 column=8", "each record must be on one line"},
      {kJsonLines, "{}\r{}\n", "line=2 column=4", "each record must end with LF"},
      {kJsonLines, "{}\0\n"s, "line=2 column=3", "more follows the record"},
      {kJsonLines, "{\"v\":\"\xe9\"}\n", "line=2 column=7", "it is not UTF-8"},
      {kJsonLines, "{\"v\":NaN}\n", "line=2 column=6", "JSON has no NaN"},
      {kJsonLines, "[{\"k\":1}]\n", "line=2 column=1", "the record is an array"},
      {kJsonLines, "5\n", "line=2 column=2", "is not a JSON object"},
      {kJsonLines, "{\"k\":1.5}\n", "line=2 column=9", R"(value="1.5" is not an int)"},
      {kJsonLines, "{\"k\":{}}\n", "line=2 column=6", R"(key_field="k" is an object)"},
      {kJsonLines, "{\"k\":1,\"k\":2}\n", "line=2 column=10", R"(has member="k" twice)"},
      {kJsonLines, "{\"v\":" + std::string(512, '[') + "\n", "line=2 column=517", "max_depth=512"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.bad_record);
    const TextFormat format =
        make_format({test_case.kind, test_case.kind == kLines ? "2:int" : "k:int"});
    const std::string good_record = test_case.kind == kCsv     ? "\"x\ny\",7\n"
                                    : test_case.kind == kLines ? "x 7\n"
                                                               : "{\"k\":7}\n";
    const std::string content = fmt::format("{0}{1}{2}{1}", test_case.kind == kCsv ? "v,k\n" : "",
                                            good_record, test_case.bad_record);
    const Status status = decode_with_every_division(format, content).status();
    EXPECT_EQ(status.code(), StatusCode::kDataLoss);
    EXPECT_THAT(get_message(status), AllOf(StartsWith(test_case.expected_location + ':'),
                                           HasSubstr(test_case.expected_message)));

    const DecodedRecords records = decode_with_every_division(format, content, true).value();
    ASSERT_EQ(records.size(), 3);
    EXPECT_EQ(records[1].bytes, test_case.bad_record);
    EXPECT_EQ(describe_defect(records[1].defect.value_or(RecordDefect()), 1), get_message(status));
    EXPECT_EQ(records[2].bytes, good_record);
    EXPECT_EQ(records[2].key, encode_key(format, {"7"}));
  }
}

TEST(PartDecoderTest, UnclosedQuoteAtTheEndIsOneBadRecord) {
  const TextFormat format = make_format({kCsv, "k"});
  for (const std::string bad_record : {"2,\"b", "2,\"b\n3,c\n"}) {
    const std::string content = "k,v\n1,a\n" + bad_record;
    EXPECT_THAT(get_message(decode_with_every_division(format, content).status()),
                AllOf(StartsWith("line=3 column=2:"), HasSubstr("has no closing quote")));
    EXPECT_EQ(decode_with_every_division(format, content, true).value().back().bytes, bad_record);
  }
}

TEST(PartDecoderTest, LimitExcludesTheTerminator) {
  TextFormat format = make_format({kCsv, "k"});
  format.max_record_bytes = 6;
  for (const std::string terminator : {"\n", "\r\n", ""}) {
    EXPECT_EQ(decode_with_every_division(format, "k\na\n\"12\n4\"" + terminator).value().size(), 2);
    EXPECT_THAT(
        get_message(
            decode_with_every_division(format, "k\na\n\"12\n45\"" + terminator, true).status()),
        StartsWith("line=3 column=1: the record exceeds max_record_bytes=6"));
  }
}

TEST(PartDecoderTest, DecodesTheLargestRecord) {
  const TextFormat format = make_format({.kind = kCsv, .key = "1", .no_header = true});
  const std::string value(format.max_record_bytes - 2, '\n');
  const std::string content = '"' + value + "\"\r\n";
  Division division = {.part_offsets = {kMiB, 9 * kMiB}};
  for (uint64_t offset = 0; offset < content.size(); offset += 4 * kKiB) {
    division.chunk_offsets.push_back(offset);
  }
  const DecodedRecords records = decode_file(format, content, false, division).value();
  ASSERT_EQ(records.size(), 1);
  EXPECT_TRUE(records[0].bytes == content);
  EXPECT_TRUE(records[0].key == encode_key(format, {value}));
}

TEST(PartDecoderTest, StopsInAnEndlessRecordAtTheLimit) {
  struct TestCase {
    TextOptions options;
    std::string start;
    char filler;
    std::string expected_message;
  };
  const TestCase test_cases[] = {
      {{kCsv, "k"}, "1,\"a", '\n', "has no closing quote"},
      {{kCsv, "k"}, "1", ',', "it starts with value=\"1,,,"},
      {{kJsonLines, "k"}, "[", ' ', "it starts with value=\"[  "},
      {{kLines}, "", 'x', "it starts with value=\"xxx"},
  };
  for (const TestCase& test_case : test_cases) {
    const TextFormat format = make_format(test_case.options);
    const FileLayout layout = read_layout(format, "k,v\n").value();
    RecordCollector collector;
    PartDecoder decoder(format, layout, {}, collector);
    ASSERT_EQ(decoder.add_chunk(test_case.start), Status());
    const std::string chunk(kMiB, test_case.filler);
    for (int count = 0; count < 17; ++count) ASSERT_EQ(decoder.add_chunk(chunk), Status());
    ASSERT_TRUE(decoder.is_finished());
    EXPECT_THAT(
        decoder.get_summary().fatal_defect.value_or(RecordDefect()).message,
        AllOf(HasSubstr("max_record_bytes=16777216"), HasSubstr(test_case.expected_message)));
    EXPECT_TRUE(collector.records.empty());
  }
}

TEST(PartDecoderTest, SummarizesThePart) {
  const TextFormat format = make_format({kJsonLines, "a,typo,b"});
  const FileLayout layout;
  RecordCollector collector;
  EXPECT_EQ(decode_part(format, layout, "{\"a\":1}\nx\n\n{\"b\":null}\ny\n{}\n", {}, {}, collector),
            (PartSummary{.end_offset = 27,
                         .line_count = 6,
                         .row_count = 3,
                         .bad_record_count = 2,
                         .present_field_mask = 0b101,
                         .has_reached_file_end = true}));
}

TEST(PartDecoderTest, WholeLineIsStoredOnceAndSinkErrorsAreReturned) {
  struct FailingSink final : RecordSink {
    Status add_row(const sort::RowContent& row, uint64_t) override {
      EXPECT_TRUE(row.has_shared_key());
      return {StatusCode::kResourceExhausted, "full"};
    }
    Status add_bad_record(std::string_view, uint64_t, const RecordDefect&) override { return {}; }
  } sink;
  const TextFormat format = make_format({kLines});
  const FileLayout layout;
  EXPECT_EQ(PartDecoder(format, layout, {}, sink).add_chunk("a\n").code(),
            StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace rangesort::text
