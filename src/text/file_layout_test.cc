#include "text/file_layout.h"

#include <gmock/gmock.h>

#include "text/test_decoding.h"

namespace rangesort::text {
namespace {

using namespace std::string_literals;
using enum FormatKind;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(FileLayoutTest, FindsTheHeaderAndTheFirstRecord) {
  struct TestCase {
    std::string content;
    uint64_t data_offset;
    uint64_t first_data_line;
    std::string header;
    std::string terminator = "\n";
  };
  const TestCase test_cases[] = {
      {"v,k\n1,2\n", 4, 2, "v,k\n"},
      {"v,k", 3, 2, "v,k\n"},
      {"\xef\xbb\xbf\"v\",\"k\"\r\n1,2", 12, 2, "\"v\",\"k\"\r\n", "\r\n"},
      {"v,k\r\r\n", 6, 2, "v,k\r\r\n", "\r\n"},
      {"sep=,\r\n\r\n\nv,k\n", 14, 5, "v,k\n"},
      {"\"two\nlines\",k\n1,2\n", 14, 3, "\"two\nlines\",k\n"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.content);
    const FileLayout layout = read_layout(make_format({kCsv, "k"}), test_case.content).value();
    EXPECT_EQ(layout.data_offset, test_case.data_offset);
    EXPECT_EQ(layout.first_data_line, test_case.first_data_line);
    EXPECT_EQ(layout.header, test_case.header);
    EXPECT_EQ(layout.terminator, test_case.terminator);
    EXPECT_EQ(layout.column_count, 2);
    EXPECT_THAT(layout.key_columns, ElementsAre(1));
  }
}

TEST(FileLayoutTest, NamesTheCauseOfARefusal) {
  struct TestCase {
    std::string content;
    std::string expected_message;
    TextOptions options = {kCsv, "k"};
  };
  const TextOptions no_header = {.kind = kCsv, .key = "2", .no_header = true};
  const TestCase test_cases[] = {
      {"K, k\n", R"(line=1: the header lacks the key's name="k"; it has values="K", " k")"},
      {"k;v\n1,5;2\n",
       R"(another usual delimiter: if that separates its fields, set --delimiter ";")"},
      {"\"k\";\"v\"\n", R"(set --delimiter ";")"},
      {"k\tv\n", "set --delimiter tab"},
      {"k,v\n", R"(set --delimiter ",")", {kTsv, "k"}},
      {"sep=;\r\nk;v\r\n", R"(value="sep=;" names another delimiter; set --delimiter ";")"},
      {"Scans of March,\n,\n\nk,v\n",
       "line=4 has that name: if it is the header, remove the lines"},
      {"k,v,k\n", R"(has 2 columns with the key's name="k")"},
      {"5,x\n", "a position requires --no-header", {kCsv, "1"}},
      {"5;x\n", "position=2 exceeds field_count=1; line=1 has another usual", no_header},
      {"k,v\r1,2\r", "line=1 column=2: value=\"v\\x0d1\" has a CR outside quotes"},
      {"1,2\r3,4\r", "lines must end with LF or CR LF", no_header},
      {"k,\"v\n1,2\n", R"(line=1 column=2: value="\"v\x0a1,2\x0a" has no closing quote)"},
      {"k,v\r" + std::string(2 * kMiB, 'x'), "exceeds max_bytes=1048576; lines must end with LF"},
      {"k,\"v\n" + std::string(2 * kMiB, 'x'), "has no closing quote"},
      {std::string(3 * kFileHeadBytes, '\n') + "k\n", "more than 65536 bytes of empty lines"},
      {"\xff\xfek\0,\0v\0"s, "UTF-16"},
      {"\xfe\xff\0k"s, "UTF-16", {kLines}},
      {"k\0,\0v\0"s, "UTF-16"},
      {"\0{\0}"s, "UTF-16", {kJsonLines, "k"}},
  };
  for (const TestCase& test_case : test_cases) {
    const Status status = read_layout(make_format(test_case.options), test_case.content).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << test_case.expected_message;
    EXPECT_THAT(get_message(status), HasSubstr(test_case.expected_message));
  }
}

TEST(FileLayoutTest, AsksForMoreUntilTheHeaderEnds) {
  const TextFormat format = make_format({kCsv, "k"});
  const std::string header = "\"" + std::string(kFileHeadBytes, '\n') + "\",k\r\n";
  const std::string content = header + "1,2\r\n";
  for (size_t size = kFileHeadBytes - 2; size <= content.size(); ++size) {
    const std::optional<FileLayout> layout =
        parse_file_layout(format, content.substr(0, size), false).value();
    EXPECT_EQ(layout, size < header.size() ? std::nullopt
                                           : std::optional(read_layout(format, content).value()));
  }
}

TEST(FileLayoutTest, ComparesDecodedColumns) {
  const auto compare_files = [](const TextOptions& options, std::string_view first,
                                std::string_view second) {
    const TextFormat format = make_format(options);
    return get_message(check_same_columns(read_layout(format, first).value(), "a",
                                          read_layout(format, second).value()));
  };
  EXPECT_EQ(compare_files({kCsv, "k"}, "k,v\n", "\xef\xbb\xbf\"k\",\"v\"\r\n"), "");
  EXPECT_EQ(compare_files({kCsv, "k"}, "k,v\n", ""), "");
  EXPECT_EQ(compare_files({kCsv, "k"}, "\r\n", "k,v\n"),
            "the file has column_count=2, but a has column_count=0");
  EXPECT_EQ(compare_files({kCsv, "k"}, "k,v\n2,9\n", "v,k\n7,1\n"),
            R"(the header has value="v" in column=1, but that of a has value="k")");
  EXPECT_EQ(compare_files({kCsv, "k"}, "k,v\n", "k,v,w\n"),
            "the file has column_count=3, but a has column_count=2");
  EXPECT_EQ(compare_files({.kind = kCsv, .key = "1", .no_header = true}, "1,2\n", "3\n"),
            "the file has column_count=1, but a has column_count=2");
}

}  // namespace
}  // namespace rangesort::text
